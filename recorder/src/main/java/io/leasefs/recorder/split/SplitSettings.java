package io.leasefs.recorder.split;

import io.leasefs.media.scan.InputFormat;
import java.time.Duration;

/**
 * How a {@link StreamSplitter} divides and flushes the input.
 *
 * @param mayFlushBetweenKeyFrames whether a flush that is due never waits for a key frame
 * @param isVerbatim whether the input goes unchanged into one file, which is flushed at boundaries
 * @param isStandby whether the recorder waits for {@link InputMonitor#isRecordable} before it fences another one
 * @param isCamera whether the input is pulled from a camera, whose timestamps follow its clock also while the network stalls
 */
public record SplitSettings(
        FileNames names,
        InputFormat format,
        Duration flushInterval,
        boolean mayFlushBetweenKeyFrames,
        boolean isVerbatim,
        boolean isStandby,
        boolean isCamera) {
    /** Returns whether the user has stated, by the format or the path, that the input needs no container. */
    boolean isDataExpected() {
        return format == InputFormat.RAW || (format == InputFormat.AUTO && names.hasDataExtension());
    }
}
