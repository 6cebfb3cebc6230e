package io.leasefs.client.playback;

import io.leasefs.client.FootageClient;
import io.leasefs.client.playback.JunctionSearch.Junction;
import io.leasefs.media.splice.Frame;
import io.leasefs.media.time.CaptureTimer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Where a clock has gone back, times do not give the order of two runs, and neither do file ids. The frames decide there. */
final class RecordingOrder {
    /** A recorder opens its next file before at most this many others. */
    private static final int MAX_OVERTAKING_FILE_COUNT = 4;

    private RecordingOrder() {}

    /**
     * A file that was opened before a step of the clock can have been used after it. It then continues a run with a higher file id, in its
     * times and in its timestamps.
     *
     * @param runs in the order of their file ids and offsets
     */
    static List<Run> moveFilesOpenedAhead(List<Run> runs) throws IOException {
        var orderedRuns = new ArrayList<>(runs);
        for (int index = 1; index < orderedRuns.size(); index++) {
            Run last = orderedRuns.get(index);
            if (last.clockStepCount() == 0 || (index + 1 < orderedRuns.size() && !startsFile(orderedRuns, index + 1))) {
                continue;
            }
            int endIndex = index + 1;
            for (int startIndex = index, fileCount = 0;
                    startIndex >= 0 && fileCount <= MAX_OVERTAKING_FILE_COUNT;
                    startIndex--) {
                if (!startsFile(orderedRuns, startIndex)) {
                    continue;
                }
                Run first = orderedRuns.get(startIndex);
                if (fileCount++ > 0 && first.clockStepCount() < last.clockStepCount() && continuesStream(last, first)) {
                    List<Run> movedRuns = orderedRuns.subList(startIndex, endIndex);
                    List<Run> correctedRuns = movedRuns.stream()
                            .map(run -> run.withClockSteps(last.clockStepCount() - first.clockStepCount()))
                            .toList();
                    movedRuns.clear();
                    orderedRuns.addAll(index + 1 - correctedRuns.size(), correctedRuns);
                    break;
                }
                endIndex = startIndex;
            }
        }
        return orderedRuns;
    }

