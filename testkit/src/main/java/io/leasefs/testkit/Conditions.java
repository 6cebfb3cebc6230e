package io.leasefs.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for conditions in real time. The timeout only ends a test that is stuck; it does not assert speed. */
public final class Conditions {
    public static final Duration TIMEOUT = Duration.ofMinutes(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private Conditions() {}

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("time spent waiting until %s", description)
                    .isLessThan(TIMEOUT);
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
