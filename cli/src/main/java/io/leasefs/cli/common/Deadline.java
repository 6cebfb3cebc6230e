package io.leasefs.cli.common;

import io.leasefs.protocol.config.Units;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Paces and bounds a polling loop. */
public final class Deadline {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final long startNanos = System.nanoTime();
    private final Duration timeout;
    private final Duration pollInterval;

    public Deadline(Duration timeout) {
        this(timeout, POLL_INTERVAL);
    }

    public Deadline(Duration timeout, Duration pollInterval) {
        this.timeout = timeout;
        this.pollInterval = pollInterval;
    }

    public boolean hasExpired() {
        return System.nanoTime() - startNanos > timeout.toNanos();
    }

    /** Sleeps for one poll interval, or fails with {@code problem} if the timeout has passed. */
    public void waitForNextPoll(String problem) throws IOException {
        if (hasExpired()) {
            throw new IOException("timed out after %s: %s".formatted(Units.formatDuration(timeout), problem));
        }
        sleepFor(pollInterval);
    }

    public static void sleepPollInterval() throws InterruptedIOException {
        sleepFor(POLL_INTERVAL);
    }

    private static void sleepFor(Duration duration) throws InterruptedIOException {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while polling");
        }
    }
}
