package io.leasefs.chunkserver.store.migration;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static io.leasefs.chunkserver.store.migration.MigrationFixture.waitForMigration;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.chunkserver.store.migration.MigrationFixture.State;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.wire.ReplicaDamage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The migration keeps every replica and every confirmed change, through faults at any step and on a full disk. */
final class MigrationTest {
    private static final int REPLICA_BYTES = 300_000;

    enum Fault {
        POWER_LOSS,
        POWER_LOSS_WITHOUT_FILE_SYSTEM_JOURNAL,
        CRASH,
        FAILED_SYNC
    }

    @Test
    void turnsEveryReplicaIntoAFileAndThenStops() throws IOException {
        var fixture = new MigrationFixture(1, 10, null);
        fixture.restartAndVerify();
        assertThat(fixture.stores.store.getUnmigratedBytes()).isBetween(1_200_000L, 1_250_000L);

        fixture.finishMigration();

        assertThat(fixture.stores.countDiskOperations(Duration.ofHours(1))).isZero();
        fixture.verifyReplicas();
        fixture.restartAndVerify();
        assertThat(fixture.replicas.values()).allMatch(replica -> replica.getStore() instanceof FileReplicaStore);
    }

    /** Each run has a fault at the next disk operation, and later ones at random. The disk has space for one segment per round. */
    @ParameterizedTest
    @EnumSource
    void keepsEveryConfirmedChangeThroughFaultAtAnyOperation(Fault fault) throws IOException {
        int[] faultCount = {1};
        int runCount = 0;
        while (faultCount[0] > 0 || runCount < 200) {
            var fixture = new MigrationFixture(++runCount, 5, null);
            StoreFixture stores = fixture.stores;
            stores.host.cutPower();
            fixture.disk.setCapacityBytes(fixture.sumFileBytes() + 4L * LogStoreType.SEGMENT_BYTES);
            if (fault == Fault.POWER_LOSS_WITHOUT_FILE_SYSTEM_JOURNAL) {
                fixture.disk.disableJournal();
            }
            fixture.restartAndVerify();
            int[] remainingOperationCount = {runCount};
            faultCount[0] = 0;
            fixture.disk.observeOperations(_ -> {
                if (--remainingOperationCount[0] == 0) {
                    faultCount[0]++;
                    switch (fault) {
                        case CRASH -> stores.host.crashProcess();
                        case FAILED_SYNC -> fixture.disk.failNextSyncs(1);
                        default -> stores.host.cutPower();
                    }
                }
            });
            for (int startCount = 0; startCount < 3; startCount++) {
                for (int count = 0; count < 6 && stores.host.isRunning() && fault != Fault.FAILED_SYNC; count++) {
                    fixture.changeRandomReplica();
                    stores.scheduler.runFor(
                            Duration.ofMillis(stores.scheduler.getRandom().nextInt(20)));
                }
                stores.scheduler.runFor(Duration.ofSeconds(30));
                remainingOperationCount[0] = -1;
                fixture.disk.clearTransientFaults();
                fixture.restartAndVerify();
                remainingOperationCount[0] = faultCount[0] > 0 && startCount < 2
                        ? stores.scheduler.getRandom().nextInt(1, 60)
                        : -1;
            }
            fixture.finishMigration();
            fixture.restartAndVerify();
        }
    }

    @Test
    void startsAfterPowerLossAtAnyOperationOfFirstLoad() throws IOException {
        for (int operationCount = 1; operationCount < 40; operationCount++) {
            var fixture = new MigrationFixture(operationCount, 2, null);
            StoreFixture stores = fixture.stores;
            stores.host.cutPower();
            int[] remainingOperationCount = {operationCount};
            fixture.disk.observeOperations(_ -> {
                if (--remainingOperationCount[0] == 0) {
                    stores.host.cutPower();
                }
            });
            stores.startLoad();
            stores.waitUntil(() -> !stores.host.isRunning());

            // An earlier release would miss any replica outside the log.
            if (!fixture.listPaths("replicas/").isEmpty()) {
                assertThat(fixture.listPaths("log/checkpoint")).isEmpty();
            }
            fixture.restartAndVerify();
            fixture.finishMigration();
        }
    }

