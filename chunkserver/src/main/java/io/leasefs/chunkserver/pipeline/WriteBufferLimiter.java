package io.leasefs.chunkserver.pipeline;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the memory of unacknowledged packets across all write streams.
 *
 * <p>Above the limit the server stops reading from writers. It never stops reading from another server: each server is
 * upstream of others, so that could close a cycle of waits. Upstream servers are bounded by their own limits, and a
 * stream that would take this server above a multiple of its limit fails.
 */
final class WriteBufferLimiter {
    private static final int HARD_LIMIT_FACTOR = 3;

    private final long limitBytes;
    private List<PipelineSession> pausedSessions = new ArrayList<>();
    private long usedBytes;

    WriteBufferLimiter(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Accounts for packets from a writer, and pauses its connection if the server is above the limit. */
    void acquireForWriter(int byteCount, PipelineSession session) {
        usedBytes += byteCount;
        if (usedBytes > limitBytes && session.pauseReading()) {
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

    void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
        if (!pausedSessions.isEmpty() && usedBytes <= limitBytes - limitBytes / 8) {
            List<PipelineSession> sessions = pausedSessions;
            pausedSessions = new ArrayList<>();
            sessions.forEach(PipelineSession::resumeReading);
        }
    }
}
