package io.leasefs.chunkserver.store.migration;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.volume.ReplicaStores;
import io.leasefs.chunkserver.wire.ExtentList;
import io.leasefs.chunkserver.wire.HeaderRecord;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.MoveRecord;
import io.leasefs.chunkserver.wire.SegmentRecord;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.testkit.SimulatedDisk.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A load that cannot see all records destroys no intact replica, and shortens none silently. */
final class LogLoadErrorTest {
    private static final int REPLICA_BYTES = 70_000;
    private static final Duration MAINTENANCE_TIME = Duration.ofSeconds(30);
    private static final List<String> CHECKPOINT_PATHS = List.of("log/checkpoint.0", "log/checkpoint.1");

    private StoreFixture fixture = new StoreFixture(new LogStoreType(), 1, null);

    @Test
    void keepsReplicasWhoseRecordsWereUnreadableDuringOneLoad() throws IOException {
        writeSealedReplica(0);
        writeSealedReplica(1);
        failSegmentOpens();
        assertThat(fixture.restartStore()).isEmpty();
        writeSealedReplica(2);
        fixture.waitFor(writeSealedReplica(3).deleteReplica());
        fixture.scheduler.runFor(Duration.ofMinutes(30));

        fixture.simulatedDisk.setOpenFault(_ -> null);

        verifyInventory(0, 1, 2);
        fixture.scheduler.runFor(MAINTENANCE_TIME);
        verifyInventory(0, 1, 2);
    }

    @Test
    void requestsReloadOnceRecordsAreReadable() {
        writeSealedReplica(0);
        failSegmentOpens();
        fixture.restartStore();
        List<IOException> reloadCauses = new ArrayList<>();
        fixture.store.setReloadListener(reloadCauses::add);
        fixture.scheduler.runFor(Duration.ofMinutes(5));
        assertThat(reloadCauses).isEmpty();

        fixture.simulatedDisk.setOpenFault(_ -> null);

        fixture.waitUntil(() -> reloadCauses.size() == 1);
    }

    @Test
    void reclaimsSpaceAgainAfterErrorsHaveLastedForAnHour() {
        writeSealedReplica(0);
        failSegmentOpens();
        fixture.restartStore();

        fixture.scheduler.runFor(ReplicaStore.MAX_ERROR_DURATION.plusMinutes(2));

        assertThat(fixture.listSegments()).isEmpty();
    }

    @Test
    void failsLoadWhenDiskFailsDuringReplay() throws IOException {
        writeSealedReplica(0);
        fixture.host.cutPower();
        fixture.simulatedDisk.observeOperations(operation -> {
            if (operation.equals(new Operation(Operation.Type.SYNC_FILE, "log/1.segment"))) {
                fixture.simulatedDisk.setFailed(true);
            }
        });

        assertThatThrownBy(fixture::restartStore).hasMessageContaining("I/O error");
    }

    @Test
    void keepsSegmentThatWasUnmountedBetweenListingAndReplay() throws IOException {
        writeSealedReplica(0);
        List<String> paths =
                fixture.listSegments().stream().map(Map.Entry::getKey).toList();
        fixture.host.cutPower();
        fixture.simulatedDisk.setOpenFault(path -> paths.contains(path) ? new NoSuchFileException(path) : null);
        assertThat(fixture.restartStore()).isEmpty();

        fixture.simulatedDisk.setOpenFault(_ -> null);
        fixture.scheduler.runFor(MAINTENANCE_TIME);

        verifyInventory(0);
    }

    @Test
    void keepsDedicatedFilesThatCannotBeOpened() throws IOException {
        writeDedicatedFiles();
        fixture.simulatedDisk.setOpenFault(path -> path.endsWith(".replica") ? new NoSuchFileException(path) : null);
        assertThat(fixture.restartStore()).hasSize(6);
        fixture.scheduler.runFor(MAINTENANCE_TIME);
        fixture.simulatedDisk.setOpenFault(_ -> null);
        fixture.scheduler.runFor(MAINTENANCE_TIME);

        verifyInventory(0, 1, 2, 3, 4, 5);
    }

