package io.leasefs.benchmarks;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.measurement.StartTime;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that synchronizes load generators on several machines. */
final class StartTimeOption {
    @Option(
            names = "--start-time",
            paramLabel = "INSTANT",
            description = "Start the warm-up at this time, such as 2030-01-31T12:00:00Z. Default: at once.")
    @Nullable
    Instant instant;

    StartTime createStartTime() {
        checkArgument(
                instant == null || Duration.between(Instant.now(), instant).toDays() == 0,
                "--start-time must be within a day of the current time, got %s",
                instant);
        return new StartTime(instant);
    }
}
