package io.leasefs.client.write;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the buffers of all writers of a client. Thread-safe.
 *
 * <p>A request is granted while the usage is below the limit of its {@link Priority}. So the usage exceeds the budget by less than
 * one request, no request is too large, and bulk streams never hold the memory that a recording needs. Among the waiters of one priority the
 * stream with the fewest buffered bytes is first, and the oldest among those. A waiter's buffer drains, so none starves.
 */
public final class WriteBudget {
    enum Priority {
        RECORDING(1.0),
        /** The stream's pace is not known yet. */
        UNDECIDED(0.875),
        BULK(0.75);

        private final double limitFraction;

        Priority(double limitFraction) {
            this.limitFraction = limitFraction;
        }
    }

    /** The budget calls these methods under its lock, so they must not take another. */
    interface Consumer {
        Priority getPriority();

        long getBufferedBytes();
    }

    private static final class Waiter {
        private final Consumer consumer;
        private final long byteCount;
        private final Runnable grantHandler;

        Waiter(Consumer consumer, long byteCount, Runnable grantHandler) {
            this.consumer = consumer;
            this.byteCount = byteCount;
            this.grantHandler = grantHandler;
        }

        boolean precedes(Waiter other) {
            int order = consumer.getPriority().compareTo(other.consumer.getPriority());
            return order == 0 ? consumer.getBufferedBytes() < other.consumer.getBufferedBytes() : order < 0;
        }
    }

    private final long limitBytes;
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private long usedBytes;

    public WriteBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /**
     * Acquires {@code byteCount} and returns true, or returns false and runs {@code grantHandler} once it is
     * acquired. The handler runs under this budget's lock, so it must only submit a task.
     */
    synchronized boolean acquireOrWait(Consumer consumer, long byteCount, Runnable grantHandler) {
        if (hasRoom(consumer.getPriority())) {
            usedBytes += byteCount;
            return true;
        }
        waiters.add(new Waiter(consumer, byteCount, grantHandler));
        return false;
    }

    /** Acquires {@code byteCount} regardless of the limit. */
    synchronized void forceAcquire(long byteCount) {
        usedBytes += byteCount;
    }

    synchronized void release(long byteCount) {
        usedBytes -= byteCount;
        grantRequests();
    }

    /** Must follow a change of a waiting consumer's priority. */
    synchronized void grantRequests() {
        for (Waiter waiter = findFirstWaiter();
                waiter != null && hasRoom(waiter.consumer.getPriority());
                waiter = findFirstWaiter()) {
            waiters.remove(waiter);
            usedBytes += waiter.byteCount;
            waiter.grantHandler.run();
        }
    }

    synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    synchronized boolean hasRoom(Priority priority) {
        return usedBytes < limitBytes * priority.limitFraction;
    }

    private @Nullable Waiter findFirstWaiter() {
        Waiter first = null;
        for (Waiter waiter : waiters) {
            first = first == null || waiter.precedes(first) ? waiter : first;
        }
        return first;
    }
}
