package io.leasefs.client.runtime;

import io.leasefs.protocol.runtime.EventLoop;

/** Measures time in capped steps, so that a pause of this process is not counted as a peer's delay. */
public final class CappedStopwatch {
    private final EventLoop loop;
    private final long maxStepNanos;
    private long lastReadNanos;
    private long elapsedNanos;

    /** Starts a stopwatch that its owner reads at least once per {@code tickNanos} while it is of interest. */
    public CappedStopwatch(EventLoop loop, long tickNanos) {
        this.loop = loop;
        this.maxStepNanos = tickNanos + tickNanos / 2;
        this.lastReadNanos = loop.getNanoTime();
    }

    public void restart() {
        lastReadNanos = loop.getNanoTime();
        elapsedNanos = 0;
    }

    public long getElapsedNanos() {
        long nowNanos = loop.getNanoTime();
        elapsedNanos += Math.min(nowNanos - lastReadNanos, maxStepNanos);
        lastReadNanos = nowNanos;
        return elapsedNanos;
    }
}
