package io.leasefs.metadata.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.protocol.config.Units;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The schedule of the backups that a metadata server writes while it leads.
 *
 * @param dayCount the number of days whose last backup is kept
 */
public record BackupSettings(Path directory, Duration interval, int dayCount) {
    public static final Duration DEFAULT_INTERVAL = Duration.ofMinutes(10);
    public static final int DEFAULT_DAY_COUNT = 7;

    public BackupSettings {
        checkArgument(
                interval.compareTo(Duration.ofSeconds(1)) >= 0 && interval.compareTo(Duration.ofDays(7)) <= 0,
                "backup interval must be between 1s and 7d, got %s",
                Units.formatDuration(interval));
        checkArgument(dayCount >= 1, "backup days must be at least 1, got %s", dayCount);
    }
}
