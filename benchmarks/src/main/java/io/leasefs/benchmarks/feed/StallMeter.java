package io.leasefs.benchmarks.feed;

import io.leasefs.benchmarks.measurement.WaitLog;
import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;

/** Measures how late a timer fires on one of the generator's loops. Such a delay is part of the feeds' flush waits. */
final class StallMeter {
    private static final long INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    private final EventLoop loop;
    private final long originNanos;
    private final Duration duration;
    private final WaitLog log;
    private volatile long longestStallNanos;

    StallMeter(EventLoop loop, long originNanos, Duration duration, WaitLog log) {
        this.loop = loop;
        this.originNanos = originNanos;
        this.duration = duration;
        this.log = log;
    }

    void startMeasuring() {
        loop.execute(this::scheduleTimer);
    }

    long getLongestStallNanos() {
        return longestStallNanos;
    }

    private void scheduleTimer() {
        long nowNanos = loop.getNanoTime() - originNanos;
        long dueNanos = Math.max(0, nowNanos + INTERVAL_NANOS);
        if (dueNanos < duration.toNanos()) {
            loop.schedule(dueNanos - nowNanos, () -> recordTimer(dueNanos));
        }
    }

    private void recordTimer(long dueNanos) {
        long stallNanos = loop.getNanoTime() - originNanos - dueNanos;
        if (stallNanos > longestStallNanos) {
            longestStallNanos = stallNanos;
        }
        if (stallNanos > INTERVAL_NANOS) {
            log.recordWait("stall", dueNanos, dueNanos + stallNanos);
        }
        scheduleTimer();
    }
}