    @Test
    void servesEveryByteAfterEveryStep() throws IOException {
        var fixture = new MigrationFixture(1, 8, null);
        fixture.disk.setCapacityBytes(fixture.sumFileBytes() + 4L * LogStoreType.SEGMENT_BYTES);
        fixture.restartAndVerify();

        while (fixture.stores.store.getUnmigratedBytes() > 0) {
            fixture.stores.scheduler.runFor(Duration.ofMillis(1));
            fixture.verifyReplicas();
        }
    }

    /** Every replica has bytes in every segment, so a move of whole replicas could free nothing. */
    @Test
    void migratesDiskThatIs95PercentFullWhileItTakesFlushes() throws IOException {
        var fixture = new MigrationFixture(1, 200, null);
        StoreFixture stores = fixture.stores;
        fixture.disk.setCapacityBytes(fixture.sumFileBytes() * 100 / 95);
        fixture.restartAndVerify();
        UnsealedReplica feed = stores.waitFor(stores.store.createReplica(StoreFixture.createHeader(100)));

        int offset = 0;
        for (; stores.store.getUnmigratedBytes() > 0 && offset < 100_000; offset += 100) {
            stores.appendPacket(feed, offset, 100, true);
            stores.scheduler.runFor(Duration.ofMillis(100));
        }

        assertThat(stores.store.getUnmigratedBytes()).isZero();
        assertThat(stores.appendFailures).isEmpty();
        assertThat(verifyRange(feed, 0, offset)).isEqualTo(offset);
        stores.waitFor(feed.deleteReplica());
        fixture.finishMigration();
        fixture.restartAndVerify();
    }

    @Test
    void fencesSealsAndDeletesOnFullDiskAndMigratesOnceDeletionsFreeSpace() throws IOException {
        var fixture = new MigrationFixture(1, 30, null);
        fixture.disk.setCapacityBytes(fixture.sumFileBytes());
        fixture.restartAndVerify();
        var open = (UnsealedReplica) fixture.replicas.get(1);
        fixture.runChange(1, new State(false, 9, false), open.fenceReplica(9));
        fixture.runChange(1, new State(true, 9, false), open.sealReplica(0, fixture.replicaBytes));
        fixture.stores.scheduler.runFor(Duration.ofMinutes(5));
        assertThat(fixture.listPaths("replicas/")).isEmpty();
        fixture.restartAndVerify();
        assertThat(fixture.replicas.get(1)).isInstanceOf(SealedReplica.class);

        for (int index : new int[] {2, 8}) {
            fixture.runChange(index, null, fixture.replicas.remove(index).deleteReplica());
        }

        fixture.finishMigration();
        fixture.restartAndVerify();
    }

