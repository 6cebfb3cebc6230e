package io.leasefs.metadata.location;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.report.SlotTable;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.report.SliceWriter;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.SealedSlice;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocationTableTest {
    private static final int SERVER_COUNT = 8;

    /** Slots {@code n} and {@code n + SERVER_COUNT} are two streams of one server. */
    private final long[] slotOwners = LongStream.rangeClosed(0, 2 * SERVER_COUNT)
            .map(slot -> slot == SlotTable.NO_SLOT ? 0 : slot % SERVER_COUNT + 100)
            .toArray();

    private final LocationTable table = new LocationTable(() -> slotOwners);
    private StateDriver driver;

    @BeforeEach
    void createState() throws IOException {
        driver = new StateDriver();
    }

    @Test
    void agreesWithModelThroughOverflowAndNewStreams() throws IOException {
        FileInode file = addFile("/file", 3);
        var random = new SplittableRandom(1);
        List<Map<Long, Integer>> expectedSlots = List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());

        for (int step = 0; step < 5000; step++) {
            var chunkId = new ChunkId(file.id(), random.nextInt(3));
            int slot = random.nextInt(1, slotOwners.length);
            Map<Long, Integer> expected = expectedSlots.get(chunkId.chunkIndex());
            if (random.nextBoolean()) {
                table.addReplica(chunkId, file.epoch(), slot);
                expected.put(slotOwners[slot], slot);
            } else {
                table.removeReplica(chunkId, slotOwners[slot]);
                expected.remove(slotOwners[slot]);
            }
            assertThat(listSlots(chunkId)).containsExactlyInAnyOrderElementsOf(expected.values());
        }
    }

    @Test
    void sliceReturnsReplicasThatTheLogDoesNotConfirm() throws IOException {
        FileInode file = addFile("/file", 2);
        var writer = new SliceWriter();
        writer.addReplica(file.id(), 0, file.epoch());
        writer.addReplica(file.id(), 1, file.epoch() + 1);
        writer.addReplica(file.id(), Integer.MAX_VALUE, file.epoch());
        writer.addReplica(1L << 40, 0, file.epoch());
        SealedSlice slice = writer.buildSlice(false);

        SliceCursor result = applySlice(slice, 1);

        assertThat(result.unmatchedReplicas)
                .extracting(ReplicaReport::getChunkIndex)
                .containsExactly(1, Integer.MAX_VALUE, 0);
        assertThat(result.digestChange).isEqualTo(ChunkId.computeDigest(file.id(), 0));
        assertThat(listSlots(new ChunkId(file.id(), 0))).containsExactly(1);
        assertThat(applySlice(slice, 1).digestChange).isZero();
    }

    @Test
    void sliceReplacesEarlierSlotOfItsServerAndRepeatsNoReplicaOfItsOnlySlot() throws IOException {
        // Above 63 a chunk index takes two bytes.
        int chunkCount = 200;
        FileInode file = addFile("/file", chunkCount);
        var writer = new SliceWriter();
        IntStream.range(0, chunkCount).forEach(index -> writer.addReplica(file.id(), index, file.epoch()));
        SealedSlice slice = writer.buildSlice(true);
        // These four slots are the only ones of their servers.
        slotOwners[2] = 1;
        slotOwners[3] = 2;
        slotOwners[4] = 3;
        slotOwners[5] = 4;

        for (int slot : new int[] {2, 1, 1 + SERVER_COUNT, 3, 4, 5}) {
            assertThat(applySlice(slice, slot).digestChange).isNotZero();
            assertThat(applySlice(slice, 2).digestChange).isZero();
        }

        for (int index = 0; index < chunkCount; index++) {
            assertThat(listSlots(new ChunkId(file.id(), index)))
                    .containsExactlyInAnyOrder(2, 1 + SERVER_COUNT, 3, 4, 5);
        }
    }

    @Test
    void keepsDeletedFileUntilItsLastReplicaIsRemoved() throws IOException {
        FileInode file = addFile("/file", 2);
        var chunkId = new ChunkId(file.id(), 1);
        table.addReplica(chunkId, file.epoch(), 1);

        table.markFileDeleted(file.id());
        assertThat(listSlots(chunkId)).containsExactly(1);

        table.removeReplica(chunkId, slotOwners[1]);
        assertThat(table.getChunkLimit(file.id())).isZero();
    }

    @Test
    void losesNoReplicaWhileWorkersReportAndTheFileGrows() throws IOException {
        int chunkCount = 2000;
        FileLease lease = driver.createFile("/file", 0);
        List<CompletableFuture<?>> results = new ArrayList<>();

        try (var workerPool = Executors.newFixedThreadPool(4)) {
            for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
                driver.addChunk(lease, chunkIndex);
                driver.sealChunks(lease, 0, createSeal(chunkIndex, chunkIndex, chunkIndex + 1));
                table.putFile(driver.getFile("/file"));
                var writer = new SliceWriter();
                writer.addReplica(lease.getFileId(), chunkIndex, lease.getEpoch());
                SealedSlice slice = writer.buildSlice(false);
                IntStream.rangeClosed(1, 4)
                        .forEach(slot ->
                                results.add(CompletableFuture.runAsync(() -> applySlice(slice, slot), workerPool)));
            }
            driver.closeFile(lease, chunkCount);
            table.putFile(driver.getFile("/file"));
            results.forEach(CompletableFuture::join);
        }

        for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
            assertThat(listSlots(new ChunkId(lease.getFileId(), chunkIndex))).containsExactlyInAnyOrder(1, 2, 3, 4);
        }
    }

    @Test
    void workerInOneRunBlocksNoOtherRun() {
        table.addDeletedReplica(new ChunkId(1, 0), 1);
        Runnable updater = () -> LongStream.rangeClosed(1, 8 * LocationTable.SHARD_COUNT)
                .forEach(runNumber -> table.addDeletedReplica(new ChunkId(runNumber << 10, 0), 1));

        table.visitFile(1, _ -> assertThat(CompletableFuture.runAsync(updater)).succeedsWithin(Duration.ofSeconds(30)));
    }

    @Test
    void losesNoFileWhileAnotherThreadEmptiesItsRun() {
        List<CompletableFuture<Void>> results = LongStream.of(1, 2, 100)
                .mapToObj(fileId -> CompletableFuture.runAsync(
                        () -> {
                            var chunkId = new ChunkId(fileId, 0);
                            for (int step = 0; step < 50_000; step++) {
                                table.addDeletedReplica(chunkId, 1);
                                assertThat(table.getChunkLimit(fileId)).isOne();
                                table.removeReplica(chunkId, slotOwners[1]);
                            }
                        },
                        task -> Thread.ofPlatform().start(task)))
                .toList();

        results.forEach(CompletableFuture::join);
        assertThat(table.findRun(0)).isNull();
    }

    @Test
    void mergedSlicesKeepTheirOwnReplicasAndDigests() throws IOException {
        var random = new SplittableRandom(2);
        List<SliceWriter> writers =
                Stream.generate(SliceWriter::new).limit(SERVER_COUNT).toList();
        long[] expectedDigests = new long[SERVER_COUNT];
        Map<ChunkId, List<Integer>> expectedSlots = new HashMap<>();
        for (int fileIndex = 0; fileIndex < 2500; fileIndex++) {
            FileInode file = addFile("/file-" + fileIndex, 2);
            var chunkId = new ChunkId(file.id(), random.nextInt(2));
            List<Integer> slots = new ArrayList<>();
            // Each server starts at another file, and has another share of the chunks.
            for (int serverIndex = 0; serverIndex < SERVER_COUNT; serverIndex++) {
                if (fileIndex >= 400 * serverIndex && random.nextInt(serverIndex + 1) == 0) {
                    writers.get(serverIndex).addReplica(file.id(), chunkId.chunkIndex(), file.epoch());
                    expectedDigests[serverIndex] ^= chunkId.computeDigest();
                    slots.add(serverIndex + 1);
                }
            }
            expectedSlots.put(chunkId, slots);
        }
        List<SliceCursor> cursors = IntStream.range(0, SERVER_COUNT)
                .mapToObj(index -> createCursor(writers.get(index).buildSlice(true), index + 1))
                .toList();

        SliceMerger.applySlices(table, cursors);

        expectedSlots.forEach(
                (chunkId, slots) -> assertThat(listSlots(chunkId)).containsExactlyInAnyOrderElementsOf(slots));
        assertThat(cursors.stream().mapToLong(cursor -> cursor.digestChange).toArray())
                .isEqualTo(expectedDigests);
    }

    @Test
    void sliceEndsAtItsFirstMalformedReplica() throws IOException {
        FileInode file = addFile("/file", 2);
        var writer = new SliceWriter();
        writer.addReplica(file.id(), 0, file.epoch());
        ByteString validBytes = writer.buildSlice(true).getReplicas();
        writer.addReplica(file.id(), -1, file.epoch());
        writer.addReplica(file.id(), 1, file.epoch());
        SealedSlice truncatedSlice = SealedSlice.newBuilder()
                .setReplicas(validBytes.substring(0, validBytes.size() - 1))
                .build();

        assertThat(applySlice(writer.buildSlice(true), 1).reader.isMalformed()).isTrue();
        assertThat(applySlice(truncatedSlice, 2).reader.isMalformed()).isTrue();

        assertThat(listSlots(new ChunkId(file.id(), 0))).containsExactly(1);
        assertThat(listSlots(new ChunkId(file.id(), 1))).isEmpty();
    }

    private static SliceCursor createCursor(SealedSlice slice, int slot) {
        return new SliceCursor(slice, new byte[2 * slice.getReplicas().size()], slot, Integer.MAX_VALUE);
    }

    private SliceCursor applySlice(SealedSlice slice, int slot) {
        var cursor = createCursor(slice, slot);
        SliceMerger.applySlices(table, List.of(cursor));
        return cursor;
    }

    private List<Integer> listSlots(ChunkId chunkId) {
        return table.getSlots(chunkId);
    }

    private FileInode addFile(String path, int chunkCount) throws IOException {
        driver.closeFile(
                driver.createFile(path, chunkCount),
                chunkCount,
                IntStream.range(0, chunkCount)
                        .mapToObj(index -> createSeal(index, index, index + 1))
                        .toArray(ChunkSeal[]::new));
        FileInode file = driver.getFile(path);
        table.putFile(file);
        return file;
    }
}
