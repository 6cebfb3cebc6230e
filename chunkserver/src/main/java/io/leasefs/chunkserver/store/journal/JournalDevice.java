package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.disk.CallMonitor;
import io.leasefs.chunkserver.disk.PendingOperations;
import io.leasefs.chunkserver.disk.RevocableDisk;
import io.leasefs.protocol.disk.AttachedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One volume's access to {@code journal.directory}. While the device hangs, all its tasks fail at once, so that nothing waits for it.
 * Confined to the volume's loop, but any thread may submit a task.
 */
public final class JournalDevice {
    private static final Duration MAX_STALL = Duration.ofSeconds(3);

    private final CallMonitor calls = new CallMonitor();
    private final RevocableDisk disk;
    private final AttachedDisk attachedDisk;
    private final AtomicInteger taskCount = new AtomicInteger();
    private final AtomicInteger writeTaskCount = new AtomicInteger();
    private volatile PendingOperations pendingOperations = new PendingOperations();
    private long finishedCallCount;
    private int silentCheckCount;
    private boolean isHung;
    private boolean isRevoked;

    /** @param device has threads that no other volume uses, because a read task may also wait for the data disk */
    public JournalDevice(AttachedDisk device) {
        disk = new RevocableDisk(device.disk(), calls);
        Executor writeExecutor = trackTasks(countTasks(device.writeExecutor(), writeTaskCount));
        attachedDisk = new AttachedDisk(disk, writeExecutor, trackTasks(device.readExecutor()), writeExecutor);
    }

    /** Fails the pending tasks and all later calls. */
    public void revokeAccess(IOException cause) {
        isRevoked = true;
        disk.revokeAccess();
        pendingOperations.abortOperations(cause);
    }

    public long getFinishedCallCount() {
        return calls.getFinishedCallCount();
    }

    public boolean isIdle() {
        return taskCount.get() == 0;
    }

    /** Follows {@link #revokeAccess}, once the device {@link #isIdle}. Blocks. */
    public void closeOpenFiles() {
        disk.closeOpenFiles();
    }

    AttachedDisk getAttachedDisk() {
        return attachedDisk;
    }

    /** Runs once per {@code interval}. It counts its own runs, so that a pause of the process is not taken for a hang. */
    void checkProgress(Duration interval) {
        boolean isSilent = writeTaskCount.get() > 0 && calls.getFinishedCallCount() == finishedCallCount;
        finishedCallCount = calls.getFinishedCallCount();
        silentCheckCount = isSilent ? silentCheckCount + 1 : 0;
        boolean wasHung = isHung;
        isHung = Math.max(silentCheckCount, calls.countTick()) > MAX_STALL.dividedBy(interval);
        if (isHung && !wasHung) {
            pendingOperations.abortOperations(new IOException(
                    "journal directory %s has not answered for %d s".formatted(disk.getName(), MAX_STALL.toSeconds())));
        } else if (wasHung && !isHung && !isRevoked) {
            pendingOperations = new PendingOperations();
        }
    }

    private Executor trackTasks(Executor executor) {
        Executor countingExecutor = countTasks(executor, taskCount);
        return task -> pendingOperations.trackTasks(countingExecutor).execute(task);
    }

    private static Executor countTasks(Executor executor, AtomicInteger count) {
        return task -> {
            count.incrementAndGet();
            executor.execute(() -> {
                task.run();
                count.decrementAndGet();
            });
        };
    }
}