    @Test
    void freesSpaceOfDeletedReplicasWhileNoMarkerCanBeCreated() throws IOException {
        var fixture = new MigrationFixture(1, 10, null);
        fixture.restartAndVerify();
        fixture.disk.setFull(true);
        List<String> logPaths = fixture.listPaths("log/");

        fixture.replicas.values().forEach(replica -> fixture.stores.waitFor(replica.deleteReplica()));
        fixture.stores.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(fixture.listPaths("log/"))
                .doesNotContain("log/1.segment")
                .noneMatch(path -> path.endsWith(".replica"));
        fixture.disk.setFull(false);
        // The power loss could otherwise undo the deletions, and return a replica whole.
        for (String path : logPaths) {
            fixture.disk.mountDisk().syncDirectory(path.substring(0, path.lastIndexOf('/')));
        }
        assertThat(fixture.stores.restartStore())
                .allMatch(replica -> replica instanceof SealedReplica sealed
                        ? sealed.isCorrupt()
                        : ((UnsealedReplica) replica).getDamage() != null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log/checkpoint.0", "log/checkpoint.1"})
    void migratesWithOneDamagedCheckpoint(String path) throws IOException {
        var fixture = new MigrationFixture(1, 10, null);
        fixture.disk.flipBit(path, Disk.BLOCK_BYTES + 20);

        fixture.restartAndVerify();
        fixture.finishMigration();
        fixture.restartAndVerify();
    }

    @Test
    void keepsEveryIntactPacketThroughRandomDamage() throws IOException {
        int damagedCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            var fixture = new MigrationFixture(seed, 5, null);
            StoreFixture stores = fixture.stores;
            stores.host.cutPower();
            for (Map.Entry<String, Integer> segment : stores.listSegments()) {
                // Batches start at block boundaries, so half of the flips aim at a table.
                int position = stores.scheduler.getRandom().nextInt(segment.getValue());
                fixture.disk.flipBit(segment.getKey(), seed % 2 == 0 ? position : position % 64);
            }
            Set<String> packetsBefore = listReadablePackets(stores, stores.restartStore(), fixture.replicaBytes);
            damagedCount += MigrationFixture.REPLICA_COUNT * 5 - packetsBefore.size();

            stores.scheduler.runFor(Duration.ofMinutes(1));

            assertThat(listReadablePackets(stores, stores.restartStore(), fixture.replicaBytes))
                    .as("seed %d", seed)
                    .isEqualTo(packetsBefore);
        }
        assertThat(damagedCount).isPositive();
    }

    @Test
    void waitsOutReadErrorAndReportsIt() throws IOException {
        StoreFixture stores = writeOneReplica(true);
        SealedReplica replica = stores.restartWithOneReplica(SealedReplica.class);
        List<StoredReplica> reportedReplicas = new ArrayList<>();
        stores.store.setDamageListener((reported, _) -> reportedReplicas.add(reported));
        stores.simulatedDisk.setOpenFault(
                path -> path.equals("log/1.segment") ? new IOException("Input/output error") : null);
        stores.scheduler.runFor(Duration.ofMinutes(50));
        stores.simulatedDisk.setOpenFault(_ -> null);

        waitForMigration(stores, Duration.ofMinutes(1));

        assertThat(reportedReplicas).containsOnly(replica);
        assertThat(verifyRange(stores.restartWithOneReplica(SealedReplica.class), 0, REPLICA_BYTES))
                .isEqualTo(REPLICA_BYTES);
    }

    @Test
    void losesOnlyThePacketOfASectorThatStaysUnreadable() throws IOException {
        StoreFixture stores = writeOneReplica(true);
        stores.simulatedDisk.makeSectorUnreadable("log/1.segment", 22_000);
        stores.restartStore();

        waitForMigration(stores, ReplicaStore.MAX_ERROR_DURATION.plusMinutes(1));

        assertThat(listReadablePackets(stores, stores.restartStore(), REPLICA_BYTES))
                .hasSize(29)
                .doesNotContain("0/10000");
    }

    @Test
    void keepsCorruptMarkOfReplicaWithMissingSegment() throws IOException {
        for (int stepMillis = 0; stepMillis < 30; stepMillis++) {
            StoreFixture stores = writeOneReplica(true);
            stores.simulatedDisk.mountDisk().deleteFile("log/1.segment");
            stores.restartStore();
            stores.scheduler.runFor(Duration.ofMillis(stepMillis));
            stores.restartStore();

            waitForMigration(stores, Duration.ofMinutes(1));

            SealedReplica replica = stores.restartWithOneReplica(SealedReplica.class);
            assertThat(replica.isCorrupt()).isTrue();
            assertThat(verifyRange(replica, 250_000, REPLICA_BYTES)).isEqualTo(REPLICA_BYTES);
        }
    }

    /** A replica file would report the same bytes as an interrupted write, and a recovery could then close the file before them. */
    @Test
    void keepsEvidenceOfSyncedDamageUntilReplicaIsSealed() throws IOException {
        StoreFixture stores = writeOneReplica(false);
        stores.simulatedDisk.flipBit("log/1.segment", 22_000);
        ReplicaDamage damage =
                stores.restartWithOneReplica(UnsealedReplica.class).getDamage();
        assertThat(damage.getLaterExtentsCount()).isOne();
        assertThat(damage.getUnsyncedHoleCount()).isZero();
        stores.scheduler.runFor(Duration.ofMinutes(5));
        assertThat(stores.listSegments()).isEmpty();

        UnsealedReplica replica = stores.restartWithOneReplica(UnsealedReplica.class);
        assertThat(replica.getDamage()).isEqualTo(damage);
        assertThat(stores.store.getUnmigratedBytes()).isPositive();
        stores.waitFor(replica.sealReplica(0, 10_000));
        waitForMigration(stores, Duration.ofMinutes(1));

        assertThat(stores.restartWithOneReplica(SealedReplica.class)
                        .readExtent()
                        .getEndOffset())
                .isEqualTo(10_000);
    }

    @Test
    void migratesEmptyReplica() {
        var stores = new StoreFixture(new LogStoreType(), 1, null);
        ReplicaHeader header = stores.createReplica().getHeader();
        stores.restartStore();

        waitForMigration(stores, Duration.ofMinutes(1));

        assertThat(stores.restartWithOneReplica(UnsealedReplica.class).getHeader())
                .isEqualTo(header);
    }

    /** The simulator runs one task at a time, so only real threads let a read overlap a rename or a deletion. */
    @Test
    @Timeout(180)
    void servesReadsOfOtherThreadsThroughout(@TempDir Path directory) throws Exception {
        var fixture = new MigrationFixture(1, 100, directory);
        fixture.restartAndVerify();
        var isFinished = new AtomicBoolean();
        List<StoredReplica> replicas = List.copyOf(fixture.replicas.values());
        try (ExecutorService readers = Executors.newFixedThreadPool(2)) {
            Callable<Void> reader = () -> {
                for (int index = 0; !isFinished.get(); index++) {
                    long offset = index * 7919L % fixture.replicaBytes;
                    verifyRange(replicas.get(index % replicas.size()), offset, offset + 1);
                }
                return null;
            };
            List<Future<Void>> results = List.of(readers.submit(reader), readers.submit(reader));
            try {
                waitForMigration(fixture.stores, Duration.ofMinutes(5));
            } finally {
                isFinished.set(true);
            }
            for (Future<Void> result : results) {
                result.get();
            }
        }
        assertThat(directory.resolve("log").toFile().list()).containsExactly("migrated");
        fixture.restartAndVerify();
    }

    /** Each flush of 10,000 bytes takes three blocks, after one for the creation. A checkpoint covers both segments. */
    private static StoreFixture writeOneReplica(boolean isSealed) throws IOException {
        var stores = new StoreFixture(new LogStoreType(), 1, null);
        UnsealedReplica replica = stores.createReplica();
        for (int offset = 0; offset < REPLICA_BYTES; offset += 10_000) {
            int endOffset = offset + 10_000;
            stores.appendPacket(replica, offset, 10_000, true);
            stores.waitUntil(() -> replica.getDurable().getEndOffset() == endOffset);
        }
        if (isSealed) {
            stores.waitFor(replica.sealReplica(0, REPLICA_BYTES));
        }
        ((LogWriter) stores.store).writeCheckpoint();
        return stores;
    }

    /** Returns the chunk index and the offset of each flush that is served, which must have the right bytes. */
    private static Set<String> listReadablePackets(
            StoreFixture stores, List<StoredReplica> replicas, int replicaBytes) {
        Set<String> packets = new TreeSet<>();
        for (StoredReplica replica : replicas) {
            if (replica instanceof SealedReplica sealed) {
                stores.waitFor(sealed.markCorrupt());
            }
            for (int offset = 0; offset < replicaBytes; offset += MigrationFixture.FLUSH_BYTES) {
                try {
                    verifyRange(replica, offset, offset + 1);
                    packets.add(replica.getChunkId().chunkIndex() + "/" + offset);
                } catch (IOException _) {
                    // The packet is damaged.
                }
            }
        }
        return packets;
    }
}
