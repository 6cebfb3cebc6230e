package io.leasefs.benchmarks.measurement;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * Collects flush waits from all threads. Times are nanoseconds since the end of the warm-up.
 *
 * <p>The period of a fault lasts from its start to the start of the next. A flush counts for every period that its
 * wait overlaps, so that a flush which was already in flight when the fault began is included. A period that ends
 * before the flush completes is charged the wait until its end, because the next fault may have caused the rest.
 */
public final class WaitRecorder {
    private static final long BEFORE_FAULTS = Long.MIN_VALUE;

    private final Histogram total = new Histogram(3);
    private final NavigableMap<Long, Histogram> periodsByStartNanos = new TreeMap<>();
    private final NavigableMap<Long, Histogram> intervalsByIndex = new TreeMap<>();
    private final PhaseRecorder totalPhases = new PhaseRecorder();
    private final Map<Long, PhaseRecorder> phasesByStartNanos = new HashMap<>();
    private final long intervalNanos;
    private final WaitLog log;

    public WaitRecorder(List<Duration> faultStartTimes, Duration seriesInterval) {
        this(faultStartTimes, seriesInterval, WaitLog.NONE);
    }

    public WaitRecorder(List<Duration> faultStartTimes, Duration seriesInterval, WaitLog log) {
        this.log = log;
        intervalNanos = seriesInterval.toNanos();
        periodsByStartNanos.put(BEFORE_FAULTS, new Histogram(3));
        faultStartTimes.forEach(startTime -> periodsByStartNanos.put(startTime.toNanos(), new Histogram(3)));
    }

    public void recordFlush(long dueNanos, long completeNanos) {
        recordFlush(dueNanos, completeNanos, WaitCause.UNKNOWN);
    }

    /** Records a flush, unless it was due during the warm-up. Its phases count for the period in which it ended. */
    public synchronized void recordFlush(long dueNanos, long completeNanos, WaitCause cause) {
        if (dueNanos < 0) {
            return;
        }
        log.recordFlush(dueNanos, completeNanos, cause);
        totalPhases.recordFlush(dueNanos, completeNanos - dueNanos, cause);
        getPeriodPhases(completeNanos).recordFlush(dueNanos, completeNanos - dueNanos, cause);
        long waitMicros = (completeNanos - dueNanos) / 1000;
        total.recordValue(waitMicros);
        periodsByStartNanos
                .subMap(periodsByStartNanos.floorKey(dueNanos), true, completeNanos, true)
                .forEach((startNanos, period) -> {
                    Long nextStartNanos = periodsByStartNanos.higherKey(startNanos);
                    long endNanos = nextStartNanos == null ? completeNanos : Math.min(completeNanos, nextStartNanos);
                    period.recordValue((endNanos - dueNanos) / 1000);
                });
        intervalsByIndex
                .computeIfAbsent(dueNanos / intervalNanos, _ -> new Histogram(2))
                .recordValue(waitMicros);
    }

    public WaitLog getLog() {
        return log;
    }

    public synchronized WaitSummary summarizeTotal() {
        return WaitSummary.fromHistogram(total);
    }

    /** Summarizes the period of the fault that starts at {@code startTime}. */
    public synchronized WaitSummary summarizeFault(Duration startTime) {
        return WaitSummary.fromHistogram(
                periodsByStartNanos.floorEntry(startTime.toNanos()).getValue());
    }

    public synchronized PhaseSummary summarizeTotalPhases() {
        return totalPhases.summarizePhases();
    }

    public synchronized PhaseSummary summarizeFaultPhases(Duration startTime) {
        return getPeriodPhases(startTime.toNanos()).summarizePhases();
    }

    private PhaseRecorder getPeriodPhases(long timeNanos) {
        return phasesByStartNanos.computeIfAbsent(periodsByStartNanos.floorKey(timeNanos), _ -> new PhaseRecorder());
    }

    /** Writes one CSV row per interval, for the flushes that were due in it. */
    public synchronized void writeTimeSeries(Path file) throws IOException {
        List<String> lines = new ArrayList<>(List.of("due_seconds,flush_count,p50_millis,p99_millis,max_millis"));
        intervalsByIndex.forEach((index, histogram) -> {
            WaitSummary summary = WaitSummary.fromHistogram(histogram);
            lines.add(String.format(
                    Locale.ROOT,
                    "%.3f,%d,%.3f,%.3f,%.3f",
                    index * (intervalNanos / 1e9),
                    summary.count(),
                    summary.p50Millis(),
                    summary.p99Millis(),
                    summary.maxMillis()));
        });
        Files.write(file, lines);
    }
}
