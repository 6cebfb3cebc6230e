package io.leasefs.chunkserver.store.file;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.StoppableLoop;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileName.Kind;
import io.leasefs.chunkserver.store.packet.FailedBlocks;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store with one file per replica. A flush costs one write and one fdatasync, and a chunk is contiguous on disk. Only
 * a replica that is being appended to holds a file descriptor.
 */
public final class FileReplicaStore implements ReplicaStore {
    public static final String DIRECTORY = ReplicaFileName.DIRECTORY;

    private static final Logger LOG = LoggerFactory.getLogger(FileReplicaStore.class);
    private static final int INDEX_CACHE_BYTES = 16 << 20;
    private static final long MIN_DELETE_RETRY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_DELETE_RETRY_NANOS = Duration.ofHours(1).toNanos();

    final EventLoop loop;
    final AttachedDisk attachedDisk;
    final Disk disk;
    final ByteBufAllocator allocator;
    final DirectorySyncer directorySyncer;

    /** One permit per file that may stay open between appends. Nothing waits for a permit. */
    final Semaphore openFilePermits;

    /** The indexes of recently read sealed replicas, by serial number. */
    final Cache<Long, PacketIndex> indexCache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(INDEX_CACHE_BYTES)
            .weigher((Long _, PacketIndex index) -> 256 + IndexFooter.getFooterBytes(index))
            .build();

    private final FailedBlocks failedBlocks = new FailedBlocks();
    private final StoppableLoop maintenanceLoop;

    /** @param maxOpenFiles beyond this many, a replica opens and closes its file for each sync */
    public FileReplicaStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk attachedDisk, int maxOpenFiles) {
        this.loop = loop;
        this.maintenanceLoop = new StoppableLoop(loop);
        this.allocator = allocator;
        this.attachedDisk = attachedDisk;
        this.disk = attachedDisk.disk();
        this.directorySyncer = new DirectorySyncer(loop, attachedDisk);
        this.openFilePermits = new Semaphore(maxOpenFiles);
    }

    /** Creates an empty store, and refuses a disk that holds replicas. Blocks. */
    public static void formatStore(Disk disk) throws IOException {
        disk.createDirectory(ReplicaFileName.DIRECTORY);
        disk.syncDirectory("");
        if (!disk.listDirectory(ReplicaFileName.DIRECTORY).isEmpty()) {
            throw new IOException("cannot format " + disk.getName() + ": it holds replica files");
        }
    }

    @Override
    public CompletableFuture<List<StoredReplica>> loadReplicas() {
        List<StoredReplica> replicas = new ArrayList<>();
        return DiskTasks.submitTask(attachedDisk.writeExecutor(), loop, () -> listReplicaFiles(replicas))
                .thenCompose(fileNames -> {
                    List<CompletableFuture<Void>> scans = fileNames.stream()
                            .map(fileName -> new UnsealedReplicaFile(this, fileName, attachedDisk.writeExecutor())
                                    .loadInto(replicas))
                            .toList();
                    return CompletableFuture.allOf(scans.toArray(CompletableFuture[]::new))
                            .thenApply(_ -> replicas);
                });
    }

    @Override
    public CompletableFuture<UnsealedReplica> createReplica(ReplicaHeader header) {
        return createFile(Kind.OPEN, header, attachedDisk.writeExecutor());
    }

    @Override
    public CompletableFuture<UnsealedReplica> createCopy(ReplicaHeader header) {
        return createFile(Kind.TEMPORARY, header, attachedDisk.backgroundExecutor());
    }

    @Override
    public void stopMaintenance() {
        maintenanceLoop.stopTimers();
    }

    PacketReader openReader(String path, StoredReplica replica, long serialNumber) throws IOException {
        try {
            return new PacketReader(
                    allocator,
                    disk.openFile(path),
                    replica.getChunkId(),
                    replica.getPacketEpoch(),
                    serialNumber,
                    failedBlocks);
        } catch (IOException e) {
            throw DamagedReplicaException.classifyReadError("cannot open replica file " + path + ": " + e, e);
        }
    }

    /** Runs {@code change} at background priority, and then makes its effect on the directory durable. */
    CompletableFuture<Void> changeDirectory(DiskTasks.Action change) {
        return DiskTasks.submitAction(attachedDisk.backgroundExecutor(), loop, change)
                .thenCompose(_ -> directorySyncer.syncDirectory());
    }

    private CompletableFuture<UnsealedReplica> createFile(Kind kind, ReplicaHeader header, Executor appendExecutor) {
        var fileName = new ReplicaFileName(kind, loop.getSecretRandom().nextLong(1, Long.MAX_VALUE), header);
        return DiskTasks.submitAction(appendExecutor, loop, () -> {
                    try (DiskFile file = disk.createFile(fileName.getPath())) {
                        // Without a file system journal, a directory sync stores the name but not the inode.
                        file.sync();
                    }
                })
                .thenCompose(_ ->
                        kind == Kind.OPEN ? directorySyncer.syncDirectory() : CompletableFuture.completedFuture(null))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        deleteAbandonedFile(fileName.getPath(), MIN_DELETE_RETRY_NANOS);
                    }
                })
                .thenApply(_ -> new UnsealedReplicaFile(this, fileName, appendExecutor));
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

    /** Adds the sealed replicas to {@code inventory}, and returns the names of the unsealed ones. */
    private List<ReplicaFileName> listReplicaFiles(List<StoredReplica> inventory) throws IOException {
        List<ReplicaFileName> fileNames = new ArrayList<>();
        for (String name : disk.listDirectory(ReplicaFileName.DIRECTORY)) {
            ReplicaFileName fileName = ReplicaFileName.parseName(name);
            if (fileName == null) {
                LOG.warn("Ignoring the unknown file {} on disk {}", name, disk.getName());
            } else if (fileName.kind() == Kind.TEMPORARY) {
                deleteTemporaryFile(fileName);
            } else {
                if (fileName.kind().hasPipeline()) {
                    // The previous process may have ended between a failed sync and its truncation.
                    disk.dropCleanPages(fileName.getPath());
                    fileNames.add(fileName);
                } else {
                    inventory.add(new SealedReplicaFile(this, fileName));
                }
            }
        }
        // The previous process may have ended between a rename and its sync.
        disk.syncDirectory(ReplicaFileName.DIRECTORY);
        return fileNames;
    }

    /** A file whose inode is unreadable cannot be deleted. It costs only its space. */
    private void deleteTemporaryFile(ReplicaFileName fileName) {
        try {
            disk.deleteFile(fileName.getPath());
        } catch (IOException error) {
            LOG.warn("Cannot delete {} on disk {}: {}", fileName.getPath(), disk.getName(), error.toString());
        }
    }
}
