package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.DirectoryLock;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.WriteMonitor;
import io.leasefs.chunkserver.store.JournalStatus;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedLoad;
import io.leasefs.protocol.wire.JournalUsage;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ServerUsage;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's disks, and the state that each of them stores. Confined to the server's loop. */
public final class VolumeSet {
    private static final Logger LOG = LoggerFactory.getLogger(VolumeSet.class);

    /** A term on this many disks survives the loss of one. */
    private static final int TERM_COPY_COUNT = 2;

    /** The checks between two writes of a seen position that rose within one term. */
    private static final int CHECKS_PER_POSITION_WRITE = 20;

    /** A start waits this long for a disk that does not answer, unless no disk has answered. */
    public static final Duration START_TIMEOUT = Duration.ofSeconds(10);

    /** Takes over the inventory of a disk that has returned. */
    public interface ReturnListener {
        /** The result completes once the replicas are in the table. */
        CompletableFuture<Void> addReplicas(List<StoredReplica> replicas);
    }

    private final EventLoop loop;
    private final ReplicaStores stores;
    private final DiskRotation rotation;
    private final @Nullable JournalCleaner journalCleaner;

    /** One per disk, as are the restorers. */
    private final List<Volume> volumes = new CopyOnWriteArrayList<>();

    private final List<VolumeRestorer> restorers = new ArrayList<>();
    private final List<Consumer<Volume>> changeListeners = new ArrayList<>();
    private final List<Runnable> healthListeners = new ArrayList<>();
    private final List<Consumer<Volume>> stallListeners = new ArrayList<>();
    private ReturnListener returnListener = _ -> CompletableFuture.completedFuture(null);
    private BiConsumer<StoredReplica, IOException> damageListener = (_, _) -> {};

    /** A placeholder for every volume that was replaced, whose replicas a late callback may still name. */
    private volatile @Nullable Volume replacedVolume;

    private LongSupplier replicaCounter = () -> 0;
    private long maxReplicaCount = Long.MAX_VALUE;
    private boolean wasAtReplicaLimit;
    private @Nullable ServerState state;
    private boolean isStarted;
    private long startNanos;
    private long checkCount;

    /** The disks that are in service again, and whose replicas are not all in the table yet. */
    private final List<Volume> returningVolumes = new ArrayList<>();

    public VolumeSet(EventLoop loop, List<AttachedDisk> disks, ReplicaStores stores) {
        this.stores = stores;
        this.rotation = new DiskRotation(disks.size());
        this.loop = loop;
        List<AttachedDisk> journalDisks = stores.journalDirectory().journalDisks();
        this.journalCleaner = journalDisks.isEmpty() ? null : new JournalCleaner(loop, this, journalDisks.getFirst());
        for (AttachedDisk disk : disks) {
            volumes.add(createVolume(disk));
            restorers.add(new VolumeRestorer(loop, this, disk));
        }
    }

    /** Adds a listener that runs when a volume's durable state changes and when a volume fails. */
    public void addChangeListener(Consumer<Volume> listener) {
        changeListeners.add(listener);
    }

    /** Adds a listener for a disk that fails, or starts or ceases to be slow or hung. It precedes change listeners. */
    public void addHealthListener(Runnable listener) {
        healthListeners.add(listener);
    }

    /** Adds a listener that runs repeatedly for a disk that has hung for seconds, while another one takes replicas. */
    public void addStallListener(Consumer<Volume> listener) {
        stallListeners.add(listener);
    }

    /** While {@code counter} returns {@code maxCount} or more, the server reports no available space and takes no new replica. */
    public void limitReplicaCount(LongSupplier counter, long maxCount) {
        replicaCounter = counter;
        maxReplicaCount = maxCount;
    }

    /** Sets what runs when a store's background work cannot read a replica. */
    public void setDamageListener(BiConsumer<StoredReplica, IOException> listener) {
        damageListener = listener;
    }

    public void setReturnListener(ReturnListener listener) {
        returnListener = listener;
    }

