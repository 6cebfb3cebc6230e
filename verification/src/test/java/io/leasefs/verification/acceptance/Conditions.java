package io.leasefs.verification.acceptance;

import io.leasefs.cli.common.Deadline;
import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for conditions. The timeout only ends a test that is stuck; it does not assert speed. */
public final class Conditions {
    public static final Duration TIMEOUT = Duration.ofMinutes(3);

    private Conditions() {}

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        var deadline = new Deadline(TIMEOUT);
        while (!condition.call()) {
            deadline.waitForNextPoll("waiting until " + description);
        }
    }
}
