package io.leasefs.metadata.raft;

/**
 * Bounds on the log that follows the last image.
 *
 * @param imageThresholdBytes applied entry bytes that trigger an image
 * @param imageThresholdEntryCount applied entries that trigger an image
 * @param throttleBytes applied entry bytes above which a leader accepts only a few entries per second
 * @param reserveBytes free disk space, beyond the size of an image, below which a leader refuses entries
 */
record LogLimits(long imageThresholdBytes, long imageThresholdEntryCount, long throttleBytes, long reserveBytes) {
    static LogLimits fromImageThreshold(long imageThresholdBytes) {
        return new LogLimits(imageThresholdBytes, 1_000_000, 4 * imageThresholdBytes + (64 << 20), 64 << 20);
    }

    long getSegmentSizeBytes() {
        return Math.min(imageThresholdBytes / 4, 64 << 20);
    }
}
