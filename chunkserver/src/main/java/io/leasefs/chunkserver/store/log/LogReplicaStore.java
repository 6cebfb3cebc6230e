package io.leasefs.chunkserver.store.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.StoppableLoop;
import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.log.LogLoader.LoadedLog;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store in which all replicas of a disk share one group-committed log. Any number of concurrent flushes, creations
 * and fences cost one sequential write and one sync together. The price is that a replica is scattered over the log
 * until it is defragmented, and that space comes back only when a whole segment is dead or has been compacted.
 * Compaction gives a sealed replica a file of its own, so no such replica is copied twice.
 */
public final class LogReplicaStore implements ReplicaStore {
    public static final String DIRECTORY = Addresses.DIRECTORY;

    private static final Logger LOG = LoggerFactory.getLogger(LogReplicaStore.class);

    /** Keeps the live part of a segment well inside the disk's reserve, so that a full disk can still compact. */
    private static final int MIN_SEGMENTS_PER_DISK = 128;

    /** A disk with more segments of this size has larger ones, so that start-up lists them in about a second. */
    private static final long NORMAL_SEGMENT_BYTES = 256 << 20;

    private static final int MAX_NORMAL_SEGMENT_COUNT = 16_384;
    private static final int MAX_SEGMENTS_PER_CHECKPOINT = 2;

    /** Start-up replays this much of the log in a second. */
    private static final long MAX_CHECKPOINT_INTERVAL_BYTES = 128 << 20;

    private final EventLoop loop;
    private final StoppableLoop maintenanceLoop;
    private final ByteBufAllocator allocator;
    private final AttachedDisk attachedDisk;
    private final long maxSegmentBytes;
    private final CompactionMode compactionMode;
    private final Catalog catalog = new Catalog(this);
    private boolean isInventoryProvisional = true;
    private Consumer<IOException> reloadListener = _ -> {};
    private @Nullable OpenLog log;
    private @Nullable DedicatedFiles dedicatedFiles;
    private @Nullable SpaceReclaimer reclaimer;
    private @Nullable Defragmenter defragmenter;
    private @Nullable WriteBehind writeBehind;

    public LogReplicaStore(
            EventLoop loop,
            ByteBufAllocator allocator,
            AttachedDisk attachedDisk,
            long maxSegmentBytes,
            CompactionMode compactionMode) {
        this.compactionMode = compactionMode;
        this.maxSegmentBytes = maxSegmentBytes;
        this.loop = loop;
        this.maintenanceLoop = new StoppableLoop(loop);
        this.allocator = allocator;
        this.attachedDisk = attachedDisk;
    }

    /** Creates an empty store, and refuses a disk that holds segments or dedicated files. Blocks. */
    public static void formatStore(Disk disk, RandomGenerator random) throws IOException {
        disk.createDirectory(DIRECTORY);
        disk.syncDirectory("");
        if (disk.listDirectory(DIRECTORY).stream().anyMatch(name -> Addresses.parseSegmentName(name) != null)) {
            throw new IOException("cannot format " + disk.getName() + ": it holds log segments");
        }
        if (DedicatedFiles.hasFiles(disk)) {
            throw new IOException("cannot format " + disk.getName() + ": it holds replica files");
        }
        CheckpointFiles.writeCheckpoint(
                disk,
                Checkpoint.newBuilder()
                        .setFormatVersion(CheckpointFiles.FORMAT_VERSION)
                        .setSalt(random.nextLong())
                        .build());
    }

    @Override
    public CompletableFuture<List<StoredReplica>> loadReplicas() {
        Disk disk = attachedDisk.disk();
        long startNanos = loop.getNanoTime();
        return DiskTasks.submitTask(attachedDisk.writeExecutor(), loop, () -> {
                    var spare = new SpareSegment(disk, computeSegmentBytes(disk.getCapacityBytes()));
                    spare.createIfPossible();
                    return spare;
                })
                .thenCompose(spare -> DiskTasks.submitTask(attachedDisk.writeExecutor(), loop, () -> {
                            LoadedLog loadedLog = LogLoader.loadLog(disk, catalog);
                            loadedLog.unloggedMarker().createIfPossible();
                            return loadedLog;
                        })
                        .thenCompose(loadedLog -> openLog(loadedLog, spare, startNanos)));
    }

