package io.leasefs.chunkserver.pipeline;

import com.google.common.primitives.Ints;
import java.time.Duration;

/** The source of {@code MemberStatus.recent_sync_micros}. A server sees more flushes than a writer, so it notices an overload first. */
final class RecentSyncs {
    private static final long EXPIRY_NANOS = Duration.ofSeconds(2).toNanos();

    private long meanNanos;
    private long lastSyncNanos;

    void recordSync(long durationNanos, long nowNanos) {
        meanNanos = (meanNanos + durationNanos) / 2;
        lastSyncNanos = nowNanos;
    }

    int getMeanMicros(long nowNanos) {
        return nowNanos - lastSyncNanos < EXPIRY_NANOS ? Ints.saturatedCast(meanNanos / 1000) : 0;
    }
}
