package io.leasefs.client.playback;

import io.leasefs.client.FootageClient;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The leader does not know the feeds of all files. Two directories with other frames for the same time have one each. Two such files of one
 * directory can also be two encodings of one camera, so the count of feeds that the leader knows there decides.
 */
final class SingleFeedCheck {
    /** The files of one feed overlap by less at the change of a dated directory, except after a takeover. */
    private static final long MIN_COMPARED_OVERLAP_MILLIS = 5000;

    /** A longer overlap in one directory is taken for two cameras if the leader has forgotten their feeds. */
    private static final long MAX_TAKEOVER_MILLIS = 60_000;

    private static final int MAX_COMPARISON_COUNT = 4;
    private static final int MAX_SEARCH_COUNT = 4;

    /** {@code later} starts during {@code earlier}. */
    private record Overlap(Run earlier, Run later) {
        long getMillis() {
            return Math.min(earlier.endMillis(), later.endMillis()) - later.startMillis();
        }
    }

    /** The overlaps of two directories, summed over all their files. */
    private static final class DirectoryOverlap {
        final List<Overlap> overlaps = new ArrayList<>();
        long totalMillis;
        long maxRunMillis;
    }

    private SingleFeedCheck() {}

    static void checkRuns(FilePath path, List<Run> runs, int feedCount) throws IOException {
        checkOverlaps(path, runs, false);
        checkOverlaps(path, runs, true);
        if (feedCount != 1) {
            checkFiles(path, runs, feedCount == 0 ? MAX_TAKEOVER_MILLIS : MIN_COMPARED_OVERLAP_MILLIS);
        }
    }

    /** Sums only the overlaps that follow each other without a gap, because one feed can have many takeovers. */
    private static void checkFiles(FilePath path, List<Run> runs, long allowedMillis) throws IOException {
        Map<String, Run> lastRunsByDirectory = new HashMap<>();
        var sum = new DirectoryOverlap();
        long endMillis = 0;
        int comparedCount = 0;
        for (Run run : sortRuns(runs, false)) {
            String directory = run.file().getDirectory();
            Run earlier = lastRunsByDirectory.get(directory);
            lastRunsByDirectory.merge(directory, run, SingleFeedCheck::selectLaterRun);
            if (earlier == null
                    || earlier.endMillis() <= run.startMillis() + Run.JOIN_TOLERANCE_MILLIS
                    || earlier.file().equals(run.file())
                    || earlier.clockStepCount() != run.clockStepCount()) {
                continue;
            }
            var overlap = new Overlap(earlier, run);
            sum = run.startMillis() > endMillis + CaptureTimer.MAX_PAUSE_MILLIS ? new DirectoryOverlap() : sum;
            sum.overlaps.add(overlap);
            sum.totalMillis += overlap.getMillis();
            endMillis = Math.max(endMillis, run.startMillis() + overlap.getMillis());
            if (sum.totalMillis > allowedMillis && comparedCount++ < MAX_COMPARISON_COUNT) {
                if (!hasCommonFrame(sum.overlaps)) {
                    throw createRefusal(path, overlap);
                }
                sum = new DirectoryOverlap();
            }
        }
    }

    private static List<Run> sortRuns(List<Run> runs, boolean isEstimated) {
        return runs.stream()
                .filter(run -> run.isEstimated() == isEstimated)
                .sorted(Comparator.comparingLong(Run::startMillis))
                .toList();
    }

    private static Run selectLaterRun(Run last, Run next) {
        return next.endMillis() > last.endMillis() ? next : last;
    }

    private static void checkOverlaps(FilePath path, List<Run> runs, boolean isEstimated) throws IOException {
        Map<String, Run> lastRunsByDirectory = new HashMap<>();
        Map<Set<String>, DirectoryOverlap> overlapsByPair = new HashMap<>();
        int comparedCount = 0;
        for (Run run : sortRuns(runs, isEstimated)) {
            String directory = run.file().getDirectory();
            lastRunsByDirectory.values().removeIf(last -> last.endMillis() <= run.startMillis());
            for (Run earlier : lastRunsByDirectory.values()) {
                if (earlier.file().getDirectory().equals(directory)
                        || earlier.clockStepCount() != run.clockStepCount()) {
                    continue;
                }
                Set<String> pair = Set.of(directory, earlier.file().getDirectory());
                DirectoryOverlap sum = overlapsByPair.computeIfAbsent(pair, unused -> new DirectoryOverlap());
                var overlap = new Overlap(earlier, run);
                sum.overlaps.add(overlap);
                sum.totalMillis += overlap.getMillis();
                sum.maxRunMillis = Math.max(sum.maxRunMillis, Math.max(getMillis(earlier), getMillis(run)));
                // A spool that is uploaded late gives consecutive files the same modification time.
                long allowedMillis = MIN_COMPARED_OVERLAP_MILLIS + (isEstimated ? sum.maxRunMillis : 0);
                long overlapMillis = isEstimated
                        ? run.startMillis()
                                + overlap.getMillis()
                                - sum.overlaps.get(0).later.startMillis()
                        : sum.totalMillis;
                if (overlapMillis > allowedMillis && comparedCount++ < MAX_COMPARISON_COUNT) {
                    overlapsByPair.remove(pair);
                    if (isEstimated || !hasCommonFrame(sum.overlaps)) {
                        throw createRefusal(path, overlap);
                    }
                }
            }
            lastRunsByDirectory.merge(directory, run, SingleFeedCheck::selectLaterRun);
        }
    }

    private static long getMillis(Run run) {
        return run.endMillis() - run.startMillis();
    }

    private static boolean hasCommonFrame(List<Overlap> overlaps) throws IOException {
        for (Overlap overlap : overlaps.stream()
                .sorted(Comparator.comparingLong(Overlap::getMillis).reversed())
                .limit(MAX_SEARCH_COUNT)
                .toList()) {
            Run run = overlap.later;
            if (FootageClient.waitForResult(MarkSearch.findKeyFrame(run, run.startOffset())
                                    .thenCompose(
                                            start -> JunctionSearch.findJunction(run, start, List.of(overlap.earlier))))
                            .isPresent()
                    // The clocks of two recorders can differ by more than that search covers.
                    || FootageClient.waitForResult(JunctionSearch.findJunctionNearEnd(run, overlap.earlier))
                            .isPresent()
                    || FootageClient.waitForResult(JunctionSearch.findJunctionNearEnd(overlap.earlier, run))
                            .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private static LeaseFsException createRefusal(FilePath path, Overlap overlap) {
        return LeaseFsException.create(
                ErrorCode.INVALID_ARGUMENT,
                "%s holds several feeds: %s and %s have different footage of %s; name one feed's directory or file",
                path,
                overlap.earlier.file().getPath(),
                overlap.later.file().getPath(),
                TimeRange.formatTime(Instant.ofEpochMilli(overlap.later.startMillis())));
    }
}