    /** A scan of the stated length would read 2 GB of zeros. */
    @Test
    void boundsExtentByItsFileWhateverTheCheckpointStates() throws IOException {
        fixture.appendRange(fixture.createReplica(), 0, 100);
        ((LogWriter) fixture.store).writeCheckpoint();
        LogRecord.Builder record = LogRecord.newBuilder().setSerialNumber(1);
        LogWriter.writeCheckpointFiles(
                fixture.simulatedDisk.mountDisk(),
                LogWriter.createCheckpoint()
                        .setReplayAddress(Addresses.createAddress(2, 0))
                        .addSegments(SegmentRecord.newBuilder().setNumber(1).setSizeBytes(Integer.MAX_VALUE))
                        .addRecords(record.setExtents(ExtentList.newBuilder()
                                .addAddresses(Addresses.createAddress(1, 0))
                                .addLengths(2_000_000_000)))
                        .addRecords(record.setHeader(HeaderRecord.getDefaultInstance()))
                        .build(),
                true);

        UnsealedReplica replica = fixture.restartWithOneReplica(UnsealedReplica.class);

        assertThat(replica.getDamage().getTail()).isEqualTo(ReplicaDamage.Tail.DAMAGED);
        assertThat(((UnsealedLogReplica) replica).readExtents(false).getSizeBytes())
                .isEqualTo(Disk.BLOCK_BYTES);
    }

    @Test
    void neverLoadsFewerReplicasAfterDamageToAnyFrameOfBothCheckpoints() throws IOException {
        for (int frameIndex = 0; frameIndex < writeDedicatedFiles(); frameIndex++) {
            for (String path : CHECKPOINT_PATHS) {
                fixture.simulatedDisk.flipBit(path, frameIndex * Disk.BLOCK_BYTES + 10);
            }
            assertThatThrownBy(fixture::restartStore).as("frame %d", frameIndex).hasMessageContaining("checkpoint");
        }
    }

    @Test
    void refusesCheckpointsThatAreBothTruncated() throws IOException {
        int frameCount = writeDedicatedFiles();
        for (String path : CHECKPOINT_PATHS) {
            try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile(path)) {
                file.truncate((frameCount - 1L) * Disk.BLOCK_BYTES);
                file.sync();
            }
        }

