package io.leasefs.chunkserver.pipeline;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;

/**
 * Measures how late a timer runs on the server's loop, while flushes pass through it. It finds every pause above its
 * interval, and underestimates one by up to that interval. Confined to the loop.
 */
final class LoopDelayMeter {
    private static final long INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

    /** A timer may be this late on an idle loop. */
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(2).toNanos();

    private final EventLoop loop;
    private boolean isRunning;
    private long lastUseNanos;
    private long dueNanos;
    private long delayNanos;
    private long delayEndNanos;

    LoopDelayMeter(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the loop's latest delay if a message that it read at {@code arrivalNanos} may have suffered it, or else 0. */
    long getDelayNanos(long arrivalNanos) {
        lastUseNanos = loop.getNanoTime();
        if (!isRunning) {
            isRunning = true;
            scheduleTick();
        }
        recordDelay();
        return delayEndNanos - arrivalNanos >= -MIN_DELAY_NANOS ? delayNanos : 0;
    }

    private void recordDelay() {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - dueNanos >= MIN_DELAY_NANOS) {
            delayNanos = nowNanos - dueNanos;
            delayEndNanos = nowNanos;
        }
    }

    private void scheduleTick() {
        dueNanos = loop.getNanoTime() + INTERVAL_NANOS;
        loop.schedule(INTERVAL_NANOS, this::handleTick);
    }

    private void handleTick() {
        recordDelay();
        isRunning = loop.getNanoTime() - lastUseNanos < IDLE_TIMEOUT_NANOS;
        if (isRunning) {
            scheduleTick();
        }
    }
}
