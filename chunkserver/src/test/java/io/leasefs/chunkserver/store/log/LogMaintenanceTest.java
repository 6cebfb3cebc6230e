package io.leasefs.chunkserver.store.log;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static io.leasefs.chunkserver.store.log.LogReplicaStoreTest.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Space reclamation, checkpoints and damage in the shared-log store. */
final class LogMaintenanceTest {
    private static final int REPLICA_COUNT = 20;
    private static final int FLUSH_BYTES = 10_000;
    private static final int REPLICA_BYTES = 10 * FLUSH_BYTES;

    private StoreFixture fixture = createFixture(1);

    @Test
    void freesEverySegmentAfterAllReplicasAreDeleted() {
        deleteReplicas(writeInterleavedReplicas(), _ -> true);
        fixture.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(fixture.sumSegmentBytes()).isZero();
        assertThat(fixture.restartStore()).isEmpty();
    }

    @Test
    void compactsAroundSurvivingSealedAndOpenReplicasAndThenStops() throws IOException {
        List<StoredReplica> survivors = deleteReplicas(writeInterleavedReplicas(), index -> index >= 4);
        fixture.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(fixture.countDiskOperations(Duration.ofMinutes(10))).isZero();
        assertThat(fixture.sumSegmentBytes()).isLessThan(4L * REPLICA_BYTES * 3 / 2);
        verifyReplicas(survivors, 4);
        verifyReplicas(fixture.restartStore(), 4);
    }

    @Test
    void appendsAndSealsWhileReplicaIsMoved() throws IOException {
        for (int seed = 0; seed < 100; seed++) {
            fixture = createFixture(seed);
            var replica = (UnsealedReplica) deleteReplicas(writeInterleavedReplicas(), index -> index != 1)
                    .getFirst();
            int[] writeCount = {0};
            fixture.simulatedDisk.observeOperations(
                    operation -> writeCount[0] += operation.type() == SimulatedDisk.Operation.Type.WRITE
                                    && operation.path().endsWith(".segment")
                            ? 1
                            : 0);
            fixture.waitUntil(() -> writeCount[0] > 0);

            fixture.appendPacket(replica, REPLICA_BYTES, 100, true);
            fixture.waitFor(replica.sealReplica(0, REPLICA_BYTES + 100));
            fixture.scheduler.runFor(Duration.ofSeconds(30));

            assertThat(verifyRange(fixture.restartStore().getFirst(), 0, REPLICA_BYTES + 100))
                    .isEqualTo(REPLICA_BYTES + 100);
        }
    }

    @Test
    void keepsSurvivorsWhenPowerFailsAtAnyStepOfCompaction() throws IOException {
        int interruptedCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            fixture = createFixture(seed);
            deleteReplicas(writeInterleavedReplicas(), index -> index >= 4);
            int[] remainingOperationCount = {1 + seed % 60};
            fixture.simulatedDisk.observeOperations(_ -> {
                if (--remainingOperationCount[0] == 0) {
                    fixture.host.cutPower();
                }
            });
            fixture.scheduler.runFor(Duration.ofSeconds(30));
            interruptedCount += fixture.host.isRunning() ? 0 : 1;
            remainingOperationCount[0] = -1;

            verifyReplicas(fixture.restartStore(), 4);
            fixture.scheduler.runFor(Duration.ofSeconds(30));
            assertThat(fixture.sumSegmentBytes())
                    .as("seed %d", seed)
                    .isLessThan(4L * REPLICA_BYTES * 3 / 2 + SEGMENT_BYTES);
            verifyReplicas(fixture.restartStore(), 4);
        }
        assertThat(interruptedCount).isBetween(100, 199);
    }

    @Test
    void loadsEveryReplicaWhenEitherCheckpointCopyIsDamaged() throws IOException {
        writeInterleavedReplicas();
        for (String path : List.of("log/checkpoint.0", "log/checkpoint.1")) {
            fixture.scheduler.runFor(Duration.ofSeconds(5));
            fixture.simulatedDisk.flipBit(path, 20);

            verifyReplicas(fixture.restartStore(), REPLICA_COUNT);
        }
    }

    @Test
    void servesNoWrongByteAfterRandomDamageToSegments() throws IOException {
        int damagedCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            fixture = createFixture(seed);
            writeInterleavedReplicas();
            fixture.host.cutPower();
            for (Map.Entry<String, Integer> segment : fixture.listSegments()) {
                // Batches start at block boundaries, so half of the flips aim at a table.
                int position = fixture.scheduler.getRandom().nextInt(segment.getValue());
                fixture.simulatedDisk.flipBit(segment.getKey(), seed % 2 == 0 ? position : position % 64);
            }

            for (StoredReplica replica : fixture.restartStore()) {
                try {
                    assertThat(replica.readExtent().getStartOffset()).isZero();
                    verifyRange(replica, 0, replica.readExtent().getEndOffset());
                } catch (DamagedReplicaException _) {
                    damagedCount++;
                }
            }
        }
        assertThat(damagedCount).isPositive();
    }

    /** Writes replicas that share every batch, and seals those with an even index. */
    private List<StoredReplica> writeInterleavedReplicas() {
        List<UnsealedReplica> openReplicas = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex < REPLICA_COUNT; chunkIndex++) {
            openReplicas.add(fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex))));
        }
        for (int offset = 0; offset < REPLICA_BYTES; offset += FLUSH_BYTES) {
            for (UnsealedReplica replica : openReplicas) {
                fixture.appendPacket(replica, offset, FLUSH_BYTES, true);
            }
            int endOffset = offset + FLUSH_BYTES;
            fixture.waitUntil(() -> openReplicas.stream()
                    .allMatch(replica -> replica.getDurable().getEndOffset() == endOffset));
        }
        List<StoredReplica> replicas = new ArrayList<>(openReplicas);
        for (int index = 0; index < REPLICA_COUNT; index += 2) {
            replicas.set(index, fixture.waitFor(openReplicas.get(index).sealReplica(0, REPLICA_BYTES)));
        }
        return replicas;
    }

    /** Returns the replicas that were not deleted. */
    private List<StoredReplica> deleteReplicas(List<StoredReplica> replicas, IntPredicate isDeleted) {
        List<StoredReplica> survivors = new ArrayList<>();
        for (int index = 0; index < replicas.size(); index++) {
            if (isDeleted.test(index)) {
                fixture.waitFor(replicas.get(index).deleteReplica());
            } else {
                survivors.add(replicas.get(index));
            }
        }
        return survivors;
    }

    private static void verifyReplicas(List<StoredReplica> replicas, int expectedCount) throws IOException {
        assertThat(replicas).hasSize(expectedCount);
        for (StoredReplica replica : replicas) {
            assertThat(verifyRange(replica, 0, REPLICA_BYTES)).isEqualTo(REPLICA_BYTES);
        }
    }

    private static StoreFixture createFixture(long seed) {
        return new StoreFixture(new LogReplicaStoreTest.LogStoreType(), seed, null);
    }
}
