package io.leasefs.metadata.report;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ScanResult;

/** The report events on which a leader acts. A follower ignores them all. */
public interface ReportListener {
    ReportListener FOLLOWER = new ReportListener() {};

    default void onStreamOpened(ReportStream stream) {}

    default void onStreamClosed(ReportStream stream) {}

    /** Reports that a stream has closed before it reported its replica of a logged chunk. */
    default void onFirstReportLost(ChunkId chunkId) {}

    /** Reports the arrival of a heartbeat. */
    default void onHeartbeat(ReportStream stream) {}

    /** Reports that the last slice of a stream was applied. */
    default void onReportComplete() {}

    /** Reports that a server has seen a log position beyond the applied one. */
    default void onPositionAhead(ReportStream stream, LogPosition position) {}

    default void onTermRejected(ReportStream stream, LeaderTerm acceptedTerm) {}

    /** Reports a change that the {@link ReplicaIndex} already reflects. Slices are not reported. */
    default void onReplicaReported(ReportStream stream, ChunkId chunkId, ReplicaState state) {}

    default void onLeaseActive(LeaseId lease) {}

    default void onFenceResults(ReportStream stream, FenceResults results) {}

    default void onCopyResult(CopyResult result) {}

    default void onScanResult(ScanResult result) {}
}
