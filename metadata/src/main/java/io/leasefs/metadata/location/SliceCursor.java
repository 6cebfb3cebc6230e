package io.leasefs.metadata.location;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.SealedSlice;
import java.util.ArrayList;
import java.util.List;

/** One slice of a full report, and the outcome of its replicas so far. One thread at a time uses it. */
public final class SliceCursor {
    final SliceReader reader;
    final int slot;
    final boolean isEmpty;
    final boolean isLast;
    final byte[] buffer;
    private final int length;
    private final int maxUnmatchedCount;

    /** The replicas that the logged extents do not confirm, which were not recorded. */
    final List<ReplicaReport> unmatchedReplicas = new ArrayList<>();

    /** The XOR of the digests of the replicas that were new for the slot. */
    long digestChange;

    /** Creates a cursor at the first replica of a copy of {@code slice} in {@code buffer}. */
    SliceCursor(SealedSlice slice, byte[] buffer, int slot, int maxUnmatchedCount) {
        this.maxUnmatchedCount = maxUnmatchedCount;
        this.buffer = buffer;
        this.length = slice.getReplicas().size();
        this.isLast = slice.getIsLast();
        slice.getReplicas().copyTo(buffer, 0);
        this.reader = new SliceReader(buffer, length);
        this.slot = slot;
        this.isEmpty = !reader.readReplica();
    }

    void addUnmatchedReplica(long fileId, int chunkIndex, long version) {
        unmatchedReplicas.add(ReplicaReport.newBuilder()
                .setFileId(fileId)
                .setChunkIndex(chunkIndex)
                .setState(ReplicaState.SEALED)
                .setVersion(version)
                .build());
    }

    public SealedSlice copySlice() {
        return SealedSlice.newBuilder()
                .setReplicas(ByteString.copyFrom(buffer, 0, length))
                .setIsLast(isLast)
                .build();
    }

    /** Returns whether so many replicas are unmatched that the rest of the slice is skipped. */
    public boolean isAborted() {
        return unmatchedReplicas.size() > maxUnmatchedCount;
    }

    public boolean isLast() {
        return isLast;
    }

    public boolean isMalformed() {
        return reader.isMalformed();
    }

    /** Returns the file id of the replica that was read last. */
    public long getFileId() {
        return reader.getFileId();
    }

    public long getDigestChange() {
        return digestChange;
    }

    public List<ReplicaReport> getUnmatchedReplicas() {
        return unmatchedReplicas;
    }
}
