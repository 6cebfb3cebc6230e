package io.leasefs.chunkserver.store.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.StoppableLoop;
import io.leasefs.chunkserver.store.CompactSortedMap;
import io.leasefs.chunkserver.store.JournalStatus;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.chunkserver.store.file.ReplicaFileImport;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.migration.InventoryLoader.Inventory;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store of a disk that has the shared log of releases 0.1.0 to 0.3.0. New replicas go to the file store. Those of the log are
 * served from it, and a {@link Migrator} turns them into replica files in the background. The log is never written: {@link Markers}
 * record its replicas' changes.
 */
public final class MigratingStore implements ReplicaStore {
    private static final Logger LOG = LoggerFactory.getLogger(MigratingStore.class);

    final EventLoop loop;
    final AttachedDisk attachedDisk;
    final ReplicaFileImport fileImport;
    final Markers markers;
    final LogReader reader;

    /** The replicas whose files are not durably installed, by serial number. */
    final CompactSortedMap<Long, LogReplica> replicas = new CompactSortedMap<>(LogReplica::getSerialNumber);

    private final FileReplicaStore files;
    private final StoppableLoop maintenanceLoop;
    private final Long2ObjectMap<CompletableFuture<?>> lastOperations = new Long2ObjectOpenHashMap<>();
    private LogSpace space;
    private volatile IntSet listedSegments = IntSet.of();
    private boolean isInventoryProvisional;
    private Consumer<IOException> reloadListener = _ -> {};
    private BiConsumer<StoredReplica, IOException> damageListener = (_, _) -> {};

    /** @param files the store of the same disk, not yet loaded */
    public MigratingStore(EventLoop loop, ByteBufAllocator allocator, FileReplicaStore files) {
        this.loop = loop;
        this.maintenanceLoop = new StoppableLoop(loop);
        this.attachedDisk = files.getAttachedDisk();
        this.files = files;
        this.fileImport = new ReplicaFileImport(files);
        this.markers = new Markers(loop, attachedDisk);
        this.reader = new LogReader(attachedDisk.disk(), allocator, markers);
        this.space = new LogSpace(maintenanceLoop, attachedDisk, IntSet.of(), 0);
    }

    /** Returns whether an earlier release formatted the disk with a log. Such a release refuses the disk after its first load. Blocks. */
    public static boolean hasLog(Disk disk) throws IOException {
        return LogFiles.hasLogFile(disk);
    }

    /** Ends the empty log that an interrupted format has left, and refuses a disk whose log holds replicas. Blocks. */
    public static void discardEmptyLog(Disk disk) throws IOException {
        List<String> names = disk.listDirectory(Addresses.DIRECTORY);
        if (names.stream().anyMatch(name -> Addresses.parseSegmentName(name) != null)) {
            throw new IOException("cannot format " + disk.getName() + ": it holds log segments");
        }
        if (!DedicatedFiles.listSerialNumbers(disk, names).isEmpty()) {
            throw new IOException("cannot format " + disk.getName() + ": it holds replica files");
        }
        Markers.createFile(disk, Markers.COMPLETE_NAME);
        CheckpointFiles.hideFromEarlierReleases(disk, names);
    }

    @Override
    public CompletableFuture<List<StoredReplica>> loadReplicas() {
        return DiskTasks.submitTask(attachedDisk.writeExecutor(), loop, this::loadLog)
                .thenCompose(inventory -> files.loadReplicas()
                        .thenCompose(this::addLogReplicas)
                        .thenApply(loaded -> {
                            inventory.ifPresentOrElse(this::startMigration, this::deleteLogFiles);
                            return loaded;
                        }));
    }

    @Override
    public CompletableFuture<UnsealedReplica> createReplica(ReplicaHeader header) {
        return files.createReplica(header);
    }

    @Override
    public CompletableFuture<UnsealedReplica> createCopy(ReplicaHeader header) {
        return files.createCopy(header);
    }

    @Override
    public boolean holdsReplica(StoredReplica replica) {
        return replica.getStore().equals(this) || files.holdsReplica(replica);
    }

    @Override
    public boolean isInventoryProvisional() {
        return isInventoryProvisional || files.isInventoryProvisional();
    }

    @Override
    public void setReloadListener(Consumer<IOException> listener) {
        reloadListener = listener;
        files.setReloadListener(listener);
    }

    @Override
    public void setDamageListener(BiConsumer<StoredReplica, IOException> listener) {
        damageListener = listener;
    }

    @Override
    public boolean hasPendingLoads() {
        return files.hasPendingLoads();
    }

    @Override
    public boolean hasLostRecords() {
        return files.hasLostRecords();
    }

    @Override
    public JournalStatus describeJournal() {
        return files.describeJournal();
    }

    /** A replica without packets counts as one byte. */
    @Override
    public long getUnmigratedBytes() {
        return Math.max(space.getLiveBytes(), Math.max(replicas.getSize(), isInventoryProvisional ? 1 : 0));
    }

    @Override
    public void stopMaintenance() {
        maintenanceLoop.stopTimers();
        files.stopMaintenance();
    }

