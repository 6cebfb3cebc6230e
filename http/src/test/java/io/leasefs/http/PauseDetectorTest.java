package io.leasefs.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PauseDetectorTest {
    private long nowNanos = Long.MAX_VALUE;

    @ParameterizedTest
    @CsvSource({"60, 999, 0", "60, 1000, 10000", "60, 65000, 10000", "2, 65000, 2000"})
    void gracePeriodFollowsPause(int idleTimeoutSeconds, long pauseMillis, long expectedGraceMillis) {
        var detector = new PauseDetector(() -> nowNanos, Duration.ofSeconds(idleTimeoutSeconds));
        assertThat(detector.isInGracePeriod()).isFalse();

        nowNanos += MILLISECONDS.toNanos(pauseMillis);

        for (long millis = 0; millis < 20_000; millis += 250) {
            assertThat(detector.isInGracePeriod()).as("after %d ms", millis).isEqualTo(millis < expectedGraceMillis);
            nowNanos += MILLISECONDS.toNanos(250);
        }
    }
}