        assertThatThrownBy(fixture::restartStore).hasMessageContaining("were reclaimed");
    }

    @Test
    void refusesTwoDamagedCheckpointsInDirectoryWithoutMarkers() throws IOException {
        writeDedicatedFiles();
        for (String path : fixture.simulatedDisk.listFileSizes().keySet()) {
            if (path.endsWith(".deleted")) {
                deleteDurably(path);
            }
        }
        CHECKPOINT_PATHS.forEach(path -> fixture.simulatedDisk.flipBit(path, 2 * Disk.BLOCK_BYTES + 10));

        assertThatThrownBy(fixture::restartStore).hasMessageContaining("is damaged after position");
    }

    @Test
    void reportsOpenReplicaAsDamagedWhenLastSegmentIsMissing() throws IOException {
        UnsealedReplica replica = fixture.createReplica();
        for (int offset = 0; fixture.listSegments().size() < 2; offset += 10_000) {
            fixture.appendRange(replica, offset, offset + 10_000);
        }
        fixture.host.crashProcess();
        deleteDurably(fixture.listSegments().getLast().getKey());

        assertThat(fixture.restartWithOneReplica(UnsealedReplica.class).getDamage())
                .isNotNull();
    }

    /** A zeroed last table equals a write that never happened. A recovery therefore marks the file; see ZeroedLastWriteTest. */
    @Test
    void reportsOpenReplicaAsShortWhenLastTableIsZeroed() throws IOException {
        UnsealedReplica replica = fixture.createReplica();
        fixture.appendPacket(replica, 0, 100, true);
        fixture.waitUntil(() -> replica.getDurable().getEndOffset() == 100);
        fixture.host.cutPower();
        try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile("log/1.segment")) {
            file.appendDurably(file.getSize() - Disk.BLOCK_BYTES, ByteBuffer.allocate(Disk.BLOCK_BYTES));
        }

        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

        assertThat(loaded.getDamage()).isNull();
        assertThat(loaded.getDurable().getEndOffset()).isZero();
    }

    @Test
    void reportsZeroedLastPacketAsDamagedWhenLaterBatchProvesItsSync() throws IOException {
        UnsealedReplica replica = fixture.createReplica();
        fixture.appendPacket(replica, 0, 10_000, true);
        fixture.waitUntil(() -> replica.getDurable().getEndOffset() == 10_000);
        fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(1)));
        fixture.host.cutPower();
        try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile("log/1.segment")) {
            // The creation takes one block, and the append three.
            file.appendDurably(2 * Disk.BLOCK_BYTES, ByteBuffer.allocate(Disk.BLOCK_BYTES));
        }

        // The second start follows the copy of the replica.
        for (int startCount = 0; startCount < 2; startCount++) {
            assertThat(fixture.restartStore())
                    .filteredOn(loaded -> loaded.getChunkId().equals(replica.getChunkId()))
                    .extracting(loaded -> ((UnsealedReplica) loaded).getDamage())
                    .containsExactly(ReplicaDamage.newBuilder()
                            .setTail(ReplicaDamage.Tail.DAMAGED)
                            .build());
            fixture.scheduler.runFor(Duration.ofSeconds(5));
        }
    }

    @Test
    void refusesToFormatDiskThatHasOnlyDedicatedFiles() throws IOException {
        writeDedicatedFiles();
        assertThat(fixture.listSegments()).isEmpty();

        assertThatThrownBy(() -> ReplicaStores.formatStore(fixture.simulatedDisk.mountDisk()))
                .hasMessageContaining("holds replica files");
    }

    @Test
    void replaysBurstOfLargeMoveRecords() throws IOException {
        fixture.appendRange(fixture.createReplica(), 0, 100);
        List<Long> addresses = Collections.nCopies(1 << 17, Addresses.createAddress(1000, 0));
        MoveRecord move = MoveRecord.newBuilder()
                .addAllOldAddresses(addresses)
                .addAllNewAddresses(addresses)
                .build();
        for (int count = 0; count < 12; count++) {
            ((LogWriter) fixture.store)
                    .writeBatch(
                            new byte[0],
                            LogRecord.newBuilder().setSerialNumber(1).setMove(move));
        }

        assertThat(fixture.restartWithOneReplica(UnsealedReplica.class).getDamage())
                .isNull();
    }

    /** Leaves a stopped store without segments, and returns the number of frames in each checkpoint file. */
    private int writeDedicatedFiles() throws IOException {
        fixture = new StoreFixture(new LogStoreType(), 1, null);
        for (int chunkIndex = 0; chunkIndex < 6; chunkIndex++) {
            UnsealedReplica replica =
                    fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex)));
            fixture.appendRange(replica, 0, REPLICA_BYTES);
            fixture.waitFor(replica.sealReplica(0, REPLICA_BYTES));
            ((LogWriter) fixture.store).moveToDedicatedFile(replica);
            ((LogWriter) fixture.store).writeCheckpoint();
        }
        fixture.simulatedDisk.mountDisk().syncDirectory(Addresses.DIRECTORY);
        fixture.host.cutPower();
        return fixture.simulatedDisk.listFileSizes().get(CHECKPOINT_PATHS.getFirst()) / Disk.BLOCK_BYTES;
    }

    private StoredReplica writeSealedReplica(int chunkIndex) {
        UnsealedReplica replica = fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex)));
        fixture.appendRange(replica, 0, REPLICA_BYTES);
        return fixture.waitFor(replica.sealReplica(0, REPLICA_BYTES));
    }

    /** Fails every open of the segments that exist now. */
    private void failSegmentOpens() {
        List<String> paths =
                fixture.listSegments().stream().map(Map.Entry::getKey).toList();
        fixture.simulatedDisk.setOpenFault(path -> paths.contains(path) ? new IOException("Input/output error") : null);
    }

    private void deleteDurably(String path) throws IOException {
        fixture.simulatedDisk.mountDisk().deleteFile(path);
        fixture.simulatedDisk.mountDisk().syncDirectory(Addresses.DIRECTORY);
    }

    private void verifyInventory(Integer... expectedChunkIndexes) throws IOException {
        List<StoredReplica> replicas = fixture.restartStore();
        assertThat(replicas)
                .extracting(replica -> replica.getChunkId().chunkIndex())
                .containsExactlyInAnyOrder(expectedChunkIndexes);
        for (StoredReplica replica : replicas) {
            assertThat(verifyRange(replica, 0, REPLICA_BYTES)).isEqualTo(REPLICA_BYTES);
        }
    }
}
