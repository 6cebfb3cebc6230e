package io.leasefs.client.runtime;

/**
 * Bounds the buffers of many streams. Thread-safe. A request is granted while usage is below the limit, so usage exceeds the
 * limit by less than one request, and no request is too large.
 */
public final class MemoryBudget {
    private final long limitBytes;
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

    public synchronized void release(long byteCount) {
        usedBytes -= byteCount;
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }
}
