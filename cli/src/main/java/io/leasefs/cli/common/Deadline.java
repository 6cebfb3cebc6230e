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

    public Deadline(Duration timeout) {
        this.timeout = timeout;
    }

    public boolean hasExpired() {
        return System.nanoTime() - startNanos > timeout.toNanos();
    }

    /** Sleeps for one poll interval, or fails with {@code problem} if the timeout has passed. */
    public void waitForNextPoll(String problem) throws IOException {
        if (hasExpired()) {
            throw new IOException("timed out after %s: %s".formatted(Units.formatDuration(timeout), problem));
        }
        sleepPollInterval();
    }

    public static void sleepPollInterval() throws InterruptedIOException {
        try {
            Thread.sleep(POLL_INTERVAL);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while polling");
        }
    }
}
