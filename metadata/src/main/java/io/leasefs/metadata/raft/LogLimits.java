package io.leasefs.metadata.raft;

/**
 * Bounds on the log that follows the last image.
 *
 * @param imageThresholdBytes applied entry bytes that trigger an image
 * @param imageThresholdEntryCount applied entries that trigger an image
 * @param throttleBytes applied entry bytes above which a leader accepts only a few entries per second
 * @param reserveBytes free disk space, beyond the size of an image, below which a disk counts as nearly full;
 *     less on a small disk
 */
public record LogLimits(
        long imageThresholdBytes, long imageThresholdEntryCount, long throttleBytes, long reserveBytes) {
    private static final int IMAGE_SIZE_DIVISOR = 24;
    private static final int THROTTLE_FACTOR = 4;

    public static LogLimits fromImageThreshold(long imageThresholdBytes) {
        return new LogLimits(
                imageThresholdBytes, 1_000_000, THROTTLE_FACTOR * imageThresholdBytes + (64 << 20), 64 << 20);
    }

    /**
     * Returns the limits for a member whose image has {@code imageSizeBytes}. The log is purged up to the previous image,
     * so a member that downloads an image must finish within one threshold of log. With a threshold proportional to the
     * image, that holds at any size if the download is IMAGE_SIZE_DIVISOR times as fast as the log grows. A larger
     * threshold would lengthen the replay at a restart.
     */
    public LogLimits scaleToImage(long imageSizeBytes) {
        long thresholdBytes = Math.max(imageThresholdBytes, imageSizeBytes / IMAGE_SIZE_DIVISOR);
        return new LogLimits(
                thresholdBytes,
                imageThresholdEntryCount * thresholdBytes / imageThresholdBytes,
                throttleBytes + THROTTLE_FACTOR * (thresholdBytes - imageThresholdBytes),
                reserveBytes);
    }

    public long getSegmentSizeBytes() {
        return Math.min(imageThresholdBytes / 4, 64 << 20);
    }
}
