package io.leasefs.client.playback;

import io.leasefs.protocol.CaptureMark;
import org.jspecify.annotations.Nullable;

/** An offset at which a range of a file can start or end, and its capture time. */
record Cut(long offset, long timeMillis) {
    /** Returns the cut before a key frame that {@code mark} stands for, or null. */
    static @Nullable Cut fromMark(CaptureMark mark) {
        return mark.time().isKeyFrame() || mark.time().precedesKeyFrame()
                ? new Cut(mark.offset() + (mark.time().isKeyFrame() ? 0 : 1), mark.getEpochMillis())
                : null;
    }
}
