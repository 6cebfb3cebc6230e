package io.leasefs.chunkserver.store;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.leasefs.chunkserver.store.migration.LogWriter;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.wire.ReplicaDamage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damage that a store finds at start-up costs only the replicas that it hits, and none of them looks intact. */
final class UnreadableSectorTest {
    private static final int REPLICA_COUNT = 3;
    private static final int FLUSH_COUNT = 3;
    private static final int FLUSH_BYTES = 700;
    private static final int REPLICA_BYTES = FLUSH_COUNT * FLUSH_BYTES;
    private static final int SECTOR_BYTES = 512;
    private static final String SEGMENT_PATH = "log/1.segment";

    private StoreFixture fixture;

    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void reportsOnlyOwnerOfAnyUnreadableSector(DiskFormat format) throws IOException {
        writeReplicas(format);
        int damagedCount = 0;
        for (Map.Entry<String, Integer> file :
                fixture.simulatedDisk.listFileSizes().entrySet()) {
            int sizeBytes = file.getKey().endsWith("spare") ? 1 : file.getValue();
            for (int position = 0; position < sizeBytes; position += SECTOR_BYTES) {
                writeReplicas(format);
                fixture.simulatedDisk.makeSectorUnreadable(file.getKey(), position);

                List<Integer> damagedIndexes = restartAndListDamage();

                // No copy of the last table exists, so any open replica may have had a record in it.
                boolean isInLastBatch = file.getKey().equals(SEGMENT_PATH) && position >= sizeBytes - Disk.BLOCK_BYTES;
                assertThat(damagedIndexes)
                        .as("position %d of %s", position, file.getKey())
                        .hasSizeLessThanOrEqualTo(isInLastBatch ? REPLICA_COUNT - 1 : 1);
                damagedCount += damagedIndexes.size();
            }
        }
        assertThat(damagedCount).isPositive();
    }

    @Test
    void restoresDamagedTableFromItsCopy() throws IOException {
        writeReplicas(DiskFormat.LOG);
        int batchBytes;
        for (int position = 0; position < getLastBatchPosition(); position += batchBytes) {
            writeReplicas(DiskFormat.LOG);
            ByteBuffer segment = ByteBuffer.wrap(fixture.simulatedDisk.readFile(SEGMENT_PATH));
            int contentBytes = 3 * Integer.BYTES + segment.getInt(position + 4) + segment.getInt(position + 8);
            batchBytes = Math.ceilDiv(contentBytes, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
            fixture.simulatedDisk.flipBit(SEGMENT_PATH, position + 5);

            assertThat(restartAndListDamage()).as("position %d", position).isEmpty();
        }
    }

    @Test
    void neverTakesDamagedLastTableForTornWrite() throws IOException {
        for (int index = 0; index < 400; index++) {
            writeReplicas(DiskFormat.LOG, index);
            fixture.simulatedDisk.flipBit(SEGMENT_PATH, getLastBatchPosition() + index % 40);

            assertThat(restartAndListDamage()).as("index %d", index).contains(REPLICA_COUNT - 1);
        }
    }

    @Test
    void shortensNoReplicaSilentlyWhenAdjacentTablesAreLost() throws IOException {
        writeReplicas(DiskFormat.LOG);
        // The loss of a replica's creation makes it absent, so the damage starts after those batches.
        int firstPosition = REPLICA_COUNT * Disk.BLOCK_BYTES;
        for (int position = firstPosition; position < getLastBatchPosition(); position += Disk.BLOCK_BYTES) {
            writeReplicas(DiskFormat.LOG);
            fixture.simulatedDisk.makeSectorUnreadable(SEGMENT_PATH, position);
            fixture.simulatedDisk.makeSectorUnreadable(SEGMENT_PATH, position + Disk.BLOCK_BYTES);

            List<Integer> damagedIndexes = restartAndListDamage();
            fixture.scheduler.runFor(Duration.ofSeconds(5));

            assertThat(damagedIndexes).isNotEmpty();
            assertThat(restartAndListDamage())
                    .as("after the migration has started")
                    .isEqualTo(damagedIndexes);
        }
    }

    @Test
    void servesPacketsAfterLostAppend() throws IOException {
        fixture = DiskFormat.LOG.createFixture(1);
        UnsealedReplica replica = fixture.createReplica();
        for (int offset = 0; offset < 80_000; offset += 10_000) {
            int endOffset = offset + 10_000;
            fixture.appendPacket(replica, offset, 10_000, true);
            fixture.waitUntil(() -> replica.getDurable().getEndOffset() == endOffset);
        }
        // The creation takes one block, and each append three.
        fixture.simulatedDisk.flipBit(SEGMENT_PATH, 4 * Disk.BLOCK_BYTES);
        fixture.simulatedDisk.flipBit(SEGMENT_PATH, 7 * Disk.BLOCK_BYTES);

        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

        assertThat(loaded.getDamage().getLaterExtentsList()).last().matches(extent -> extent.getEndOffset() == 80_000);
        assertThat(verifyRange(loaded, 30_000, 80_000)).isEqualTo(80_000);
    }

    @Test
    void reportsNoDamageAfterPowerLossDuringAppend() {
        for (int seed = 0; seed < 300; seed++) {
            fixture = DiskFormat.LOG.createFixture(seed);
            List<UnsealedReplica> replicas = createReplicas(60);
            var operationCount = new int[1];
            fixture.simulatedDisk.observeOperations(_ -> {
                if (++operationCount[0] == 2) {
                    fixture.host.cutPower();
                }
            });
            replicas.forEach(replica -> fixture.appendPacket(replica, 0, FLUSH_BYTES, true));
            fixture.waitUntil(() -> !fixture.host.isRunning());

            assertThat(fixture.restartStore())
                    .as("seed %d", seed)
                    .hasSize(60)
                    .extracting(replica -> ((UnsealedReplica) replica).getDamage())
                    .noneMatch(damage -> damage != null && damage.getTail() == ReplicaDamage.Tail.DAMAGED);
        }
    }

    @Test
    void loadsOtherReplicasWhenSegmentCannotBeOpened() throws IOException {
        writeReplicas(DiskFormat.LOG);
        ((LogWriter) fixture.store).writeCheckpoint();
        fixture.appendRange(
                fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(REPLICA_COUNT))),
                0,
                REPLICA_BYTES);
        fixture.scheduler.runFor(Duration.ofSeconds(5));
        fixture.simulatedDisk.setOpenFault(
                path -> path.equals(SEGMENT_PATH) ? new IOException("Input/output error") : null);

