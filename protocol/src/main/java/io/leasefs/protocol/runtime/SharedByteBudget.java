package io.leasefs.protocol.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** A memory limit that the connections of one server share. Thread-safe. */
public final class SharedByteBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public SharedByteBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Acquires {@code byteCount}, unless the limit is already reached. */
    public boolean tryAcquireBytes(long byteCount) {
        if (usedBytes.getAndAdd(byteCount) >= limitBytes) {
            releaseBytes(byteCount);
            return false;
        }
        return true;
    }

    public void releaseBytes(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }

    public boolean isHalfUsed() {
        return usedBytes.get() >= limitBytes / 2;
    }
}
