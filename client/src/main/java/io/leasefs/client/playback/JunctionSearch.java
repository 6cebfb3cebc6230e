package io.leasefs.client.playback;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.FrameDigest;
import io.leasefs.media.time.CaptureTimer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds a key frame at the start of one run in the runs of another recorder, by its content. Two recorders give one frame different times,
 * so a cut by time would repeat or omit frames. It usually reads four groups of pictures in part.
 */
final class JunctionSearch {
    /**
     * A frame is taken to be the same only if the later run dates it at most this much later. Without a bound, an encoder that repeats its
     * output after a restart would hide the earlier run.
     */
    static final long MAX_LATENESS_MILLIS = 2500;

    /** The bound for the other direction, in which a match can only add frames. */
    static final long MAX_EARLINESS_MILLIS = 10_000;

    /** Bounds the gaps at which a request reads both runs to find a recorder whose clock is ahead. */
    private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

    /** The first key frame of a connection can differ, as by its parameter sets. */
    private static final int MAX_ANCHOR_COUNT = 2;

    private static final int MAX_GROUP_COUNT = 32;

    /** A key frame is searched this far into its fragment. */
    private static final int MAX_FRAGMENT_BYTES = 8 << 20;

    /** {@code end} of {@code earlierRun} and {@code start} of the later run precede the same frame. */
    record Junction(Run earlierRun, Cut end, Cut start) {}

    /** The bytes from one key frame's mark to the next. */
    private record Group(Run run, Cut start, Cut end) {
        long computeDistance(long timeMillis) {
            long lastKeyMillis =
                    Math.min(end.timeMillis(), start.timeMillis() + CaptureTimer.MIN_KEY_FRAME_DISTANCE_MILLIS);
            return Math.max(0, Math.max(start.timeMillis() - timeMillis, timeMillis - lastKeyMillis));
        }
    }

    private record Anchor(Cut cut, long digest) {
        Anchor withTime(long timeMillis) {
            return new Anchor(new Cut(cut.offset(), timeMillis, cut.hasLeadingFrames()), digest);
        }
    }

    private JunctionSearch() {}

    /** Searches {@code earlierRuns} in their order, for the key frames of {@code run} from {@code start} on. */
    static CompletableFuture<Optional<Junction>> findJunction(Run run, Cut start, List<Run> earlierRuns) {
        return listAnchors(run, start)
                .thenCompose(anchors -> findFirstResult(
                        anchors, anchor -> findFirstResult(earlierRuns, earlier -> searchRun(earlier, anchor))));
    }

    /** Searches the last groups of {@code earlierRun} for the first key frames of {@code run}, whatever their times. */
    static CompletableFuture<Optional<Junction>> findJunctionNearEnd(Run run, Run earlierRun) {
        return listAnchors(run, run.getStart())
                .thenCompose(anchors -> findFirstResult(
                        anchors,
                        anchor -> searchRange(
                                earlierRun,
                                earlierRun.endMillis() - MAX_EARLINESS_MILLIS,
                                earlierRun.endMillis(),
                                anchor)));
    }

