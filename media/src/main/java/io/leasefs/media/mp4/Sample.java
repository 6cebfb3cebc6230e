package io.leasefs.media.mp4;

/**
 * A frame that a fragment lists. Times are in the timescale of its track.
 *
 * @param sampleIndex counts from the start of its run
 * @param offset counts from the start of the {@code moof} box
 * @param time the decoding time
 */
public record Sample(
        int runIndex, int sampleIndex, long offset, long size, long time, long duration, int flags, int timeOffset) {
    static final int NON_SYNC_FLAG = 0x10000;

    public boolean isKeyFrame() {
        return (flags & NON_SYNC_FLAG) == 0;
    }

    Sample extendDuration(long extraDuration) {
        return new Sample(runIndex, sampleIndex, offset, size, time, duration + extraDuration, flags, timeOffset);
    }

    public long getPresentationTime() {
        return time + timeOffset;
    }
}