    /** Returns the replicas of all usable disks. Fails if there is no such disk, or one belongs to another server. */
    public CompletableFuture<List<StoredReplica>> loadVolumes(String clusterId) {
        List<CompletableFuture<ServerState>> reads =
                volumes.stream().map(Volume::lockAndReadState).toList();
        return waitForDisks(reads).thenCompose(_ -> {
            try {
                mergeDiskStates(clusterId, reads);
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
            return waitForDisks(volumes.stream()
                            .map(volume -> volume.storeFirstState(getState()))
                            .toList())
                    .thenCompose(_ -> loadInventories());
        });
    }

    public int getDiskCount() {
        return volumes.size();
    }

    /** Returns the disks that are in service. */
    public List<Volume> listWorkingVolumes() {
        return volumes.stream().filter(volume -> !volume.isFailed()).toList();
    }

    /** Returns whether {@code volume} is in service again, and its replicas are not all in the table yet. */
    public boolean isReturning(Volume volume) {
        return returningVolumes.contains(volume);
    }

    public ServerState getState() {
        return Objects.requireNonNull(state, "the volumes are not loaded");
    }

    /** Raises the term and the position. A new term is written at once, a new position alone within seconds. */
    public void advanceState(LeaderTerm term, LogPosition position, int clusterVersion) {
        ServerState oldState = getState();
        ServerState newState = oldState.advanceTo(term, position, clusterVersion);
        state = newState;
        if (!newState.acceptedTerm().equals(oldState.acceptedTerm())
                || newState.clusterVersion() != oldState.clusterVersion()) {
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
        return !returningVolumes.isEmpty() || volumes.stream().anyMatch(Volume::isFailed);
    }

    /** Returns whether a replica that the server now lacks may still appear, because a disk or its records are unreadable. */
    public boolean mayHideReplicas() {
        return hasOfflineDisk()
                || volumes.stream().anyMatch(volume -> volume.getStore().isInventoryProvisional());
    }

    /** Returns whether a journal was lost, so that a pipeline which the server does not know may have had packets here. */
    public boolean hasLostRecords() {
        return listWorkingVolumes().stream()
                .anyMatch(volume -> volume.getStore().hasLostRecords());
    }

    public boolean hasSlowDisk() {
        return volumes.stream()
                .anyMatch(volume -> !volume.isFailed() && volume.getMonitor().isSlow());
    }

    /** Returns the delay of the fastest disk with space, which is 0 unless all of them are slow. */
    public long getMinDelayNanos() {
        return listWritableVolumes().stream()
                .mapToLong(volume -> volume.getMonitor().getDelayNanos())
                .min()
                .orElse(0);
    }

    /**
     * Picks a healthy volume that has {@code requiredBytes} available. It takes a slow one only if there is
     * no other, and never a hung one. It charges nothing.
     */
    public Volume selectVolume(long requiredBytes) throws LeaseFsException {
        if (checkReplicaLimit()) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE,
                    "the server has reached the %d replicas that its heap size allows",
                    maxReplicaCount);
        }
        Predicate<Volume> hasSpace =
                volume -> acceptsReplicas(volume) && volume.getAvailableBytes() >= Math.max(requiredBytes, 1);
        Volume selected = rotation.selectVolume(
                volumes, hasSpace.and(volume -> !volume.getMonitor().isSlow()));
        selected = selected != null ? selected : rotation.selectVolume(volumes, hasSpace);
        if (selected != null) {
            return selected;
        }
        throw volumes.stream().anyMatch(VolumeSet::acceptsReplicas)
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
        return Objects.requireNonNull(replacedVolume, "the replica is on no volume");
    }

    /** Returns a builder with the figures of the disks, which together receive {@code writeBytesPerSecond}. */
    public ServerUsage.Builder describeUsage(long writeBytesPerSecond) {
        ServerUsage.Builder usage = ServerUsage.newBuilder().setUptimeNanos(loop.getNanoTime() - startNanos);
        for (int index = 0; index < volumes.size(); index++) {
            Volume volume = volumes.get(index);
            // The leader takes a server without an offline disk to have reported all its replicas.
            if (volume.isFailed() || returningVolumes.contains(volume)) {
                long outageNanos = restorers.get(index).getOutageNanos();
                if (!usage.hasDiskOfflineNanos() || outageNanos < usage.getDiskOfflineNanos()) {
                    usage.setDiskOfflineNanos(outageNanos);
                }
                usage.addFailedDisks(volume.getName());
            } else if (volume.getMonitor().isHung()) {
                usage.addHungDisks(volume.getName());
            }
            if (!volume.isFailed()) {
                addJournalUsage(usage, volume);
                usage.setUnmigratedBytes(
                        usage.getUnmigratedBytes() + volume.getStore().getUnmigratedBytes());
            }
            // A failing disk adds no capacity: it would appear full, and the leader would purge the trash.
            if (volume.isHealthy()) {
                usage.setCapacityBytes(usage.getCapacityBytes() + volume.getCapacityBytes())
                        .setWorkingDiskCount(usage.getWorkingDiskCount() + 1)
                        .setUsedBytes(usage.getUsedBytes() + volume.getUsedBytes())
                        .setAvailableBytes(usage.getAvailableBytes() + volume.getAvailableBytes())
                        .setMaxDiskAvailableBytes(
                                Math.max(usage.getMaxDiskAvailableBytes(), volume.getAvailableBytes()));
            } else if (!volume.isFailed()) {
                usage.setHasFailingDisk(true);
            }
            if (!volume.isFailed()
                    && (volume.getStore().isInventoryProvisional()
                            || volume.getJournalStatus().hasOfflineJournal())) {
                usage.setHasProvisionalInventory(true);
            }
            if (!volume.isFailed() && volume.getStore().hasPendingLoads()) {
                usage.setHasProvisionalInventory(true).setHasUnverifiedReplicas(true);
            }
            if (!volume.isHealthy() && volume.getOutageNanos() < Protocols.DISK_OUTAGE_GRACE.toNanos()) {
                usage.setRecentOutageCapacityBytes(usage.getRecentOutageCapacityBytes() + volume.getCapacityBytes())
                        .setRecentOutageAvailableBytes(
                                usage.getRecentOutageAvailableBytes() + volume.getAvailableBytes());
            }
        }
        if (checkReplicaLimit()) {
            usage.clearAvailableBytes().clearRecentOutageAvailableBytes();
        }
        List<WriteMonitor> monitors =
                listWritableVolumes().stream().map(Volume::getMonitor).toList();
        if (!monitors.isEmpty()) {
            usage.setIsSlow(monitors.stream().allMatch(WriteMonitor::isSlow))
                    .setIsHung(monitors.stream().allMatch(WriteMonitor::isHung))
                    .setWriteLatencyNanos(monitors.stream()
                            .mapToLong(WriteMonitor::getMeanLatencyNanos)
                            .min()
                            .orElseThrow())
                    .setWriteBytesPerSecond(writeBytesPerSecond / monitors.size());
        }
        return usage;
    }

