package io.leasefs.chunkserver.store.journal;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A journal that is lost, damaged or out of service costs only what was not destaged, and never looks like a clean end. */
final class JournalLossTest {
    private static final int FLUSH_BYTES = 3000;
    private static final int SEALED = 0;
    private static final int COMPLETE = 1;
    private static final int OPEN = 2;
    private static final int UNKNOWN = 3;

    enum Loss {
        WIPE,
        SWAP,
        ROLLBACK,
        REMOVED_SETTING,
        DELETED_STATE
    }

    private JournalFixture journal = new JournalFixture(1, true, 4 << 20);
    private StoreFixture fixture = journal.fixture;
    private SimulatedDisk.Snapshot earlySnapshot;
    private UnsealedReplica openReplica;

    @ParameterizedTest
    @EnumSource
    void lossCostsOnlyBytesThatWereNotDestaged(Loss loss) throws IOException {
        writeReplicas();
        fixture.host.cutPower();
        switch (loss) {
            case WIPE -> {
                journal.journalDisk.wipeDisk();
                journal.formatJournalDisk();
            }
            case SWAP ->
                journal.journalDisk.restoreSnapshot(new JournalFixture(2, true, 4 << 20).journalDisk.takeSnapshot());
            case ROLLBACK -> journal.journalDisk.restoreSnapshot(earlySnapshot);
            case REMOVED_SETTING -> journal.isExternal = false;
            case DELETED_STATE -> fixture.simulatedDisk.mountDisk().deleteFile("journal-state");
        }

        for (int startCount = 0; startCount < 3; startCount++) {
            Map<Integer, StoredReplica> replicas = journal.restartStore();

            assertThat(replicas).containsKeys(SEALED, COMPLETE, OPEN).doesNotContainKey(UNKNOWN);
            assertThat(fixture.store.hasLostRecords()).isTrue();
            assertThat(fixture.store.isInventoryProvisional()).isFalse();
            assertThat(replicas.get(SEALED)).isInstanceOf(SealedReplica.class);
            assertThat(((UnsealedReplica) replicas.get(COMPLETE)).getDamage()).isNull();
            assertTailIsLost(replicas.get(OPEN));
            for (int index = SEALED; index <= OPEN; index++) {
                assertThat(verifyRange(replicas.get(index), 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
            }
            fixture.waitFor(((UnsealedReplica) replicas.get(OPEN)).fenceReplica(10 + startCount));
            journal.appendFlush(journal.createReplica(10 + startCount), FLUSH_BYTES);
            fixture.scheduler.runFor(Duration.ofMinutes(3));
        }
    }

    /** No name refers to the journal. A local one is evidence of the loss, and otherwise a sealed replica is. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missingStateCountsAsLostRecords(boolean isExternal) throws IOException {
        journal = new JournalFixture(1, isExternal, 4 << 20);
        fixture = journal.fixture;
        if (isExternal) {
            UnsealedReplica replica = journal.createReplica(SEALED);
            journal.appendFlush(replica, FLUSH_BYTES);
            fixture.waitFor(replica.sealReplica(0, FLUSH_BYTES));
        }
        journal.appendFlush(journal.createReplica(UNKNOWN), FLUSH_BYTES);
        fixture.host.cutPower();
        fixture.simulatedDisk.mountDisk().deleteFile("journal-state");

        journal.restartStore();

        assertThat(fixture.store.hasLostRecords()).isTrue();
    }

    @Test
    void emptyMountPointIsOfflineUntilItIsFormatted() {
        writeReplicas();
        fixture.host.cutPower();
        journal.journalDisk.wipeDisk();

        var replica = (UnsealedReplica) journal.restartStore().get(OPEN);
        fixture.scheduler.runFor(Duration.ofHours(2));

        assertThat(replica.isEndProvisional()).isTrue();
        assertThat(fixture.store.describeJournal().isDegraded()).isTrue();
        assertThat(journal.journalDisk.listFileSizes()).isEmpty();
        journal.formatJournalDisk();
        fixture.waitUntil(() -> !journal.reloadCauses.isEmpty());
        assertThat(((UnsealedReplica) journal.restartStore().get(OPEN)).isEndProvisional())
                .isFalse();
    }

    @Test
    void journalThatReturnsRestoresItsReplicas() throws IOException {
        writeReplicas();
        journal.journalDisk.setFailed(true);
        Map<Integer, StoredReplica> replicas = journal.restartStore();
        assertTailIsLost(replicas.get(OPEN));
        assertThat(fixture.store.isInventoryProvisional()).isTrue();
        assertThat(fixture.store.describeJournal().isDegraded()).isTrue();
        fixture.waitFor(((UnsealedReplica) replicas.get(OPEN)).fenceReplica(9));
        journal.appendFlush(journal.createReplica(4), FLUSH_BYTES);
        fixture.scheduler.runFor(Duration.ofMinutes(5));
        assertThat(journal.reloadCauses).isEmpty();

        journal.journalDisk.setFailed(false);
        fixture.waitUntil(() -> !journal.reloadCauses.isEmpty());
        replicas = journal.restartStore();

        assertThat(replicas.get(OPEN).getVersion()).isEqualTo(9);
        assertThat(((UnsealedReplica) replicas.get(OPEN)).getDamage()).isNull();
        assertThat(verifyRange(replicas.get(OPEN), 0, 2 * FLUSH_BYTES)).isEqualTo(2 * FLUSH_BYTES);
        assertThat(verifyRange(replicas.get(UNKNOWN), 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
        assertThat(verifyRange(replicas.get(4), 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
        assertThat(fixture.store.describeJournal().isDegraded()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"error", "hang", "deletion"})
    void failedDeviceLeavesStoreOnItsOwnDisk(String fault) throws IOException {
        writeReplicas();
        switch (fault) {
            case "error" -> journal.journalDisk.setFailed(true);
            case "hang" -> journal.journalDisk.stallFor(Duration.ofHours(1));
            default -> journal.journalDisk.wipeDisk();
        }
        fixture.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(openReplica.isFailed()).isTrue();
        fixture.appendPacket(openReplica, 2 * FLUSH_BYTES, FLUSH_BYTES, true);
        fixture.waitUntil(() -> !fixture.appendFailures.isEmpty());
        journal.appendFlush(journal.createReplica(4), FLUSH_BYTES);
        assertThat(JournalFixture.listJournalPaths(fixture.simulatedDisk)).hasSize(1);
        assertThat(verifyRange(journal.restartStore().get(4), 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
    }

    @Test
    void destagesAndReturnsToDeviceThatRecovers() throws IOException {
        writeReplicas();
        journal.journalDisk.stallFor(Duration.ofSeconds(10));
        fixture.scheduler.runFor(Duration.ofSeconds(8));
        assertThat(fixture.store.describeJournal().isDegraded()).isTrue();

        fixture.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(fixture.store.describeJournal().isDegraded()).isFalse();
        assertThat(JournalFixture.listJournalPaths(fixture.simulatedDisk)).isEmpty();
        journal.journalDisk.wipeDisk();
        assertThat(verifyRange(journal.restartStore().get(OPEN), 0, 2 * FLUSH_BYTES))
                .isEqualTo(2 * FLUSH_BYTES);
    }

    @Test
    void changeOfSizeOrDeviceLosesNothing() throws IOException {
        journal = new JournalFixture(1, false, 1 << 20);
        fixture = journal.fixture;
        for (int index = 0; index < 3; index++) {
            journal.appendFlush(journal.createReplica(index), FLUSH_BYTES);
            journal.isExternal = index > 0;
            journal.sizeBytes *= 2;

            for (StoredReplica replica : journal.restartStore().values()) {
                assertThat(((UnsealedReplica) replica).getDamage()).isNull();
                assertThat(verifyRange(replica, 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
            }
        }
        fixture.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(JournalFixture.listJournalPaths(fixture.simulatedDisk)).isEmpty();
        assertThat(JournalFixture.listJournalPaths(journal.journalDisk)).hasSize(1);
        assertThat(journal.restartStore()).hasSize(3);
        assertThat(fixture.store.hasLostRecords()).isFalse();
    }

    /** Each batch is one block. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneDamagedTableLosesNothing(boolean isUnreadable) throws IOException {
        for (int position = 0; position < 4 * Disk.BLOCK_BYTES; position += Disk.BLOCK_BYTES) {
            for (int index : new int[] {0, 5, 12, 17, Disk.BLOCK_BYTES - 1, Disk.BLOCK_BYTES - 20}) {
                writeThreeFlushes();
                if (isUnreadable) {
                    journal.journalDisk.makeSectorUnreadable(journal.getJournalPath(), position + index);
                } else {
                    journal.journalDisk.flipBit(journal.getJournalPath(), position + index);
                }

                var replica = (UnsealedReplica) journal.restartStore().get(0);

                assertThat(fixture.store.hasLostRecords()).isFalse();
                assertThat((replica.getDamage() != null && replica.getDamage().getHasReadError())
                                || replica.getDurable().getEndOffset() == 3 * FLUSH_BYTES)
                        .as("position %d", position + index)
                        .isTrue();
            }
        }
    }

    @Test
    void lostBatchDamagesReplicaButLeavesLaterPackets() throws IOException {
        writeThreeFlushes();
        try (DiskFile file = journal.journalDisk.mountDisk().openFile(journal.getJournalPath())) {
            file.appendDurably(2 * Disk.BLOCK_BYTES, ByteBuffer.allocate(Disk.BLOCK_BYTES));
        }

        for (int startCount = 0; startCount < 2; startCount++) {
            StoredReplica replica = journal.restartStore().get(0);

            ReplicaDamage damage = ((UnsealedReplica) replica).getDamage();
            // The proof of the end is deleted with the journal.
            assertThat(damage.getTail())
                    .isEqualTo(startCount == 0 ? ReplicaDamage.Tail.INTACT : ReplicaDamage.Tail.DAMAGED);
            assertThat(((UnsealedReplica) replica).getDurable().getEndOffset()).isEqualTo(FLUSH_BYTES);
            assertThat(verifyRange(replica, 2 * FLUSH_BYTES, 3 * FLUSH_BYTES)).isEqualTo(3 * FLUSH_BYTES);
            fixture.scheduler.runFor(Duration.ofMinutes(3));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostBatchLeavesOnlyTheEndsThatLaterPacketsProve(boolean isEndLost) throws IOException {
        writeThreeFlushes();
        UnsealedReplica laterReplica = journal.createReplica(1);
        journal.appendFlush(laterReplica, FLUSH_BYTES);
        journal.appendFlush(laterReplica, FLUSH_BYTES);
        fixture.scheduler.runFor(Duration.ofSeconds(3));
        try (DiskFile file = journal.journalDisk.mountDisk().openFile(journal.getJournalPath())) {
            file.appendDurably(3 * Disk.BLOCK_BYTES, ByteBuffer.allocate(Disk.BLOCK_BYTES));
            if (isEndLost) {
                file.appendDurably(6 * Disk.BLOCK_BYTES, ByteBuffer.allocate(Disk.BLOCK_BYTES));
            }
        }

        for (int startCount = 0; startCount < 2; startCount++) {
            Map<Integer, StoredReplica> replicas = journal.restartStore();

            assertTailIsLost(replicas.get(0));
            if (isEndLost) {
                assertTailIsLost(replicas.get(1));
            } else {
                assertThat(((UnsealedReplica) replicas.get(1)).getDamage()).isNull();
                assertThat(verifyRange(replicas.get(1), 0, 2 * FLUSH_BYTES)).isEqualTo(2 * FLUSH_BYTES);
            }
            fixture.scheduler.runFor(Duration.ofMinutes(3));
        }
    }

    /** A reserved replica has no append that could prove its end. Only the next batch tells what a lost one held. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void oneLostBatchShortensOnlyItsOwnReplicas(int lostBatchCount) throws IOException {
        journal.createReplica(0);
        journal.appendFlush(journal.createReplica(1), FLUSH_BYTES);
        UnsealedReplica replica = journal.createReplica(2);
        journal.appendFlush(replica, FLUSH_BYTES);
        journal.appendFlush(replica, FLUSH_BYTES);
        journal.createReplica(3);
        try (DiskFile file = journal.journalDisk.mountDisk().openFile(journal.getJournalPath())) {
            file.appendDurably(
                    (6L - lostBatchCount) * Disk.BLOCK_BYTES, ByteBuffer.allocate(lostBatchCount * Disk.BLOCK_BYTES));
        }

        for (int startCount = 0; startCount < 2; startCount++) {
            Map<Integer, StoredReplica> replicas = journal.restartStore();

            assertTailIsLost(replicas.get(2));
            for (int chunkIndex = 0; chunkIndex < 2; chunkIndex++) {
                if (lostBatchCount == 1) {
                    assertThat(((UnsealedReplica) replicas.get(chunkIndex)).getDamage())
                            .isNull();
                } else {
                    assertTailIsLost(replicas.get(chunkIndex));
                }
            }
            fixture.scheduler.runFor(Duration.ofMinutes(3));
        }
    }

    @Test
    void neverSealsPacketsThatTheJournalHasDamaged() {
        UnsealedReplica replica = writeThreeFlushes();
        journal.journalDisk.flipBit(journal.getJournalPath(), Disk.BLOCK_BYTES + 1000);

        assertThatThrownBy(() -> fixture.waitFor(replica.sealReplica(0, 3 * FLUSH_BYTES)))
                .hasMessageContaining("damaged packets");
        assertThat(replica.isFailed()).isTrue();
    }

    @Test
    void rollbackOfDataDiskBehindReusedJournalIsDetected() {
        journal = new JournalFixture(1, true, JournalFixture.SMALL_BYTES);
        fixture = journal.fixture;
        UnsealedReplica replica = journal.createReplica(0);
        journal.appendFlush(replica, FLUSH_BYTES);
        fixture.scheduler.runFor(Duration.ofMinutes(3));
        SimulatedDisk.Snapshot snapshot = fixture.simulatedDisk.takeSnapshot();
        for (int count = 0; count < 200; count++) {
            journal.appendFlush(replica, FLUSH_BYTES);
        }
        fixture.host.cutPower();
        fixture.simulatedDisk.restoreSnapshot(snapshot);

        assertTailIsLost(journal.restartStore().get(0));
    }

    private UnsealedReplica writeThreeFlushes() {
        journal = new JournalFixture(1, true, 4 << 20);
        fixture = journal.fixture;
        UnsealedReplica replica = journal.createReplica(0);
        for (int count = 0; count < 3; count++) {
            journal.appendFlush(replica, FLUSH_BYTES);
        }
        return replica;
    }

    /** Only the first flush of the open replica is destaged, and nothing of the last replica. */
    private void writeReplicas() {
        for (int index = SEALED; index <= OPEN; index++) {
            openReplica = journal.createReplica(index);
            journal.appendFlush(openReplica, FLUSH_BYTES);
            if (index == SEALED) {
                fixture.waitFor(openReplica.sealReplica(0, FLUSH_BYTES));
            } else if (index == COMPLETE) {
                fixture.waitFor(openReplica.stopAppends());
            }
        }
        fixture.scheduler.runFor(Duration.ofMinutes(3));
        earlySnapshot = journal.journalDisk.takeSnapshot();
        journal.appendFlush(openReplica, FLUSH_BYTES);
        journal.appendFlush(journal.createReplica(UNKNOWN), FLUSH_BYTES);
        fixture.scheduler.runFor(Duration.ofSeconds(3));
    }

    private static void assertTailIsLost(StoredReplica replica) {
        assertThat(((UnsealedReplica) replica).getDamage().getTail()).isEqualTo(ReplicaDamage.Tail.DAMAGED);
    }
}
