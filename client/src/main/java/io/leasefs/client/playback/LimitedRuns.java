package io.leasefs.client.playback;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.media.splice.Frame;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.wire.FootageFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Reduces runs to the bytes that were provably captured within the limit of a link, in every track.
 *
 * <p>The marks of two key frames bound the bytes between them, with two exceptions. A fragment or cluster can have frames before its key
 * frame. And the last mark of a run has the time of its last picture, although audio can have gone on, or a held fragment can have frames
 * from after the pause. There the timestamps must confirm the marks.
 */
final class LimitedRuns {
    /** Tracks are interleaved, and frames arrive, with this much jitter. */
    private static final long MAX_JITTER_MILLIS = 150;

    /** No fragment or cluster starts longer before its key frame. */
    private static final long MAX_LEAD_MILLIS = 600_000;

    private final long minMillis;
    private final long maxMillis;
    private final long nowMillis;

    private LimitedRuns(TimeRange limit, long nowMillis) {
        minMillis = limit.start().toEpochMilli();
        maxMillis = limit.end().toEpochMilli();
        this.nowMillis = nowMillis;
    }

    /** @param runs the result of {@link DecodableRuns} */
    static List<Run> trimRuns(List<Run> runs, TimeRange limit, long nowMillis) throws IOException {
        if (limit.equals(TimeRange.ALL)) {
            return runs;
        }
        var trimmer = new LimitedRuns(limit, nowMillis);
        List<Run> candidates = runs.stream()
                .filter(run -> run.startMillis() <= trimmer.maxMillis && run.endMillis() >= trimmer.minMillis)
                .toList();
        return Futures.mapInParallel(
                        candidates,
                        run -> trimmer.trimStart(run)
                                .thenCombine(trimmer.findEnd(run), (rest, end) -> rest.withRange(rest.getStart(), end)))
                .stream()
                .filter(run -> run.startOffset() < run.endOffset())
                .toList();
    }

    private CompletableFuture<Run> trimStart(Run run) {
        Run reference = run.reference();
        CompletableFuture<Boolean> keepsReference =
                reference == null || reference.clockStepCount() != run.clockStepCount()
                        ? completedFuture(false)
                        : startsWithinLimit(reference, reference.getStart());
        return keepsReference.thenCompose(
                isKept -> isKept || (reference == null && run.startMillis() >= minMillis + MAX_LEAD_MILLIS)
                        ? completedFuture(run)
                        : MarkSearch.findStartFrom(run, minMillis)
                                .thenCompose(start -> skipEarlyKeyFrames(run, start))
                                .thenApply(run::withKeyFrameStart));
    }

    private CompletableFuture<Cut> skipEarlyKeyFrames(Run run, Cut start) {
        return start.offset() >= run.endOffset()
                ? completedFuture(start)
                : startsWithinLimit(run, start)
                        .thenCompose(isWithin -> isWithin
                                ? completedFuture(start)
                                : MarkSearch.findKeyFrame(run, start.offset() + 1)
                                        .thenCompose(next -> skipEarlyKeyFrames(run, next)));
    }

    private CompletableFuture<Boolean> startsWithinLimit(Run run, Cut keyFrame) {
        long marginMillis = keyFrame.timeMillis() - minMillis;
        return marginMillis < 0 || marginMillis >= MAX_LEAD_MILLIS
                ? completedFuture(marginMillis >= 0)
                : FrameReader.findKeyFrame(run, keyFrame.offset())
                        .thenApply(search ->
                                search.match() != null && search.getLeadMillis() <= marginMillis + MAX_JITTER_MILLIS);
    }

    private CompletableFuture<Cut> findEnd(Run run) {
        if (run.endMillis() > maxMillis) {
            return MarkSearch.findEndUpTo(run, maxMillis);
        }
        return findArrivalBound(run)
                .thenCompose(boundMillis -> boundMillis <= maxMillis
                        ? completedFuture(run.getEnd())
                        : MarkSearch.findKeyFrameBefore(run, run.endOffset()).thenCompose(keyFrame -> {
                            Cut start = keyFrame.orElse(run.getStart());
                            return FrameReader.findFrame(
                                            run,
                                            start.offset(),
                                            new UndatedFrame(
                                                    keyFrame.isPresent(), run.endMillis() - start.timeMillis()))
                                    .thenApply(search ->
                                            search.match() == null && !search.isMalformed() ? run.getEnd() : start);
                        }));
    }

    /** Returns a time by which all bytes of {@code run} had arrived, or {@link Long#MAX_VALUE}. */
    private CompletableFuture<Long> findArrivalBound(Run run) {
        FootageFile entry = run.file().getEntry();
        CompletableFuture<Optional<CaptureMark>> nextMark =
                run.isLive() || (!entry.getIsOpen() && run.endOffset() >= entry.getLength())
                        ? completedFuture(Optional.empty())
                        : run.file()
                                .readChunkMarks(run.endOffset(), run.endOffset(), Long.MAX_VALUE)
                                .thenApply(chunk -> chunk.marks().stream().findFirst());
        long fileBoundMillis = entry.getIsOpen() ? nowMillis : entry.getModificationTimeMillis();
        // A clock that has gone back, or a modification time that was set, bounds nothing.
        return nextMark.thenApply(mark -> mark.map(next -> next.time().isClockStep() ? 0 : next.getEpochMillis())
                        .orElse(fileBoundMillis))
                .thenApply(millis -> millis < run.endMillis() - MAX_JITTER_MILLIS ? Long.MAX_VALUE : millis);
    }

    /** Accepts a frame whose timestamp lies outside the time that the marks of its group cover. */
    private static final class UndatedFrame implements Predicate<Frame> {
        private final boolean startsAtKeyFrame;
        private final long markedMillis;
        private long startMillis = Long.MIN_VALUE;

        UndatedFrame(boolean startsAtKeyFrame, long markedMillis) {
            this.startsAtKeyFrame = startsAtKeyFrame;
            this.markedMillis = markedMillis;
        }

        @Override
        public boolean test(Frame frame) {
            if (startMillis == Long.MIN_VALUE) {
                if (!frame.isPrimary() || (startsAtKeyFrame && !frame.isKeyFrame())) {
                    return false;
                }
                startMillis = frame.timeMillis();
            }
            long elapsedMillis = frame.timeMillis() - startMillis;
            return elapsedMillis > markedMillis + MAX_JITTER_MILLIS || elapsedMillis < -CaptureTimer.MAX_PAUSE_MILLIS;
        }
    }
}
