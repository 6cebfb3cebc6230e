package io.leasefs.chunkserver.transfer;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Spaces out background I/O, so that its users together average at most a given rate. Confined to one loop. */
final class RateLimiter {
    private record Transfer(int byteCount, Runnable task) {}

    private final EventLoop loop;
    private final Queue<Transfer> urgentTransfers = new ArrayDeque<>();
    private final Queue<Transfer> otherTransfers = new ArrayDeque<>();
    private long bytesPerSecond;
    private long lastStartNanos;
    private int lastByteCount;
    private EventLoop.@Nullable Timer timer;

    RateLimiter(EventLoop loop, long bytesPerSecond) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
        this.lastStartNanos = loop.getNanoTime();
    }

    /** Applies to the waiting tasks too. */
    void setRate(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        scheduleNextTransfer();
    }

    /** Runs {@code task}, which transfers up to {@code byteCount} bytes, once the earlier tasks' time has passed. */
    void scheduleTransfer(int byteCount, Runnable task) {
        scheduleTransfer(byteCount, false, task);
    }

    /** @param isUrgent whether {@code task} precedes the waiting tasks that are not */
    void scheduleTransfer(int byteCount, boolean isUrgent, Runnable task) {
        (isUrgent ? urgentTransfers : otherTransfers).add(new Transfer(byteCount, task));
        scheduleNextTransfer();
    }

    private void scheduleNextTransfer() {
        if (timer != null || (urgentTransfers.isEmpty() && otherTransfers.isEmpty())) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        long delayNanos =
                Math.max(0, lastStartNanos - nowNanos + TimeUnit.SECONDS.toNanos(lastByteCount) / bytesPerSecond);
        timer = loop.schedule(delayNanos, () -> {
            Transfer transfer = urgentTransfers.isEmpty() ? otherTransfers.remove() : urgentTransfers.remove();
            timer = null;
            lastStartNanos = nowNanos + delayNanos;
            lastByteCount = transfer.byteCount();
            scheduleNextTransfer();
            transfer.task().run();
        });
    }
}
