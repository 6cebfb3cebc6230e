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
    private final PipelineHealth health = new PipelineHealth();

    private final CreationQueue queue = new CreationQueue();

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                           | stages                   | age  | suspect | urgent | log | keep
        one edit logs a prefix           | CREATED CREATED CREATING | 0    | false   | false  | 2   | 3
        indexes have no gaps             | CREATING CREATED         | 0    | false   | false  | 0   | 2
        one edit at a time               | LOGGING CREATED          | 0    | false   | false  | 0   | 2
        a break ends later attempts      | CREATED BROKEN CREATED   | 0    | false   | false  | 1   | 1
        an edit never times out          | LOGGING CREATING         | 9000 | true    | true   | 0   | 1
        suspect before the timeout       | CREATING                 | 119  | true    | true   | 0   | 1
        suspect while packets wait       | CREATING                 | 120  | true    | true   | 0   | 0
        no suspect, before the timeout   | CREATING                 | 1919 | false   | true   | 0   | 1
        no suspect while packets wait    | CREATING                 | 1920 | false   | true   | 0   | 0
        background, before the timeout   | CREATING                 | 1919 | true    | false  | 0   | 1
        background                       | CREATING                 | 1920 | false   | false  | 0   | 0
        """)
    void decidesSteps(
            String name,
            String stages,
            long ageMillis,
            boolean hasSuspect,
            boolean isUrgent,
            int expectedLogCount,
            int expectedKeepCount) {
        List<Attempt> attempts = Splitter.on(' ')
                .splitToStream(stages)
                .map(stage -> new Attempt(Stage.valueOf(stage), MILLISECONDS.toNanos(ageMillis), hasSuspect))
                .toList();

        assertThat(queue.decideSteps(attempts, health, isUrgent))
                .isEqualTo(new Decision(expectedLogCount, expectedKeepCount));
    }

    @Test
    void doublesTimeoutAfterEachLateAttemptUntilOneSucceeds() {
        assertThat(List.of(isDiscardedAt(120), isDiscardedAt(239), isDiscardedAt(240), isDiscardedAt(479)))
                .containsExactly(true, false, true, false);

        queue.decideSteps(List.of(new Attempt(Stage.CREATED, 0, false)), health, true);

        assertThat(List.of(isDiscardedAt(239), isDiscardedAt(240))).containsExactly(false, true);
    }

    private boolean isDiscardedAt(long ageMillis) {
        var attempt = new Attempt(Stage.CREATING, MILLISECONDS.toNanos(ageMillis), true);
        return queue.decideSteps(List.of(attempt), health, true).keepCount() == 0;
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
