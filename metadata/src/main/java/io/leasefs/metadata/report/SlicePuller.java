package io.leasefs.metadata.report;

import io.leasefs.protocol.wire.ReportCommand;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Pulls the slices of full reports from a bounded number of servers at a time. The bound limits the
 * memory of unapplied slices and the worker pool's queue when thousands of servers report at once. The server that
 * has reported the least goes first, so that concurrent slices cover the same files.
 */
final class SlicePuller {
    private static final int MAX_PULL_COUNT = 2048;

    /** Bounds the slices in transit, because Raft's messages share the link with them. */
    private static final int MAX_UNANSWERED_COUNT = 512;

    /** After this time an unfinished pull no longer counts, so that slow servers do not block the others. */
    private static final long PULL_TIMEOUT_NANOS = 2_000_000_000;

    private static final ReportCommand PULL_COMMAND =
            ReportCommand.newBuilder().setPullSliceCount(1).build();

    private final SequencedSet<ReportStream> waitingStreams =
            new TreeSet<>(Comparator.<ReportStream>comparingLong(stream -> stream.lastSlicedFileId)
                    .thenComparingInt(stream -> stream.slot));
    private final Map<ReportStream, Long> pullDeadlines = new LinkedHashMap<>();
    private final Set<ReportStream> unansweredStreams = new HashSet<>();
    private long nowNanos;

    /** Returns how many slices can be pulled and unapplied at once, with the servers that are reporting now. */
    int getPullCount() {
        return Math.min(MAX_PULL_COUNT, pullDeadlines.size() + waitingStreams.size());
    }

    void requestSlice(ReportStream stream, long lastSlicedFileId) {
        stream.lastSlicedFileId = lastSlicedFileId;
        waitingStreams.add(stream);
        sendPulls();
    }

    void recordArrival(ReportStream stream) {
        unansweredStreams.remove(stream);
        sendPulls();
    }

    /** Reports that the stream's slice is applied, or that the stream is closed. */
    void finishPull(ReportStream stream) {
        waitingStreams.remove(stream);
        pullDeadlines.remove(stream);
        recordArrival(stream);
    }

    void expirePulls(long newNowNanos) {
        nowNanos = newNowNanos;
        pullDeadlines.values().removeIf(deadlineNanos -> deadlineNanos < nowNanos);
        unansweredStreams.retainAll(pullDeadlines.keySet());
        sendPulls();
    }

    private void sendPulls() {
        while (pullDeadlines.size() < MAX_PULL_COUNT
                && unansweredStreams.size() < MAX_UNANSWERED_COUNT
                && !waitingStreams.isEmpty()) {
            ReportStream stream = waitingStreams.removeFirst();
            stream.sendCommand(PULL_COMMAND);
            if (stream.isResponsive()) {
                pullDeadlines.put(stream, nowNanos + PULL_TIMEOUT_NANOS);
                unansweredStreams.add(stream);
            }
        }
    }
}
