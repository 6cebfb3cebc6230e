package io.leasefs.metadata.report;

import io.leasefs.protocol.wire.ReportCommand;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Pulls the slices of full reports from a bounded number of servers at a time, in rotation. The bound limits the
 * memory of unapplied slices and the worker pool's queue when thousands of servers report at once.
 */
final class SlicePuller {
    private static final int MAX_PULL_COUNT = 1536;

    /** After this time an unfinished pull no longer counts, so that slow servers do not block the others. */
    private static final long PULL_TIMEOUT_NANOS = 1_000_000_000;

    private static final ReportCommand PULL_COMMAND =
            ReportCommand.newBuilder().setPullSliceCount(1).build();

    private final SequencedSet<ReportStream> waitingStreams = new LinkedHashSet<>();
    private final Map<ReportStream, Long> pullDeadlines = new LinkedHashMap<>();
    private long nowNanos;

    int getPullCount() {
        return pullDeadlines.size();
    }

    void requestSlice(ReportStream stream) {
        waitingStreams.add(stream);
        sendPulls();
    }

    /** Reports that the stream's slice is applied, or that the stream is closed. */
    void finishPull(ReportStream stream) {
        waitingStreams.remove(stream);
        pullDeadlines.remove(stream);
        sendPulls();
    }

    void expirePulls(long newNowNanos) {
        nowNanos = newNowNanos;
        pullDeadlines.values().removeIf(deadlineNanos -> deadlineNanos < nowNanos);
        sendPulls();
    }

    private void sendPulls() {
        while (pullDeadlines.size() < MAX_PULL_COUNT && !waitingStreams.isEmpty()) {
            ReportStream stream = waitingStreams.removeFirst();
            stream.sendCommand(PULL_COMMAND);
            if (stream.isResponsive()) {
                pullDeadlines.put(stream, nowNanos + PULL_TIMEOUT_NANOS);
            }
        }
    }
}
