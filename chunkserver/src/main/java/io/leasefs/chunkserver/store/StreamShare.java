package io.leasefs.chunkserver.store;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.StreamPace;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One write stream's claim to its disk: a token bucket that follows the pace that its writer states. Confined to the store's loop.
 *
 * <p>The bucket fills at twice the feed's rate, so a feed catches up at least as fast as it fell behind.
 */
public final class StreamShare {
    private static final int REFILL_FACTOR = 2;
    private static final int BURST_SECONDS = 4;

    /** Holds a key frame of a feed whose mean rate is low. */
    private static final int MIN_BURST_BYTES = 2 << 20;

    private static final long MAX_AGE_MILLIS = Duration.ofDays(3650).toMillis();

    /** A stream that has waited for its turn will wait again with its next write. */
    private static final long QUEUE_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

    private StreamPace.Kind kind = StreamPace.Kind.BULK;
    private long bytesPerSecond;
    private long startNanos;
    private long spentBytes;
    private long refillNanos;
    private boolean isExempt = true;
    private boolean isAdmitted = true;
    private boolean wasAdmitted;
    private boolean isQueued;
    private @Nullable Long dequeueNanoTime;

    public void updatePace(StreamPace pace, long nowNanos) {
        isExempt = false;
        kind = pace.getKind();
        bytesPerSecond = isFeed()
                ? Math.min(Integer.toUnsignedLong(pace.getBytesPerSecond()), Protocols.MAX_FEED_BYTES_PER_SECOND)
                : 0;
        startNanos = nowNanos - Math.clamp(pace.getAgeMillis(), 0, MAX_AGE_MILLIS) * 1_000_000;
    }

    /** Returns whether every flush has priority: the writer is of release 0.3.0 and states no pace. */
    public boolean isExempt() {
        return isExempt;
    }

    /** Follows the end of the stream. A feed has then moved to another chunk, which may be on the same disk. */
    public void revokeRate() {
        wasAdmitted = isAdmitted();
        kind = StreamPace.Kind.BULK;
        bytesPerSecond = 0;
    }

    public boolean isFeed() {
        return kind == StreamPace.Kind.FEED;
    }

    /** Returns whether the stream gets only what the admitted feeds leave, or did so at its end. */
    public boolean yieldsToFeeds() {
        return !isExempt && !isAdmitted() && !wasAdmitted;
    }

    public boolean isBulk() {
        return !isExempt && !isFeed() && kind != StreamPace.Kind.UNMEASURED;
    }

    /** Returns whether the stream is a feed whose rate fits in its disk's capacity beside those of all older feeds. */
    public boolean isAdmitted() {
        return isFeed() && isAdmitted;
    }

    public void setAdmitted(boolean newIsAdmitted) {
        isAdmitted = newIsAdmitted;
    }

    public long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Returns when the feed began, on this server's clock. */
    public long getStartNanos() {
        return startNanos;
    }

    /** Returns whether the next bytes are within the share of an admitted feed. */
    public boolean hasTokens(long nowNanos) {
        if (spentBytes == 0) {
            refillNanos = nowNanos;
        }
        long refillBytes = (long) ((nowNanos - refillNanos) / 1e9 * REFILL_FACTOR * bytesPerSecond);
        if (refillBytes > 0) {
            spentBytes = Math.max(0, spentBytes - refillBytes);
            refillNanos = nowNanos;
        }
        return isAdmitted() && spentBytes < MIN_BURST_BYTES + BURST_SECONDS * bytesPerSecond;
    }

    /** Records whether a write beyond the share waits for those of other streams. */
    public void setQueued(boolean newIsQueued, long nowNanos) {
        if (isQueued && !newIsQueued) {
            dequeueNanoTime = nowNanos;
        }
        isQueued = newIsQueued;
    }

    /** Returns whether the stream is late by its own priority, which it would also have on another disk. */
    public boolean isQueued(long nowNanos) {
        return isQueued || (dequeueNanoTime != null && nowNanos - dequeueNanoTime < QUEUE_MEMORY_NANOS);
    }

    public void spendTokens(long byteCount) {
        spentBytes += byteCount;
    }
}
