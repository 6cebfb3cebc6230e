package io.leasefs.http;

import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.http.HttpStatus;

/**
 * The heap that one request holds. All requests of a server share a quarter of the heap. The first {@link #FREE_BYTES} of each
 * are bounded by the limit on requests instead, so large requests never cause the refusal of a small one. Thread-safe.
 */
final class MemoryReservation implements AutoCloseable {
    private static final long FREE_BYTES = 64 << 10;

    private final AtomicLong availableBytes;
    private long reservedBytes = -FREE_BYTES;

    /** {@code availableBytes} is a result of {@link #createBudget}. */
    MemoryReservation(AtomicLong availableBytes) {
        this.availableBytes = availableBytes;
    }

    static AtomicLong createBudget() {
        return new AtomicLong(Runtime.getRuntime().maxMemory() / 4);
    }

    synchronized void addBytes(long byteCount) throws HttpStatusException {
        long chargedBytes = Math.max(reservedBytes + byteCount, 0) - Math.max(reservedBytes, 0);
        if (availableBytes.getAndUpdate(bytes -> bytes < chargedBytes ? bytes : bytes - chargedBytes) < chargedBytes) {
            throw new HttpStatusException(
                    HttpStatus.SERVICE_UNAVAILABLE_503, "concurrent requests hold the memory that this request needs");
        }
        reservedBytes += byteCount;
    }

    @Override
    public synchronized void close() {
        availableBytes.addAndGet(Math.max(reservedBytes, 0));
        reservedBytes = 0;
    }
}
