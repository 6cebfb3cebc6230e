package io.leasefs.benchmarks.scale;

import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ChunkList;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.SealedChunk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Compares the leader's chunk lists with the emulated servers' replicas. No repair may be running meanwhile. */
final class LocationChecker {
    private static final int SAMPLE_FILE_COUNT = 50;
    private static final int MAX_ERROR_COUNT = 10;

    private final ScaleCluster cluster;
    private final List<String> errors = new ArrayList<>();
    private long checkedChunkCount;
    private long mismatchCount;

    LocationChecker(ScaleCluster cluster) {
        this.cluster = cluster;
    }

    List<String> getErrors() {
        return errors;
    }

    long getCheckedChunkCount() {
        return checkedChunkCount;
    }

    long getMismatchCount() {
        return mismatchCount;
    }

    void checkSample() throws IOException {
        for (int index = 0; index < SAMPLE_FILE_COUNT; index++) {
            long fileNumber = SyntheticNamespace.DELETED_FILE_COUNT
                    + ThreadLocalRandom.current().nextLong(cluster.namespace.getClosedFileCount());
            checkFile(fileNumber, cluster.callLeader(createRequest(fileNumber)).getChunkList());
        }
    }

    MetadataRequest.Builder createRequest(long fileNumber) {
        return MetadataRequest.newBuilder()
                .setListChunks(ListChunks.newBuilder().setPath(cluster.namespace.getFilePath(fileNumber)));
    }

    void checkFile(long fileNumber, ChunkList chunkList) {
        for (int chunkIndex = 0; chunkIndex < cluster.namespace.getChunkCount(fileNumber); chunkIndex++) {
            long chunkNumber = fileNumber * SyntheticNamespace.CHUNKS_PER_FILE + chunkIndex;
            ChunkId chunkId = SyntheticNamespace.getChunkId(chunkNumber);
            SealedChunk chunk = chunkIndex < chunkList.getSealedChunksCount()
                    ? chunkList.getSealedChunks(chunkIndex)
                    : SealedChunk.getDefaultInstance();
            var actual = new ChunkDescription(
                    chunk.getEndOffset() - chunk.getStartOffset(),
                    chunk.getLocationsList().stream()
                            .map(endpoint -> SyntheticNamespace.getServerIndex(endpoint.getStorageId()))
                            .sorted()
                            .toList());
            var expected = new ChunkDescription(
                    SyntheticNamespace.getChunkLength(chunkNumber), cluster.chunkServers.listHolders(chunkId));
            checkedChunkCount++;
            if (!actual.equals(expected) && mismatchCount++ < MAX_ERROR_COUNT) {
                errors.add("chunk %s is listed as %s, expected %s".formatted(chunkId, actual, expected));
            }
        }
    }

    private record ChunkDescription(long lengthBytes, List<Integer> serverIndexes) {}
}
