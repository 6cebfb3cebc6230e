package io.leasefs.metadata.rpc;

import io.leasefs.metadata.log.ClientLoad;
import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;

/**
 * Counts the client connections, and detects that many of them call at once. Such a burst fills the link's queue within
 * milliseconds, so it must be reported before any delay can be measured.
 *
 * <p>The calling connections fill a leaky bucket that drains at twice their usual rate. Confined to the loop, except for
 * {@link #getLoad}.
 */
public final class ClientLoadMeter {
    static final int BURST_CONNECTION_COUNT = 256;

    /** One connection counts once in this time, because TCP already limits a single sender to the link's rate. */
    private static final long CONNECTION_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private static final double AVERAGING_SECONDS = 30;

    /** Covers the renewals at a new leader, which has no average yet. */
    private static final double MIN_RATE_PER_CONNECTION = 0.3;

    /** If all clients wait, their pings together have this rate. */
    private static final int MAX_PINGS_PER_SECOND = 2000;

    /** With fewer connections, the clients' own intervals are longer. */
    private static final int MIN_PING_INTERVAL_MILLIS = 250;

    private final EventLoop loop;
    private volatile int connectionCount;
    private volatile long burstCount;
    private long lastCallNanos;
    private double averageRate;
    private double excessCount;

    public ClientLoadMeter(EventLoop loop) {
        this.loop = loop;
    }

    /** Any thread may call it. */
    public ClientLoad getLoad() {
        return new ClientLoad(connectionCount, burstCount);
    }

    /** Returns the {@code ping_interval_millis} of a response. */
    int getPingIntervalMillis() {
        int intervalMillis = (int) (1000L * connectionCount / MAX_PINGS_PER_SECOND);
        return intervalMillis < MIN_PING_INTERVAL_MILLIS ? 0 : intervalMillis;
    }

    /** One connection, from its creation until {@link #close}. */
    final class Caller {
        private long nextCountedNanos = Long.MIN_VALUE;
        private boolean isClosed;

        Caller() {
            addConnections(1);
        }

        void recordRequest() {
            long nowNanos = loop.getNanoTime();
            if (nowNanos >= nextCountedNanos) {
                nextCountedNanos = nowNanos + CONNECTION_INTERVAL_NANOS;
                recordCall(nowNanos);
            }
        }

        void close() {
            addConnections(isClosed ? 0 : -1);
            isClosed = true;
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
    private void addConnections(int count) {
        connectionCount += count;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
    private void recordCall(long nowNanos) {
        double elapsedSeconds = Math.max(0, nowNanos - lastCallNanos) / 1e9;
        lastCallNanos = nowNanos;
        double drainRate = Math.max(2 * averageRate, MIN_RATE_PER_CONNECTION * connectionCount);
        averageRate = averageRate * Math.exp(-elapsedSeconds / AVERAGING_SECONDS) + 1 / AVERAGING_SECONDS;
        excessCount = Math.max(0, excessCount - drainRate * elapsedSeconds) + 1;
        if (excessCount >= BURST_CONNECTION_COUNT) {
            excessCount = 0;
            burstCount++;
        }
    }
}
