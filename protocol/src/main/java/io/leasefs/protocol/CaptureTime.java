package io.leasefs.protocol;

/**
 * When the first byte of a packet reached its recorder. Servers store it with the packet and do not compare it with any clock.
 *
 * @param epochMicros Unix time in microseconds; positive
 * @param isKeyFrame whether a player can start at that byte
 * @param isDiscontinuity whether that byte does not continue the input of the previous capture time
 * @param isClockStep whether the clock has gone back, so that other footage can have the same times
 * @param precedesKeyFrame whether a key frame is expected at the next byte, which makes a flush there the end of a segment.
 *     With {@code isKeyFrame}: the key frame and its time lie inside the fragment or cluster that starts at that byte.
 */
public record CaptureTime(
        long epochMicros, boolean isKeyFrame, boolean isDiscontinuity, boolean isClockStep, boolean precedesKeyFrame) {
    static final int FLAG_BIT_COUNT = 4;
    static final int FLAG_MASK = (1 << FLAG_BIT_COUNT) - 1;

    public CaptureTime {
        if (epochMicros <= 0) {
            throw new IllegalArgumentException("epochMicros is " + epochMicros + ", expected a positive value");
        }
    }

    public CaptureTime(long epochMicros, boolean isKeyFrame, boolean isDiscontinuity) {
        this(epochMicros, isKeyFrame, isDiscontinuity, false, false);
    }

    static CaptureTime fromFlags(long epochMicros, int flags) {
        return new CaptureTime(epochMicros, (flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0, (flags & 8) != 0);
    }

    public long getEpochMillis() {
        return epochMicros / 1000;
    }

    int encodeFlags() {
        return (isKeyFrame ? 1 : 0) | (isDiscontinuity ? 2 : 0) | (isClockStep ? 4 : 0) | (precedesKeyFrame ? 8 : 0);
    }
}
