package io.leasefs.client.recording;

import io.leasefs.media.time.TimeMark;
import io.leasefs.protocol.CaptureTime;

/** Converts the marks of a {@link io.leasefs.media.time.CaptureTimer} for {@link io.leasefs.client.write.AsyncWriter#startPacket}. */
public final class CaptureTimes {
    private CaptureTimes() {}

    public static CaptureTime convertMark(TimeMark mark) {
        return new CaptureTime(
                mark.timeMillis() * 1000,
                mark.isKeyFrame(),
                mark.isDiscontinuity(),
                mark.isClockStep(),
                mark.precedesKeyFrame());
    }
}
