package io.leasefs.testkit;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.InodeCounts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A device with a file system and a page cache, and the faults that it can suffer. It outlives the processes that
 * {@linkplain #attachDisk attach} it. A task's latency elapses before the task runs, so tasks never overlap.
 */
public final class SimulatedDisk {
    private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

    /** A call that changes the disk. */
    public record Operation(Type type, String path) {
        /** The method of {@link Disk} or its files. */
        public enum Type {
            CREATE,
            WRITE,
            TRUNCATE,
            SYNC_FILE,
            RENAME,
            DELETE,
            SYNC_DIRECTORY
        }
    }

    /** A copy of a disk's content. */
    public static final class Snapshot {
        private final SimulatedDirectory root;

        private Snapshot(SimulatedDirectory root) {
            this.root = root;
        }
    }

    private final Scheduler scheduler;
    private final String name;
    private SimulatedDirectory root = new SimulatedDirectory();
    private long capacityBytes = DEFAULT_CAPACITY_BYTES;
    private long usedBytes;
    private long spareBytes;
    private long minLatencyNanos = 50_000;
    private long maxLatencyNanos = 2_000_000;
    private long serviceNanos;
    private double nanosPerWrittenByte;
    private long busyEndNanos;
    private long stallEndNanos;
    private int failingSyncCount;
    private boolean hasJournal = true;
    private boolean isFull;
    private boolean isFailed;
    private int mountCount;
    private int openHandleCount;
    private boolean isReadOnly;
    private long inodeCount;
    private Predicate<String> isUnwritable = _ -> false;
    private Function<String, @Nullable IOException> openFault = _ -> null;
    private Consumer<Operation> operationObserver = _ -> {};

    public SimulatedDisk(Scheduler scheduler, String name) {
        this.scheduler = scheduler;
        this.name = name;
    }

    public String getName() {
        return name;
    }

    /** Gives {@code process} access until it ends. If it ends by a power loss, unsynced changes may be lost. */
    public AttachedDisk attachDisk(SimulatedProcess process) {
        process.addTerminationListener(() -> {
            if (!process.getHost().isPowered()) {
                losePower();
            }
        });
        return new AttachedDisk(
                new MountedDisk(this, process),
                task -> process.scheduleTask(serviceNanos > 0 ? occupyDevice(serviceNanos) : drawLatencyNanos(), () -> {
                    runAfterStall(process, task);
                }));
    }

    /** Returns blocking access that belongs to no process, for formatting and inspection. */
    public Disk mountDisk() {
        return new MountedDisk(this, null);
    }

    /** Drops the page cache, and keeps a random part of the unsynced changes. */
    public void losePower() {
        root.losePower(scheduler.getRandom());
        if (!hasJournal) {
            root.removeUnsyncedFiles();
        }
        recountUsedBytes();
    }

    /** Makes a power loss remove every file that was never synced, because a directory sync does not write its inode. */
    public void disableJournal() {
        hasJournal = false;
    }

    public void setLatency(Duration minimum, Duration maximum) {
        minLatencyNanos = minimum.toNanos();
        maxLatencyNanos = maximum.toNanos();
    }

    /** Makes the device serve one task at a time, each in {@code serviceTime}, as a hard disk does. It replaces the latency. */
    public void setServiceTime(Duration serviceTime) {
        serviceNanos = serviceTime.toNanos();
    }

    /** Makes each write of a task block it, and occupy the device, for the time of a transfer at {@code bytesPerSecond}. */
    public void setWriteRate(double bytesPerSecond) {
        nanosPerWrittenByte = 1e9 / bytesPerSecond;
    }

    void chargeWrite(int byteCount) {
        if (nanosPerWrittenByte > 0) {
            scheduler.extendEvent(occupyDevice((long) (byteCount * nanosPerWrittenByte)));
        }
    }

    /** Queues an operation of {@code durationNanos} at the device, and returns the time until it has ended. */
    public long occupyDevice(long durationNanos) {
        busyEndNanos = Math.max(busyEndNanos, scheduler.getNanoTime()) + durationNanos;
        return busyEndNanos - scheduler.getNanoTime();
    }

    /** Starts no task for {@code duration}. A duration of zero ends a stall. */
    public void stallFor(Duration duration) {
        scheduler.writeTrace("FAULT stall disk %s for %s", name, duration);
        stallEndNanos = scheduler.getNanoTime() + duration.toNanos();
    }

    /** Fails the next {@code count} file syncs. Each loses dirty pages, which a later sync does not write. */
    public void failNextSyncs(int count) {
        scheduler.writeTrace("FAULT the next %d syncs of disk %s fail", count, name);
        failingSyncCount = count;
    }

    /** Also releases the spare space, which was sized for another capacity. */
    public void setCapacityBytes(long capacityBytes) {
        spareBytes = 0;
        this.capacityBytes = capacityBytes;
    }

    /** Sets the capacity so that {@code freeBytes} remain, which includes the reserve of the chunk server. */
    public void limitFreeBytes(long freeBytes) {
        setCapacityBytes(Math.max(1, usedBytes + freeBytes));
    }

    /** Takes all free space, as another program would. Space that is released later stays free. */
    public void consumeFreeSpace() {
        capacityBytes = Math.max(1, usedBytes + spareBytes);
    }

    public void resetCapacity() {
        capacityBytes = DEFAULT_CAPACITY_BYTES;
    }

    /** While {@code isFull}, no file can be created or grow, whatever is deleted. */
    public void setFull(boolean isFull) {
        scheduler.writeTrace("FAULT disk %s: isFull = %s", name, isFull);
        this.isFull = isFull;
    }

    /** While {@code isFailed}, every operation throws. */
    public void setFailed(boolean isFailed) {
        scheduler.writeTrace("FAULT disk %s: isFailed = %s", name, isFailed);
        this.isFailed = isFailed;
    }

    /** Makes opening a file throw what {@code fault} returns for its path, unless that is null. */
    public void setOpenFault(Function<String, @Nullable IOException> fault) {
        openFault = fault;
    }

    /** Fails every write to the files whose paths match {@code isUnwritable}. */
    public void setUnwritablePaths(Predicate<String> isUnwritable) {
        this.isUnwritable = isUnwritable;
    }

    /** Refuses to open existing files for writing. */
    public void setReadOnly(boolean newIsReadOnly) {
        isReadOnly = newIsReadOnly;
    }

    /** Returns the handles that were never closed, including those of ended processes. Each would prevent an unmount. */
    public int getOpenHandleCount() {
        return openHandleCount;
    }

    /** Loses power and works again, as a device that is mounted anew. The handles that were open fail from now on. */
    public void remountDisk() {
        scheduler.writeTrace("FAULT remount disk %s", name);
        losePower();
        mountCount++;
        isFailed = false;
    }

    /** Limits the number of files to {@code inodeCount}, or to none if it is 0. */
    public void setInodeCount(long inodeCount) {
        this.inodeCount = inodeCount;
    }

    /** Ends a stall, a full state and pending sync failures. */
    public void clearTransientFaults() {
        stallEndNanos = 0;
        failingSyncCount = 0;
        isFull = false;
    }

    /** Replaces the disk with a blank, working one. A live process keeps its open files, as after a deletion. */
    public void wipeDisk() {
        scheduler.writeTrace("FAULT wipe disk %s", name);
        root = new SimulatedDirectory();
        isFailed = false;
        usedBytes = 0;
        spareBytes = 0;
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(root.copyTree());
    }

    /** Rolls the disk back. Its process must not be alive. */
    public void restoreSnapshot(Snapshot snapshot) {
        scheduler.writeTrace("FAULT roll back disk %s", name);
        root = snapshot.root.copyTree();
        recountUsedBytes();
    }

    /** Returns the size of every file by path, in ascending order. */
    public Map<String, Integer> listFileSizes() {
        var sizes = new TreeMap<String, Integer>();
        root.visitFiles("", (path, file) -> sizes.put(path, file.getSize()));
        return sizes;
    }

    /** Returns what the page cache shows of the file at {@code path}, also on a failed disk. */
    public byte[] readFile(String path) {
        SimulatedFile file = getFile(path);
        var bytes = new byte[file.getSize()];
        file.readBytes(ByteBuffer.wrap(bytes), 0);
        return bytes;
    }

    /** Flips a random bit of the byte at {@code position}, on the device and in the page cache. */
    public void flipBit(String path, int position) {
        scheduler.writeTrace("FAULT bit rot on disk %s in %s at %d", name, path, position);
        getFile(path).flipBit(position, scheduler.getRandom().nextInt(8));
    }

    /** Fails every read of the 512-byte sector that contains {@code position}, until it is written again. */
    public void makeSectorUnreadable(String path, int position) {
        scheduler.writeTrace("FAULT unreadable sector on disk %s in %s at %d", name, path, position);
        getFile(path).makeSectorUnreadable(position);
    }

    /** Calls {@code observer} before each change. If it ends the process, the change does not happen. */
    public void observeOperations(Consumer<Operation> observer) {
        operationObserver = operationObserver.andThen(observer);
    }

    SimulatedDirectory getRoot() {
        return root;
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    long getAvailableBytes() {
        return isFull ? 0 : Math.max(0, capacityBytes - usedBytes - spareBytes);
    }

    long resizeSpareSpace(long deltaBytes) {
        spareBytes += Math.clamp(deltaBytes, -spareBytes, getAvailableBytes());
        return spareBytes;
    }

    void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
    }

    public boolean needsReplacement() {
        return isFailed || root.listNames().isEmpty();
    }

    void addOpenHandles(int count) {
        openHandleCount += count;
    }

    boolean isReadOnly() {
        return isReadOnly;
    }

    int getMountCount() {
        return mountCount;
    }

    boolean isUnwritable(String path) {
        return isUnwritable.test(path);
    }

    InodeCounts countInodes() {
        return inodeCount == 0
                ? InodeCounts.UNLIMITED
                : new InodeCounts(
                        inodeCount, Math.max(0, inodeCount - listFileSizes().size()));
    }

    boolean isFailed() {
        return isFailed;
    }

    void checkOpenFault(String path) throws IOException {
        IOException error = openFault.apply(path);
        if (error != null) {
            throw error;
        }
    }

    void notifyOperation(Operation.Type type, String path) {
        if (scheduler.isTracing()) {
            scheduler.writeTrace("DISK %s %s %s", name, type, path);
        }
        operationObserver.accept(new Operation(type, path));
    }

    void syncFile(SimulatedFile file, String path) throws IOException {
        if (failingSyncCount == 0) {
            file.sync();
            return;
        }
        failingSyncCount--;
        scheduler.writeTrace("FAULT sync of %s on disk %s fails", path, name);
        file.failSync(scheduler.getRandom());
        throw new IOException("fsync of " + path + " failed on disk " + name);
    }

    private SimulatedFile getFile(String path) {
        var files = new TreeMap<String, SimulatedFile>();
        root.visitFiles("", files::put);
        SimulatedFile file = files.get(path);
        checkArgument(file != null, "disk %s has no file %s", name, path);
        return file;
    }

    private long drawLatencyNanos() {
        return scheduler.drawLogUniform(minLatencyNanos, maxLatencyNanos);
    }

    private void runAfterStall(SimulatedProcess process, Runnable task) {
        long remainingNanos = stallEndNanos - scheduler.getNanoTime();
        if (remainingNanos > 0) {
            process.scheduleTask(
                    Math.min(remainingNanos, 250_000_000) + drawLatencyNanos(), () -> runAfterStall(process, task));
        } else {
            task.run();
        }
    }

    private void recountUsedBytes() {
        usedBytes = 0;
        root.visitFiles("", (_, file) -> usedBytes += file.getSize());
    }
}
