package io.leasefs.metadata.report;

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

    /** Returns whether the replica had packets when it was reported. */
    public boolean hasData() {
        return getState() == ReplicaState.SEALED
                || getState() == ReplicaState.CORRUPT
                || !report.getDurable().equals(Progress.getDefaultInstance());
    }
}
