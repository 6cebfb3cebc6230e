package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ServerUsage;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server's disks, and the state that each of them stores. Confined to the server's loop. */
public final class VolumeSet {
    /** A term on this many disks survives the loss of one. */
    private static final int TERM_COPY_COUNT = 2;

    /** The checks between two writes of a seen position that rose within one term. */
    private static final int CHECKS_PER_POSITION_WRITE = 20;

    private final EventLoop loop;
    private final ReplicaStores stores;
    private final List<Volume> volumes;
    private final List<Consumer<Volume>> changeListeners = new ArrayList<>();
    private final CompletableFuture<Void> firstCheck = new CompletableFuture<>();
    private @Nullable ServerState state;
    private long checkCount;
    private int lastVolumeIndex;

    public VolumeSet(EventLoop loop, List<AttachedDisk> disks, ReplicaStores stores) {
        this.stores = stores;
        this.loop = loop;
        this.volumes = disks.stream()
                .map(disk -> new Volume(loop, disk, this::handleChange))
                .toList();
    }

    /** Adds a listener that runs when a volume's durable state changes and when a volume fails. */
    public void addChangeListener(Consumer<Volume> listener) {
        changeListeners.add(listener);
    }

    /** Returns the replicas of all usable disks. Fails if there is no such disk, or one belongs to another server. */
    public CompletableFuture<List<StoredReplica>> loadVolumes(String clusterId) {
        List<CompletableFuture<ServerState>> reads = volumes.stream()
                .map(Volume::getAttachedDisk)
                .map(disk -> DiskTasks.submitTask(disk.writeExecutor(), loop, () -> StateFile.readState(disk.disk())))
                .toList();
        return waitForAll(reads).thenCompose(_ -> {
            try {
                mergeDiskStates(clusterId, reads);
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
            return loadInventories();
        });
    }

    public ServerState getState() {
        return Objects.requireNonNull(state, "the volumes are not loaded");
    }

    /** Raises the term and the position. A new term is written at once, a new position alone within seconds. */
    public void advanceState(LeaderTerm term, LogPosition position) {
        ServerState oldState = getState();
        ServerState newState = oldState.advanceTo(term, position);
        state = newState;
        if (!newState.acceptedTerm().equals(oldState.acceptedTerm())) {
            volumes.forEach(volume -> volume.storeState(newState));
        }
    }

    /** Returns whether the current term is durable on two disks, or on all working disks if there are fewer. */
    public boolean isTermDurable() {
        int workingCount = 0;
        int durableCount = 0;
        for (Volume volume : volumes) {
            if (!volume.isFailed()) {
                workingCount++;
                ServerState durableState = volume.getDurableState();
                if (durableState != null
                        && durableState.acceptedTerm().equals(getState().acceptedTerm())) {
                    durableCount++;
                }
            }
        }
        return durableCount >= Math.min(workingCount, TERM_COPY_COUNT);
    }

    /** Returns whether a configured disk is out of service. It may return with replicas that the server now lacks. */
    public boolean hasOfflineDisk() {
        return volumes.stream().anyMatch(Volume::isFailed);
    }

    /** Picks, in rotation, a healthy volume that has {@code requiredBytes} available. It charges nothing. */
    public Volume selectVolume(long requiredBytes) throws LeaseFsException {
        for (int attempt = 0; attempt < volumes.size(); attempt++) {
            lastVolumeIndex = (lastVolumeIndex + 1) % volumes.size();
            Volume volume = volumes.get(lastVolumeIndex);
            if (volume.isHealthy() && volume.getAvailableBytes() >= Math.max(requiredBytes, 1)) {
                return volume;
            }
        }
        throw volumes.stream().anyMatch(Volume::isHealthy)
                ? LeaseFsException.create(ErrorCode.NO_SPACE, "no disk has %d bytes available", requiredBytes)
                : LeaseFsException.create(ErrorCode.IO_ERROR, "the server has no working disk");
    }

    /** Returns the volume that holds {@code replica}. Any thread may call it. */
    public Volume getVolume(StoredReplica replica) {
        for (Volume volume : volumes) {
            if (volume.holdsReplica(replica)) {
                return volume;
            }
        }
        throw new IllegalArgumentException("the replica of chunk " + replica.getChunkId() + " is on no volume");
    }

    /** Returns a builder with the space figures and the failed disks. */
    public ServerUsage.Builder describeUsage() {
        ServerUsage.Builder usage = ServerUsage.newBuilder();
        for (Volume volume : volumes) {
            if (volume.isFailed()) {
                usage.addFailedDisks(volume.getName());
            } else if (volume.isHealthy()) {
                // A failing disk adds no capacity: it would appear full, and the leader would purge the trash.
                usage.setCapacityBytes(usage.getCapacityBytes() + volume.getCapacityBytes())
                        .setUsedBytes(usage.getUsedBytes() + volume.getUsedBytes())
                        .setAvailableBytes(usage.getAvailableBytes() + volume.getAvailableBytes());
            }
        }
        return usage;
    }

    private void mergeDiskStates(String clusterId, List<CompletableFuture<ServerState>> reads) throws IOException {
        IOException lastError = new IOException("the server has no data directory");
        for (int index = 0; index < volumes.size(); index++) {
            Volume volume = volumes.get(index);
            CompletableFuture<ServerState> read = reads.get(index);
            if (read.isCompletedExceptionally()) {
                lastError = read.exceptionNow() instanceof NoSuchFileException
                        ? new IOException("data directory " + volume.getName() + " is not formatted")
                        : DiskTasks.unwrapIoException(read.exceptionNow());
                volume.markFailed(lastError);
            } else {
                state = StorageFormatter.mergeStates(
                        clusterId, state, volume.getAttachedDisk().disk(), read.resultNow());
            }
        }
        if (state == null) {
            throw lastError;
        }
    }

    private CompletableFuture<List<StoredReplica>> loadInventories() {
        List<StoredReplica> replicas = new ArrayList<>();
        CompletableFuture<?>[] loads = volumes.stream()
                .filter(volume -> !volume.isFailed())
                .map(volume -> volume.loadReplicas(stores)
                        .thenAccept(replicas::addAll)
                        .exceptionally(error -> {
                            volume.markFailed(DiskTasks.unwrapIoException(error));
                            return null;
                        }))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(loads)
                .thenCompose(_ -> {
                    runChecks();
                    return firstCheck;
                })
                .thenCompose(_ -> {
                    replicas.removeIf(replica -> getVolume(replica).isFailed());
                    return volumes.stream().allMatch(Volume::isFailed)
                            ? CompletableFuture.failedFuture(new IOException("no data directory is usable"))
                            : CompletableFuture.completedFuture(replicas);
                });
    }

    private void runChecks() {
        loop.schedule(Volume.CHECK_INTERVAL.toNanos(), this::runChecks);
        if (checkCount++ % CHECKS_PER_POSITION_WRITE == 0) {
            volumes.forEach(volume -> volume.storeState(getState()));
        } else {
            volumes.forEach(Volume::startCheck);
        }
    }

    private void handleChange(Volume changedVolume) {
        changeListeners.forEach(listener -> listener.accept(changedVolume));
        if (volumes.stream().allMatch(volume -> volume.isFailed() || volume.getDurableState() != null)) {
            firstCheck.complete(null);
        }
    }

    /** Completes normally once every future has completed in any way. */
    private static CompletableFuture<Void> waitForAll(List<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null);
    }
}
