package io.leasefs.client.write;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the close edits that the recordings of one loop have in flight. Confined to the loop.
 *
 * <p>A close is the first of the six serial steps of a roll-over. If all closes that have waited for a failover were
 * sent at once, their recorders would take every step together, and the first would finish with the last. With the
 * bound they finish in arrival order, and the steps overlap.
 */
final class CloseQueue {
    private static final int MAX_IN_FLIGHT_COUNT = 32;

    /** The leader may hold a close for 10 s while it copies a chunk, and other files must not wait for that. */
    private static final long QUEUE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final EventLoop loop;

    /** In arrival order. */
    private final Map<Runnable, EventLoop.Timer> timersByQueuedSender = new LinkedHashMap<>();

    private int inFlightCount;

    CloseQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code sender} now or later. Its owner then calls {@link #finishClose} once. */
    void submitClose(Runnable sender) {
        if (inFlightCount < MAX_IN_FLIGHT_COUNT) {
            startClose(sender);
        } else {
            timersByQueuedSender.put(sender, loop.schedule(QUEUE_TIMEOUT_NANOS, () -> startClose(sender)));
        }
    }

    void finishClose() {
        inFlightCount--;
        while (inFlightCount < MAX_IN_FLIGHT_COUNT && !timersByQueuedSender.isEmpty()) {
            startClose(timersByQueuedSender.keySet().iterator().next());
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