    @Override
    public CompletableFuture<UnsealedReplica> createReplica(ReplicaHeader header) {
        var replica = new UnsealedLogReplica(this, catalog.allocateSerialNumber(), header, false);
        return replica.storeHeader(header).thenApply(_ -> replica);
    }

    @Override
    public CompletableFuture<UnsealedReplica> createCopy(ReplicaHeader header) {
        long serialNumber = catalog.allocateSerialNumber();
        catalog.putEntry(new Unsealed(serialNumber, null, ExtentMap.EMPTY));
        return CompletableFuture.completedFuture(new UnsealedLogReplica(this, serialNumber, header, true));
    }

    @Override
    public boolean isInventoryProvisional() {
        return isInventoryProvisional;
    }

    @Override
    public void setReloadListener(Consumer<IOException> listener) {
        reloadListener = listener;
    }

    @Override
    public void stopMaintenance() {
        maintenanceLoop.stopTimers();
        if (writeBehind != null) {
            writeBehind.cancelAllStreams();
        }
    }

    OpenLog getLog() {
        return requireNonNull(log, "the store is not loaded");
    }

    WriteBehind getWriteBehind() {
        return requireNonNull(writeBehind, "the store is not loaded");
    }

    Defragmenter getDefragmenter() {
        return requireNonNull(defragmenter, "the store is not loaded");
    }

    /**
     * A full disk whose spare segment is used up must still free space, so the replica is dropped from the catalog. If it
     * returns after a restart, it is either whole or marked corrupt. After any other error a replica with a dedicated file stays, for the next attempt.
     */
    CompletableFuture<Void> deleteReplica(long serialNumber) {
        getWriteBehind().cancelStream(serialNumber);
        return getLog().writer()
                .writeRecord(
                        LogRecord.newBuilder().setSerialNumber(serialNumber).setIsDeleted(true))
                .whenComplete((_, error) -> {
                    if (!(catalog.findEntry(serialNumber) instanceof Sealed entry && entry.hasDedicatedFile())) {
                        catalog.removeEntry(serialNumber);
                    } else if (error != null && DiskTasks.unwrapIoException(error) instanceof DiskFullException) {
                        catalog.removeEntry(serialNumber);
                        requireNonNull(dedicatedFiles).deleteUnloggedFile(serialNumber);
                    }
                    getDefragmenter().removeReplica(serialNumber);
                    requireNonNull(reclaimer).recordDeletion();
                })
                .exceptionallyCompose(error -> DiskTasks.unwrapIoException(error) instanceof DiskFullException
                        ? CompletableFuture.completedFuture(0L)
                        : CompletableFuture.failedFuture(error))
                .thenAccept(_ -> {});
    }

    private long computeSegmentBytes(long capacityBytes) {
        long preferredBytes = Math.min(
                capacityBytes / MIN_SEGMENTS_PER_DISK,
                Math.max(NORMAL_SEGMENT_BYTES, capacityBytes / MAX_NORMAL_SEGMENT_COUNT));
        return Math.max(Disk.BLOCK_BYTES, Math.min(preferredBytes, maxSegmentBytes));
    }

