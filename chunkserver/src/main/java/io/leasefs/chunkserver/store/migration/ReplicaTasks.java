package io.leasefs.chunkserver.store.migration;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one task per replica at background priority, a step at a time, until each has ended or its replica is deleted. A task whose step
 * fails moves to the end of the queue, so all wait out their read errors together. Confined to the store's loop.
 */
final class ReplicaTasks {
    static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaTasks.class);

    /** The pause after a step is its duration, with the wait for the disk, divided by this. */
    private static final int PAUSE_DIVISOR = 2;

    interface Step {
        /**
         * Returns whether the task has ended. Blocks.
         *
         * @param skipsErrors whether its reads have failed for {@link ReplicaStore#MAX_ERROR_DURATION}
         * @throws DamagedReplicaException if a read fails
         */
        boolean runStep(LogReplica replica, boolean skipsErrors) throws IOException;
    }

    private static final class Task {
        final long serialNumber;
        final Step step;

        @Nullable
        Long firstReadErrorNanoTime;

        @Nullable
        Long retryNanoTime;

        Task(long serialNumber, Step step) {
            this.serialNumber = serialNumber;
            this.step = step;
        }
    }

    private final MigratingStore store;
    private final EventLoop loop;
    private final Queue<Task> tasks = new ArrayDeque<>();

    ReplicaTasks(MigratingStore store, EventLoop loop) {
        this.store = store;
        this.loop = loop;
    }

    void addTask(LogReplica replica, Step step) {
        tasks.add(new Task(replica.getSerialNumber(), step));
    }

    void runTasks(Runnable completionListener) {
        Task task = tasks.peek();
        long startNanos = loop.getNanoTime();
        if (task == null) {
            completionListener.run();
        } else if (task.retryNanoTime != null && startNanos < task.retryNanoTime) {
            loop.schedule(task.retryNanoTime - startNanos, () -> runTasks(completionListener));
        } else {
            CompletableFuture<Void> step = runStep(task).handle((hasEnded, error) -> {
                if (error != null) {
                    recordError(task, DiskTasks.unwrapIoException(error));
                    tasks.add(tasks.remove());
                } else if (hasEnded) {
                    tasks.remove();
                }
                return null;
            });
            DiskTasks.handleCompletion(
                    loop,
                    step,
                    () -> loop.schedule(
                            Math.min((loop.getNanoTime() - startNanos) / PAUSE_DIVISOR, RETRY_NANOS),
                            () -> runTasks(completionListener)));
        }
    }

    private CompletableFuture<Boolean> runStep(Task task) {
        boolean skipsErrors = task.firstReadErrorNanoTime != null
                && loop.getNanoTime() - task.firstReadErrorNanoTime >= ReplicaStore.MAX_ERROR_DURATION.toNanos();
        return store.runExclusively(task.serialNumber, () -> {
            LogReplica replica = store.replicas.findValue(task.serialNumber);
            return replica == null
                    ? completedFuture(true)
                    : DiskTasks.submitTask(
                            store.attachedDisk.backgroundExecutor(),
                            loop,
                            () -> task.step.runStep(replica, skipsErrors));
        });
    }

    /** The leader usually replaces a replica with a read error, and deletes it, long before a step would skip the error. */
    private void recordError(Task task, IOException error) {
        LogReplica replica = store.replicas.findValue(task.serialNumber);
        if (replica == null) {
            return;
        }
        if (task.retryNanoTime == null) {
            LOG.warn(
                    "Cannot migrate chunk {} on disk {} yet: {}",
                    replica.asStoredReplica().getChunkId(),
                    store.attachedDisk.disk().getName(),
                    error.toString());
        }
        task.retryNanoTime = loop.getNanoTime() + RETRY_NANOS;
        if (error instanceof DamagedReplicaException) {
            task.firstReadErrorNanoTime = requireNonNullElse(task.firstReadErrorNanoTime, loop.getNanoTime());
            store.reportDamage(replica.asStoredReplica(), error);
        }
    }
}
