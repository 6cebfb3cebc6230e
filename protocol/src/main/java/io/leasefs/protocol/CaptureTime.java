package io.leasefs.protocol;

/**
 * When the first byte of a packet reached its recorder. Servers store it with the packet and do not compare it with any clock.
 *
 * @param epochMicros Unix time in microseconds; positive
 * @param isKeyFrame whether a player can start at that byte
 * @param isDiscontinuity whether input is missing before that byte, or the clock has stepped since the previous capture time
 */
public record CaptureTime(long epochMicros, boolean isKeyFrame, boolean isDiscontinuity) {
    public CaptureTime {
        if (epochMicros <= 0) {
            throw new IllegalArgumentException("epochMicros is " + epochMicros + ", expected a positive value");
        }
    }
}
