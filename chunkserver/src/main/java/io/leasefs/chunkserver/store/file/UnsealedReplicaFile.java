package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileName.Kind;
import io.leasefs.chunkserver.store.packet.AbstractUnsealedReplica;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of packets, stored as they arrive. */
final class UnsealedReplicaFile extends AbstractUnsealedReplica {
    private static final Logger LOG = LoggerFactory.getLogger(UnsealedReplicaFile.class);

    private final FileReplicaStore store;
    private final Executor appendExecutor;
    private final long serialNumber;
    private final long journalId;

    /** Guarded by this object's monitor, which only disk tasks take, so that no open falls within a rename. */
    private String path;

    /** Open between appends if the store had a permit. */
    private @Nullable DiskFile appendFile;

    UnsealedReplicaFile(FileReplicaStore store, ReplicaFileName fileName, Executor appendExecutor) {
        super(store.loop, store.attachedDisk, fileName.header(), fileName.serialNumber());
        this.store = store;
        this.appendExecutor = appendExecutor;
        this.serialNumber = fileName.serialNumber();
        this.journalId = fileName.journalId();
        this.path = fileName.getPath();
    }

    @Override
    public ReplicaStore getStore() {
        return store;
    }

    @Override
    protected <T> T readStoredPackets(PacketRead<T> read) throws IOException {
        try (PacketReader reader = openReader()) {
            return read.readFrom(reader);
        }
    }

    @Override
    protected CompletableFuture<?> storePackets(long position, List<ByteBuffer> packets, boolean isUrgent) {
        return DiskTasks.submitAction(appendExecutor, store.loop, () -> {
            DiskFile file = appendFile != null ? appendFile : store.disk.openFile(getPath());
            if (appendFile == null && store.openFilePermits.tryAcquire()) {
                appendFile = file;
            }
            try {
                file.appendDurably(position, packets.toArray(ByteBuffer[]::new));
            } finally {
                if (appendFile == null) {
                    closeFile(file);
                }
            }
        });
    }

    @Override
    protected CompletableFuture<?> storeHeader(ReplicaHeader newHeader) {
        var fencedName = new ReplicaFileName(Kind.FENCED, serialNumber, newHeader).withJournal(journalId);
        return DiskTasks.submitAction(appendExecutor, store.loop, () -> renameFile(fencedName))
                .thenCompose(_ -> store.directorySyncer.syncDirectory());
    }

    @Override
    protected CompletableFuture<SealedReplica> storeSeal(PacketIndex sealedIndex) {
        return DiskTasks.submitTask(store.attachedDisk.backgroundExecutor(), store.loop, () -> {
                    var sealedName = new ReplicaFileName(
                            Kind.SEALED,
                            serialNumber,
                            getHeader(),
                            tryAppendFooter(sealedIndex) ? null : sealedIndex.extent());
                    renameFile(sealedName);
                    return sealedName;
                })
                .thenCompose(sealedName ->
                        store.directorySyncer.syncDirectory().thenApply(_ -> new SealedReplicaFile(store, sealedName)));
    }

    /** Returns false if the disk is full. The file then ends with its last packet. */
    private boolean tryAppendFooter(PacketIndex sealedIndex) throws IOException {
        try (DiskFile file = store.disk.openFile(getPath())) {
            file.truncate(sealedIndex.packetBytes());
            try {
                file.appendDurably(
                        sealedIndex.packetBytes(), IndexFooter.encodeFooter(getChunkId(), getVersion(), sealedIndex));
                return true;
            } catch (DiskFullException _) {
                file.truncate(sealedIndex.packetBytes());
                file.sync();
                return false;
            }
        }
    }

    @Override
    protected CompletableFuture<Void> removeStoredReplica() {
        return store.changeDirectory(() -> store.disk.deleteFile(getPath()));
    }

    @Override
    protected void syncLoadedPackets() throws IOException {
        try (DiskFile file = store.disk.openFile(getPath())) {
            file.sync();
        }
    }

    @Override
    protected boolean isTailLost() {
        return journalId != ReplicaFileName.NO_JOURNAL;
    }

    @Override
    protected void releaseAppendResources() {
        DiskFile file = appendFile;
        if (file != null) {
            appendFile = null;
            // An aborted append may still use the file. This task is then aborted too, and the volume closes the file.
            DiskTasks.handleResult(
                    store.loop,
                    DiskTasks.submitAction(appendExecutor, store.loop, () -> {
                        closeFile(file);
                        store.openFilePermits.release();
                    }),
                    _ -> {},
                    _ -> {});
        }
    }

    /** Everything acknowledged is already synced, so a failure loses nothing. */
    private void closeFile(DiskFile file) {
        try {
            file.close();
        } catch (IOException e) {
            LOG.warn("Cannot close the replica file of chunk {}: {}", getChunkId(), e.toString());
        }
    }

    private synchronized PacketReader openReader() throws IOException {
        return store.openReader(path, this, serialNumber);
    }

    private synchronized void renameFile(ReplicaFileName newName) throws IOException {
        String newPath = newName.getPath();
        if (!newPath.equals(path)) {
            store.disk.renameFile(path, newPath);
            path = newPath;
        }
    }

    private synchronized String getPath() {
        return path;
    }
}
