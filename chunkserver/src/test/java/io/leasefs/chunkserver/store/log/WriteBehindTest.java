package io.leasefs.chunkserver.store.log;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.testkit.SimulatedDisk.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The second write of open replicas to their dedicated files, through crashes, failures and deletions. */
final class WriteBehindTest {
    private static final int PACKET_BYTES = 50_000;
    private static final int FLUSH_BYTES = 5 * PACKET_BYTES;

    /** One step of the dedicated file, and a remainder. */
    private static final int REPLICA_BYTES = 9 * FLUSH_BYTES;

    private static final Duration MAINTENANCE_TIME = Duration.ofSeconds(30);

    private StoreFixture fixture = createFixture(1);
    private int remainingOperationCount;

    @Test
    void givesSealedReplicaItsFileWithoutReadingTheLog() throws IOException {
        fixture.simulatedDisk.setOpenFault(
                path -> path.endsWith(".segment") ? new IOException("unexpected read") : null);
        UnsealedReplica replica = createReplica(0);
        appendFlushes(replica, REPLICA_BYTES);
        SealedReplica sealed = fixture.waitFor(replica.sealReplica(0, REPLICA_BYTES - 1));
        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(fixture.listSegments()).isEmpty();
        assertThat(verifyRange(sealed, 0, REPLICA_BYTES - 1)).isGreaterThanOrEqualTo(REPLICA_BYTES - 1);
        assertThat(fixture.restartWithOneReplica(SealedReplica.class)
                        .readExtent()
                        .getEndOffset())
                .isEqualTo(REPLICA_BYTES - 1);
    }

    @Test
    void startsByDefaultWhileDiskFillsWithoutDeletion() {
        fixture = new StoreFixture(new LogReplicaStoreTest.LogStoreType(), 1, null);
        fixture.simulatedDisk.setCapacityBytes(19L * REPLICA_BYTES);
        List<Long> fileCounts = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex < 10; chunkIndex++) {
            UnsealedReplica replica = createReplica(chunkIndex);
            appendFlushes(replica, REPLICA_BYTES);
            fixture.waitFor(replica.sealReplica(0, REPLICA_BYTES));
            fixture.scheduler.runFor(MAINTENANCE_TIME);
            fileCounts.add(fixture.simulatedDisk.listFileSizes().keySet().stream()
                    .filter(path -> path.endsWith(".replica"))
                    .count());
        }

