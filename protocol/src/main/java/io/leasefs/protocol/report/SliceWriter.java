package io.leasefs.protocol.report;

import io.leasefs.protocol.wire.SealedSlice;

/** Encodes one {@link SealedSlice}. */
public final class SliceWriter {
    private final SealedSlice.Builder slice = SealedSlice.newBuilder();
    private long previousFileId;

    /** Appends a replica whose chunk id is above that of the previous one. */
    public void addReplica(long fileId, int chunkIndex, long version) {
        slice.addFileIdDeltas(fileId - previousFileId)
                .addChunkIndexes(chunkIndex)
                .addVersions(version);
        previousFileId = fileId;
    }

    public SealedSlice buildSlice(boolean isLast) {
        return slice.setIsLast(isLast).build();
    }
}