    /** Runs the changes of one replica and the steps of its migration one at a time. */
    <T extends @Nullable Object> CompletableFuture<T> runExclusively(
            long serialNumber, Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<?> previous = lastOperations.get(serialNumber);
        var end = new CompletableFuture<Void>();
        lastOperations.put(serialNumber, end);
        CompletableFuture<T> result = previous == null ? operation.get() : previous.thenCompose(_ -> operation.get());
        // The next operation starts after the callers of this one have updated the replica's state.
        return result.whenComplete((_, _) -> loop.execute(() -> {
            lastOperations.remove(serialNumber, end);
            end.complete(null);
        }));
    }

    /** Runs {@code change}, and then makes its effect on the directory of the replica files durable. */
    CompletableFuture<Void> changeFiles(Executor executor, DiskTasks.Action change) {
        return DiskTasks.submitAction(executor, loop, change).thenCompose(_ -> fileImport.syncDirectory());
    }

    /**
     * Deletes a replica that is not installed. A full disk must free space even without a marker. If the replica then returns after a
     * restart, it is whole or marked as damaged.
     */
    CompletableFuture<Void> removeReplica(LogReplica replica) {
        return markers.markRemoved(replica.getSerialNumber())
                .exceptionallyCompose(error -> DiskTasks.unwrapIoException(error) instanceof DiskFullException
                        ? completedFuture(null)
                        : CompletableFuture.failedFuture(error))
                .thenRun(() -> {
                    space.deleteFile(ReplicaFileImport.getPendingPath(replica.getSerialNumber()));
                    releaseReplica(replica);
                });
    }

    /** Frees the log's bytes of a replica that is deleted or durably installed. */
    void releaseReplica(LogReplica replica) {
        if (replicas.removeValue(replica.getSerialNumber()) != null) {
            CatalogEntry entry = replica.createEntry();
            space.addUsages(entry.computeFootprint(), -1);
            if (entry instanceof Sealed sealed && sealed.hasDedicatedFile()) {
                space.deleteFile(DedicatedFiles.getPath(entry.serialNumber()));
            }
        }
    }

    void reportDamage(StoredReplica replica, IOException cause) {
        damageListener.accept(replica, cause);
    }

    /** Returns whether {@code address} is that of lost bytes, or in a segment that the load did not find. Any thread may call it. */
    boolean isFileMissing(long address) {
        int segment = Addresses.getSegment(address);
        return segment != Addresses.DEDICATED_SEGMENT && !listedSegments.contains(segment);
    }

    /** Blocks. */
    void createFileDirectory() throws IOException {
        Disk disk = attachedDisk.disk();
        Markers.runWithSpareSpace(disk, () -> disk.createDirectory(FileReplicaStore.DIRECTORY));
        disk.syncDirectory("");
    }

    CompletableFuture<Void> finishMigration() {
        return markers.markComplete().thenRun(() -> {
            LOG.info("Disk {} is migrated", attachedDisk.disk().getName());
            deleteLogFiles();
        });
    }

    private Optional<Inventory> loadLog() throws IOException {
        Disk disk = attachedDisk.disk();
        // The previous process may have ended between a creation or a rename and its sync.
        disk.syncDirectory(Addresses.DIRECTORY);
        List<String> names = disk.listDirectory(Addresses.DIRECTORY);
        return names.contains(Markers.COMPLETE_NAME)
                ? Optional.empty()
                : Optional.of(new InventoryLoader(this, names).loadInventory(maintenanceLoop));
    }

    private CompletableFuture<List<StoredReplica>> addLogReplicas(List<StoredReplica> fileReplicas) {
        List<StoredReplica> inventory = new ArrayList<>(fileReplicas);
        List<CompletableFuture<Void>> loads = new ArrayList<>();
        for (LogReplica replica : replicas.listValues(null, Integer.MAX_VALUE)) {
            switch (replica) {
                case SealedLogReplica sealed -> inventory.add(sealed);
                case UnsealedLogReplica unsealed -> loads.add(unsealed.loadInto(inventory));
            }
        }
        return CompletableFuture.allOf(loads.toArray(CompletableFuture[]::new)).thenApply(_ -> inventory);
    }

    private void startMigration(Inventory inventory) {
        space = inventory.space();
        listedSegments = inventory.log().segments();
        isInventoryProvisional = true;
        LOG.info(
                "Disk {} has {} replicas with {} bytes to migrate",
                attachedDisk.disk().getName(),
                replicas.getSize(),
                space.getLiveBytes());
        inventory.garbagePaths().forEach(space::deleteFile);
        var migrator = new Migrator(this, maintenanceLoop, space, inventory.migrationOrder());
        Runnable starter = () -> {
            isInventoryProvisional = false;
            space.start();
            migrator.start();
        };
        inventory
                .log()
                .unreadBatches()
                .watchErrors(
                        maintenanceLoop,
                        attachedDisk.backgroundExecutor(),
                        starter,
                        cause -> reloadListener.accept(cause));
    }

    /** Starts the deletion of the log's files, except for the marker of the completion. Each load repeats it. */
    private void deleteLogFiles() {
        CompletableFuture<List<String>> listing = DiskTasks.submitTask(
                attachedDisk.backgroundExecutor(), loop, () -> LogFiles.listGarbagePaths(attachedDisk.disk()));
        DiskTasks.handleResult(
                loop,
                listing,
                paths -> {
                    paths.forEach(space::deleteFile);
                    space.start();
                },
                error -> LOG.warn(
                        "Cannot list the log on disk {}: {}",
                        attachedDisk.disk().getName(),
                        error.toString()));
    }
}
