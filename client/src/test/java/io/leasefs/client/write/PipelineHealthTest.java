package io.leasefs.client.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineHealthTest {
    private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();
    private static final PipelineHealth.Wait FIRST_WAIT = new PipelineHealth.Wait(0, 0, true, false, false);

    private final PipelineHealth health = new PipelineHealth();

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                        | hedges | bytes   | flush | suspect | no leader | delay
        flush                         | 0      | 0       | true  | false   | false     | 80
        large flush                   | 0      | 4000000 | true  | false   | false     | 120
        known suspect                 | 0      | 0       | true  | true    | false     | 20
        reserve cannot be replaced    | 0      | 0       | true  | false   | true      | 160
        suspect without a leader      | 0      | 0       | true  | true    | true      | 20
        bulk write                    | 0      | 0       | false | false   | false     | 320
        first hedge                   | 1      | 0       | true  | false   | false     | 120
        first hedge with a suspect    | 1      | 0       | true  | true    | false     | 30
        third hedge                   | 3      | 0       | true  | false   | false     | 270
        """)
    void computesDelay(
            String name,
            int hedgeCount,
            long byteCount,
            boolean isFlush,
            boolean hasSuspect,
            boolean isLeaderAbsent,
            long expectedMillis) {
        var wait = new PipelineHealth.Wait(hedgeCount, byteCount, isFlush, hasSuspect, isLeaderAbsent);

        assertThat(NANOSECONDS.toMillis(health.computeDelayNanos(wait))).isEqualTo(expectedMillis);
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
            health.recordCommit(nowNanos, MILLISECONDS.toNanos(Long.parseLong(millis)), 0);
        }

        assertThat(NANOSECONDS.toMillis(health.computeDelayNanos(FIRST_WAIT))).isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"0, 10000", "319, 10000", "320, 320", "60000, 10000"})
    void forgetsOlderSuspectsDuringStall(long stallMillis, long expectedAgeMillis) {
        assertThat(health.getSuspectAgeNanos(MILLISECONDS.toNanos(stallMillis)))
                .isEqualTo(MILLISECONDS.toNanos(expectedAgeMillis));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        ''                        | -1
        answered answered         | 0
        pending answered          | -1
        suspect answered          | 1
        suspect suspect           | -1
        overlapping answered      | -1
        suspect suspect answered  | 2
        """)
    void choosesReserve(String states, int expectedIndex) {
        List<PipelineHealth.Reserve> reserves = WORDS.splitToStream(states)
                .map(state -> new PipelineHealth.Reserve(
                        state.equals("suspect"), !state.equals("pending"), state.equals("overlapping")))
                .toList();

        assertThat(PipelineHealth.chooseReserve(reserves)).isEqualTo(expectedIndex);
    }
}
