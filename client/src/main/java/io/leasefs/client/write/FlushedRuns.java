package io.leasefs.client.write;

import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.wire.CaptureRun;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Summarizes the capture times of a stream's flushed bytes for its seals and its close. Thread-safe. */
final class FlushedRuns {
    private final Deque<CaptureMark> unflushedMarks = new ArrayDeque<>(2);
    private final CaptureRuns runs;

    FlushedRuns(long startOffset) {
        runs = new CaptureRuns(startOffset, CaptureRuns.MAX_LOGGED_RUN_COUNT);
    }

    synchronized void addMark(long offset, CaptureTime time) {
        unflushedMarks.add(new CaptureMark(offset, time));
    }

    /** {@code flushedLength} never decreases from call to call. */
    synchronized void recordFlush(long flushedLength) {
        while (!unflushedMarks.isEmpty() && unflushedMarks.element().offset() < flushedLength) {
            runs.addMark(unflushedMarks.remove());
        }
    }

    synchronized List<CaptureRun> listRuns(long flushedLength) {
        recordFlush(flushedLength);
        return runs.listRuns(flushedLength);
    }
}
