package io.leasefs.metadata.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * How long deleted files can be restored.
 *
 * @param period the time after which an entry is purged
 * @param maxFileCount bounds the memory of the trash: it holds this many deleted files and directories beside its
 *     largest tree, and this many expired files
 * @param multipartTimeout the time without activity after which a multipart upload is removed
 */
public record TrashSettings(Duration period, long maxFileCount, Duration multipartTimeout) {
    public static final TrashSettings DEFAULT = new TrashSettings(Duration.ofDays(1), 1_000_000, Duration.ofDays(1));

    public TrashSettings {
        checkArgument(!period.isNegative(), "trash period must not be negative, got %s ms", period.toMillis());
        checkArgument(maxFileCount >= 2, "trash max files must be at least 2, got %s", maxFileCount);
        checkArgument(
                multipartTimeout.isPositive(),
                "multipart timeout must be positive, got %s ms",
                multipartTimeout.toMillis());
    }

    public TrashSettings withPeriod(Duration newPeriod) {
        return new TrashSettings(newPeriod, maxFileCount, multipartTimeout);
    }
}
