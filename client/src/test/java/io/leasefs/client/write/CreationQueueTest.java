package io.leasefs.client.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.leasefs.client.write.CreationQueue.Attempt;
import io.leasefs.client.write.CreationQueue.Decision;
import io.leasefs.client.write.CreationQueue.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CreationQueueTest {
    private static final long BASE_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

    private final CreationQueue queue = new CreationQueue();

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                           | stages                   | age  | suspect | urgent | log | keep
        one edit logs a prefix           | CREATED CREATED CREATING | 0    | false   | false  | 2   | 3
        indexes have no gaps             | CREATING CREATED         | 0    | false   | false  | 0   | 2
        one edit at a time               | LOGGING CREATED          | 0    | false   | false  | 0   | 2
        a break ends later attempts      | CREATED BROKEN CREATED   | 0    | false   | false  | 1   | 1
        an edit never times out          | LOGGING CREATING         | 9000 | true    | true   | 0   | 1
        suspect before the timeout       | CREATING                 | 99   | true    | true   | 0   | 1
        suspect while packets wait       | CREATING                 | 100  | true    | true   | 0   | 0
        no suspect, before the timeout   | CREATING                 | 399  | false   | true   | 0   | 1
        no suspect while packets wait    | CREATING                 | 400  | false   | true   | 0   | 0
        background, before the timeout   | CREATING                 | 1599 | true    | false  | 0   | 1
        background                       | CREATING                 | 1600 | false   | false  | 0   | 0
        """)
    void decidesSteps(
            String name,
            String stages,
            long ageMillis,
            boolean hasNewSuspect,
            boolean isUrgent,
            int expectedLogCount,
            int expectedKeepCount) {
        List<Attempt> attempts = Splitter.on(' ')
                .splitToStream(stages)
                .map(stage -> new Attempt(Stage.valueOf(stage), MILLISECONDS.toNanos(ageMillis), hasNewSuspect))
                .toList();

        assertThat(queue.decideSteps(attempts, BASE_TIMEOUT_NANOS, isUrgent))
                .isEqualTo(new Decision(expectedLogCount, expectedKeepCount));
    }

    @Test
    void doublesTimeoutAfterEachLateAttemptUntilOneSucceeds() {
        for (int index = 0; index < 2; index++) {
            queue.decideSteps(List.of(new Attempt(Stage.CREATING, Long.MAX_VALUE, true)), BASE_TIMEOUT_NANOS, true);
        }
        assertThat(queue.getTimeoutNanos(BASE_TIMEOUT_NANOS)).isEqualTo(4 * BASE_TIMEOUT_NANOS);

        queue.decideSteps(List.of(new Attempt(Stage.CREATED, 0, false)), BASE_TIMEOUT_NANOS, true);

        assertThat(queue.getTimeoutNanos(BASE_TIMEOUT_NANOS)).isEqualTo(2 * BASE_TIMEOUT_NANOS);
    }

    @ParameterizedTest
    @CsvSource({"1, false, 10", "3, false, 40", "50, false, 1000", "3, true, 40", "50, true, 160"})
    void delaysRetry(int failureCount, boolean isRefusal, long expectedMillis) {
        long nowNanos = 0;
        for (int index = 0; index < failureCount; index++) {
            nowNanos = Math.max(nowNanos, queue.getRetryNanos());
            queue.recordFailure(nowNanos, isRefusal);
        }
        long retryNanos = nowNanos + MILLISECONDS.toNanos(expectedMillis);

        assertThat(queue.canAllocate(0, retryNanos - 1)).isFalse();
        assertThat(queue.canAllocate(0, retryNanos)).isTrue();
        assertThat(queue.canAllocate(1, retryNanos)).isFalse();
        queue.recordCommit();
        assertThat(queue.canAllocate(7, retryNanos)).isTrue();
        assertThat(queue.canAllocate(8, retryNanos)).isFalse();
    }
}