    /**
     * Finds the junction with a recorder whose clock is too far ahead for {@link #findJunction}. Its first key frame is among the
     * last ones of its predecessor, and is neither the start of a replayed file nor part of a loop. The junction is their last common key
     * frame, so that the predecessor keeps the frames of its times.
     *
     * @param streamEndMillis the end of {@code run} and of the runs that continue it
     * @param earlierRuns the one that ends last is the first
     */
    static CompletableFuture<Optional<Junction>> findLateJunction(
            Run run, long streamEndMillis, List<Run> earlierRuns) {
        long endMillis = earlierRuns.get(0).endMillis();
        if (!run.isDiscontinuity()
                || run.reference() != null
                || run.startMillis() > endMillis + MAX_CLOCK_SKEW_MILLIS) {
            return completedFuture(Optional.empty());
        }
        return listAnchors(run, run.getStart())
                .thenCompose(anchors -> findFirstResult(
                                anchors,
                                anchor -> findFirstResult(
                                        earlierRuns,
                                        earlier -> searchRange(
                                                earlier, endMillis - MAX_EARLINESS_MILLIS, endMillis, anchor)))
                        .thenCompose(found -> {
                            Junction first = found.orElse(null);
                            if (first == null) {
                                return completedFuture(Optional.empty());
                            }
                            Anchor anchor = anchors.stream()
                                    .filter(candidate -> candidate.cut.offset() == first.start.offset()
                                            && candidate.cut.hasLeadingFrames() == first.start.hasLeadingFrames())
                                    .findFirst()
                                    .orElseThrow();
                            long skewMillis = anchor.cut.timeMillis() - first.end.timeMillis();
                            if (skewMillis <= 0 || streamEndMillis < endMillis + skewMillis) {
                                return completedFuture(Optional.empty());
                            }
                            return isReplay(first, anchor.cut.offset() > run.startOffset())
                                    .thenCompose(isReplay -> isReplay
                                            ? completedFuture(found)
                                            : findRecurrence(run, anchor, first, skewMillis))
                                    .thenCompose(recurrence -> recurrence.isPresent()
                                            ? completedFuture(Optional.empty())
                                            : findSkewedJunction(run, endMillis, skewMillis, earlierRuns)
                                                    .thenApply(last -> last.or(() -> Optional.of(
                                                            new Junction(first.earlierRun, first.end, anchor.cut)))));
                        }));
    }

    /** Returns whether the later run starts with the first key frame of the earlier one's stream. A link's limit may have removed that from the run. */
    private static CompletableFuture<Boolean> isReplay(Junction junction, boolean isSecondKeyFrame) {
        Run run = junction.earlierRun;
        if (run.reference() != null || junction.end.timeMillis() > run.startMillis() + Run.JOIN_TOLERANCE_MILLIS) {
            return completedFuture(false);
        }
        return MarkSearch.findKeyFrame(run, run.startOffset())
                .thenCompose(keyFrame -> startsStream(run, keyFrame.offset() + 1)
                        .thenCombine(
                                isSecondKeyFrame ? startsStream(run, keyFrame.offset()) : completedFuture(false),
                                Boolean::logicalOr));
    }

    /** Returns whether the last key frame of the file below {@code offset} is the first frame of a stream. */
    private static CompletableFuture<Boolean> startsStream(Run run, long offset) {
        return MarkSearch.listMarksFromKeyFrame(run.withRange(new Cut(run.headerOffset(), 0), new Cut(offset, 0)))
                .thenApply(marks -> !marks.isEmpty() && marks.get(0).time().isDiscontinuity());
    }

    /** A still picture has the frame again within two groups, and a loop {@code periodMillis} before or after its two occurrences. */
    private static CompletableFuture<Optional<Junction>> findRecurrence(
            Run run, Anchor anchor, Junction junction, long periodMillis) {
        Run before = junction.earlierRun.withRange(junction.earlierRun.getStart(), junction.end);
        long beforeMillis = junction.end.timeMillis() - periodMillis;
        long afterMillis = anchor.cut.timeMillis() + periodMillis;
        return MarkSearch.findKeyFrame(run, anchor.cut.offset() + 1).thenCompose(next -> {
            Run after = run.withRange(next, run.getEnd());
            return findFirstResult(
                    List.<Supplier<CompletableFuture<Optional<Junction>>>>of(
                            () -> searchRange(after, next.timeMillis(), next.timeMillis(), anchor),
                            () -> searchRange(
                                    after,
                                    afterMillis - MAX_LATENESS_MILLIS,
                                    afterMillis + MAX_LATENESS_MILLIS,
                                    anchor),
                            () -> searchRange(
                                    before,
                                    beforeMillis - MAX_LATENESS_MILLIS,
                                    beforeMillis + MAX_LATENESS_MILLIS,
                                    anchor)),
                    Supplier::get);
        });
    }