    private static void addJournalUsage(ServerUsage.Builder usage, Volume volume) {
        JournalStatus status = volume.getJournalStatus();
        JournalUsage.Builder journal = usage.getJournalBuilder();
        journal.setSizeBytes(journal.getSizeBytes() + status.sizeBytes())
                .setUsedBytes(journal.getUsedBytes() + status.usedBytes())
                .setBacklogBytes(journal.getBacklogBytes() + status.backlogBytes());
        FeedLoad.Builder load = usage.getFeedLoadBuilder();
        load.setBytesPerSecond(load.getBytesPerSecond() + status.feedLoad().getBytesPerSecond())
                .setExcessBytesPerSecond(
                        load.getExcessBytesPerSecond() + status.feedLoad().getExcessBytesPerSecond())
                .setOverloadedDiskCount(
                        load.getOverloadedDiskCount() + status.feedLoad().getOverloadedDiskCount())
                .setHasSmallJournal(
                        load.getHasSmallJournal() || status.feedLoad().getHasSmallJournal())
                .setIsDestagingBehind(
                        load.getIsDestagingBehind() || status.feedLoad().getIsDestagingBehind());
        if (status.isDegraded()) {
            journal.addFailedDisks(volume.getName());
        }
        if (status.isNearlyFull()) {
            journal.addFullDisks(volume.getName());
        }
    }

    Volume createVolume(AttachedDisk device) {
        var volume = new Volume(loop, device, stores, this::handleChange, this::notifyHealthListeners);
        volume.setDamageListener((replica, cause) -> damageListener.accept(replica, cause));
        return volume;
    }

    /** Puts the loaded {@code volume}, which holds {@code replicas}, in the position of {@code failedVolume}. */
    void replaceVolume(Volume failedVolume, Volume volume, List<StoredReplica> replicas) {
        replacedVolume = failedVolume;
        volumes.set(volumes.indexOf(failedVolume), volume);
        volume.storeState(getState());
        returningVolumes.add(volume);
        DiskTasks.handleCompletion(loop, returnListener.addReplicas(replicas), () -> returningVolumes.remove(volume));
    }

    /** Returns whether the limit is reached, and logs the first time. */
    private boolean checkReplicaLimit() {
        boolean isAtLimit = replicaCounter.getAsLong() >= maxReplicaCount;
        if (isAtLimit && !wasAtReplicaLimit) {
            wasAtReplicaLimit = true;
            LOG.warn(
                    "The server takes no new replica while it has the {} that its heap size allows; raise -Xmx",
                    maxReplicaCount);
        }
        return isAtLimit;
    }

    private static boolean acceptsReplicas(Volume volume) {
        return volume.isHealthy() && !volume.getMonitor().isHung();
    }

    private List<Volume> listWritableVolumes() {
        return volumes.stream()
                .filter(volume -> volume.isHealthy() && volume.getAvailableBytes() > 0)
                .toList();
    }

