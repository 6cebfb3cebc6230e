package io.leasefs.benchmarks.stream;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks concurrently. The first failure interrupts the other tasks, and is thrown. */
public final class Parallel {
    /** The work for one item. */
    @FunctionalInterface
    public interface Action<T> {
        void processItem(T item) throws IOException, InterruptedException;
    }

    private Parallel() {}

    /** Applies {@code action} to every item, on {@code threadCount} threads. */
    public static <T> void processItems(int threadCount, List<T> items, Action<? super T> action)
            throws IOException, InterruptedException {
        runTasks(threadCount, () -> true, items, action);
    }

    /** Runs {@code mainTask} and an action per item at once, and returns the result when all have ended. */
    public static <T, R> R runBeside(Callable<R> mainTask, List<T> items, Action<? super T> action)
            throws IOException, InterruptedException {
        return runTasks(items.size() + 1, mainTask, items, action);
    }

    private static <T, R> R runTasks(int threadCount, Callable<R> mainTask, List<T> items, Action<? super T> action)
            throws IOException, InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name("worker-", 0).daemon().factory());
        try {
            var completions = new ExecutorCompletionService<R>(executor);
            Future<R> result = completions.submit(mainTask);
            for (T item : items) {
                completions.submit(() -> {
                    action.processItem(item);
                    return null;
                });
            }
            for (int index = 0; index <= items.size(); index++) {
                completions.take().get();
            }
            return result.get();
        } catch (ExecutionException e) {
            throw new IOException(Throwables.getRootCause(e).toString(), e);
        } finally {
            executor.shutdownNow();
        }
    }
}
