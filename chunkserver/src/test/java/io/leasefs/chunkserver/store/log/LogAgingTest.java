package io.leasefs.chunkserver.store.log;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.testkit.SimulatedDisk.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Dedicated files and incremental checkpoints of the shared-log store, through crashes and failures. */
final class LogAgingTest {
    private static final int REPLICA_COUNT = 8;
    private static final int SURVIVOR_COUNT = 2;
    private static final int FLUSH_BYTES = 20_000;
    private static final int REPLICA_BYTES = 4 * FLUSH_BYTES;
    private static final Duration MAINTENANCE_TIME = Duration.ofSeconds(30);

    private StoreFixture fixture = createFixture(1);
    private int remainingOperationCount;

    @Test
    void movesSurvivorOnceAndFreesItsSpaceAtDeletion() throws IOException {
        List<SealedReplica> survivors = writeSurvivors(0);
        fixture.scheduler.runFor(MAINTENANCE_TIME);
        List<String> paths = listDedicatedFiles();
        assertThat(paths).hasSize(SURVIVOR_COUNT);
        assertThat(fixture.listSegments()).isEmpty();
        fixture.simulatedDisk.observeOperations(
                operation -> assertThat(operation.type() == Operation.Type.WRITE && paths.contains(operation.path()))
                        .isFalse());

        writeSurvivors(REPLICA_COUNT);
        fixture.waitFor(survivors.getFirst().deleteReplica());
        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(listDedicatedFiles()).hasSize(2 * SURVIVOR_COUNT - 1).doesNotContain(paths.getFirst());
        verifyReplicas(List.of(survivors.getLast()), 1);
        verifyReplicas(fixture.restartStore(), 2 * SURVIVOR_COUNT - 1);
    }

    @Test
    void movesEverySealedReplicaInEagerMode() throws IOException {
        fixture = new StoreFixture(new LogReplicaStoreTest.LogStoreType(CompactionMode.EAGER), 1, null);
        writeSealedReplicas(0);
        fixture.restartStore();
        writeSealedReplicas(REPLICA_COUNT);

        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(listDedicatedFiles()).hasSize(2 * REPLICA_COUNT);
        assertThat(fixture.listSegments()).isEmpty();
        verifyReplicas(fixture.restartStore(), 2 * REPLICA_COUNT);
    }

    @Test
    void movesReplicaOfSeveralSteps() throws IOException {
        UnsealedReplica large = createReplica(0);
        UnsealedReplica other = createReplica(1);
        for (int offset = 0; offset < 5_000_000; offset += 250_000) {
            for (UnsealedReplica replica : List.of(large, other)) {
                for (int index = 0; index < 5; index++) {
                    fixture.appendPacket(replica, offset + index * 50_000L, 50_000, true);
                }
            }
            fixture.scheduler.runFor(Duration.ofMillis(50));
        }
        fixture.waitFor(large.sealReplica(0, 5_000_000));
        fixture.waitFor(other.deleteReplica());

        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(listDedicatedFiles()).hasSize(1);
        assertThat(verifyRange(fixture.restartWithOneReplica(SealedReplica.class), 0, 5_000_000))
                .isEqualTo(5_000_000);
    }

    @Test
    void keepsSurvivorsAndLeavesNoFileAfterFaultAtAnyOperation() throws IOException {
        int faultCount = 0;
        for (int seed = 0; seed < 600; seed++) {
            fixture = createFixture(seed);
            writeSurvivors(0);
            Runnable fault = switch (seed % 4) {
                case 0 -> fixture.host::cutPower;
                case 1 -> fixture.host::crashProcess;
                case 2 -> () -> fixture.simulatedDisk.failNextSyncs(1);
                default -> () -> fixture.simulatedDisk.setFull(true);
            };
            injectFault(1 + seed / 4 % 50, _ -> true, fault);
            fixture.scheduler.runFor(
                    Duration.ofMillis(seed < 200 ? 30_000 : fixture.scheduler.drawLogUniform(1000, 9000)));
            faultCount += remainingOperationCount <= 0 ? 1 : 0;
            remainingOperationCount = -1;
            fixture.simulatedDisk.clearTransientFaults();

            verifyReplicas(fixture.restartStore(), SURVIVOR_COUNT);
            fixture.scheduler.runFor(Duration.ofMillis(fixture.scheduler.drawLogUniform(400, 3000)));
            List<StoredReplica> replicas = fixture.restartStore();
            fixture.scheduler.runFor(MAINTENANCE_TIME);

            verifyReplicas(replicas, SURVIVOR_COUNT);
            replicas.forEach(replica -> fixture.waitFor(replica.deleteReplica()));
            fixture.scheduler.runFor(MAINTENANCE_TIME);
            assertThat(fixture.sumSegmentBytes()).as("seed %d", seed).isZero();
        }
        assertThat(faultCount).isGreaterThan(300);
    }

