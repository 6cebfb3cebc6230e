package io.leasefs.client.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the buffers of many streams, and serves waiters in order. Thread-safe. A request is granted while usage is
 * below the limit, so usage exceeds the limit by less than one request, and no request is too large.
 */
public final class MemoryBudget {
    private record Waiter(long byteCount, Runnable grantHandler) {}

    private final long limitBytes;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private long usedBytes;

    public MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public synchronized boolean tryAcquire(long byteCount) {
        if (usedBytes >= limitBytes) {
            return false;
        }
        usedBytes += byteCount;
        return true;
    }

    /**
     * Acquires {@code byteCount} and returns true, or returns false and runs {@code grantHandler} once it is
     * acquired. The handler runs under this budget's lock, so it must only submit a task.
     */
    public synchronized boolean acquireOrWait(long byteCount, Runnable grantHandler) {
        if (tryAcquire(byteCount)) {
            return true;
        }
        waiters.add(new Waiter(byteCount, grantHandler));
        return false;
    }

    /** Acquires {@code byteCount} regardless of the limit. */
    public synchronized void forceAcquire(long byteCount) {
        usedBytes += byteCount;
    }

    public synchronized void release(long byteCount) {
        usedBytes -= byteCount;
        while (usedBytes < limitBytes && !waiters.isEmpty()) {
            Waiter waiter = waiters.remove();
            usedBytes += waiter.byteCount;
            waiter.grantHandler.run();
        }
    }

    public synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }
}
