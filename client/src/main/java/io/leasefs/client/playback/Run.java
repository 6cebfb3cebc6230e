package io.leasefs.client.playback;

import io.leasefs.client.FootageClient;
import io.leasefs.media.splice.Container;
import io.leasefs.media.time.CaptureTimer;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A range of one file that was captured without a pause.
 *
 * @param isDiscontinuity its frames do not continue those of the previous run or file
 * @param clockStepCount how often the feed's clock had gone back by then. Only runs with equal counts can hold the same footage.
 * @param headerOffset the start of the header that describes its frames
 * @param reference the bytes from the previous key frame up to this run, if a decoder needs them for its first frames
 */
record Run(
        Recording file,
        long startOffset,
        long endOffset,
        long startMillis,
        long endMillis,
        boolean isDiscontinuity,
        boolean isEstimated,
        boolean isLive,
        int clockStepCount,
        long headerOffset,
        @Nullable Run reference) {
    /** Two runs are one span if no more than this lies between the last frame of one and the first of the other. */
    static final long JOIN_TOLERANCE_MILLIS = 100;

    /** A run with a reference continues its stream, although its timestamps may jump. */
    long getJoinTolerance() {
        return isEstimated || reference != null ? CaptureTimer.MAX_PAUSE_MILLIS : JOIN_TOLERANCE_MILLIS;
    }

    Cut getStart() {
        return new Cut(startOffset, startMillis);
    }

    Cut getEnd() {
        return new Cut(endOffset, endMillis);
    }

    /** Is empty unless the run has the header of a supported container. */
    CompletableFuture<Optional<Container>> getContainer() {
        return file.getContainer(headerOffset);
    }

    Container requireContainer() throws IOException {
        return FootageClient.waitForResult(getContainer())
                .orElseThrow(() -> new UnplayableFootageException(
                        file.getPath() + " does not start with a header of MPEG-TS, fragmented MP4 or Matroska"));
    }

    /** Returns the part between two cuts. It needs no reference if it starts at another offset. */
    Run withRange(Cut start, Cut end) {
        boolean hasSameStart = start.offset() == startOffset;
        return new Run(
                file,
                start.offset(),
                end.offset(),
                start.timeMillis(),
                Math.max(start.timeMillis(), end.timeMillis()),
                isDiscontinuity || !hasSameStart,
                isEstimated,
                isLive && end.offset() == endOffset,
                clockStepCount,
                headerOffset,
                hasSameStart ? reference : null);
    }

    /** Returns the part from the key frame at {@code start} on. */
    Run withKeyFrameStart(Cut start) {
        return withRange(start.offset() == startOffset ? getStart() : start, getEnd())
                .withDecoderInput(headerOffset, null);
    }

    Run withLiveEnd() {
        return new Run(
                file,
                startOffset,
                endOffset,
                startMillis,
                endMillis,
                isDiscontinuity,
                isEstimated,
                true,
                clockStepCount,
                headerOffset,
                reference);
    }

    Run withClockSteps(int addedCount) {
        return new Run(
                file,
                startOffset,
                endOffset,
                startMillis,
                endMillis,
                isDiscontinuity,
                isEstimated,
                isLive,
                clockStepCount + addedCount,
                headerOffset,
                reference);
    }

    Run withDecoderInput(long newHeaderOffset, @Nullable Run newReference) {
        return new Run(
                file,
                startOffset,
                endOffset,
                startMillis,
                endMillis,
                isDiscontinuity,
                isEstimated,
                isLive,
                clockStepCount,
                newHeaderOffset,
                newReference);
    }
}
