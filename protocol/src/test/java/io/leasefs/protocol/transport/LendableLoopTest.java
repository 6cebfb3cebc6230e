package io.leasefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LendableLoopTest {
    private final LendableLoop lendableLoop = new LendableLoop("lendable-test");
    private final EventLoop loop = lendableLoop.getEventLoop();

    /** Confined to the loop. */
    private int taskCount;

    @AfterEach
    void closeLoop() {
        lendableLoop.close();
    }

    @Test
    void firesTimerAfterBorrowerStopsRunningLoop() throws Exception {
        var hasFired = new CompletableFuture<Boolean>();

        runAsBorrower(() -> loop.schedule(50_000_000, () -> hasFired.complete(true)));

        assertThat(hasFired.get()).isTrue();
    }

    @Test
    void returnsUnfinishedFutureWhenLoopIsIdle() throws Exception {
        runAsBorrower(() -> {});
        var result = new CompletableFuture<Void>();

        assertThat(lendableLoop.runUntilDone(() -> result).isDone()).isFalse();
    }

    @Test
    void keepsInterruptStatusOfBorrower() throws Exception {
        runAsBorrower(() -> {});
        Thread.currentThread().interrupt();

        assertThat(lendableLoop.runUntilDone(CompletableFuture<Void>::new).isDone())
                .isFalse();

        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void closesWhileLent() throws Exception {
        runAsBorrower(() -> {});

        lendableLoop.close();

        assertThatThrownBy(() -> loop.execute(() -> {})).isInstanceOf(RejectedExecutionException.class);
        assertThat(lendableLoop.runUntilDone(CompletableFuture<Void>::new).isDone())
                .isFalse();
    }

    @Test
    void runsEveryTaskOnceAndExclusivelyUnderConcurrentBorrowsAndRecalls() throws Exception {
        Supplier<CompletableFuture<Void>> starter = () -> CompletableFuture.runAsync(
                () -> {
                    int previousCount = taskCount;
                    LockSupport.parkNanos(1000);
                    taskCount = previousCount + 1;
                },
                loop);
        ExecutorService executor = Executors.newCachedThreadPool();
        var workers = new ArrayList<Future<?>>();
        for (int workerIndex = 0; workerIndex < 4; workerIndex++) {
            boolean isBorrower = workerIndex > 0;
            workers.add(executor.submit(() -> {
                for (int index = 0; index < 1000; index++) {
                    (isBorrower ? lendableLoop.runUntilDone(starter) : starter.get()).join();
                }
            }));
        }
        executor.shutdown();
        for (Future<?> worker : workers) {
            worker.get();
        }

        assertThat(taskCount).isEqualTo(4000);
    }

    /** Submits tasks until one runs on the current thread, and runs {@code action} in that one. */
    private void runAsBorrower(Runnable action) throws Exception {
        Thread caller = Thread.currentThread();
        Supplier<Boolean> task = () -> {
            boolean isCaller = Thread.currentThread().equals(caller);
            if (isCaller) {
                action.run();
            }
            return isCaller;
        };
        boolean hasRun = false;
        while (!hasRun) {
            hasRun = lendableLoop
                    .runUntilDone(() -> CompletableFuture.supplyAsync(task, loop))
                    .get();
        }
    }
}