        assertThat(listDamage(fixture.restartStore())).containsExactly(0, 1, 2);
    }

    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void servesPacketsThatWereUnreadableWhenIndexWasRebuilt(DiskFormat format) throws IOException {
        fixture = format.createFixture(1);
        UnsealedReplica open = fixture.createReplica();
        fixture.appendRange(open, 0, 200_000);
        fixture.waitFor(open.sealReplica(0, 200_000));
        if (fixture.store instanceof LogWriter log) {
            log.moveToDedicatedFile(open);
        }
        fixture.scheduler.runFor(Duration.ofSeconds(30));
        SealedReplica replica = fixture.restartWithOneReplica(SealedReplica.class);
        fixture.waitFor(replica.markCorrupt());
        String path = fixture.simulatedDisk.listFileSizes().keySet().stream()
                .filter(name -> name.contains("replicas/") && !name.endsWith(".migrating"))
                .findFirst()
                .orElseThrow();
        byte[] storedBytes = fixture.simulatedDisk.readFile(path);
        for (int position = storedBytes.length - 1; position > 100_000; position -= SECTOR_BYTES) {
            fixture.simulatedDisk.makeSectorUnreadable(path, position);
        }
        verifyRange(replica, 0, 1);

        try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile(path)) {
            file.appendDurably(0, ByteBuffer.wrap(storedBytes));
        }

        assertThat(verifyRange(replica, 0, 200_000)).isEqualTo(200_000);
    }

    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void findsPacketsAfterLongUnreadableRange(DiskFormat format) throws IOException {
        String path = writeOpenReplica(format);
        makeRangeUnreadable(path, 20_000, 120_000);

        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

        assertThat(loaded.getDamage().getTail()).isEqualTo(ReplicaDamage.Tail.INTACT);
        assertThat(verifyRange(loaded, 130_000, 300_000)).isEqualTo(300_000);
    }

    /** A fence verifies a replica that has had a read error, before it answers. */
    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void findsPacketsBetweenUnreadableRanges(DiskFormat format) {
        String path = writeOpenReplica(format);
        makeRangeUnreadable(path, 20_000, 120_000);
        makeRangeUnreadable(path, 250_000, 250_001);
        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

        fixture.waitFor(loaded.verifyPackets());

        assertThat(loaded.getDamage().getLaterExtentsList()).anyMatch(extent -> extent.getStartOffset() <= 130_000);
    }

    @Test
    void findsSinglePacketInUnreadableReplicaWithRepeatedVerifications() throws IOException {
        String path = writeOpenReplica(DiskFormat.FILE, 3_000_000);
        makeAllUnreadableExceptPacket(path, 150);
        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

        // Each verification tries 16 more of the 256 blocks of a MiB.
        for (int count = 0; count < 16; count++) {
            fixture.waitFor(loaded.verifyPackets());
        }

        assertThat(loaded.getDamage().getLaterExtentsList()).anyMatch(extent -> extent.getStartOffset() == 1_500_000);
        assertThat(verifyRange(loaded, 1_500_000, 1_510_000)).isGreaterThanOrEqualTo(1_510_000);
    }

    /** The packet follows about 19,500 unreadable blocks of its replica. */
    @Test
    void findsSinglePacketInLargeUnreadableReplicaWithRepeatedVerifications() {
        String path = writeOpenReplica(DiskFormat.FILE, 81_000_000);
        makeAllUnreadableExceptPacket(path, 8000);
        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

        for (int count = 0; count < 16; count++) {
            fixture.waitFor(loaded.verifyPackets());
        }

        assertThat(loaded.getDamage().getLaterExtentsList()).anyMatch(extent -> extent.getStartOffset() == 80_000_000);
    }

    @Test
    void findsPacketOfSealedReplicaWithoutIndexWithRepeatedReads() throws IOException {
        writeOpenReplica(DiskFormat.FILE);
        SealedReplica sealed = fixture.waitFor(
                fixture.restartWithOneReplica(UnsealedReplica.class).sealReplica(0, 300_000));
        fixture.waitFor(sealed.markCorrupt());
        makeAllUnreadableExceptPacket(findLargestFile(), 15);

        assertThat(IntStream.range(0, 5))
                .anySatisfy(_ -> assertThatCode(() -> verifyRange(sealed, 150_000, 160_000))
                        .doesNotThrowAnyException());
    }

    private void makeAllUnreadableExceptPacket(String path, int packetIndex) {
        int packetBytes = Packets.HEADER_BYTES + 10_000;
        makeRangeUnreadable(path, 0, packetIndex * packetBytes - Disk.BLOCK_BYTES);
        makeRangeUnreadable(
                path,
                (packetIndex + 1) * packetBytes + Disk.BLOCK_BYTES,
                fixture.simulatedDisk.listFileSizes().get(path) + SECTOR_BYTES);
    }

    private String writeOpenReplica(DiskFormat format) {
        return writeOpenReplica(format, 300_000);
    }

    /** Stores one unsealed replica in packets of 10,000 bytes, and returns the path of the file that has them. */
    private String writeOpenReplica(DiskFormat format, int lengthBytes) {
        fixture = format.createFixture(1);
        UnsealedReplica replica = fixture.createReplica();
        for (int offset = 0; offset < lengthBytes; offset += 10_000) {
            int endOffset = offset + 10_000;
            fixture.appendPacket(replica, offset, 10_000, true);
            fixture.waitUntil(() -> replica.getDurable().getEndOffset() == endOffset);
        }
        fixture.host.cutPower();
        return findLargestFile();
    }

    private String findLargestFile() {
        return fixture.simulatedDisk.listFileSizes().entrySet().stream()
                .filter(file -> !file.getKey().endsWith("spare"))
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
    }

    private void makeRangeUnreadable(String path, int startPosition, int endPosition) {
        for (int position = startPosition; position < endPosition; position += SECTOR_BYTES) {
            fixture.simulatedDisk.makeSectorUnreadable(path, position);
        }
    }

    private void writeReplicas(DiskFormat format) {
        writeReplicas(format, 1);
    }

    /** Each append is one block of a log. The first replica is sealed, and the last batch is an append of the last. */
    private void writeReplicas(DiskFormat format, long seed) {
        fixture = format.createFixture(seed);
        List<UnsealedReplica> replicas = createReplicas(REPLICA_COUNT);
        for (int offset = 0; offset < REPLICA_BYTES; offset += FLUSH_BYTES) {
            int endOffset = offset + FLUSH_BYTES;
            for (UnsealedReplica replica : replicas) {
                fixture.appendPacket(replica, offset, FLUSH_BYTES, true);
                fixture.waitUntil(() -> replica.getDurable().getEndOffset() == endOffset);
                if (endOffset == REPLICA_BYTES && replica.equals(replicas.getFirst())) {
                    fixture.waitFor(replica.sealReplica(0, REPLICA_BYTES));
                }
            }
        }
    }

    private List<UnsealedReplica> createReplicas(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(index))))
                .toList();
    }

    private int getLastBatchPosition() {
        return fixture.simulatedDisk.listFileSizes().get(SEGMENT_PATH) - Disk.BLOCK_BYTES;
    }

    private List<Integer> restartAndListDamage() throws IOException {
        List<StoredReplica> replicas = fixture.restartStore();
        assertThat(replicas).hasSize(REPLICA_COUNT);
        return listDamage(replicas);
    }

    /** Returns the chunk indexes of the replicas that report damage, and checks that the others are complete. */
    private static List<Integer> listDamage(List<StoredReplica> replicas) throws IOException {
        List<Integer> chunkIndexes = new ArrayList<>();
        for (StoredReplica replica : replicas) {
            if (isDamaged(replica)) {
                chunkIndexes.add(replica.getChunkId().chunkIndex());
            } else {
                assertThat(replica.readExtent().getEndOffset()).isEqualTo(REPLICA_BYTES);
                assertThat(verifyRange(replica, 0, REPLICA_BYTES)).isEqualTo(REPLICA_BYTES);
            }
        }
        return chunkIndexes.stream().sorted().toList();
    }

    private static boolean isDamaged(StoredReplica replica) throws IOException {
        if (replica instanceof UnsealedReplica unsealed) {
            return unsealed.getDamage() != null;
        }
        try {
            replica.readExtent();
            verifyRange(replica, 0, REPLICA_BYTES);
            return false;
        } catch (DamagedReplicaException _) {
            return true;
        }
    }
}
