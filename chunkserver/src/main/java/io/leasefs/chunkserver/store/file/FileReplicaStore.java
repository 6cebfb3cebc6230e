package io.leasefs.chunkserver.store.file;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.StoppableLoop;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.JournalStatus;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileName.Kind;
import io.leasefs.chunkserver.store.inventory.Inventory;
import io.leasefs.chunkserver.store.inventory.InventoryDisk;
import io.leasefs.chunkserver.store.inventory.InventoryScanner;
import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.chunkserver.store.journal.JournalSet;
import io.leasefs.chunkserver.store.packet.FailedBlocks;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ReadableFile;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One file per replica, behind a journal. A creation, a flush and a fence each cost a record in the journal, whose syncs they share.
 * The {@link Destager} copies the packets to the files in large pieces. Copies and bulk writes go to their files directly. A sealed
 * replica needs only its file.
 */
public final class FileReplicaStore implements ReplicaStore {
    public static final String DIRECTORY = ReplicaFileName.DIRECTORY;

    private static final int INDEX_CACHE_BYTES = 16 << 20;
    private static final int MAX_SHORT_SEAL_COUNT = 32;
    private static final long MIN_DELETE_RETRY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_DELETE_RETRY_NANOS = Duration.ofHours(1).toNanos();

    final EventLoop loop;
    final AttachedDisk attachedDisk;
    final Inventory inventory;
    final InventoryDisk disk;
    final ByteBufAllocator allocator;
    final DirectorySyncer directorySyncer;
    final JournalSet journals;
    final Destager destager;
    final SpareSpace spareSpace;
    final SealThrottle sealThrottle;
    final AsyncSemaphore shortSealPermits = new AsyncSemaphore(MAX_SHORT_SEAL_COUNT);

    /** One permit per file that may stay open between appends. Nothing waits for a permit. */
    final Semaphore openFilePermits;

    /** The indexes of recently read sealed replicas, by serial number. */
    final Cache<Long, PacketIndex> indexCache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(INDEX_CACHE_BYTES)
            .weigher((Long _, PacketIndex index) -> 256 + IndexFooter.getFooterBytes(index))
            .build();

    int pendingLoadCount;

    /** See {@link JournalPrefetch}. */
    CompletableFuture<Void> prefetchEnd = CompletableFuture.completedFuture(null);

    private final FailedBlocks failedBlocks = new FailedBlocks();
    private final StoppableLoop maintenanceLoop;
    private final Predicate<ReplicaHeader> isJournaled;
    private CompletableFuture<Void> lastReleases = CompletableFuture.completedFuture(null);
    private Consumer<IOException> reloadListener = _ -> {};
    private int minInventoryCount = InventoryScanner.DEFAULT_MIN_NAME_COUNT;

    /** Whether the disk has had a replica that may use the journal, so that release 0.3.0 refuses it. */
    private volatile boolean excludesEarlierReleases;

    /**
     * @param maxOpenFiles beyond this many, a replica that bypasses the journal opens and closes its file for each sync
     * @param isJournaled selects the replicas that use the journal. Each flush of another one syncs its file.
     */
    public FileReplicaStore(
            EventLoop loop,
            ByteBufAllocator allocator,
            AttachedDisk device,
            int maxOpenFiles,
            JournalOptions journalOptions,
            Predicate<ReplicaHeader> isJournaled) {
        this.loop = loop;
        this.maintenanceLoop = new StoppableLoop(loop);
        this.allocator = allocator;
        this.inventory = new Inventory(device.disk(), DIRECTORY);
        this.disk = new InventoryDisk(inventory);
        this.attachedDisk = device.withDisk(disk);
        this.directorySyncer = new DirectorySyncer(loop, attachedDisk);
        this.openFilePermits = new Semaphore(maxOpenFiles);
        this.isJournaled = isJournaled;
        this.sealThrottle = new SealThrottle(loop);
        this.spareSpace = new SpareSpace(loop, attachedDisk);
        this.destager = new Destager(maintenanceLoop, journalOptions.diskCount(), this::trimJournals);
        this.journals = new JournalSet(
                loop,
                maintenanceLoop,
                attachedDisk,
                journalOptions,
                this::checkBacklogs,
                error -> reloadListener.accept(error));
    }

    /** Creates an empty store, and refuses a disk that holds replicas. Blocks. */
    public static void formatStore(Disk disk) throws IOException {
        disk.createDirectory(ReplicaFileName.DIRECTORY);
        disk.syncDirectory("");
        if (!disk.listDirectory(ReplicaFileName.DIRECTORY).isEmpty()) {
            throw new IOException("cannot format " + disk.getName() + ": it holds replica files");
        }
        new Inventory(disk, DIRECTORY).deleteFile();
    }

    @Override
    public CompletableFuture<List<StoredReplica>> loadReplicas() {
        return InventoryLoader.loadInventory(this).thenApply(replicas -> {
            new InventoryScanner(
                            maintenanceLoop,
                            attachedDisk.backgroundExecutor(),
                            inventory,
                            minInventoryCount,
                            () -> excludesEarlierReleases,
                            error -> reloadListener.accept(error))
                    .startScans();
            return replicas;
        });
    }

