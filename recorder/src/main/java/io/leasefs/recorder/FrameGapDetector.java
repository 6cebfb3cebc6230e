package io.leasefs.recorder;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Detects missing video frames from their presentation times. A variable frame rate looks the same. */
final class FrameGapDetector {
    /** A frame precedes at most this many frames that are presented before it. */
    private static final int MAX_REORDERED_FRAME_COUNT = 8;

    private static final int WINDOW_FRAME_COUNT = 5 * MAX_REORDERED_FRAME_COUNT;

    private final TreeSet<Long> recentTimes = new TreeSet<>();
    private int awaitedFrameCount;

    /** Checks the position between the last frame and the next one, as soon as enough frames follow it. */
    void startCheck() {
        awaitedFrameCount = 2 * MAX_REORDERED_FRAME_COUNT;
    }

    /** Adds a frame in decoding order, and returns whether it completes a check that has found a gap. */
    boolean addFrame(long presentationTime) {
        recentTimes.add(presentationTime);
        if (recentTimes.size() > WINDOW_FRAME_COUNT) {
            recentTimes.removeFirst();
        }
        if (awaitedFrameCount == 0 || --awaitedFrameCount > 0) {
            return false;
        }
        List<Long> times = List.copyOf(recentTimes);
        LongSummaryStatistics steps = IntStream.range(1, times.size() - MAX_REORDERED_FRAME_COUNT)
                .mapToLong(index -> times.get(index) - times.get(index - 1))
                .summaryStatistics();
        return steps.getCount() > 0 && steps.getMax() > 1.5 * steps.getMin();
    }
}
