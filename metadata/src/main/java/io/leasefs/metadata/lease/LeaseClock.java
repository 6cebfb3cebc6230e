package io.leasefs.metadata.lease;

import io.leasefs.metadata.log.ReadBatcher;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.PauseTolerantClock;

/**
 * The time by which leases expire and chunk servers die, for one term. It advances only when a quorum has just
 * confirmed the leader, and by a capped step, so that a pause or a partition of the leader expires no session and no
 * chunk server.
 */
public final class LeaseClock {
    private static final long TICK_INTERVAL_NANOS = 100_000_000;

    private final EventLoop loop;
    private final ReadBatcher readBatcher;
    private final PauseTolerantClock processClock;
    private long nowNanos;
    private long lastConfirmedNanoTime;
    private boolean isStopped;

    public LeaseClock(EventLoop loop, ReadBatcher readBatcher) {
        this.loop = loop;
        this.processClock = new PauseTolerantClock(loop, TICK_INTERVAL_NANOS);
        this.readBatcher = readBatcher;
    }

    public long getNanos() {
        return nowNanos;
    }

    /** Returns whether a quorum has confirmed this leader within about two ticks of real time. */
    public boolean isRecentlyConfirmed() {
        return nowNanos > 0 && loop.getNanoTime() - lastConfirmedNanoTime < 2 * TICK_INTERVAL_NANOS;
    }

    /** Runs {@code onTick} after each advance. */
    public void start(Runnable onTick) {
        confirmLeadership(onTick);
    }

    public void stop() {
        isStopped = true;
    }

    private void confirmLeadership(Runnable onTick) {
        long requestNanoTime = loop.getNanoTime();
        readBatcher.awaitReadBarrier(isConfirmed -> {
            if (isStopped) {
                return;
            }
            long stepNanos = processClock.advanceClock();
            loop.schedule(TICK_INTERVAL_NANOS, () -> confirmLeadership(onTick));
            if (isConfirmed) {
                nowNanos += stepNanos;
                lastConfirmedNanoTime = requestNanoTime;
                onTick.run();
            }
        });
    }
}