    /** Searches for the last key frame of {@code run} that precedes {@code endMillis} by the clock of {@code earlierRuns}. */
    private static CompletableFuture<Optional<Junction>> findSkewedJunction(
            Run run, long endMillis, long skewMillis, List<Run> earlierRuns) {
        return MarkSearch.findStart(run, endMillis + skewMillis - PiecePlanner.SKEW_MILLIS)
                .thenCompose(start -> listAnchors(run, start))
                .thenCompose(anchors -> findFirstResult(
                        anchors,
                        anchor -> findFirstResult(
                                        earlierRuns,
                                        earlier -> searchRun(
                                                earlier, anchor.withTime(anchor.cut.timeMillis() - skewMillis)))
                                .thenApply(found -> found.map(
                                        junction -> new Junction(junction.earlierRun, junction.end, anchor.cut)))));
    }

    private static CompletableFuture<Optional<Junction>> searchRange(
            Run run, long fromMillis, long toMillis, Anchor anchor) {
        return run.endMillis() < fromMillis || run.startMillis() > toMillis
                ? completedFuture(Optional.empty())
                : MarkSearch.findStart(run, fromMillis)
                        .thenCompose(start -> listGroups(run, start, toMillis))
                        .thenCompose(groups -> findFirstResult(groups, group -> searchGroup(group, anchor)));
    }

    /** Omits a frame that recurs, as in a still or looped picture, because it does not identify a moment. */
    private static CompletableFuture<List<Anchor>> listAnchors(Run run, Cut start) {
        return listGroups(run, start, start.timeMillis() + MAX_LATENESS_MILLIS).thenCompose(groups -> {
            List<CompletableFuture<List<FrameDigest>>> reads = groups.stream()
                    .map(group -> readDigests(group, FrameDigest.MAX_INPUT_BYTES))
                    .toList();
            return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                    .thenApply(unused -> {
                        Multiset<Long> digests = HashMultiset.create();
                        reads.forEach(read -> read.join().forEach(frame -> digests.add(frame.digest())));
                        var anchors = new ArrayList<Anchor>();
                        for (int index = 0; index < Math.min(groups.size(), MAX_ANCHOR_COUNT); index++) {
                            List<FrameDigest> frames = reads.get(index).join();
                            if (!frames.isEmpty() && digests.count(frames.get(0).digest()) == 1) {
                                anchors.add(new Anchor(
                                        groups.get(index).start, frames.get(0).digest()));
                            }
                            // Another muxer divides its fragments elsewhere, so only the key frame can be common.
                            Cut cut = groups.get(index).start;
                            frames.stream()
                                    .filter(frame -> cut.hasLeadingFrames() && frame.innerOffset() > 0)
                                    .limit(1)
                                    .filter(frame -> digests.count(frame.digest()) == 1)
                                    .forEach(frame -> anchors.add(
                                            new Anchor(new Cut(cut.offset(), cut.timeMillis()), frame.digest())));
                        }
                        return anchors;
                    });
        });
    }

    /** A run that starts after the anchor's time follows a pause, and may have been dated late by as much as that pause. */
    private static CompletableFuture<Optional<Junction>> searchRun(Run run, Anchor anchor) {
        long timeMillis = anchor.cut.timeMillis();
        if (run.endMillis() < timeMillis - MAX_LATENESS_MILLIS) {
            return completedFuture(Optional.empty());
        }
        return MarkSearch.findStart(run, timeMillis - MAX_LATENESS_MILLIS)
                .thenCompose(
                        start -> listGroups(run, start, Math.max(timeMillis, run.startMillis()) + MAX_EARLINESS_MILLIS))
                .thenCompose(groups -> findFirstResult(
                        groups.stream()
                                .filter(group -> group.start.timeMillis() > timeMillis
                                        || group.computeDistance(timeMillis) <= MAX_LATENESS_MILLIS)
                                .sorted(Comparator.comparingLong(group -> group.computeDistance(timeMillis)))
                                .toList(),
                        group -> searchGroup(group, anchor)));
    }

