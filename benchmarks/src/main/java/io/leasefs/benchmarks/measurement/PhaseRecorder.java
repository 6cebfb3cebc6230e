package io.leasefs.benchmarks.measurement;

import com.google.common.collect.Maps;
import com.google.common.collect.MinMaxPriorityQueue;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sums the phases of one period's flushes in bounded memory, by buckets of waits that differ by up to 2%. */
final class PhaseRecorder {
    private static final int WORST_FLUSH_COUNT = 5;
    private static final double BUCKET_LOG_WIDTH = 0.02;

    private record Sample(long dueNanos, long waitNanos, WaitCause cause) {}

    private static final class Bucket {
        final Map<String, Long> nanosByPhase = new HashMap<>();
        long count;
    }

    private static final Comparator<Sample> WORST_FIRST =
            Comparator.comparingLong(Sample::waitNanos).reversed();

    private final NavigableMap<Integer, Bucket> buckets = new TreeMap<>();
    private final MinMaxPriorityQueue<Sample> worstSamples = MinMaxPriorityQueue.orderedBy(WORST_FIRST)
            .maximumSize(WORST_FLUSH_COUNT)
            .create();
    private long flushCount;

    void recordFlush(long dueNanos, long waitNanos, WaitCause cause) {
        if (cause.nanosByPhase().isEmpty()) {
            return;
        }
        Bucket bucket =
                buckets.computeIfAbsent((int) (Math.log1p((double) waitNanos) / BUCKET_LOG_WIDTH), _ -> new Bucket());
        cause.nanosByPhase().forEach((phase, nanos) -> bucket.nanosByPhase.merge(phase, nanos, Long::sum));
        bucket.count++;
        flushCount++;
        worstSamples.add(new Sample(dueNanos, waitNanos, cause));
    }

    PhaseSummary summarizePhases() {
        return new PhaseSummary(
                sumSlowestFlushes(flushCount),
                sumSlowestFlushes(Math.ceilDiv(flushCount, 100)),
                worstSamples.stream()
                        .sorted(WORST_FIRST)
                        .map(PhaseRecorder::describeFlush)
                        .toList());
    }

    private Map<String, Double> sumSlowestFlushes(long count) {
        var millisByPhase = new TreeMap<String, Double>();
        long remainingCount = count;
        for (Bucket bucket : buckets.descendingMap().values()) {
            if (remainingCount <= 0) {
                break;
            }
            double share = Math.min(1, (double) remainingCount / bucket.count);
            bucket.nanosByPhase.forEach((phase, nanos) -> millisByPhase.merge(phase, share * nanos / 1e6, Double::sum));
            remainingCount -= bucket.count;
        }
        return millisByPhase;
    }

    private static PhaseSummary.Flush describeFlush(Sample sample) {
        Map<String, Long> nanosByPhase = sample.cause.nanosByPhase();
        return new PhaseSummary.Flush(
                sample.dueNanos / 1e9,
                sample.waitNanos / 1e6,
                sample.cause.feedIndex(),
                Collections.max(nanosByPhase.entrySet(), Map.Entry.comparingByValue())
                        .getKey(),
                sample.cause.server(),
                new TreeMap<>(Maps.transformValues(nanosByPhase, nanos -> nanos / 1e6)));
    }
}
