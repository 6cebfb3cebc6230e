package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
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

    private static final Duration BLOCKED_CHECK_INTERVAL = Duration.ofMillis(500);

    private final EventLoop loop;
    private final long limitBytes;
    private final Collection<ReplicaWriteStream> streams;
    private List<PipelineSession> pausedSessions = new ArrayList<>();
    private long usedBytes;

    /** The used bytes of ended streams that wait for a hung disk. */
    private long stalledBytes;

    /** The used bytes of open streams that wait for an unresponsive server, as of the last check. */
    private long blockedBytes;

    private boolean isCheckScheduled;

    /** @param streams is a view of the server's open write streams */
    WriteBufferLimiter(EventLoop loop, long limitBytes, Collection<ReplicaWriteStream> streams) {
        this.streams = streams;
        this.loop = loop;
        this.limitBytes = limitBytes;
    }

    /** Accounts for packets from a writer, and pauses its connection if the server is above the limit. */
    void acquireForWriter(int byteCount, PipelineSession session) {
        usedBytes += byteCount;
        if (countPausingBytes() > limitBytes && session.pauseReading()) {
            pausedSessions.add(session);
            scheduleBlockedCheck();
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

    private void scheduleBlockedCheck() {
        if (!isCheckScheduled) {
            isCheckScheduled = true;
            loop.schedule(BLOCKED_CHECK_INTERVAL.toNanos(), this::checkBlockedStreams);
        }
    }

    /** A saturated cluster still acknowledges some writer's packets in each interval, so its streams do not count as blocked. */
    private void checkBlockedStreams() {
        isCheckScheduled = false;
        boolean areWritersStalled =
                !pausedSessions.isEmpty() && streams.stream().noneMatch(ReplicaWriteStream::hasAcknowledgedToWriter);
        blockedBytes = 0;
        for (ReplicaWriteStream stream : streams) {
            blockedBytes += stream.updateBlockedBytes(areWritersStalled);
        }
        releaseBytes(0);
        if (blockedBytes > 0 || !pausedSessions.isEmpty()) {
            scheduleBlockedCheck();
        }
    }

    /** Bytes that wait for a hung disk pause the writers of the other disks only at the hard limit. Blocked ones leave half a limit below it for the streams of other servers. */
    private long countPausingBytes() {
        return usedBytes
                - Math.min(
                        stalledBytes + Math.min(blockedBytes, limitBytes + limitBytes / 2),
                        (HARD_LIMIT_FACTOR - 1) * limitBytes);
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
