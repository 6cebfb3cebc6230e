package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.CompletableFuture;

/**
 * The parts of a loaded {@link LogReplicaStore} that its replicas and its background work share.
 *
 * @param writeBehindSerialNumbers the replicas whose dedicated files {@link WriteBehind} owns; once they are sealed,
 *     nothing else moves them
 */
record OpenLog(
        EventLoop loop,
        AttachedDisk attachedDisk,
        BatchFormat format,
        Catalog catalog,
        LogReader reader,
        LogWriter writer,
        IndexCommitter indexCommitter,
        LongSet writeBehindSerialNumbers) {
    /**
     * Runs {@code task} on the disk's background executor, and completes the result on the loop. Only the store's own
     * maintenance waits for it, and keeps its buffers and files while the disk hangs.
     */
    <T> CompletableFuture<T> runInBackground(DiskTasks.Task<T> task) {
        return DiskTasks.submitUnabortableTask(attachedDisk.backgroundExecutor(), loop, task);
    }

    /** Does what {@link #runInBackground} does, for a task without a result. */
    CompletableFuture<Void> runActionInBackground(DiskTasks.Action action) {
        return runInBackground(() -> {
                    action.run();
                    return true;
                })
                .thenAccept(_ -> {});
    }
}
