package io.leasefs.benchmarks.measurement;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When a warm-up starts. Load generators on several machines share it, so that they measure the same period.
 *
 * @param instant null to start as soon as the files are prepared
 */
public record StartTime(@Nullable Instant instant) {
    public static final StartTime IMMEDIATE = new StartTime(null);

    /** Sleeps until the start and returns its {@link System#nanoTime}, which is in the past for a late caller. */
    public long waitForStart() throws InterruptedException {
        long delayNanos =
                instant == null ? 0 : Duration.between(Instant.now(), instant).toNanos();
        long startNanos = System.nanoTime() + delayNanos;
        if (delayNanos < 0) {
            System.err.println("Starting %d ms after --start-time".formatted(-delayNanos / 1_000_000));
        }
        TimeUnit.NANOSECONDS.sleep(delayNanos);
        return startNanos;
    }
}
