package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.CallMonitor;
import io.leasefs.chunkserver.disk.DirectoryLock;
import io.leasefs.chunkserver.disk.DiskScheduler;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.PendingOperations;
import io.leasefs.chunkserver.disk.RevocableDisk;
import io.leasefs.chunkserver.disk.WriteMonitor;
import io.leasefs.chunkserver.store.DiskReserve;
import io.leasefs.chunkserver.store.JournalStatus;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.journal.JournalDevice;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.disk.InodeCounts;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period of a disk's service: its store, its free space, its health and its copy of the server's state.
 *
 * <p>An I/O error fails only the replica that it hit. The volume fails when its state file disappears, when it cannot
 * be rewritten in {@link #MAX_FAILED_CHECK_COUNT} consecutive checks, or when its writes, or one call of any kind, hang for {@link #MAX_STALL}. A
 * failed volume stays failed; a {@link VolumeRestorer} replaces it.
 */
public final class Volume {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(Volume.class);
    private static final String STATE_PATH = "state";
    private static final long MIN_DELETE_RETRY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_DELETE_RETRY_NANOS = Duration.ofHours(1).toNanos();
    private static final int MAX_FAILED_CHECK_COUNT = 10;
    private static final Duration MAX_STALL = Duration.ofSeconds(60);

    /** A shorter stall is waited out, because the reserved chunks that writers would lose need a leader to be replaced. */
    private static final Duration MAX_WRITER_STALL = Duration.ofSeconds(5);

    /** A disk without a write for this long gets a sync, so that a hang is noticed on an idle server too. */
    private static final long MAX_IDLE_NANOS = Duration.ofMillis(750).toNanos();

    private static final int EARLY_CHECK_DIVISOR = 16;

    /** What a check does to the state file. */
    private enum CheckType {
        OPEN,
        SYNC,
        WRITE_POSITION,
        WRITE_STATE
    }

    /** The bytes and files that the journal's backlog needs do not count as free. The spare space for it does. */
    private record Space(long capacityBytes, long freeBytes, InodeCounts inodes) {
        /** Returns the share of the capacity that equals the share of free inodes after {@code fileCount} more files. */
        long convertInodesToBytes(long fileCount) {
            return (long) ((double) (inodes.availableCount() - fileCount) / inodes.totalCount() * capacityBytes);
        }
    }

    private final EventLoop loop;
    private final AttachedDisk device;
    private final ReplicaStores stores;
    private final JournalOptions journalOptions;
    private final Consumer<Volume> changeListener;
    private final Runnable healthListener;
    private final CallMonitor calls = new CallMonitor();
    private final PendingOperations pendingOperations = new PendingOperations();

    /** Each ends a wait for a creation or a deletion. */
    private final Set<Runnable> stallHandlers = new LinkedHashSet<>();

    private final RevocableDisk revocableDisk;
    private final DiskScheduler scheduler;
    private final WriteMonitor monitor;
    private final AttachedDisk attachedDisk;
    private final Executor measuredExecutor;
    private final CompletableFuture<Void> firstCheck = new CompletableFuture<>();
    private volatile @Nullable ReplicaStore store;
    private @Nullable ServerState requestedState;
    private @Nullable ServerState durableState;
    private Space space = new Space(0, 0, InodeCounts.UNLIMITED);
    private JournalStatus journalStatus = JournalStatus.NONE;
    private long chargedBytes;

    /** The replicas that were created since the last check started. */
    private long chargedFileCount;

    private long lastWriteNanos;
    private BiConsumer<StoredReplica, IOException> damageListener = (_, _) -> {};
    private boolean isLoading;
    private boolean isChecking;
    private boolean needsWriteCheck;
    private int failedCheckCount;
    private long outageStartNanos;
    private boolean isFailed;

    /**
     * Creates a volume that is not loaded.
     *
     * @param changeListener runs when the durable state changes and when the volume fails
     * @param healthListener runs when the disk becomes, or ceases to be, slow or hung
     */
    Volume(
            EventLoop loop,
            AttachedDisk device,
            ReplicaStores stores,
            Consumer<Volume> changeListener,
            Runnable healthListener) {
        this.loop = loop;
        this.device = device;
        this.stores = stores;
        this.journalOptions = stores.journalDirectory().createOptions(device);
        this.changeListener = changeListener;
        this.healthListener = healthListener;
        this.revocableDisk = new RevocableDisk(device.disk(), calls);
        this.scheduler = new DiskScheduler(device, loop::getNanoTime);
        this.monitor = new WriteMonitor(loop, this::handleHealthChange);
        AttachedDisk scheduledDisk = scheduler.attachDisk(revocableDisk);
        this.measuredExecutor = monitor.measureWrites(scheduledDisk.writeExecutor());
        Executor writeExecutor = task -> {
            lastWriteNanos = loop.getNanoTime();
            // Loading is one long task, and says nothing about the disk's speed.
            (isLoading ? scheduledDisk.writeExecutor() : measuredExecutor).execute(task);
        };
        this.attachedDisk = new AttachedDisk(
                revocableDisk,
                pendingOperations.trackTasks(writeExecutor),
                pendingOperations.trackTasks(scheduledDisk.readExecutor()),
                pendingOperations.trackTasks(scheduledDisk.backgroundExecutor()),
                pendingOperations.trackTasks(scheduledDisk.destageExecutor()),
                scheduledDisk.writeAnnouncer());
    }

    /** Any thread may call it. */
    public AttachedDisk getAttachedDisk() {
        return attachedDisk;
    }

    /** Any thread may call it. */
    public DiskScheduler getScheduler() {
        return scheduler;
    }

    public WriteMonitor getMonitor() {
        return monitor;
    }

    /** Valid once the volume is loaded. Any thread may call it. */
    public ReplicaStore getStore() {
        return Objects.requireNonNull(store, "the volume is not loaded");
    }

    /** Any thread may call it. */
    public boolean holdsReplica(StoredReplica replica) {
        ReplicaStore loadedStore = store;
        return loadedStore != null && loadedStore.holdsReplica(replica);
    }

    /** Makes {@code result}, which completes on {@code resultLoop}, fail when this volume does. Any thread may call it. */
    public void failOnOutage(EventLoop resultLoop, CompletableFuture<?> result) {
        pendingOperations.trackResult(resultLoop, result);
    }

    /** Creates an empty replica, or fails if writers leave the disk first. Such a replica is deleted once it exists. */
    public CompletableFuture<UnsealedReplica> createReplica(ReplicaHeader header) {
        chargedFileCount++;
        var result = new CompletableFuture<UnsealedReplica>();
        addStallHandler(result, () -> result.completeExceptionally(new IOException("disk " + getName() + " is hung")));
        DiskTasks.handleResult(
                loop,
                getStore().createReplica(header),
                replica -> {
                    if (!result.complete(replica)) {
                        DiskTasks.handleCompletion(loop, deleteReplica(replica), () -> {});
                    }
                },
                result::completeExceptionally);
        return result;
    }

    /** Only a lock that another server holds is an error. After any other, reading the state shows whether the disk works. */
    CompletableFuture<ServerState> lockAndReadState() {
        return DiskTasks.submitTask(attachedDisk.writeExecutor(), loop, () -> {
            try {
                device.disk().lockDirectory();
            } catch (DirectoryLock.HeldException e) {
                throw e;
            } catch (IOException e) {
                LOG.warn("Cannot lock data directory {}: {}", getName(), e.toString());
            }
            return StateFile.readState(attachedDisk.disk());
        });
    }

    /** Includes the calls to the journal device, because a load calls only that while it replays an external journal. */
    long getFinishedCallCount() {
        JournalDevice journalDevice = journalOptions.device();
        return calls.getFinishedCallCount() + (journalDevice == null ? 0 : journalDevice.getFinishedCallCount());
    }

    /** Runs once per {@link #CHECK_INTERVAL}. A hung read blocks a fence, although the writes may succeed. */
    void checkRunningCalls() {
        if (calls.countTick() > MAX_STALL.dividedBy(CHECK_INTERVAL)) {
            markFailed(new IOException("an operation has not returned for " + MAX_STALL.toSeconds() + " s"));
        }
    }

    /** Returns whether writers should continue on another disk. */
    boolean isStalled() {
        return !isFailed && monitor.getStallNanos() >= MAX_WRITER_STALL.toNanos();
    }

    /** Ends the waits for creations and deletions, which would keep their chunks from being created on another disk. */
    void endStalledWaits() {
        List.copyOf(stallHandlers).forEach(Runnable::run);
    }

    private void addStallHandler(CompletableFuture<?> result, Runnable handler) {
        stallHandlers.add(handler);
        result.whenComplete((_, _) -> stallHandlers.remove(handler));
    }

    /** Writes {@code state}, which shows that the disk works. The result fails if the volume does. */
    CompletableFuture<Void> storeFirstState(ServerState state) {
        storeState(state);
        return firstCheck;
    }

    /** Sets what runs when the store's background work cannot read a replica. Precedes the load. */
    void setDamageListener(BiConsumer<StoredReplica, IOException> listener) {
        damageListener = listener;
    }

    /** Returns the inventory. If that fails, the volume has failed too. */
    CompletableFuture<List<StoredReplica>> loadReplicas() {
        isLoading = true;
        return stores.openStore(attachedDisk, journalOptions)
                .thenCompose(openedStore -> {
                    store = openedStore;
                    openedStore.setReloadListener(this::markFailed);
                    openedStore.setDamageListener(damageListener);
                    return openedStore.loadReplicas();
                })
                .thenCompose(replicas -> isFailed
                        ? CompletableFuture.failedFuture(
                                new IOException("disk " + getName() + " failed while it was loaded"))
                        : CompletableFuture.completedFuture(replicas))
                .whenComplete((_, error) -> {
                    isLoading = false;
                    if (error != null) {
                        markFailed(DiskTasks.unwrapIoException(error));
                    } else {
                        updateJournalStatus();
                    }
                });
    }

    /** Waits for the running tasks of this failed volume, and then closes its files and releases the disk's lock. */
    CompletableFuture<Void> releaseDisk() {
        JournalDevice journalDevice = journalOptions.device();
        if (isChecking || isLoading || !scheduler.isIdle() || (journalDevice != null && !journalDevice.isIdle())) {
            var timer = new CompletableFuture<Void>();
            loop.schedule(CHECK_INTERVAL.toNanos(), () -> timer.complete(null));
            return timer.thenCompose(_ -> releaseDisk());
        }
        if (store != null) {
            store.stopMaintenance();
        }
        return DiskTasks.submitAction(device.writeExecutor(), loop, () -> {
            revocableDisk.closeOpenFiles();
            if (journalDevice != null) {
                journalDevice.closeOpenFiles();
            }
            device.disk().unlockDirectory();
        });
    }

    public String getName() {
        return attachedDisk.disk().getName();
    }

    public boolean isFailed() {
        return isFailed;
    }

    /** Returns the space that packets may use. The rest is the {@link DiskReserve}. A disk is as full as its blocks or its inodes are. */
    public long getAvailableBytes() {
        long reserveBytes = DiskReserve.computeReserveBytes(space.capacityBytes());
        long freeBytes = Math.min(space.freeBytes() - chargedBytes, space.convertInodesToBytes(chargedFileCount));
        return Math.max(0, freeBytes - reserveBytes);
    }

    /** Accounts for a write until the next check measures it. Returns false if the write would use the reserve. */
    public boolean chargeBytes(long byteCount) {
        if (getAvailableBytes() < byteCount) {
            return false;
        }
        chargedBytes += byteCount;
        // Other servers on this file system use the same free space, and together they must not use the reserve.
        if (chargedBytes > getAvailableBytes() / EARLY_CHECK_DIVISOR && failedCheckCount == 0) {
            startCheck();
        }
        return true;
    }

    /**
     * Deletes a replica of this volume, and completes after the first attempt, or when writers leave the disk. If the attempt fails, it tries again in the
     * background, because a short outage of the disk would otherwise leak the space until the next load. Never fails.
     */
    public CompletableFuture<Void> deleteReplica(StoredReplica replica) {
        var result = new CompletableFuture<Void>();
        addStallHandler(result, () -> result.complete(null));
        DiskTasks.handleCompletion(loop, deleteReplica(replica, MIN_DELETE_RETRY_NANOS), () -> result.complete(null));
        return result;
    }

    private CompletableFuture<Void> deleteReplica(StoredReplica replica, long retryNanos) {
        return replica.deleteReplica().exceptionally(error -> {
            IOException cause = DiskTasks.unwrapIoException(error);
            LOG.warn("Cannot delete chunk {} on disk {}: {}", replica.getChunkId(), getName(), cause.toString());
            reportError(cause);
            if (!isFailed) {
                long nextRetryNanos = Math.min(2 * retryNanos, MAX_DELETE_RETRY_NANOS);
                loop.schedule(
                        retryNanos,
                        () -> DiskTasks.handleCompletion(loop, deleteReplica(replica, nextRetryNanos), () -> {}));
            }
            return null;
        });
    }

    /** Makes the next check write to the disk, unless {@code error} only says that the disk is full. */
    public void reportError(IOException error) {
        needsWriteCheck |= !(error instanceof DiskFullException);
    }

    boolean isHealthy() {
        return !isFailed && failedCheckCount == 0;
    }

    /** Returns the time since the volume ceased to be healthy. Valid while it is not. */
    long getOutageNanos() {
        return loop.getNanoTime() - outageStartNanos;
    }

    private void recordOutageStart() {
        if (isHealthy()) {
            outageStartNanos = loop.getNanoTime();
        }
    }

    long getCapacityBytes() {
        return space.capacityBytes();
    }

    long getUsedBytes() {
        return space.capacityBytes() - space.freeBytes();
    }

    @Nullable
    ServerState getDurableState() {
        return durableState;
    }

    /** Writes {@code state} in the background, and repeats that until it succeeds or the disk fails. */
    void storeState(ServerState state) {
        requestedState = state;
        startCheck();
    }

    /** Takes the disk out of service, and fails everything that waits for it. */
    public void markFailed(IOException cause) {
        if (!isFailed) {
            LOG.error("Disk {} is out of service: {}", getName(), cause.toString());
            recordOutageStart();
            isFailed = true;
            revocableDisk.revokeAccess();
            var outage = new IOException("disk " + getName() + " is out of service", cause);
            pendingOperations.abortOperations(outage);
            if (journalOptions.device() != null) {
                journalOptions.device().revokeAccess(outage);
            }
            if (store != null) {
                store.stopMaintenance();
            }
            changeListener.accept(this);
            firstCheck.completeExceptionally(cause);
        }
    }

    void startCheck() {
        ServerState state = requestedState;
        if (monitor.getStallNanos() >= MAX_STALL.toNanos()) {
            markFailed(new IOException("no write has completed for " + MAX_STALL.toSeconds() + " s"));
        }
        if (isChecking || isFailed || state == null) {
            return;
        }
        isChecking = true;
        long idleNanos = loop.getNanoTime() - lastWriteNanos;
        boolean isIdle = idleNanos >= (monitor.isSlow() ? CHECK_INTERVAL.toNanos() / 2 : MAX_IDLE_NANOS);
        // Writers have left a slow disk, so only a check that writes can show that it has recovered.
        CheckType type;
        if (needsWriteCheck || durableState == null || !state.acceptedTerm().equals(durableState.acceptedTerm())) {
            type = CheckType.WRITE_STATE;
        } else if (!state.equals(durableState) || (isIdle && monitor.isSlow())) {
            type = CheckType.WRITE_POSITION;
        } else {
            type = isIdle ? CheckType.SYNC : CheckType.OPEN;
        }
        needsWriteCheck = false;
        // Beside other work, each of the check's operations waits for its turn, so its duration means little.
        Executor executor =
                isIdle ? monitor.measureWrites(device.writeExecutor()) : monitor.watchChecks(device.writeExecutor());
        lastWriteNanos = isIdle ? loop.getNanoTime() : lastWriteNanos;
        long measuredBytes = chargedBytes;
        long measuredFileCount = chargedFileCount;
        JournalStatus journal = updateJournalStatus();
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitTask(executor, loop, () -> checkDisk(state, type, journal)),
                newSpace -> {
                    chargedBytes -= measuredBytes;
                    chargedFileCount -= measuredFileCount;
                    completeCheck(state, newSpace);
                },
                this::failCheck);
    }

    /** Returns the result of the last {@link #updateJournalStatus}. */
    JournalStatus getJournalStatus() {
        return journalStatus;
    }

    /** A flush waits only for the journal, so a disk also counts as slow while its journal is slow or nearly full. */
    private JournalStatus updateJournalStatus() {
        ReplicaStore loadedStore = store;
        if (loadedStore != null && !isLoading) {
            journalStatus = loadedStore.describeJournal();
            monitor.setJournalDelayNanos(journalStatus.delayNanos());
        }
        return journalStatus;
    }

    private Space checkDisk(ServerState state, CheckType type, JournalStatus journal) throws IOException {
        Disk disk = attachedDisk.disk();
        device.disk().checkDevice(STATE_PATH, type == CheckType.SYNC);
        if (type == CheckType.WRITE_POSITION) {
            StateFile.writePosition(disk, state);
        } else if (type == CheckType.WRITE_STATE) {
            if (StateFile.readState(disk).storageId() != state.storageId()) {
                throw new IOException("the disk now has another storage id");
            }
            StateFile.writeState(disk, state);
        }
        long freeBytes = disk.getAvailableBytes() + disk.resizeSpareSpace(0);
        InodeCounts inodes = disk.countInodes();
        return new Space(
                disk.getCapacityBytes(),
                Math.max(0, freeBytes - journal.backlogBytes()),
                new InodeCounts(inodes.totalCount(), inodes.availableCount() - journal.pendingFileCount()));
    }

    private void completeCheck(ServerState state, Space newSpace) {
        isChecking = false;
        failedCheckCount = 0;
        space = newSpace;
        if (!state.equals(requestedState)) {
            startCheck();
        }
        if (!isFailed && !state.equals(durableState)) {
            durableState = state;
            changeListener.accept(this);
            firstCheck.complete(null);
        }
    }

    private void handleHealthChange() {
        scheduler.setWritesHung(monitor.isHung());
        if (!isFailed) {
            LOG.info("Disk {} is {}", getName(), monitor.isHung() ? "hung" : monitor.isSlow() ? "slow" : "fast again");
            healthListener.run();
        }
    }

    private void failCheck(IOException error) {
        isChecking = false;
        needsWriteCheck = true;
        recordOutageStart();
        if (error instanceof NoSuchFileException
                || (!(error instanceof ResourceLimitException) && ++failedCheckCount >= MAX_FAILED_CHECK_COUNT)) {
            markFailed(error);
        } else if (!firstCheck.isDone()) {
            loop.schedule(CHECK_INTERVAL.toNanos(), this::startCheck);
        }
    }
}
