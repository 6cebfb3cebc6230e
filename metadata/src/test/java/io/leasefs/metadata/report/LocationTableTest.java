package io.leasefs.metadata.report;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.SealedSlice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocationTableTest {
    private static final int SERVER_COUNT = 8;

    /** Slots {@code n} and {@code n + SERVER_COUNT} are two streams of one server. */
    private final long[] slotOwners = LongStream.rangeClosed(0, 2 * SERVER_COUNT)
            .map(slot -> slot % SERVER_COUNT + 100)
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
        SealedSlice slice = SealedSlice.newBuilder()
                .addAllFileIdDeltas(List.of(file.id(), 0L, 0L, 1L << 40))
                .addAllChunkIndexes(List.of(0, 1, Integer.MAX_VALUE, 0))
                .addAllVersions(List.of(file.epoch(), file.epoch() + 1, file.epoch(), file.epoch()))
                .build();

        LocationTable.SliceResult result = table.applySlice(slice, 1);

        assertThat(result.unmatchedReplicas())
                .extracting(ReplicaReport::getChunkIndex)
                .containsExactly(1, Integer.MAX_VALUE, 0);
        assertThat(result.digestChange()).isEqualTo(ChunkId.computeDigest(file.id(), 0));
        assertThat(listSlots(new ChunkId(file.id(), 0))).containsExactly(1);
        assertThat(table.applySlice(slice, 1).digestChange()).isZero();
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
                SealedSlice slice = SealedSlice.newBuilder()
                        .addFileIdDeltas(lease.getFileId())
                        .addChunkIndexes(chunkIndex)
                        .addVersions(lease.getEpoch())
                        .build();
                IntStream.rangeClosed(1, 4)
                        .forEach(slot -> results.add(
                                CompletableFuture.runAsync(() -> table.applySlice(slice, slot), workerPool)));
            }
            driver.closeFile(lease, chunkCount);
            table.putFile(driver.getFile("/file"));
            results.forEach(CompletableFuture::join);
        }

        for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
            assertThat(listSlots(new ChunkId(lease.getFileId(), chunkIndex))).containsExactlyInAnyOrder(1, 2, 3, 4);
        }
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
