package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.write.WriteBudget.Priority;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteBudgetTest {
    private static final int LIMIT_BYTES = 8000;
    private static final int MAX_REQUEST_BYTES = 100;

    private static final class TestConsumer implements WriteBudget.Consumer {
        final Priority priority;
        long bufferedBytes;
        boolean isWaiting;

        TestConsumer(Priority priority) {
            this.priority = priority;
        }

        @Override
        public Priority getPriority() {
            return priority;
        }

        @Override
        public long getBufferedBytes() {
            return bufferedBytes;
        }
    }

    /** The recording buffers less than the eighth of the budget that the others leave. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void recordingNeverWaitsAndNoConsumerStarves(long seed) {
        var random = new SplittableRandom(seed);
        var budget = new WriteBudget(LIMIT_BYTES);
        var recording = new TestConsumer(Priority.RECORDING);
        List<TestConsumer> consumers = Stream.concat(
                        Stream.of(recording),
                        Stream.generate(() ->
                                        new TestConsumer(random.nextBoolean() ? Priority.BULK : Priority.UNDECIDED))
                                .limit(40))
                .toList();
        int waitCount = 0;

        for (int step = 0; step < 20_000; step++) {
            TestConsumer consumer = consumers.get(random.nextInt(consumers.size()));
            if (random.nextInt(10) == 0 || recording.bufferedBytes > 500) {
                releaseBytes(budget, recording.bufferedBytes > 500 ? recording : consumer);
            } else if (!consumer.isWaiting) {
                int byteCount = random.nextInt(1, MAX_REQUEST_BYTES);
                Runnable grantHandler = () -> {
                    consumer.isWaiting = false;
                    consumer.bufferedBytes += byteCount;
                };
                consumer.isWaiting = true;
                if (budget.acquireOrWait(consumer, byteCount, grantHandler)) {
                    grantHandler.run();
                } else {
                    waitCount++;
                }
            }
            assertThat(recording.isWaiting).isFalse();
            assertThat(budget.getUsedBytes())
                    .isEqualTo(consumers.stream()
                            .mapToLong(TestConsumer::getBufferedBytes)
                            .sum())
                    .isLessThan(LIMIT_BYTES + MAX_REQUEST_BYTES);
        }
        consumers.forEach(consumer -> releaseBytes(budget, consumer));

        assertThat(waitCount).isPositive();
        assertThat(consumers).noneMatch(consumer -> consumer.isWaiting);
    }

    private static void releaseBytes(WriteBudget budget, TestConsumer consumer) {
        long byteCount = consumer.bufferedBytes;
        consumer.bufferedBytes = 0;
        budget.release(byteCount);
    }
}
