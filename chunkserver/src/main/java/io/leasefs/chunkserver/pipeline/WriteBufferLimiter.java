package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Bounds the memory of unacknowledged packets across all write streams.
 *
 * <p>Above the limit the server stops reading from writers. It never stops reading from another server: each server is
 * upstream of others, so that could close a cycle of waits. Upstream servers are bounded by their own limits, and a
 * stream that would take this server above a multiple of its limit fails.
 */
final class WriteBufferLimiter {
    private static final int HARD_LIMIT_FACTOR = 3;

    private static final Duration MAX_RELEASE_DELAY = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final long limitBytes;
    private List<PipelineSession> pausedSessions = new ArrayList<>();
    private long usedBytes;

    /** The used bytes of ended streams that wait for a hung disk. */
    private long stalledBytes;

    WriteBufferLimiter(EventLoop loop, long limitBytes) {
        this.loop = loop;
        this.limitBytes = limitBytes;
    }

    /** Accounts for packets from a writer, and pauses its connection if the server is above the limit. */
    void acquireForWriter(int byteCount, PipelineSession session) {
        usedBytes += byteCount;
        if (countPausingBytes() > limitBytes && session.pauseReading()) {
            pausedSessions.add(session);
        }
    }

    /** Accounts for packets from an upstream server, unless this server is already above the hard limit. */
    boolean tryAcquireForServer(int byteCount) {
        if (usedBytes > limitBytes * HARD_LIMIT_FACTOR) {
            return false;
        }
        usedBytes += byteCount;
        return true;
    }

    /** While this holds no packet is deferred, so deferred packets never pause a writer. */
    boolean isHalfUsed() {
        return usedBytes > limitBytes / 2;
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

    /** Bytes that wait for a hung disk pause the writers of the other disks only at the hard limit. */
    private long countPausingBytes() {
        return usedBytes - Math.min(stalledBytes, (HARD_LIMIT_FACTOR - 1) * limitBytes);
    }

    void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
        if (!pausedSessions.isEmpty() && countPausingBytes() <= limitBytes - limitBytes / 8) {
            List<PipelineSession> sessions = pausedSessions;
            pausedSessions = new ArrayList<>();
            sessions.forEach(PipelineSession::resumeReading);
        }
    }
}
