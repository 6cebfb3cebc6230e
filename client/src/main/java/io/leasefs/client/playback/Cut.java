package io.leasefs.client.playback;

import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureTime;
import org.jspecify.annotations.Nullable;

/**
 * An offset at which a range of a file can start or end, and its capture time.
 *
 * @param hasLeadingFrames other frames lie between the offset and the key frame with that time
 * @param sampleOffset 0, or for the end of a piece a frame in the MP4 fragment at the offset, before which that piece ends
 */
record Cut(long offset, long timeMillis, boolean hasLeadingFrames, long sampleOffset) {
    Cut(long offset, long timeMillis, boolean hasLeadingFrames) {
        this(offset, timeMillis, hasLeadingFrames, 0);
    }

    Cut(long offset, long timeMillis) {
        this(offset, timeMillis, false);
    }

    /** Returns the cut before a key frame that {@code mark} stands for, or null. */
    static @Nullable Cut fromMark(CaptureMark mark) {
        CaptureTime time = mark.time();
        return time.isKeyFrame() || time.precedesKeyFrame()
                ? new Cut(
                        mark.offset() + (time.isKeyFrame() ? 0 : 1),
                        mark.getEpochMillis(),
                        time.isKeyFrame() && time.precedesKeyFrame())
                : null;
    }
}
