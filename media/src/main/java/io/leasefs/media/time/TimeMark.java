package io.leasefs.media.time;

/**
 * The capture time of the byte at {@code offset} of an input.
 *
 * @param isDiscontinuity the byte does not continue the frames before it
 * @param isClockStep the clock has gone back since the previous key frame
 * @param precedesKeyFrame a key frame is expected at the next byte. With {@code isKeyFrame}: the key frame and its time lie inside the
 *     fragment or cluster that starts at this byte.
 */
public record TimeMark(
        long offset,
        long timeMillis,
        boolean isKeyFrame,
        boolean isDiscontinuity,
        boolean isClockStep,
        boolean precedesKeyFrame) {
    TimeMark withTime(long newMillis) {
        return new TimeMark(offset, newMillis, isKeyFrame, isDiscontinuity, isClockStep, precedesKeyFrame);
    }

    public TimeMark withDiscontinuity() {
        return new TimeMark(offset, timeMillis, isKeyFrame, true, isClockStep, precedesKeyFrame);
    }

    TimeMark(long offset, long timeMillis, boolean precedesKeyFrame) {
        this(offset, timeMillis, false, false, false, precedesKeyFrame);
    }
}
