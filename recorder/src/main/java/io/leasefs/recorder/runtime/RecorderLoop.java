package io.leasefs.recorder.runtime;

import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One recorder's share of an {@link EventLoop}. A recorder is level-triggered: after each event, its step function takes every
 * action that the current state permits. A deadline that a step finds unreached arms the one timer, so nothing polls.
 */
public final class RecorderLoop {
    public interface IoAction {
        void runAction() throws IOException;
    }

    private final EventLoop loop;
    private final Executor diskExecutor;
    private final Consumer<Notice> noticeListener;
    private final long originNanos;
    private Runnable step = () -> {};
    private EventLoop.@Nullable Timer timer;
    private long timerMillis = Long.MAX_VALUE;
    private boolean isStepQueued;

    /** {@code diskExecutor} runs the operations that wait for the disk, such as syncs. */
    public RecorderLoop(EventLoop loop, Executor diskExecutor, Consumer<Notice> noticeListener) {
        this.loop = loop;
        this.diskExecutor = diskExecutor;
        this.noticeListener = noticeListener;
        originNanos = loop.getNanoTime();
    }

    public void setStep(Runnable step) {
        this.step = step;
    }

    /** Returns the monotonic time since this object's creation. */
    public long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - originNanos);
    }

    public long getWallClockMillis() {
        return loop.getWallClockMillis();
    }

    public RandomGenerator getRandom() {
        return loop.getRandom();
    }

    /** Returns whether {@link #getNowMillis} has reached {@code deadlineMillis}. If not, a step runs by that time. */
    public boolean checkDeadline(long deadlineMillis) {
        long delayMillis = deadlineMillis - getNowMillis();
        if (delayMillis > 0 && deadlineMillis < timerMillis) {
            cancelTimer();
            timerMillis = deadlineMillis;
            timer = loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> {
                timerMillis = Long.MAX_VALUE;
                step.run();
            });
        }
        return delayMillis <= 0;
    }

    public void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
        timerMillis = Long.MAX_VALUE;
    }

    /** Returns a future that completes on the loop after {@code delayMillis}. */
    public CompletableFuture<Boolean> createDelay(long delayMillis) {
        var future = new CompletableFuture<Boolean>();
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> future.complete(true));
        return future;
    }

    /** Runs another step after the tasks that are queued on the loop. */
    public void requestStep() {
        if (!isStepQueued) {
            isStepQueued = true;
            loop.execute(() -> {
                isStepQueued = false;
                step.run();
            });
        }
    }

    /** Runs {@code task} on the loop, and then a step. Any thread may call it. */
    public void submitTask(Runnable task) {
        try {
            loop.execute(() -> {
                task.run();
                step.run();
            });
        } catch (RejectedExecutionException _) {
            // The loop closes after the recording has ended, and the input can become readable later.
        }
    }

    /** Passes the outcome of {@code future} to {@code handler} on the loop, and then runs a step. */
    public <T> void handleOutcome(CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> handler) {
        future.whenCompleteAsync(handler, this::submitTask);
    }

    /** Returns a future that completes on the loop, with the outcome of {@code future}. */
    public <T> CompletableFuture<T> moveToLoop(CompletableFuture<T> future) {
        return future.whenCompleteAsync((_, _) -> {}, loop);
    }

    /** Runs {@code action} on the disk executor, and passes its failure or null to {@code handler} on the loop. */
    public void runOnDisk(IoAction action, Consumer<@Nullable IOException> handler) {
        diskExecutor.execute(() -> {
            try {
                action.runAction();
                submitTask(() -> handler.accept(null));
            } catch (IOException error) {
                submitTask(() -> handler.accept(error));
            }
        });
    }

    public void reportNotice(Notice.Kind kind, String message) {
        noticeListener.accept(new Notice(kind, message));
    }
}
