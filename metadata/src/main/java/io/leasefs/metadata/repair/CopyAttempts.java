package io.leasefs.metadata.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The history of the copies of one chunk: one runs at a time, and a failure backs off and changes the target. */
public final class CopyAttempts {
    private static final long MIN_BACKOFF_NANOS = 250_000_000;
    private static final int MAX_BACKOFF_SHIFT = 5;
    private static final int MAX_FAILED_TARGETS = 8;

    private final LongArrayList failedTargetIds = new LongArrayList();
    private long notBeforeNanos;
    private boolean isInFlight;

    public boolean isReady(long nowNanos) {
        return !isInFlight && nowNanos >= notBeforeNanos;
    }

    boolean hasFailedOn(long storageId) {
        return failedTargetIds.contains(storageId);
    }

    void recordStart() {
        isInFlight = true;
    }

    void recordSuccess() {
        isInFlight = false;
    }

    void recordFailure(long targetId, long nowNanos) {
        isInFlight = false;
        notBeforeNanos = nowNanos + (MIN_BACKOFF_NANOS << Math.min(failedTargetIds.size(), MAX_BACKOFF_SHIFT));
        if (failedTargetIds.size() == MAX_FAILED_TARGETS) {
            failedTargetIds.removeLong(0);
        }
        failedTargetIds.add(targetId);
    }
}