    private void mergeDiskStates(String clusterId, List<CompletableFuture<ServerState>> reads) throws IOException {
        IOException lastError = new IOException("the server has no data directory");
        for (int index = 0; index < volumes.size(); index++) {
            Volume volume = volumes.get(index);
            CompletableFuture<ServerState> read = reads.get(index);
            if (!read.isDone()) {
                volume.markFailed(createStartTimeout());
            } else if (read.isCompletedExceptionally()) {
                if (read.exceptionNow() instanceof DirectoryLock.HeldException heldError) {
                    throw heldError;
                }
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
            throw new NoUsableDiskException(Objects.requireNonNullElse(lastError.getMessage(), lastError.toString()));
        }
    }

    private CompletableFuture<List<StoredReplica>> loadInventories() {
        List<StoredReplica> replicas = new ArrayList<>();
        Map<Volume, CompletableFuture<Void>> loads = new LinkedHashMap<>();
        for (Volume volume : volumes) {
            if (volume.getDurableState() == null) {
                volume.markFailed(createStartTimeout());
            } else {
                loads.put(volume, volume.loadReplicas().thenAccept(replicas::addAll));
            }
        }
        loads.forEach((volume, load) -> watchLoad(volume, load, loads.values(), 0));
        return waitForAll(List.copyOf(loads.values())).thenCompose(_ -> {
            if (volumes.stream().allMatch(Volume::isFailed)) {
                return CompletableFuture.failedFuture(new NoUsableDiskException("no data directory is usable"));
            }
            isStarted = true;
            startNanos = loop.getNanoTime();
            volumes.stream().filter(Volume::isFailed).forEach(this::handleChange);
            runChecks();
            stores.journalDirectory().formatIfUnused(loop, this);
            return CompletableFuture.completedFuture(replicas);
        });
    }

    /** A load may take minutes, so only silence ends it. The disk's restorer then loads it without a timeout. */
    private void watchLoad(
            Volume volume,
            CompletableFuture<Void> load,
            Collection<CompletableFuture<Void>> loads,
            int silentSecondCount) {
        if (load.isDone()) {
            return;
        }
        if (silentSecondCount >= START_TIMEOUT.toSeconds()
                && loads.stream().anyMatch(other -> other.state() == Future.State.SUCCESS)) {
            volume.markFailed(createStartTimeout());
            return;
        }
        long callCount = volume.getFinishedCallCount();
        loop.schedule(
                Duration.ofSeconds(1).toNanos(),
                () -> watchLoad(
                        volume, load, loads, volume.getFinishedCallCount() == callCount ? silentSecondCount + 1 : 0));
    }

    private void checkProgress(Volume volume) {
        volume.checkRunningCalls();
        if (volume.isStalled() && listWritableVolumes().stream().anyMatch(VolumeSet::acceptsReplicas)) {
            stallListeners.forEach(listener -> listener.accept(volume));
            volume.endStalledWaits();
        }
    }

    private void runChecks() {
        loop.schedule(Volume.CHECK_INTERVAL.toNanos(), this::runChecks);
        volumes.forEach(this::checkProgress);
        if (checkCount++ % CHECKS_PER_POSITION_WRITE == 0) {
            volumes.forEach(volume -> volume.storeState(getState()));
        } else {
            volumes.forEach(Volume::startCheck);
        }
        if (journalCleaner != null) {
            journalCleaner.updateDirectory();
        }
    }

    /** Ignores a volume that a restorer is still loading. */
    private void handleChange(Volume volume) {
        int index = volumes.indexOf(volume);
        if (!isStarted || index < 0) {
            return;
        }
        if (volume.isFailed()) {
            restorers.get(index).restoreVolume(volume);
            // The leader must learn that the disk may return before it learns that the replicas are gone.
            notifyHealthListeners();
        }
        changeListeners.forEach(listener -> listener.accept(volume));
    }

    private void notifyHealthListeners() {
        healthListeners.forEach(Runnable::run);
    }

    /** Completes once all of {@code futures} have, or {@link #START_TIMEOUT} after the first one has succeeded. */
    private CompletableFuture<Void> waitForDisks(List<? extends CompletableFuture<?>> futures) {
        CompletableFuture<Void> result = waitForAll(futures);
        futures.forEach(future -> future.thenRun(() -> completeAfterSeconds(result, START_TIMEOUT.toSeconds())));
        return result;
    }

    /** Counts timers of one second, so that a pause of the process is not taken for a hung disk. */
    private void completeAfterSeconds(CompletableFuture<Void> result, long secondCount) {
        if (secondCount == 0) {
            result.complete(null);
        } else if (!result.isDone()) {
            loop.schedule(Duration.ofSeconds(1).toNanos(), () -> completeAfterSeconds(result, secondCount - 1));
        }
    }

    private static IOException createStartTimeout() {
        return new IOException("the disk has not answered for " + START_TIMEOUT.toSeconds() + " s");
    }

    /** Completes normally once every future has completed in any way. */
    private static CompletableFuture<Void> waitForAll(List<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null);
    }
}