    @Test
    void leavesNoFileOfReplicaThatIsDeletedAtAnyStepOfItsMove() {
        for (int seed = 0; seed < 120; seed++) {
            fixture = createFixture(seed);
            List<SealedReplica> survivors = writeSurvivors(0);
            injectFault(1 + seed % 30, _ -> true, () -> {});
            fixture.waitUntil(() -> remainingOperationCount <= 0);

            List<CompletableFuture<Void>> deletions =
                    survivors.stream().map(StoredReplica::deleteReplica).toList();
            deletions.forEach(fixture::waitFor);
            if (seed >= 60) {
                assertThat(fixture.restartStore()).isEmpty();
            }
            fixture.scheduler.runFor(MAINTENANCE_TIME);

            assertThat(fixture.sumSegmentBytes()).as("seed %d", seed).isZero();
        }
    }

    @Test
    void freesOtherSegmentsWhileSparsestOneHasUnreadableReplica() {
        writeSurvivors(0);
        String path = fixture.listSegments().getFirst().getKey();
        IntStream.range(0, 256).forEach(index -> fixture.simulatedDisk.makeSectorUnreadable(path, index * 1024));
        writeSurvivors(REPLICA_COUNT);

        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(listDedicatedFiles()).hasSize(SURVIVOR_COUNT);
    }

    @Test
    void appendsOneBlockPerCheckpointToLargeCatalog() {
        sealTinyReplicas(0, 5000);
        fixture.restartStore();
        fixture.scheduler.runFor(MAINTENANCE_TIME);
        int sizeBytes = fixture.simulatedDisk.listFileSizes().get("log/checkpoint.0");
        var operations = new ArrayList<Operation>();
        fixture.simulatedDisk.observeOperations(operations::add);

        fixture.appendRange(createReplica(5000), 0, 5L * LogReplicaStoreTest.SEGMENT_BYTES / 2);
        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(fixture.simulatedDisk.listFileSizes())
                .containsEntry("log/checkpoint.0", sizeBytes + Disk.BLOCK_BYTES);
        assertThat(operations)
                .noneMatch(operation -> operation.type() == Operation.Type.RENAME
                        && !operation.path().endsWith(SegmentMarker.WRITTEN_SUFFIX));
        assertThat(fixture.restartStore()).hasSize(5001);
    }

