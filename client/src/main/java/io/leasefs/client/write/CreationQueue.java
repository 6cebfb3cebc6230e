package io.leasefs.client.write;

import java.time.Duration;
import java.util.List;

/**
 * Decides the next steps of a writer's attempts to create chunks. Attempts have consecutive indexes and overlap, because
 * each step waits for a sync. It performs no I/O and reads no clock.
 *
 * <p>Invariant: an attempt whose edit is in flight is never discarded. Its index may be used again only once that edit
 * is known to have failed.
 */
final class CreationQueue {
    private static final int MAX_ATTEMPT_COUNT = 8;
    private static final long MIN_RETRY_NANOS = Duration.ofMillis(10).toNanos();

    /** A fault that breaks every new pipeline must not consume chunks at full speed. */
    private static final long MAX_RETRY_NANOS = Duration.ofSeconds(1).toNanos();

    /** A refused allocation costs no chunk, and this bounds the wait after the chunk servers have returned. */
    private static final long MAX_REFUSAL_RETRY_NANOS = Duration.ofMillis(160).toNanos();

    enum Stage {
        CREATING,
        CREATED,
        BROKEN,
        LOGGING
    }

    record Attempt(Stage stage, long ageNanos, boolean hasSuspect) {}

    /**
     * The next steps.
     *
     * @param logCount the leading attempts to log in one edit
     * @param keepCount the leading attempts that continue. The attempt after them has failed, and chunk indexes have no
     *     gaps, so all later attempts are discarded.
     */
    record Decision(int logCount, int keepCount) {}

    private int failureCount;
    private long retryNanos = Long.MIN_VALUE;

    /** Raised by each attempt that times out, and halved by each edit. Every server may be slow, so it doubles the timeouts. */
    private int timeoutCount;

    /** After a failure attempts do not overlap, until a packet is committed. */
    boolean allowsOverlap() {
        return failureCount == 0;
    }

    boolean canAllocate(int attemptCount, long nowNanos) {
        return nowNanos >= retryNanos && attemptCount < (allowsOverlap() ? MAX_ATTEMPT_COUNT : 1);
    }

    long getRetryNanos() {
        return retryNanos;
    }

    /** Delays the next allocation, for longer each time. Failures during that delay count as one. */
    void recordFailure(long nowNanos, boolean isRefusal) {
        if (nowNanos >= retryNanos) {
            long delayNanos = MIN_RETRY_NANOS << Math.min(failureCount, 10);
            retryNanos = nowNanos + Math.min(delayNanos, isRefusal ? MAX_REFUSAL_RETRY_NANOS : MAX_RETRY_NANOS);
            failureCount += isRefusal && delayNanos >= MAX_REFUSAL_RETRY_NANOS ? 0 : 1;
        }
    }

    void extendTimeouts() {
        timeoutCount = Math.max(timeoutCount, 4);
    }

    void recordCommit() {
        failureCount = 0;
    }

    /** @param isUrgent whether packets wait for a chunk */
    Decision decideSteps(List<Attempt> attempts, PipelineHealth health, boolean isUrgent) {
        int logCount = 0;
        while (logCount < attempts.size() && attempts.get(logCount).stage == Stage.CREATED) {
            logCount++;
        }
        timeoutCount /= logCount > 0 ? 2 : 1;
        for (int index = logCount; index < attempts.size(); index++) {
            Attempt attempt = attempts.get(index);
            long timeoutNanos =
                    health.getCreationTimeoutNanos(isUrgent, attempt.hasSuspect) << Math.min(timeoutCount, 5);
            boolean isLate = attempt.stage == Stage.CREATING && attempt.ageNanos >= timeoutNanos;
            if (isLate || attempt.stage == Stage.BROKEN) {
                timeoutCount += isLate ? 1 : 0;
                return new Decision(logCount, index);
            }
        }
        return new Decision(logCount, attempts.size());
    }
}
