package io.leasefs.client.playback;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The footage within a range of time, and the parts of that range without any. Both lists are ascending. */
public record Timeline(List<Span> spans, List<TimeRange> gaps) {
    /** An open file's footage ends at its last flush. A flush waits up to 9 s for a key frame. */
    static final long MAX_LIVE_DELAY_MILLIS = 15_000;

    /**
     * Footage without a gap.
     *
     * @param isEstimated the files have no capture times, so their modification times and timestamps stand in
     * @param isLive it ends in a file that is being written
     */
    public record Span(Instant start, Instant end, boolean isEstimated, boolean isLive) {}

    /** Builds the timeline of {@code runs}, which may overlap and lie outside {@code range}. */
    static Timeline fromRuns(List<Run> runs, TimeRange range, long nowMillis) {
        RangeSet<Long> exact = joinRuns(runs, false);
        RangeSet<Long> estimated = joinRuns(runs, true);
        estimated.removeAll(exact);
        Range<Long> limit =
                Range.closedOpen(range.start().toEpochMilli(), range.end().toEpochMilli());
        Set<Long> liveEnds =
                runs.stream().filter(Run::isLive).map(Timeline::getCoveredEnd).collect(Collectors.toSet());
        var spans = new ArrayList<Span>();
        for (boolean isEstimated : new boolean[] {false, true}) {
            for (Range<Long> part :
                    (isEstimated ? estimated : exact).subRangeSet(limit).asRanges()) {
                TimeRange times = TimeRange.fromMillis(part.lowerEndpoint(), part.upperEndpoint());
                spans.add(new Span(times.start(), times.end(), isEstimated, liveEnds.contains(part.upperEndpoint())));
            }
        }
        spans.sort(Comparator.comparing(Span::start));
        return new Timeline(List.copyOf(spans), findGaps(spans, range, nowMillis));
    }

    /** Without a limit, the range starts or ends with its footage. With only a start, it ends now. */
    private static List<TimeRange> findGaps(List<Span> spans, TimeRange range, long nowMillis) {
        var gaps = new ArrayList<TimeRange>();
        long coveredMillis = range.hasStart() ? range.start().toEpochMilli() : Long.MAX_VALUE;
        long toleranceMillis = Run.JOIN_TOLERANCE_MILLIS;
        for (Span span : spans) {
            if (span.start().toEpochMilli() - Run.JOIN_TOLERANCE_MILLIS > coveredMillis) {
                gaps.add(TimeRange.fromMillis(coveredMillis, span.start().toEpochMilli()));
            }
            coveredMillis = span.end().toEpochMilli();
            toleranceMillis = span.isLive() ? MAX_LIVE_DELAY_MILLIS : Run.JOIN_TOLERANCE_MILLIS;
        }
        long endMillis = Math.min(range.end().toEpochMilli(), nowMillis);
        if (!range.equals(TimeRange.ALL)
                && endMillis - Run.JOIN_TOLERANCE_MILLIS > coveredMillis
                && nowMillis - toleranceMillis > coveredMillis) {
            gaps.add(TimeRange.fromMillis(coveredMillis, endMillis));
        }
        return List.copyOf(gaps);
    }

    private static RangeSet<Long> joinRuns(List<Run> runs, boolean isEstimated) {
        RangeSet<Long> ranges = TreeRangeSet.create();
        long endMillis = Long.MIN_VALUE;
        for (Run run : runs.stream()
                .filter(run -> run.isEstimated() == isEstimated)
                .sorted(Comparator.comparingLong(Run::startMillis))
                .toList()) {
            boolean isJoined = run.startMillis() <= endMillis + run.getJoinTolerance();
            ranges.add(Range.closedOpen(
                    isJoined ? Math.min(endMillis, run.startMillis()) : run.startMillis(), getCoveredEnd(run)));
            endMillis = Math.max(endMillis, getCoveredEnd(run));
        }
        return ranges;
    }

    /** A run of one frame has no duration. */
    private static long getCoveredEnd(Run run) {
        return Math.max(run.endMillis(), run.startMillis() + 1);
    }
}
