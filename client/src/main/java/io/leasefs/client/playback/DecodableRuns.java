package io.leasefs.client.playback;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Frame;
import io.leasefs.protocol.CaptureMark;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Reduces runs to the footage that has a picture. A run only says that its bytes arrived without a pause. Afterwards each one starts at a
 * key frame of the video, or has a {@linkplain Run#reference reference} that leads from one to its first frame.
 */
final class DecodableRuns {
    /** A greater difference between timestamps and capture times is no effect of jitter or interleaving. */
    private static final long MAX_DEVIATION_MILLIS = 1000;

    /** The first read of a run's frames or of its header. */
    private static final int READ_HEAP_BYTES = 32 << 10;

    private static final long ASSUMED_CHUNK_BYTES = 64 << 20;
    private static final long ASSUMED_MARK_INTERVAL_MILLIS = 500;

    private DecodableRuns() {}

    /** Keeps the runs that {@code mustInspect} rejects as they are. */
    static List<Run> trimRuns(List<Run> runs, Predicate<Run> mustInspect) throws IOException {
        reserveMemory(runs.stream()
                .filter(run -> !run.isEstimated() && mustInspect.test(run))
                .toList());
        return Futures.mapInParallel(
                        runs,
                        run -> run.isEstimated() || !mustInspect.test(run)
                                ? completedFuture(Optional.of(run))
                                : trimRun(run))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** A file keeps the marks of the first chunk of each inspected run. The reads of one run count as part of any request. */
    private static void reserveMemory(List<Run> runs) throws IOException {
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            double chunkShare =
                    (double) ASSUMED_CHUNK_BYTES / Math.max(ASSUMED_CHUNK_BYTES, run.endOffset() - run.startOffset());
            long markCount = (long) (chunkShare * (run.endMillis() - run.startMillis()) / ASSUMED_MARK_INTERVAL_MILLIS);
            long readBytes = index > 0 && index < Futures.MAX_PENDING_COUNT ? READ_HEAP_BYTES : 0;
            run.file().reserveMemory(MarkReader.MARK_HEAP_BYTES * markCount + readBytes);
        }
    }

    private static CompletableFuture<Optional<Run>> trimRun(Run run) {
        CompletableFuture<Cut> firstKeyFrame = MarkSearch.findKeyFrame(run, run.startOffset());
        return run.getContainer()
                .thenCompose(container -> firstKeyFrame.thenCompose(keyFrame -> {
                    if (container.isEmpty()) {
                        // A clip or playlist reports that.
                        return completedFuture(Optional.of(run));
                    }
                    if (keyFrame.offset() == run.startOffset() && !keyFrame.hasLeadingFrames()) {
                        return startAtPicture(run, keyFrame);
                    }
                    return attachReference(run)
                            .thenCompose(dependent -> dependent.isPresent()
                                    ? completedFuture(dependent)
                                    : startsWithKeyFrame(run)
                                            .thenCompose(isComplete -> isComplete
                                                    ? completedFuture(Optional.of(run))
                                                    : startAtPicture(run, keyFrame)));
                }));
    }

    /** The first key frame of an append has no mark if it precedes the program tables. */
    private static CompletableFuture<Boolean> startsWithKeyFrame(Run run) {
        return FrameReader.findFrame(run, run.startOffset(), frame -> true)
                .thenApply(search -> search.match() != null
                        && search.match().isPrimary()
                        && search.match().isKeyFrame());
    }

    /** Release 0.4 also gave audio the marks of key frames while the video was missing. */
    private static CompletableFuture<Optional<Run>> startAtPicture(Run unresolvedRun, Cut firstKeyFrame) {
        if (firstKeyFrame.offset() >= unresolvedRun.endOffset()) {
            return completedFuture(Optional.empty());
        }
        return adoptProgramTables(unresolvedRun, firstKeyFrame.offset())
                .thenCompose(run -> FrameReader.findKeyFrame(run, firstKeyFrame.offset())
                        .thenCompose(search -> {
                            Frame keyFrame = search.match();
                            if (keyFrame == null) {
                                return completedFuture(
                                        search.isMalformed()
                                                ? Optional.of(run.withKeyFrameStart(firstKeyFrame))
                                                : Optional.empty());
                            }
                            return MarkSearch.findKeyFrameBefore(run, keyFrame.offset() + 1)
                                    .thenApply(start -> start.map(run::withKeyFrameStart));
                        }));
    }

    /** MPEG-TS has its header at each key frame, where another codec or PID can start. */
    private static CompletableFuture<Run> adoptProgramTables(Run run, long keyFrameOffset) {
        return run.getContainer()
                .thenCompose(known -> run.startOffset() == 0
                                || known.orElseThrow().getFormat() != ContainerFormat.MPEG_TS
                        ? completedFuture(run)
                        : run.file()
                                .getContainer(keyFrameOffset)
                                .thenApply(own -> own.isPresent() && known.get().describeConflict(own.get()) != null
                                        ? run.withDecoderInput(keyFrameOffset, null)
                                        : run));
    }

    /** Is empty if the first frames of {@code run} do not continue the group of pictures before it. */
    private static CompletableFuture<Optional<Run>> attachReference(Run run) {
        Run earlierBytes = run.withRange(new Cut(run.headerOffset(), 0), run.getStart());
        return MarkSearch.listMarksFromKeyFrame(earlierBytes).thenCompose(marks -> {
            if (marks.isEmpty()) {
                return completedFuture(Optional.empty());
            }
            return adoptProgramTables(run, marks.get(0).offset()).thenCompose(resolved -> {
                Run dependent = resolved.withDecoderInput(resolved.headerOffset(), createReference(resolved, marks));
                return continuesGroup(dependent, marks)
                        .thenApply(isContinued -> Optional.of(dependent).filter(unused -> isContinued));
            });
        });
    }

    private static Run createReference(Run run, List<CaptureMark> marks) {
        long endMillis = marks.get(0).getEpochMillis();
        boolean hasClockStep = false;
        for (CaptureMark mark : marks) {
            hasClockStep |= mark.getEpochMillis() < endMillis;
            endMillis = Math.max(endMillis, mark.getEpochMillis());
        }
        hasClockStep |= run.startMillis() < endMillis;
        return new Run(
                run.file(),
                marks.get(0).offset(),
                run.startOffset(),
                marks.get(0).getEpochMillis(),
                endMillis,
                true,
                false,
                false,
                run.clockStepCount() - (hasClockStep ? 1 : 0),
                run.headerOffset(),
                null);
    }

    /** After a stall, the timestamps have advanced as much as the marks before it, which two small reads show. Otherwise the frames decide. */
    private static CompletableFuture<Boolean> continuesGroup(Run run, List<CaptureMark> marks) {
        long markedMillis = 0;
        long lastRunMillis = 0;
        for (int index = 1; index < marks.size(); index++) {
            long stepMillis =
                    marks.get(index).getEpochMillis() - marks.get(index - 1).getEpochMillis();
            boolean isPause = marks.get(index).time().isDiscontinuity();
            markedMillis += isPause ? 0 : stepMillis;
            lastRunMillis = isPause ? 0 : lastRunMillis + stepMillis;
        }
        boolean hasEndMark = marks.get(marks.size() - 1).offset() == run.startOffset() - 1;
        if (hasEndMark && lastRunMillis == 0 && marks.size() > 2) {
            // A time-lapse camera pauses before each frame.
            return completedFuture(true);
        }
        long expectedMillis = markedMillis;
        Run group = run.withRange(new Cut(marks.get(0).offset(), 0), run.getEnd());
        CompletableFuture<FrameReader.Search> keySearch = FrameReader.findKeyFrame(group, group.startOffset());
        return FrameReader.findFrame(run, run.startOffset(), Frame::isPrimary)
                .thenCompose(search -> keySearch.thenCompose(earlier -> {
                    Frame first = search.match();
                    Frame keyFrame = earlier.match();
                    if (first == null || keyFrame == null || keyFrame.offset() >= run.startOffset()) {
                        return completedFuture(false);
                    }
                    if (hasEndMark
                            && Math.abs(first.timeMillis() - keyFrame.timeMillis() - expectedMillis)
                                    <= MAX_DEVIATION_MILLIS) {
                        return completedFuture(true);
                    }
                    return FrameReader.findFrame(
                                    group,
                                    group.startOffset(),
                                    frame -> frame.isPrimary()
                                            && (frame.lacksReference() || frame.offset() >= run.startOffset()))
                            .thenCompose(result ->
                                    result.match() == null || result.match().lacksReference()
                                            ? completedFuture(false)
                                            : KeyFrameInterval.lacksKeyFrame(run, group.startOffset())
                                                    .thenApply(lacksKeyFrame -> !lacksKeyFrame));
                }));
    }
}
