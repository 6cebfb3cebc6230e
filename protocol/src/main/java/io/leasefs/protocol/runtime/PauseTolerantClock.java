package io.leasefs.protocol.runtime;

/**
 * The time by which a process judges its peers. Its owner reads it at least once per tick, and no reading advances it by
 * more than two ticks, so a pause of this process is never taken for a peer's delay. Confined to one loop.
 */
public final class PauseTolerantClock {
    private final EventLoop loop;
    private final long maxStepNanos;
    private long lastReadNanos;
    private long nowNanos;

    /** Starts at 0. */
    public PauseTolerantClock(EventLoop loop, long tickNanos) {
        this.loop = loop;
        this.maxStepNanos = 2 * tickNanos;
        this.lastReadNanos = loop.getNanoTime();
    }

    public long getNanos() {
        advanceClock();
        return nowNanos;
    }

    /** Advances the clock, and returns by how much. */
    public long advanceClock() {
        long elapsedNanos = loop.getNanoTime() - lastReadNanos;
        lastReadNanos += elapsedNanos;
        long stepNanos = Math.min(elapsedNanos, maxStepNanos);
        nowNanos += stepNanos;
        return stepNanos;
    }
}
