package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One disk in use: its store, its free space, its health and its copy of the server's state.
 *
 * <p>An I/O error fails only the replica that it hit. The disk fails, until the next start, when its state file
 * disappears or cannot be read and rewritten in {@link #MAX_FAILED_CHECK_COUNT} consecutive checks.
 */
public final class Volume {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(Volume.class);
    private static final int MAX_FAILED_CHECK_COUNT = 10;
    private static final long MAX_RESERVE_BYTES = 1L << 30;
    private static final int RESERVE_DIVISOR = 20;
    private static final int EARLY_CHECK_DIVISOR = 16;

    private record Space(long capacityBytes, long freeBytes) {}

    private final EventLoop loop;
    private final AttachedDisk attachedDisk;
    private final Consumer<Volume> changeListener;
    private volatile @Nullable ReplicaStore store;
    private @Nullable ServerState requestedState;
    private @Nullable ServerState durableState;
    private Space space = new Space(0, 0);
    private long chargedBytes;
    private boolean isChecking;
    private boolean needsWriteCheck;
    private int failedCheckCount;
    private boolean isFailed;

    /** @param changeListener runs when the durable state changes and when the disk fails */
    Volume(EventLoop loop, AttachedDisk attachedDisk, Consumer<Volume> changeListener) {
        this.loop = loop;
        this.attachedDisk = attachedDisk;
        this.changeListener = changeListener;
    }

    /** Any thread may call it. */
    public AttachedDisk getAttachedDisk() {
        return attachedDisk;
    }

    /** Valid once the volume is loaded. Any thread may call it. */
    public ReplicaStore getStore() {
        return Objects.requireNonNull(store, "the volume is not loaded");
    }

    /** Any thread may call it. */
    public boolean holdsReplica(StoredReplica replica) {
        return replica.getStore().equals(store);
    }

    CompletableFuture<List<StoredReplica>> loadReplicas(ReplicaStores stores) {
        return stores.openStore(attachedDisk).thenCompose(openedStore -> {
            store = openedStore;
            return openedStore.loadReplicas();
        });
    }

    public String getName() {
        return attachedDisk.disk().getName();
    }

    public boolean isFailed() {
        return isFailed;
    }

    /** Returns the space that packets may use. The rest is the reserve, which is for indexes and directory entries. */
    public long getAvailableBytes() {
        long reserveBytes = Math.min(space.capacityBytes() / RESERVE_DIVISOR, MAX_RESERVE_BYTES);
        return Math.max(0, space.freeBytes() - chargedBytes - reserveBytes);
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

    /** Makes the next check write to the disk, unless {@code error} only says that the disk is full. */
    public void reportError(IOException error) {
        needsWriteCheck |= !(error instanceof DiskFullException);
    }

    boolean isHealthy() {
        return !isFailed && failedCheckCount == 0;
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

    void markFailed(IOException cause) {
        LOG.error("Disk {} is out of service: {}", getName(), cause.toString());
        isFailed = true;
        changeListener.accept(this);
    }

    void startCheck() {
        ServerState state = requestedState;
        if (isChecking || isFailed || state == null) {
            return;
        }
        isChecking = true;
        boolean writesState = needsWriteCheck || !state.equals(durableState);
        needsWriteCheck = false;
        long measuredBytes = chargedBytes;
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitTask(attachedDisk.writeExecutor(), loop, () -> checkDisk(state, writesState)),
                newSpace -> {
                    chargedBytes -= measuredBytes;
                    completeCheck(state, newSpace);
                },
                this::failCheck);
    }

    private Space checkDisk(ServerState state, boolean writesState) throws IOException {
        Disk disk = attachedDisk.disk();
        if (StateFile.readState(disk).storageId() != state.storageId()) {
            throw new IOException("the disk now has another storage id");
        }
        if (writesState) {
            StateFile.writeState(disk, state);
        }
        return new Space(disk.getCapacityBytes(), disk.getAvailableBytes());
    }

    private void completeCheck(ServerState state, Space newSpace) {
        isChecking = false;
        failedCheckCount = 0;
        space = newSpace;
        if (!state.equals(requestedState)) {
            startCheck();
        }
        if (!state.equals(durableState)) {
            durableState = state;
            changeListener.accept(this);
        }
    }

    private void failCheck(IOException error) {
        isChecking = false;
        needsWriteCheck = true;
        if (isFailed || error instanceof ResourceLimitException) {
            return;
        }
        if (++failedCheckCount >= MAX_FAILED_CHECK_COUNT || error instanceof NoSuchFileException) {
            markFailed(error);
        }
    }
}
