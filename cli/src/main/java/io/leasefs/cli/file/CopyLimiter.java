package io.leasefs.cli.file;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Monitor;
import java.time.Duration;

/**
 * Limits the bytes that parallel copies put on the link at once to about what has completed in the last seconds. Each stream sends its first
 * bytes before it can measure the link, so on a slow one, many streams would all time out behind each other. Thread-safe.
 */
final class CopyLimiter {
    /** What one stream may have in transit on the slowest link. */
    private static final long MAX_COPY_BYTES = 128 << 10;

    private static final long MIN_LIMIT_BYTES = 16 * MAX_COPY_BYTES;
    private static final double DECAY_NANOS = (double) Duration.ofSeconds(2).toNanos();

    private final Ticker ticker;
    private final Monitor monitor = new Monitor();
    private final Monitor.Guard hasRoom = monitor.newGuard(this::hasRoom);
    private long runningBytes;
    private double completedBytes;
    private long completionNanos;

    CopyLimiter(Ticker ticker) {
        this.ticker = ticker;
        completionNanos = ticker.read();
    }

    /** Blocks until a copy of {@code lengthBytes} may start. */
    void acquireBytes(long lengthBytes) {
        monitor.enterWhenUninterruptibly(hasRoom);
        try {
            runningBytes += Math.min(lengthBytes, MAX_COPY_BYTES);
        } finally {
            monitor.leave();
        }
    }

    void releaseBytes(long lengthBytes) {
        monitor.enter();
        try {
            long nowNanos = ticker.read();
            long byteCount = Math.min(lengthBytes, MAX_COPY_BYTES);
            runningBytes -= byteCount;
            completedBytes = completedBytes * Math.exp((completionNanos - nowNanos) / DECAY_NANOS) + byteCount;
            completionNanos = nowNanos;
        } finally {
            monitor.leave();
        }
    }

    boolean hasRoom() {
        return runningBytes < MIN_LIMIT_BYTES + completedBytes;
    }
}
