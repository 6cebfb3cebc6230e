package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Bounds the memory of unacknowledged packets across all write streams, by the window of each.
 *
 * <p>A <i>prompt</i> stream is an admitted feed whose packets are being acknowledged. It has the whole window, of which it uses little.
 * All others share half of the limit. Windows overcommit the memory, so they shrink above the limit, and far above it streams fail.
 *
 * <p>A writer of release 0.3.0 knows no window, so above the limit the server stops reading from it. It never stops reading from
 * another server: each is upstream of others, so that could close a cycle of waits.
 */
final class WriteBufferLimiter {
    private static final int MIN_WINDOW_BYTES = 128 << 10;

    /** Any number of new streams may send this much at once. It outlasts the round trip in which they fetch their windows. */
    private static final int MAX_INITIAL_WINDOW_BYTES = 512 << 10;

    /** Multiples of the limit: where the windows of prompt streams shrink, where other streams fail, and where all do. */
    private static final int PROMPT_WINDOW_FACTOR = 2;

    private static final int HARD_LIMIT_FACTOR = 3;
    private static final int PROMPT_HARD_LIMIT_FACTOR = 4;

    private static final Duration MAX_RELEASE_DELAY = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final long limitBytes;
    private List<PipelineSession> pausedSessions = new ArrayList<>();
    private long usedBytes;

    /** The used bytes of ended streams that wait for a hung disk. */
    private long stalledBytes;

    /** The streams with unacknowledged packets that are not prompt. */
    private int throttledStreamCount;

    WriteBufferLimiter(EventLoop loop, long limitBytes) {
        this.loop = loop;
        this.limitBytes = limitBytes;
    }

    void addThrottledStreams(int count) {
        throttledStreamCount += count;
    }

    /** Windows are powers of two, so that they change rarely. The whole one is the sender's own. */
    int computeWindowBytes(boolean isPrompt) {
        if (countActiveBytes() > (isPrompt ? PROMPT_WINDOW_FACTOR : 1) * limitBytes) {
            return MIN_WINDOW_BYTES;
        }
        long shareBytes = isPrompt ? limitBytes : limitBytes / 2 / Math.max(1, throttledStreamCount);
        return shareBytes >= Integer.highestOneBit(Protocols.STREAM_WINDOW_BYTES)
                ? Protocols.STREAM_WINDOW_BYTES
                : Math.max(Integer.highestOneBit((int) shareBytes), MIN_WINDOW_BYTES);
    }

    int computeInitialWindowBytes() {
        return Math.min(computeWindowBytes(false), MAX_INITIAL_WINDOW_BYTES);
    }

    /** Accounts for packets from a writer without a window, and pauses its connection if the server is above the limit. */
    void acquireOrPause(int byteCount, PipelineSession session) {
        usedBytes += byteCount;
        if (countActiveBytes() > limitBytes && session.pauseReading()) {
            pausedSessions.add(session);
        }
    }

    /** Accounts for packets, unless this server is already above the hard limit. */
    boolean tryAcquire(int byteCount, boolean isPrompt) {
        if (usedBytes > limitBytes * (isPrompt ? PROMPT_HARD_LIMIT_FACTOR : HARD_LIMIT_FACTOR)) {
            return false;
        }
        usedBytes += byteCount;
        return true;
    }

    /** While this holds no packet is deferred, so deferred packets never shrink a window or pause a writer. */
    boolean isMostlyUsed() {
        return usedBytes > limitBytes - limitBytes / 4;
    }

    /** Releases the bytes of an ended stream once {@code write}, which never fails, has completed. */
    void releaseAfter(CompletableFuture<Void> write, long byteCount) {
        var isStalled = new AtomicBoolean();
        if (!write.isDone()) {
            EventLoop.Timer timer = loop.schedule(MAX_RELEASE_DELAY.toNanos(), () -> {
                isStalled.set(true);
                stalledBytes += byteCount;
                releaseBytes(0);
            });
            DiskTasks.handleCompletion(loop, write, timer::cancel);
        }
        DiskTasks.handleCompletion(loop, write, () -> {
            stalledBytes -= isStalled.get() ? byteCount : 0;
            releaseBytes(byteCount);
        });
    }

    /** Up to one limit of bytes that wait for a hung disk do not slow the writers of the other disks. */
    private long countActiveBytes() {
        return usedBytes - Math.min(stalledBytes, limitBytes);
    }

    void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
        if (!pausedSessions.isEmpty() && countActiveBytes() <= limitBytes - limitBytes / 8) {
            List<PipelineSession> sessions = pausedSessions;
            pausedSessions = new ArrayList<>();
            sessions.forEach(PipelineSession::resumeReading);
        }
    }
}
