package io.leasefs.client.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineHealthTest {
    private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();

    private final PipelineHealth health = new PipelineHealth();

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                        | hedges | flush | no leader | delay
        flush                         | 0      | true  | false     | 80
        reserve cannot be replaced    | 0      | true  | true      | 320
        bulk write                    | 0      | false | false     | 320
        first hedge                   | 1      | true  | false     | 120
        third hedge                   | 3      | true  | false     | 270
        """)
    void computesDelay(String name, int hedgeCount, boolean isFlush, boolean isLeaderAbsent, long expectedMillis) {
        assertThat(health.computeDelayNanos(hedgeCount, isFlush, isLeaderAbsent))
                .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                          | one commit per second, in ms | delay
        fast disks keep the minimum     | 2 2 2                        | 80
        hard disks raise it             | 40 70                        | 92
        one outage raises it little     | 9000                         | 200
        an overload is followed soon    | 600 600 600                  | 700
        a peak decays                   | 200 2 2 2 2 2 2              | 120
        it is bounded                   | 9000 9000 9000 9000 9000 9000 9000 | 9140
        """)
    void adaptsDelay(String name, String commitMillis, long expectedMillis) {
        long nowNanos = 0;
        for (String millis : WORDS.split(commitMillis)) {
            nowNanos += SECONDS.toNanos(1);
            health.recordCommit(nowNanos, MILLISECONDS.toNanos(Long.parseLong(millis)));
        }

        assertThat(NANOSECONDS.toMillis(health.computeDelayNanos(0, true, false)))
                .isEqualTo(expectedMillis);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                       | round trip | commit | probe delay
        slow disks do not raise it   | 2          | 200    | 40
        a slow network raises it     | 50         | 200    | 74
        the hedge delay bounds it    | 100        | 60     | 89
        """)
    void adaptsProbeDelay(String name, long roundTripMillis, long commitMillis, long expectedMillis) {
        for (int second = 1; second <= 10; second++) {
            health.recordAnswer(SECONDS.toNanos(second), MILLISECONDS.toNanos(roundTripMillis));
            health.recordCommit(SECONDS.toNanos(second), MILLISECONDS.toNanos(commitMillis));
        }

        assertThat(NANOSECONDS.toMillis(health.getProbeDelayNanos())).isEqualTo(expectedMillis);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                        | silent | reserves | delay
        every reserve has a suspect   | false  | true     | 100
        first flush                   | false  | false    | 200
        the network may just be slow  | true   | true     | 160
        """)
    void computesCreationDelay(String name, boolean isSilent, boolean hasReserves, long expectedMillis) {
        assertThat(health.computeCreationDelayNanos(MILLISECONDS.toNanos(100), isSilent, hasReserves))
                .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case            | latency | delay | probe delay
        journal device    | 3       | 24    | 12
        slower network    | 12      | 48    | 24
        hard disk         | 40      | 80    | 40
        """)
    void followsMeanLatencyDown(String name, long latencyMillis, long expectedMillis, long expectedProbeMillis) {
        recordFlushes(0, 60, latencyMillis);

        assertThat(NANOSECONDS.toMillis(health.computeDelayNanos(0, true, false)))
                .isEqualTo(expectedMillis);
        assertThat(NANOSECONDS.toMillis(health.getProbeDelayNanos())).isEqualTo(expectedProbeMillis);
        assertThat(health.computeDelayNanos(0, true, true)).isEqualTo(MILLISECONDS.toNanos(320));
        assertThat(health.computeDelayNanos(0, false, false)).isEqualTo(MILLISECONDS.toNanos(320));
    }

    @Test
    void promptCommitsLowerProbeDelayAfterSlowAnswer() {
        health.recordAnswer(0, MILLISECONDS.toNanos(100));

        recordFlushes(0, 60, 3);

        assertThat(NANOSECONDS.toMillis(health.getProbeDelayNanos())).isEqualTo(12);
    }

    @Test
    void limitsEarlyHedgesToEightAndThenOnePerMinute() {
        recordFlushes(0, 60, 3);
        for (int hedgeIndex = 0; hedgeIndex < 8; hedgeIndex++) {
            assertThat(health.computeDelayNanos(0, true, false)).isLessThan(MILLISECONDS.toNanos(25));
            health.recordHedge(MILLISECONDS.toNanos(24));
        }

        recordFlushes(60, 119, 3);
        assertThat(health.computeDelayNanos(0, true, false)).isGreaterThan(MILLISECONDS.toNanos(79));
        recordFlushes(119, 150, 3);
        assertThat(health.computeDelayNanos(0, true, false)).isLessThan(MILLISECONDS.toNanos(25));
    }

    private void recordFlushes(int startSecond, int endSecond, long latencyMillis) {
        for (int second = startSecond + 1; second <= endSecond; second++) {
            health.recordCommit(SECONDS.toNanos(second), MILLISECONDS.toNanos(latencyMillis));
            health.recordFlushLatency(MILLISECONDS.toNanos(latencyMillis));
        }
    }
}