    /** Returns the disk through which all changes of {@link #DIRECTORY} must pass. */
    public AttachedDisk getAttachedDisk() {
        return attachedDisk;
    }

    /** Sets the number of files from which the disk keeps an {@link Inventory}. Precedes the load. */
    public void setMinInventoryCount(int fileCount) {
        minInventoryCount = fileCount;
    }

    @Override
    public CompletableFuture<UnsealedReplica> createReplica(ReplicaHeader header) {
        Journal journal = journals.findActiveJournal();
        if (journal == null || !isJournaled.test(header)) {
            return createFile(Kind.OPEN, header, attachedDisk.writeExecutor());
        }
        var replica =
                new UnsealedReplicaFile(this, createName(Kind.OPEN, header).withJournal(journal.getId()), null);
        return replica.createInJournal(journal).thenApply(_ -> replica);
    }

    @Override
    public CompletableFuture<UnsealedReplica> createCopy(ReplicaHeader header) {
        return createFile(Kind.TEMPORARY, header, attachedDisk.backgroundExecutor());
    }

    @Override
    public void stopMaintenance() {
        maintenanceLoop.stopTimers();
    }

    @Override
    public boolean isInventoryProvisional() {
        return journals.isProvisional();
    }

    @Override
    public boolean hasPendingLoads() {
        return pendingLoadCount > 0;
    }

    @Override
    public boolean hasLostRecords() {
        return journals.hasLostRecords();
    }

    @Override
    public JournalStatus describeJournal() {
        return journals.describeStatus(destager.sumUnwrittenBytes(), destager.countPendingFiles());
    }

    @Override
    public void setReloadListener(Consumer<IOException> listener) {
        reloadListener = listener;
    }

    PacketReader openReader(DiskTasks.Task<? extends ReadableFile> opener, StoredReplica replica, long serialNumber)
            throws IOException {
        try {
            return new PacketReader(
                    allocator,
                    opener.call(),
                    replica.getChunkId(),
                    replica.getPacketEpoch(),
                    serialNumber,
                    failedBlocks);
        } catch (IOException e) {
            throw DamagedReplicaException.classifyReadError(
                    "cannot open the replica file of chunk " + replica.getChunkId() + ": " + e, e);
        }
    }

    /** Notes that the disk has a replica with {@code header}. Any thread may call it. */
    void recordHeader(ReplicaHeader header) {
        if (!excludesEarlierReleases && isJournaled.test(header)) {
            excludesEarlierReleases = true;
        }
    }

    /** Returns {@code release}, which never fails. */
    CompletableFuture<Void> recordRelease(CompletableFuture<Void> release) {
        lastReleases = lastReleases.isDone() ? release : CompletableFuture.allOf(lastReleases, release);
        return release;
    }

    /** A deletion waits for this, because a replay would otherwise create the replica again from its earlier records. Never fails. */
    CompletableFuture<Void> waitForReleases() {
        return lastReleases;
    }

    /** Runs {@code change} at background priority, and then makes its effect on the directory durable. */
    CompletableFuture<Void> changeDirectory(DiskTasks.Action change) {
        return DiskTasks.submitAction(attachedDisk.backgroundExecutor(), loop, change)
                .thenCompose(_ -> directorySyncer.syncDirectoryLater());
    }

    private void checkBacklogs() {
        destager.findDueBacklogs();
        spareSpace.coverBacklog(destager.sumUnwrittenBytes(), destager.getBacklogCount());
    }

    private void trimJournals() {
        journals.trimIfUseful();
    }

    private ReplicaFileName createName(Kind kind, ReplicaHeader header) {
        recordHeader(header);
        return new ReplicaFileName(kind, loop.getSecretRandom().nextLong(1, Long.MAX_VALUE), header);
    }

    private CompletableFuture<UnsealedReplica> createFile(Kind kind, ReplicaHeader header, Executor executor) {
        ReplicaFileName fileName = createName(kind, header);
        return DiskTasks.submitAction(executor, loop, () -> {
                    try (DiskFile file = disk.createFile(fileName.getPath())) {
                        // Without a file system journal, a directory sync stores the name but not the inode.
                        if (kind == Kind.OPEN) {
                            file.sync();
                        }
                    }
                })
                .thenCompose(_ ->
                        kind == Kind.OPEN ? directorySyncer.syncDirectory() : CompletableFuture.completedFuture(null))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        deleteAbandonedFile(fileName.getPath(), MIN_DELETE_RETRY_NANOS);
                    }
                })
                .thenApply(_ -> new UnsealedReplicaFile(this, fileName, fileName));
    }

    /** Deletes the file of a failed creation, and retries until that succeeds or the disk is out of service. */
    private void deleteAbandonedFile(String path, long retryNanos) {
        DiskTasks.handleResult(
                loop,
                changeDirectory(() -> disk.deleteFile(path)),
                _ -> {},
                _ -> maintenanceLoop.schedule(
                        retryNanos, () -> deleteAbandonedFile(path, Math.min(2 * retryNanos, MAX_DELETE_RETRY_NANOS))));
    }
}
