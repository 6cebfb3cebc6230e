package io.leasefs.metadata.report;

import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;

/**
 * A replica that the location table cannot represent: unsealed, stale, corrupt, or sealed in a way that the log does
 * not confirm.
 */
public record TrackedReplica(ReportStream stream, ReplicaReport report) {
    public ReplicaState getState() {
        return report.getState();
    }

    public long getVersion() {
        return report.getVersion();
    }

    /** Returns whether the server has displaced this replica, and keeps it only until the leader deletes it. */
    public boolean isDuplicate() {
        return report.getIsDuplicate();
    }

    public ChunkVersion getChunkVersion() {
        return ChunkVersion.of(getVersion());
    }

    /** Returns whether the server has not read the replica since its start. It may hold any packets, or none. Another report follows. */
    public boolean isUnverified() {
        return report.getIsUnverified();
    }

    /** Returns whether the replica is known to have had packets when it was reported. */
    public boolean hasData() {
        return getState() == ReplicaState.SEALED
                || getState() == ReplicaState.CORRUPT
                || report.getIsDamaged()
                || !report.getDurable().equals(Progress.getDefaultInstance());
    }

    /** Returns whether the replica was reported unsealed, with {@code version} and with all of a nonempty extent intact. */
    public boolean coversExtent(long version, long startOffset, long endOffset) {
        return getState() == ReplicaState.UNSEALED
                && getVersion() == version
                && report.getDurable().getStartOffset() <= startOffset
                && report.getDurable().getEndOffset() >= endOffset;
    }

    /** Returns the offsets within which the replica may hold intact packets. Only a verified, undamaged one reports them. */
    public Progress getPossibleExtent() {
        return getState() == ReplicaState.SEALED
                        || getState() == ReplicaState.CORRUPT
                        || report.getIsDamaged()
                        || isUnverified()
                ? Progress.newBuilder()
                        .setStartOffset(report.getDurable().getStartOffset())
                        .setEndOffset(Packets.MAX_FILE_BYTES)
                        .build()
                : report.getDurable();
    }
}
