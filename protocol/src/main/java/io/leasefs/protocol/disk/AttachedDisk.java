package io.leasefs.protocol.disk;

import java.util.concurrent.Executor;

/**
 * A disk with the executors on which all its blocking operations run. An executor may run tasks in any order,
 * concurrently or one at a time, and never runs one inline. No task waits for another.
 *
 * @param writeExecutor runs the tasks that a flush or a lease recovery waits for
 * @param readExecutor runs readers' requests
 * @param backgroundExecutor runs seals, deletions, copies and scrubbing
 */
public record AttachedDisk(Disk disk, Executor writeExecutor, Executor readExecutor, Executor backgroundExecutor) {
    /** Uses one executor for all tasks. */
    public AttachedDisk(Disk disk, Executor executor) {
        this(disk, executor, executor, executor);
    }
}
