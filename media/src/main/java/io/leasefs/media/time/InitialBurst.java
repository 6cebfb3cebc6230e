package io.leasefs.media.time;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The first frames of a stream, which ffmpeg holds while it probes its input. Their times follow from the frames that come on time. */
final class InitialBurst {
    /** A longer burst is the copy of a file, which keeps its arrival times. HLS starts with three segments. */
    private static final long MAX_DURATION_MILLIS = 31_000;

    /** A recorder delays the first flush until it has passed. */
    private static final long WINDOW_MILLIS = 400;

    private static final int MAX_FRAME_COUNT = 2000;

    private final NavigableMap<Long, Long> mediaMillisByOffset = new TreeMap<>();
    private final Backlog backlog = new Backlog(WINDOW_MILLIS);
    private final long earliestMillis;
    private final long datedStartMillis;
    private final long arrivalMillis;
    private long mediaMillis;
    private long startMillis;

    /** {@code first} was dated {@code startMillis} by its arrival, and cannot precede {@code earliestMillis}. */
    InitialBurst(PrimaryFrame first, long offset, long startMillis, long arrivalMillis, long earliestMillis) {
        this.arrivalMillis = arrivalMillis;
        this.earliestMillis = earliestMillis;
        this.datedStartMillis = startMillis;
        this.startMillis = startMillis;
        mediaMillisByOffset.put(offset, 0L);
        mediaMillis = first.isBuffered() ? first.durationMillis() : 0;
    }

    long getOffset() {
        return mediaMillisByOffset.firstKey();
    }

    long getArrivalMillis() {
        return arrivalMillis;
    }

    void addFrame(PrimaryFrame frame, long frameArrivalMillis) {
        mediaMillisByOffset.put(frame.offset(), mediaMillis + (frame.isBuffered() ? 0 : frame.durationMillis()));
        mediaMillis += frame.durationMillis();
        startMillis = Math.min(startMillis, frameArrivalMillis - mediaMillis);
        backlog.addFrame(frame.offset(), frame.durationMillis(), frameArrivalMillis, frameArrivalMillis - mediaMillis);
    }

    boolean hasEnded() {
        return backlog.hasEnded();
    }

    boolean exceedsLimits() {
        return !isShort() || mediaMillisByOffset.size() > MAX_FRAME_COUNT;
    }

    boolean isShort() {
        return datedStartMillis - startMillis <= MAX_DURATION_MILLIS;
    }

    /** Returns the time of the frame at {@code offset}, which was dated {@code timeMillis} by its arrival. */
    long correctTime(long offset, long timeMillis) {
        Long frameMillis = mediaMillisByOffset.get(offset);
        return frameMillis != null && datedStartMillis - startMillis > Backlog.MAX_JITTER_MILLIS
                ? Math.min(timeMillis, Math.max(earliestMillis, startMillis + frameMillis))
                : timeMillis;
    }
}