    @Test
    void loadsOpenReplicaFromCheckpointedIndexAndLaterBatches() throws IOException {
        UnsealedReplica replica = createReplica(0);
        fixture.appendRange(replica, 500, 2_000_000);
        fixture.scheduler.runFor(Duration.ofSeconds(2));
        fixture.appendRange(replica, 2_000_000, 2_100_000);
        Progress expectedProgress = replica.getDurable();

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            replica = fixture.restartWithOneReplica(UnsealedReplica.class);
            fixture.scheduler.runFor(Duration.ofSeconds(2));

            assertThat(replica.hasRestoredIndex()).isTrue();
            assertThat(replica.getDurable()).isEqualTo(expectedProgress);
            assertThat(verifyRange(replica, 500, 2_100_000)).isEqualTo(2_100_000);
        }
        fixture.waitFor(replica.verifyPackets());
        assertThat(replica.getDamage()).isNull();
        assertThat(verifyRange(fixture.waitFor(replica.sealReplica(500, 2_100_000)), 500, 2_100_000))
                .isEqualTo(2_100_000);
    }

    @Test
    void neverTakesZerosInCheckpointedPacketsForTornWrite() throws IOException {
        UnsealedReplica replica = createReplica(0);
        for (int offset = 0; offset < 900_000; offset += 60_000) {
            fixture.appendPacket(replica, offset, 60_000, true);
        }
        fixture.scheduler.runFor(Duration.ofSeconds(2));
        fixture.host.cutPower();
        Map.Entry<String, Integer> segment = fixture.listSegments().getLast();
        try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile(segment.getKey())) {
            file.writeBytes(segment.getValue() - 8192, ByteBuffer.allocate(8192));
        }

        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);
        fixture.waitFor(loaded.verifyPackets());

        assertThat(loaded.getDurable().getEndOffset()).isEqualTo(840_000);
        assertThat(loaded.getDamage().getTail()).isEqualTo(ReplicaDamage.Tail.DAMAGED);
    }

    /** The catalog has two frames of sealed replicas, and changes between the writes of a checkpoint. */
    @Test
    void keepsChangesMadeWhileWholeCatalogIsWritten() {
        sealTinyReplicas(0, 4200);
        int chunkIndex = 4200;
        for (int writeCount = 1; writeCount <= 6; writeCount++) {
            List<StoredReplica> replicas = new ArrayList<>(fixture.restartStore());
            injectFault(
                    writeCount,
                    operation -> operation.type() == Operation.Type.WRITE
                            && operation.path().contains("checkpoint"),
                    () -> {});
            fixture.waitUntil(() -> remainingOperationCount <= 0);

            List<CompletableFuture<Void>> deletions = List.of(
                    replicas.removeFirst().deleteReplica(),
                    replicas.removeLast().deleteReplica());
            deletions.forEach(fixture::waitFor);
            replicas.addAll(sealTinyReplicas(chunkIndex++, 1));
            fixture.scheduler.runFor(Duration.ofSeconds(2));

            assertThat(fixture.restartStore().stream()
                            .map(StoredReplica::getChunkId)
                            .toList())
                    .isEqualTo(replicas.stream().map(StoredReplica::getChunkId).toList());
        }
    }

    private void injectFault(int operationCount, Predicate<Operation> isCounted, Runnable fault) {
        remainingOperationCount = operationCount;
        var isArmed = new boolean[] {true};
        fixture.simulatedDisk.observeOperations(operation -> {
            if (isArmed[0] && isCounted.test(operation) && --remainingOperationCount == 0) {
                isArmed[0] = false;
                fault.run();
            }
        });
    }

    /** Writes interleaved sealed replicas, deletes most, and returns the others. */
    private List<SealedReplica> writeSurvivors(int firstChunkIndex) {
        List<SealedReplica> sealedReplicas = writeSealedReplicas(firstChunkIndex);
        sealedReplicas
                .subList(SURVIVOR_COUNT, REPLICA_COUNT)
                .forEach(replica -> fixture.waitFor(replica.deleteReplica()));
        return sealedReplicas.subList(0, SURVIVOR_COUNT);
    }

    private List<SealedReplica> writeSealedReplicas(int firstChunkIndex) {
        List<UnsealedReplica> replicas = IntStream.range(firstChunkIndex, firstChunkIndex + REPLICA_COUNT)
                .mapToObj(this::createReplica)
                .toList();
        for (int offset = 0; offset < REPLICA_BYTES; offset += FLUSH_BYTES) {
            for (UnsealedReplica replica : replicas) {
                fixture.appendPacket(replica, offset, FLUSH_BYTES, true);
            }
            fixture.scheduler.runFor(Duration.ofMillis(20));
        }
        return replicas.stream()
                .map(replica -> fixture.waitFor(replica.sealReplica(0, REPLICA_BYTES)))
                .toList();
    }

    private List<SealedReplica> sealTinyReplicas(int firstChunkIndex, int count) {
        List<CompletableFuture<SealedReplica>> seals = IntStream.range(firstChunkIndex, firstChunkIndex + count)
                .mapToObj(chunkIndex -> fixture.store
                        .createReplica(StoreFixture.createHeader(chunkIndex))
                        .thenCompose(replica -> {
                            fixture.appendPacket(replica, 0, 10, true);
                            return replica.sealReplica(0, 10);
                        }))
                .toList();
        return seals.stream().map(fixture::waitFor).toList();
    }

    private UnsealedReplica createReplica(int chunkIndex) {
        return fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex)));
    }

    private List<String> listDedicatedFiles() {
        return fixture.simulatedDisk.listFileSizes().keySet().stream()
                .filter(path -> path.endsWith(".replica"))
                .toList();
    }

    private static void verifyReplicas(List<StoredReplica> replicas, int expectedCount) throws IOException {
        assertThat(replicas).hasSize(expectedCount);
        for (StoredReplica replica : replicas) {
            assertThat(((SealedReplica) replica).isCorrupt()).isFalse();
            assertThat(verifyRange(replica, 0, REPLICA_BYTES)).isEqualTo(REPLICA_BYTES);
        }
    }

    private static StoreFixture createFixture(long seed) {
        return new StoreFixture(new LogReplicaStoreTest.LogStoreType(), seed, null);
    }
}
