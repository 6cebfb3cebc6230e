package io.leasefs.client.write;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the slow flushes of one loop's writers: one per 10 s, and any that took twice as long as the last logged one. */
final class SlowFlushLog {
    private static final Logger LOG = LoggerFactory.getLogger(SlowFlushLog.class);
    private static final long SLOW_NANOS = Duration.ofMillis(200).toNanos();
    private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private long loggedWaitNanos;
    private long logNanos;
    private int omittedCount;

    void recordFlush(String path, FlushTrace trace, long nowNanos) {
        long waitNanos = trace.getTotalNanos();
        if (waitNanos < SLOW_NANOS) {
            return;
        }
        if (waitNanos < 2 * loggedWaitNanos && nowNanos - logNanos < INTERVAL_NANOS) {
            omittedCount++;
            return;
        }
        LOG.info(
                "Slow flush of {} took {} ms: {}{}",
                path,
                waitNanos / 1_000_000,
                trace,
                omittedCount == 0 ? "" : "; " + omittedCount + " other slow flushes since the last message");
        loggedWaitNanos = waitNanos;
        logNanos = nowNanos;
        omittedCount = 0;
    }
}
