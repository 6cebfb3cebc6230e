package io.leasefs.client.write;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the close edits that the writers of one loop have in flight during and after a stall of the leader. Confined to the loop.
 *
 * <p>A close is the first of the six serial steps of a roll-over. If all closes that have waited for a failover were
 * sent at once, their recorders would take every step together, and the first would finish with the last. With the
 * bound they finish in arrival order, and the steps overlap. At other times a bound would limit the closes per round trip.
 */
final class CloseQueue {
    private static final int MAX_IN_FLIGHT_COUNT = 32;

    /** The leader has stalled once no close in flight has finished for this time. */
    private static final long STALL_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

    private static final long BOUND_DURATION_NANOS = Duration.ofMillis(500).toNanos();

    /** The leader may hold a close for 10 s while it copies a chunk, and other files must not wait for that. */
    private static final long QUEUE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final EventLoop loop;

    /** In arrival order. */
    private final Map<Runnable, EventLoop.Timer> timersByQueuedSender = new LinkedHashMap<>();

    private int inFlightCount;
    private long progressNanoTime;
    private long boundEndNanoTime;

    CloseQueue(EventLoop loop) {
        this.loop = loop;
        boundEndNanoTime = loop.getNanoTime();
    }

    /** Runs {@code sender} now or later. Its owner then calls {@link #finishClose} once. */
    void submitClose(Runnable sender) {
        if (inFlightCount == 0) {
            progressNanoTime = loop.getNanoTime();
        } else if (loop.getNanoTime() - progressNanoTime >= STALL_TIMEOUT_NANOS) {
            boundEndNanoTime = loop.getNanoTime() + BOUND_DURATION_NANOS;
        }
        if (canStartClose()) {
            startClose(sender);
        } else {
            timersByQueuedSender.put(sender, loop.schedule(QUEUE_TIMEOUT_NANOS, () -> startClose(sender)));
        }
    }

    void finishClose() {
        inFlightCount--;
        progressNanoTime = loop.getNanoTime();
        while (canStartClose() && !timersByQueuedSender.isEmpty()) {
            startClose(timersByQueuedSender.keySet().iterator().next());
        }
    }

    private boolean canStartClose() {
        return inFlightCount < MAX_IN_FLIGHT_COUNT || loop.getNanoTime() - boundEndNanoTime >= 0;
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
