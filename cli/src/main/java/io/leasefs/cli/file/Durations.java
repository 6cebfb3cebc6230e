package io.leasefs.cli.file;

import io.leasefs.protocol.config.Units;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.stream.Stream;

/** Formats remaining times. */
final class Durations {
    private Durations() {}

    /** Rounds down to the largest unit of which at least two remain, as in {@code 23h} or {@code 90s}. */
    static String formatRounded(long millis) {
        Duration duration = Duration.ofMillis(millis);
        ChronoUnit unit = Stream.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES)
                .filter(candidate -> duration.dividedBy(candidate.getDuration()) >= 2)
                .findFirst()
                .orElse(ChronoUnit.SECONDS);
        return Units.formatDuration(duration.truncatedTo(unit));
    }
}