    /**
     * A spool's file can have a higher id than a file with a later step of the clock. A closed file cannot be later than the live run, or than
     * the run in which the clock stepped again. If it has such times, and the clock had them before an earlier step, it is from then.
     *
     * @param runs in the order of their recording
     */
    static List<Run> moveLateFiles(List<Run> runs) {
        var endsByStepCount = new TreeMap<Integer, Long>();
        var lastRunsByStepCount = new HashMap<Integer, Run>();
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            if (run.isLive()
                    || (index + 1 < runs.size()
                            && !startsFile(runs, index + 1)
                            && runs.get(index + 1).clockStepCount() > run.clockStepCount())) {
                lastRunsByStepCount.put(run.clockStepCount(), run);
            }
        }
        var movedRuns = new ArrayList<Run>();
        for (Run run : runs) {
            Run last = lastRunsByStepCount.get(run.clockStepCount());
            int stepCount = last == null
                            || run.file().getEntry().getIsOpen()
                            || run.startMillis() <= last.startMillis()
                            || run.endMillis() <= last.endMillis()
                    ? run.clockStepCount()
                    : endsByStepCount.headMap(run.clockStepCount(), false).descendingMap().entrySet().stream()
                            .filter(end -> end.getValue() > run.startMillis())
                            .map(Map.Entry::getKey)
                            .findFirst()
                            .orElse(run.clockStepCount());
            endsByStepCount.merge(stepCount, run.endMillis(), Math::max);
            movedRuns.add(run.withClockSteps(stepCount - run.clockStepCount()));
        }
        return movedRuns;
    }

    /**
     * At a takeover from a recorder whose clock was far ahead, the successor's first key frame is among the last ones of that recorder, with a
     * much earlier time. That counts as a step of the feed's clock.
     *
     * @param runs in the order of their recording
     */
    static List<Run> separateSkewedRecorders(List<Run> runs) throws IOException {
        var separatedRuns = new ArrayList<Run>();
        int addedCount = 0;
        int latestIndex = -1;
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index).withClockSteps(addedCount);
            Run latest = latestIndex < 0 ? null : separatedRuns.get(latestIndex);
            Optional<Junction> junction =
                    latest != null && startsFile(runs, index) ? findSkewedJunction(latest, run) : Optional.empty();
            if (latest != null
                    && junction.isPresent()
                    && outlastsRun(runs.subList(index, runs.size()), junction.get())) {
                separatedRuns.set(
                        latestIndex,
                        latest.withRange(latest.getStart(), junction.get().end()));
                addedCount++;
                Cut start = junction.get().start();
                run = run.withKeyFrameStart(start).withClockSteps(1);
            } else if (latest != null && junction.isPresent() && run.startMillis() < latest.startMillis()) {
                // It is a copy of a part of the earlier run, so it must not precede that.
                run = run.withRange(
                        new Cut(
                                run.startOffset(),
                                Math.min(run.endMillis(), latest.startMillis() + Run.JOIN_TOLERANCE_MILLIS)),
                        run.getEnd());
            }
            if (!run.isEstimated()
                    && (latest == null
                            || run.clockStepCount() != latest.clockStepCount()
                            || run.endMillis() > latest.endMillis())) {
                latestIndex = index;
            }
            separatedRuns.add(run);
        }
        return separatedRuns.stream()
                .filter(run -> run.startOffset() < run.endOffset())
                .toList();
    }

    private static boolean startsFile(List<Run> runs, int index) {
        return index == 0 || !runs.get(index).file().equals(runs.get(index - 1).file());
    }

    /** Returns whether the first of {@code runs} and those that follow it without a gap have more after the junction than its earlier run. */
    private static boolean outlastsRun(List<Run> runs, Junction junction) {
        long endMillis = runs.get(0).endMillis();
        long minEndMillis = junction.start().timeMillis()
                + junction.earlierRun().endMillis()
                - junction.end().timeMillis();
        for (int index = 1;
                index < runs.size()
                        && endMillis <= minEndMillis
                        && runs.get(index).startMillis() <= endMillis + Run.JOIN_TOLERANCE_MILLIS;
                index++) {
            endMillis = Math.max(endMillis, runs.get(index).endMillis());
        }
        return endMillis > minEndMillis;
    }

    /** Is empty unless the planner, which orders runs by their times, would miss the frames of {@code earlier} before the junction. */
    private static Optional<Junction> findSkewedJunction(Run earlier, Run run) throws IOException {
        long searchedMillis = run.startMillis() + JunctionSearch.MAX_EARLINESS_MILLIS;
        boolean isReversed = earlier.startMillis() > run.startMillis() && earlier.startMillis() < run.endMillis();
        if (!run.isDiscontinuity()
                || run.reference() != null
                || run.clockStepCount() != earlier.clockStepCount()
                || !(isReversed || earlier.endMillis() > searchedMillis)) {
            return Optional.empty();
        }
        // Two receivers with equal clocks can overlap as long, so equal times are searched first.
        return FootageClient.waitForResult(JunctionSearch.findJunction(run, run.getStart(), List.of(earlier))
                        .thenCompose(junction -> junction.isPresent()
                                ? CompletableFuture.completedFuture(junction)
                                : JunctionSearch.findJunctionNearEnd(run, earlier)))
                .filter(junction -> (earlier.reference() != null
                                || junction.end().timeMillis() > earlier.startMillis() + Run.JOIN_TOLERANCE_MILLIS)
                        && (isReversed || junction.end().timeMillis() > searchedMillis));
    }

    private static boolean continuesStream(Run earlier, Run run) throws IOException {
        if (Math.abs(run.startMillis() - earlier.endMillis()) > Run.JOIN_TOLERANCE_MILLIS) {
            return false;
        }
        Cut start = FootageClient.waitForResult(
                        MarkSearch.findKeyFrameBefore(earlier, earlier.endOffset() - CaptureTimer.PROGRAM_TABLE_BYTES))
                .orElse(earlier.getStart());
        var lastFrame = new AtomicReference<Frame>();
        FootageClient.waitForResult(FrameReader.findFrame(earlier, start.offset(), frame -> {
            lastFrame.set(frame.isPrimary() ? frame : lastFrame.get());
            return false;
        }));
        Frame last = lastFrame.get();
        Frame first = FootageClient.waitForResult(FrameReader.findFrame(run, run.startOffset(), Frame::isPrimary))
                .match();
        return last != null
                && first != null
                && Math.abs(run.requireContainer().subtractTimestamps(first.timeMillis(), last.timeMillis()))
                        < CaptureTimer.MAX_PAUSE_MILLIS / 2;
    }
}
