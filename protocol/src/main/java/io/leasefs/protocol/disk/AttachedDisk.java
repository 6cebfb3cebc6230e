package io.leasefs.protocol.disk;

import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * A disk with the executors on which all its blocking operations run. An executor may run tasks in any order,
 * concurrently or one at a time, and never runs one inline. No task waits for another.
 *
 * @param writeExecutor runs the tasks that a flush or a lease recovery waits for
 * @param readExecutor runs readers' requests
 * @param backgroundExecutor runs deletions, bulk writes, copies and scrubbing
 * @param destageExecutor runs the tasks that free space in a journal
 * @param writeAnnouncer states that a flush waits for a write task that is not submitted yet, so that no other task starts before it.
 *     The caller runs the result after the submission, or when none follows.
 */
public record AttachedDisk(
        Disk disk,
        Executor writeExecutor,
        Executor readExecutor,
        Executor backgroundExecutor,
        Executor destageExecutor,
        Supplier<Runnable> writeAnnouncer) {
    /** Destages on the background executor. */
    public AttachedDisk(Disk disk, Executor writeExecutor, Executor readExecutor, Executor backgroundExecutor) {
        this(disk, writeExecutor, readExecutor, backgroundExecutor, backgroundExecutor, () -> () -> {});
    }

    /** Uses one executor for all tasks. */
    public AttachedDisk(Disk disk, Executor executor) {
        this(disk, executor, executor, executor);
    }

    public AttachedDisk withDisk(Disk otherDisk) {
        return new AttachedDisk(
                otherDisk, writeExecutor, readExecutor, backgroundExecutor, destageExecutor, writeAnnouncer);
    }
}
