package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class CloseQueueTest {
    private final ManualClockLoop loop = new ManualClockLoop();
    private final CloseQueue queue = new CloseQueue(loop);
    private int sentCount;

    @Test
    void sendsEveryCloseAtOnceWhileTheLeaderAnswers() {
        loop.timeMillis = 5000;
        submitCloses(100);
        for (int round = 0; round < 9; round++) {
            loop.timeMillis += 20;
            queue.finishClose();
            submitCloses(100);
        }

        assertThat(sentCount).isEqualTo(1000);
    }

    @Test
    void boundsClosesDuringAStallAndShortlyAfterIt() {
        submitCloses(1);
        loop.timeMillis += 100;
        submitCloses(99);
        assertThat(sentCount).isEqualTo(32);

        queue.finishClose();
        assertThat(sentCount).isEqualTo(33);

        loop.timeMillis += 500;
        queue.finishClose();
        assertThat(sentCount).isEqualTo(100);
    }

    private void submitCloses(int count) {
        for (int index = 0; index < count; index++) {
            queue.submitClose(() -> sentCount++);
        }
    }

    /** Its timers never expire. */
    private static final class ManualClockLoop implements EventLoop {
        private long timeMillis;

        @Override
        public long getNanoTime() {
            return TimeUnit.MILLISECONDS.toNanos(timeMillis);
        }

        @Override
        public long getWallClockMillis() {
            return timeMillis;
        }

        @Override
        public RandomGenerator getRandom() {
            return new Random(1);
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            return () -> {};
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }
    }
}
