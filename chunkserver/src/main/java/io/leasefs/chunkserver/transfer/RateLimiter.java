package io.leasefs.chunkserver.transfer;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Spaces out background I/O, so that its users together average at most a given rate. Confined to one loop. */
final class RateLimiter {
    private final EventLoop loop;
    private final long bytesPerSecond;
    private long nextStartNanos;

    RateLimiter(EventLoop loop, long bytesPerSecond) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
        this.nextStartNanos = loop.getNanoTime();
    }

    /** Runs {@code task}, which transfers up to {@code byteCount} bytes, once the earlier tasks' time has passed. */
    void scheduleTransfer(int byteCount, Runnable task) {
        long nowNanos = loop.getNanoTime();
        long delayNanos = Math.max(0, nextStartNanos - nowNanos);
        nextStartNanos = nowNanos + delayNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        loop.schedule(delayNanos, task);
    }
}
