package io.leasefs.client.playback;

import io.leasefs.media.splice.Transition;
import io.leasefs.media.time.CaptureTimer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The part of a run that a clip or playlist uses. It is not empty. */
record Piece(Run run, Cut start, Cut end, Transition transition) {
    boolean isContinuation() {
        return transition == Transition.CONTINUATION;
    }

    /**
     * A file of MPEG-TS can end with the tables of the next key frame, which have that frame's mark. Tables and a key frame of one packet
     * can have the same size, so a range of that size is read.
     */
    static CompletableFuture<Boolean> hasOnlyTables(Run run, Cut start, Cut end) {
        long byteCount = end.offset() - start.offset();
        if (byteCount <= 0 || byteCount > CaptureTimer.PROGRAM_TABLE_BYTES || end.timeMillis() > start.timeMillis()) {
            return CompletableFuture.completedFuture(false);
        }
        return run.file()
                .readBytes(start.offset(), (int) byteCount)
                .thenCombine(
                        run.getContainer(),
                        (bytes, container) -> container
                                .map(header -> header.listFrameDigests(bytes, start.offset()))
                                .orElse(List.of())
                                .isEmpty());
    }

    Run toRun() {
        return run.withRange(start, end);
    }
}