    private static CompletableFuture<Optional<Junction>> searchGroup(Group group, Anchor anchor) {
        return readDigests(group, CaptureTimer.MIN_KEY_FRAME_DISTANCE_BYTES + FrameDigest.MAX_INPUT_BYTES)
                .thenCombine(
                        group.run.getContainer(),
                        (frames, container) -> frames.stream()
                                .filter(frame -> frame.digest() == anchor.digest)
                                .findFirst()
                                .map(frame -> {
                                    Cut end = createCut(
                                            group, container.orElseThrow(), frame, frame.equals(frames.get(0)));
                                    // A frame can arrive late, but not early.
                                    long timeMillis = Math.min(anchor.cut.timeMillis(), end.timeMillis());
                                    return new Junction(
                                            group.run,
                                            end,
                                            new Cut(anchor.cut.offset(), timeMillis, anchor.cut.hasLeadingFrames()));
                                }));
    }

    /** The first frame takes along the tables before it. A cluster can have other frames there. */
    private static Cut createCut(Group group, Container container, FrameDigest frame, boolean isFirst) {
        Cut start = group.start;
        if (isFirst && container.getFormat() != ContainerFormat.MATROSKA) {
            return start;
        }
        double fraction = isFirst ? 0 : (double) frame.index() / (group.end.offset() - start.offset());
        long offset = start.offset() + frame.index();
        return new Cut(
                offset,
                start.timeMillis() + (long) (fraction * (group.end.timeMillis() - start.timeMillis())),
                false,
                frame.innerOffset() == 0 ? 0 : offset + frame.innerOffset());
    }

    /** Returns the groups from {@code start} on that begin by {@code maxMillis}, and at least two if the run has them. */
    private static CompletableFuture<List<Group>> listGroups(Run run, Cut start, long maxMillis) {
        return addGroups(new ArrayList<>(), run, start, maxMillis);
    }

    private static CompletableFuture<List<Group>> addGroups(List<Group> groups, Run run, Cut start, long maxMillis) {
        if (start.offset() >= run.endOffset()
                || groups.size() == MAX_GROUP_COUNT
                || (groups.size() >= MAX_ANCHOR_COUNT && start.timeMillis() > maxMillis)) {
            return completedFuture(groups);
        }
        return MarkSearch.findKeyFrame(run, start.offset() + 1).thenCompose(end -> {
            groups.add(new Group(run, start, end));
            return addGroups(groups, run, end, maxMillis);
        });
    }

    private static CompletableFuture<List<FrameDigest>> readDigests(Group group, long maxBytes) {
        Recording file = group.run.file();
        long offset = group.start.offset();
        long byteLimit = group.start.hasLeadingFrames() ? MAX_FRAGMENT_BYTES : maxBytes;
        return file.readBytes(offset, (int) Math.min(byteLimit, group.end.offset() - offset))
                .thenCombine(
                        group.run.getContainer(),
                        (bytes, container) -> container
                                .map(header -> header.listFrameDigests(bytes, offset))
                                .orElse(List.of()));
    }

    /** Starts each search only if the previous ones have found nothing. */
    private static <T> CompletableFuture<Optional<Junction>> findFirstResult(
            List<T> inputs, Function<T, CompletableFuture<Optional<Junction>>> search) {
        return inputs.isEmpty()
                ? completedFuture(Optional.empty())
                : search.apply(inputs.get(0))
                        .thenCompose(result -> result.isPresent()
                                ? completedFuture(result)
                                : findFirstResult(inputs.subList(1, inputs.size()), search));
    }
}
