package io.leasefs.protocol.transport;

import static io.leasefs.protocol.transport.LoopbackFixture.callOnLoop;
import static io.leasefs.protocol.transport.LoopbackFixture.takeElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class EventLoopPoolTest {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final EventLoopPool pool = new EventLoopPool("test", 1, (thread, error) -> events.add(error.getMessage()));
    private final EventLoop loop = pool.getLoops().get(0);

    @AfterEach
    void closePool() {
        pool.close();
    }

    @Test
    void neverRunsTaskInline() throws InterruptedException {
        loop.execute(() -> {
            loop.execute(() -> events.add("inner"));
            events.add("outer");
        });
        assertThat(takeElement(events)).isEqualTo("outer");
        assertThat(takeElement(events)).isEqualTo("inner");
    }

    @Test
    void skipsCancelledTimer() throws InterruptedException {
        loop.execute(() -> {
            loop.schedule(TimeUnit.MILLISECONDS.toNanos(20), () -> events.add("last"));
            loop.schedule(0, () -> events.add("cancelled")).cancel();
        });
        assertThat(takeElement(events)).isEqualTo("last");
    }

    @Test
    void reportsExceptionsOfTasksAndTimers() throws InterruptedException {
        loop.execute(() -> {
            loop.schedule(0, () -> {
                throw new AssertionError("timer");
            });
            throw new IllegalStateException("task");
        });
        assertThat(takeElement(events)).isEqualTo("task");
        assertThat(takeElement(events)).isEqualTo("timer");
    }

    @Test
    void ignoresTasksThatItsTerminatedLoopsRejectDuringClose() {
        // The first loop terminates while close() is still starting the threads of the idle ones.
        var largePool = new EventLoopPool("test", 200, (thread, error) -> events.add(error.getMessage()));
        EventLoop firstLoop = largePool.getLoops().get(0);
        callOnLoop(largePool.getLoops().get(199), () -> {
            submitUntilRejected(largePool.getLoops().get(199), firstLoop);
            return true;
        });
        largePool.close();
        assertThat(events).isEmpty();
    }

    private static void submitUntilRejected(EventLoop sourceLoop, EventLoop targetLoop) {
        targetLoop.execute(() -> {});
        sourceLoop.schedule(TimeUnit.MICROSECONDS.toNanos(200), () -> submitUntilRejected(sourceLoop, targetLoop));
    }

    @Test
    void runsSubmittedTasksAndEndsDaemonThreadOnClose() throws InterruptedException {
        Thread thread = callOnLoop(loop, Thread::currentThread);
        assertThat(thread.isDaemon()).isTrue();
        loop.execute(() -> events.add("submitted"));
        pool.close();
        assertThat(events).containsExactly("submitted");
        LoopbackFixture.waitUntil(() -> !thread.isAlive());
        assertThatThrownBy(() -> loop.execute(() -> {})).isInstanceOf(RejectedExecutionException.class);
    }
}