    private CompletableFuture<List<StoredReplica>> openLog(LoadedLog loadedLog, SpareSegment spare, long startNanos) {
        long replayEndNanos = loop.getNanoTime();
        long segmentBytes = spare.segmentBytes();
        var writer = new LogWriter(loop, attachedDisk, loadedLog, catalog, spare);
        var openLog = new OpenLog(
                maintenanceLoop,
                attachedDisk,
                loadedLog.format(),
                catalog,
                new LogReader(
                        attachedDisk.disk(),
                        allocator,
                        catalog,
                        loadedLog.format().salt()),
                writer,
                new IndexCommitter(writer, catalog.getSegments()),
                new LongOpenHashSet());
        var dedicatedFiles = new DedicatedFiles(openLog, loadedLog.unloggedMarker());
        this.dedicatedFiles = dedicatedFiles;
        var policy = new WriteBehindPolicy(compactionMode);
        catalog.setDeletionListener(entry -> {
            if (entry instanceof Sealed sealed && sealed.hasDedicatedFile()) {
                dedicatedFiles.deleteFile(entry.serialNumber());
            }
            if (entry instanceof Sealed) {
                policy.recordDeletion(catalog.getLastSerialNumber() - entry.serialNumber(), entry.countOccupiedBytes());
            }
        });
        long checkpointIntervalBytes =
                Math.min(MAX_SEGMENTS_PER_CHECKPOINT * segmentBytes, MAX_CHECKPOINT_INTERVAL_BYTES);
        var compactor = new Compactor(openLog, dedicatedFiles, policy, segmentBytes);
        var spaceReclaimer = new SpaceReclaimer(
                openLog,
                new Checkpointer(openLog, loadedLog, checkpointIntervalBytes),
                compactor,
                dedicatedFiles,
                loadedLog.deletedMarker(),
                () -> getDefragmenter().isMoving());
        log = openLog;
        reclaimer = spaceReclaimer;
        defragmenter = new Defragmenter(openLog, spaceReclaimer::recordDeletion);
        writeBehind = new WriteBehind(
                openLog, dedicatedFiles, allocator, policy, compactor.getMinDedicatedBytes(), serialNumber -> {
                    if (compactionMode == CompactionMode.EAGER) {
                        spaceReclaimer.extractEagerly(serialNumber);
                    }
                    spaceReclaimer.requestStep();
                });
        return loadInventory().thenApply(replicas -> {
            LOG.info(
                    "Disk {} took {} ms for its checkpoint and replay, and {} ms to verify {} open replicas",
                    attachedDisk.disk().getName(),
                    NANOSECONDS.toMillis(replayEndNanos - startNanos),
                    NANOSECONDS.toMillis(loop.getNanoTime() - replayEndNanos),
                    catalog.listUnsealedEntries().size());
            loadedLog
                    .unreadBatches()
                    .watchErrors(
                            openLog,
                            () -> {
                                isInventoryProvisional = false;
                                spaceReclaimer.start();
                                getDefragmenter().start();
                            },
                            cause -> reloadListener.accept(cause));
            catalog.listUnsealedEntries().forEach(getDefragmenter()::addReplica);
            getDefragmenter().addSealedReplicas(catalog.listSealedReplicas());
            if (compactionMode == CompactionMode.EAGER) {
                catalog.listSealedReplicas()
                        .forEach(replica -> spaceReclaimer.extractEagerly(replica.getSerialNumber()));
                catalog.setSealListener(spaceReclaimer::extractEagerly);
            }
            return replicas;
        });
    }

    /** Verifies the unsealed replicas in one sweep. Each then continues alone from its first damaged extent, if any. */
    private CompletableFuture<List<StoredReplica>> loadInventory() {
        List<StoredReplica> replicas = new ArrayList<>(catalog.listSealedReplicas());
        List<UnsealedLogReplica> unsealedReplicas = new ArrayList<>();
        var sweep = new ExtentSweep(attachedDisk.disk(), LogLoader.READ_BYTES);
        for (Unsealed entry : catalog.listUnsealedEntries()) {
            UnsealedLogReplica replica = UnsealedLogReplica.fromEntry(this, entry);
            unsealedReplicas.add(replica);
            sweep.addConsumer(replica.restoreCheckpointedIndex(), replica::preloadPackets);
        }
        return DiskTasks.submitAction(attachedDisk.writeExecutor(), loop, () -> {
                    while (sweep.hasNextRange()) {
                        sweep.readNextRange();
                    }
                })
                .thenCompose(_ -> CompletableFuture.allOf(unsealedReplicas.stream()
                        .map(replica -> replica.loadInto(replicas))
                        .toArray(CompletableFuture[]::new)))
                .thenApply(_ -> replicas);
    }
}
