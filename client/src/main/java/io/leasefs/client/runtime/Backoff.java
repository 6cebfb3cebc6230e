package io.leasefs.client.runtime;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;

/** Retry delays that double up to a maximum, with jitter. */
public final class Backoff {
    private final EventLoop loop;
    private final long minNanos;
    private final long maxNanos;
    private long delayNanos;

    public Backoff(EventLoop loop, Duration minDelay, Duration maxDelay) {
        this.loop = loop;
        this.minNanos = minDelay.toNanos();
        this.maxNanos = maxDelay.toNanos();
        this.delayNanos = minNanos;
    }

    public EventLoop.Timer scheduleRetry(Runnable task) {
        long jitteredNanos = delayNanos - loop.getRandom().nextLong(delayNanos / 4 + 1);
        delayNanos = Math.min(2 * delayNanos, maxNanos);
        return loop.schedule(jitteredNanos, task);
    }

    public void reset() {
        delayNanos = minNanos;
    }
}