        assertThat(fileCounts).containsExactly(0L, 0L, 0L, 0L, 0L, 0L, 1L, 2L, 3L, 4L);
    }

    @Test
    void keepsDurableBytesAndLeavesNoFileAfterFaultAtAnyOperation() throws IOException {
        int faultCount = 0;
        for (int seed = 0; seed < 64; seed++) {
            fixture = createFixture(seed);
            UnsealedReplica replica = createReplica(0);
            Runnable fault = switch (seed % 4) {
                case 0 -> fixture.host::cutPower;
                case 1 -> fixture.host::crashProcess;
                case 2 -> () -> fixture.simulatedDisk.failNextSyncs(1);
                default -> () -> fixture.simulatedDisk.setFull(true);
            };
            injectFault(1 + seed / 4, fault);
            appendFlushes(replica, REPLICA_BYTES);
            long durableBytes = replica.getDurable().getEndOffset();
            if (fixture.process.isAlive()) {
                var _ = replica.sealReplica(0, durableBytes);
            }
            fixture.scheduler.runFor(Duration.ofSeconds(2));
            faultCount += remainingOperationCount <= 0 ? 1 : 0;
            remainingOperationCount = -1;
            fixture.simulatedDisk.clearTransientFaults();

            StoredReplica loaded = fixture.restartWithOneReplica(StoredReplica.class);
            fixture.scheduler.runFor(MAINTENANCE_TIME);
            assertThat(verifyRange(loaded, 0, durableBytes))
                    .as("seed %d", seed)
                    .isGreaterThan(DedicatedFileWriter.STEP_BYTES);
            fixture.waitFor(loaded.deleteReplica());
            fixture.scheduler.runFor(MAINTENANCE_TIME);
            assertThat(fixture.sumSegmentBytes()).as("seed %d", seed).isZero();
        }
        assertThat(faultCount).isEqualTo(64);
    }

    @Test
    void leavesNoFileOfReplicaThatIsDeletedAtAnyStep() {
        for (int operationCount = 0; operationCount < 8; operationCount++) {
            fixture = createFixture(operationCount);
            UnsealedReplica unsealed = createReplica(0);
            appendFlushes(unsealed, REPLICA_BYTES);
            StoredReplica replica = unsealed;
            if (operationCount > 0) {
                replica = fixture.waitFor(unsealed.sealReplica(0, REPLICA_BYTES));
                injectFault(operationCount - 1, () -> {});
                fixture.waitUntil(() -> remainingOperationCount <= 0);
            }
            fixture.waitFor(replica.deleteReplica());
            fixture.scheduler.runFor(MAINTENANCE_TIME);

            assertThat(fixture.sumSegmentBytes())
                    .as("operation %d", operationCount)
                    .isZero();
        }
    }

    /** Small flushes also make the defragmenter move these replicas, and the deletions start compaction. */
    @Test
    void keepsReplicasBeyondTheStreamLimitAndThoseThatOtherMovesSelect() throws IOException {
        List<UnsealedReplica> replicas =
                IntStream.range(0, 40).mapToObj(this::createReplica).toList();
        for (int offset = 0; offset < 100_000; offset += 1000) {
            for (UnsealedReplica replica : replicas) {
                fixture.appendPacket(replica, offset, 1000, true);
            }
            fixture.scheduler.runFor(Duration.ofMillis(500));
        }
        List<CompletableFuture<?>> operations = new ArrayList<>();
        for (UnsealedReplica replica : replicas) {
            operations.add(
                    replica.getChunkId().chunkIndex() % 2 == 0
                            ? replica.sealReplica(0, 100_000)
                            : replica.deleteReplica());
            fixture.scheduler.runFor(Duration.ofMillis(200));
        }
        operations.forEach(fixture::waitFor);
        fixture.scheduler.runFor(MAINTENANCE_TIME.multipliedBy(4));
        fixture.restartStore();
        fixture.scheduler.runFor(MAINTENANCE_TIME);

        List<StoredReplica> loadedReplicas = fixture.restartStore();
        assertThat(loadedReplicas).hasSize(20);
        for (StoredReplica replica : loadedReplicas) {
            assertThat(verifyRange(replica, 0, 100_000)).isEqualTo(100_000);
        }
    }

    /** Counts operations from the first one on a dedicated file. */
    private void injectFault(int operationCount, Runnable fault) {
        remainingOperationCount = operationCount;
        fixture.simulatedDisk.observeOperations((Operation operation) -> {
            boolean isCounted =
                    remainingOperationCount < operationCount || operation.path().endsWith(".replica");
            if (isCounted && --remainingOperationCount == 0) {
                fault.run();
            }
        });
    }

    private void appendFlushes(UnsealedReplica replica, int lengthBytes) {
        for (int offset = 0; offset < lengthBytes; offset += PACKET_BYTES) {
            boolean isFlushPoint = (offset + PACKET_BYTES) % FLUSH_BYTES == 0;
            fixture.appendPacket(replica, offset, PACKET_BYTES, isFlushPoint);
            if (isFlushPoint) {
                fixture.scheduler.runFor(Duration.ofMillis(50));
            }
        }
    }

    private UnsealedReplica createReplica(int chunkIndex) {
        return fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex)));
    }

    /** Write-behind starts after the scan for orphans. */
    private static StoreFixture createFixture(long seed) {
        var newFixture = new StoreFixture(new LogReplicaStoreTest.LogStoreType(CompactionMode.EAGER), seed, null);
        newFixture.scheduler.runFor(Duration.ofSeconds(2));
        return newFixture;
    }
}
