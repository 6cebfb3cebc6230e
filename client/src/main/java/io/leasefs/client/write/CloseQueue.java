package io.leasefs.client.write;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the close edits that the writers of one loop have in flight. Confined to the loop.
 *
 * <p>A close is the first of the six serial steps of a roll-over. If all closes that have waited for a failover were
 * sent at once, their recorders would take every step together, and the first would finish with the last. With the
 * bound they finish in arrival order, and the steps overlap.
 *
 * <p>A fixed window would cap a bulk load at one window per commit. So once closes have finished without a gap for
 * longer than a failover's backlog lasts, the window doubles per round trip until nothing is queued. A gap resets it.
 */
final class CloseQueue {
    private static final int INITIAL_WINDOW_SIZE = 32;
    private static final long GROWTH_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** Shorter than the fastest failover. */
    private static final long MAX_GAP_NANOS = Duration.ofMillis(300).toNanos();

    /** The leader may hold a close for 10 s while it copies a chunk, and other files must not wait for that. */
    private static final long QUEUE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final EventLoop loop;

    /** In arrival order. */
    private final Map<Runnable, EventLoop.Timer> timersByQueuedSender = new LinkedHashMap<>();

    private int inFlightCount;
    private int windowSize = INITIAL_WINDOW_SIZE;
    private long lastFinishNanos;
    private long gapEndNanos;

    CloseQueue(EventLoop loop) {
        this.loop = loop;
        this.lastFinishNanos = loop.getNanoTime();
        this.gapEndNanos = lastFinishNanos;
    }

    /** Runs {@code sender} now or later. Its owner then calls {@link #finishClose} once. */
    void submitClose(Runnable sender) {
        resetWindowAfterGap();
        if (inFlightCount < windowSize) {
            startClose(sender);
        } else {
            timersByQueuedSender.put(sender, loop.schedule(QUEUE_TIMEOUT_NANOS, () -> startClose(sender)));
        }
    }

    void finishClose() {
        inFlightCount--;
        resetWindowAfterGap();
        lastFinishNanos = loop.getNanoTime();
        if (!timersByQueuedSender.isEmpty() && lastFinishNanos - gapEndNanos >= GROWTH_DELAY_NANOS) {
            windowSize++;
        }
        while (inFlightCount < windowSize && !timersByQueuedSender.isEmpty()) {
            startClose(timersByQueuedSender.keySet().iterator().next());
        }
    }

    private void resetWindowAfterGap() {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - lastFinishNanos > MAX_GAP_NANOS) {
            windowSize = INITIAL_WINDOW_SIZE;
            gapEndNanos = nowNanos;
        }
    }

    private void startClose(Runnable sender) {
        EventLoop.Timer timer = timersByQueuedSender.remove(sender);
        if (timer != null) {
            timer.cancel();
        }
        inFlightCount++;
        sender.run();
    }
}
