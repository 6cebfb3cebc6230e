package io.leasefs.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.eclipse.jetty.util.thread.Scheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PauseDetectorTest {
    private long nowNanos = Long.MAX_VALUE;
    private final List<Runnable> scheduledChecks = new ArrayList<>();
    private final PauseDetector detector = new PauseDetector(() -> nowNanos, new ScheduledExecutorScheduler() {
        @Override
        public Task schedule(Runnable check, long delay, TimeUnit unit) {
            scheduledChecks.add(check);
            return () -> scheduledChecks.remove(check);
        }
    });

    @ParameterizedTest
    @CsvSource({"60, 999, 0", "60, 1000, 10000", "60, 65000, 10000", "2, 65000, 2000"})
    void gracePeriodFollowsPause(int idleTimeoutSeconds, long pauseMillis, long expectedGraceMillis) {
        Duration idleTimeout = Duration.ofSeconds(idleTimeoutSeconds);
        assertThat(detector.getRemainingGracePeriod(idleTimeout)).isZero();

        nowNanos += MILLISECONDS.toNanos(pauseMillis);

        for (long millis = 0; millis < 20_000; millis += 250) {
            assertThat(detector.getRemainingGracePeriod(idleTimeout))
                    .as("after %d ms", millis)
                    .hasMillis(Math.max(0, expectedGraceMillis - millis));
            nowNanos += MILLISECONDS.toNanos(250);
        }
    }

    @Test
    void timeoutCountsPauseAsOneTick() {
        var hasExpired = new AtomicBoolean();
        detector.scheduleTimeout(() -> hasExpired.set(true), Duration.ofSeconds(20));

        runCheckAfter(45_000);
        for (long runningMillis = 250; runningMillis < 20_000; runningMillis += 250) {
            assertThat(hasExpired).as("after %d ms", runningMillis).isFalse();
            runCheckAfter(250);
        }

        assertThat(hasExpired).isTrue();
        assertThat(scheduledChecks).isEmpty();
    }

    @Test
    void timeoutCanBeCancelledAfterPause() {
        Scheduler.Task timeout = detector.scheduleTimeout(() -> {}, Duration.ofSeconds(20));
        runCheckAfter(45_000);

        assertThat(timeout.cancel()).isTrue();

        assertThat(scheduledChecks).isEmpty();
    }

    private void runCheckAfter(long delayMillis) {
        nowNanos += MILLISECONDS.toNanos(delayMillis);
        scheduledChecks.removeFirst().run();
    }
}
