package io.leasefs.benchmarks.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class StartTimeTest {
    @Test
    void waitsUntilFutureInstant() throws InterruptedException {
        Instant instant = Instant.now().plusMillis(200);

        new StartTime(instant).waitForStart();

        assertThat(Instant.now()).isAfter(instant.minusMillis(10));
    }

    @Test
    void keepsTheCommonScheduleForLateCaller() throws InterruptedException {
        long startNanos = new StartTime(Instant.now().minusSeconds(3600)).waitForStart();

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isCloseTo(Duration.ofHours(1), Duration.ofMinutes(1));
    }
}
