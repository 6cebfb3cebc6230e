package io.leasefs.chunkserver.store.file;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.leasefs.chunkserver.disk.DiskFile;
import io.leasefs.chunkserver.disk.DiskFullException;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileName.Kind;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of packets, stored as they arrive. At most one disk task modifies it at a time, and no task writes below the
 * end of the durable packets.
 */
final class UnsealedReplicaFile implements UnsealedReplica {
    private static final Logger LOG = LoggerFactory.getLogger(UnsealedReplicaFile.class);

    private final FileReplicaStore store;
    private final Executor appendExecutor;
    private final long serialNumber;
    private final PacketIndexBuilder indexBuilder = new PacketIndexBuilder();

    /** Guarded by this object's monitor, which only disk tasks take, so that no open falls within a rename. */
    private String path;

    /** Open between appends if the store had a permit. */
    private @Nullable DiskFile appendFile;

    private volatile ReplicaHeader header;
    private volatile PacketIndex index = PacketIndex.EMPTY;
    private volatile Progress durable = Progress.getDefaultInstance();
    private volatile boolean isFailed;

    private List<ByteBuf> queuedPackets = new ArrayList<>();
    private boolean isWriting;

    /** Null while the replica accepts appends. */
    private @Nullable CompletableFuture<Void> appendsStopped;

    UnsealedReplicaFile(FileReplicaStore store, ReplicaFileName fileName, Executor appendExecutor) {
        this.store = store;
        this.appendExecutor = appendExecutor;
        this.serialNumber = fileName.serialNumber();
        this.header = fileName.header();
        this.path = fileName.getPath();
    }

    @Override
    public ReplicaStore getStore() {
        return store;
    }

    @Override
    public ChunkId getChunkId() {
        return header.chunkId();
    }

    @Override
    public long getVersion() {
        return header.version();
    }

    @Override
    public ReplicaHeader getHeader() {
        return header;
    }

    @Override
    public Progress getDurable() {
        return durable;
    }

    @Override
    public boolean isFailed() {
        return isFailed;
    }

    @Override
    public Progress readExtent() {
        return index.extent();
    }

    @Override
    public ByteBuf readPackets(long offset, int length) throws IOException {
        try (PacketFileReader reader = openReader()) {
            return reader.readPackets(index, offset, length);
        }
    }

    @Override
    public void appendPackets(ByteBuf packets, AppendListener listener) {
        checkState(appendsStopped == null, "replica of chunk %s accepts no appends", getChunkId());
        queuedPackets.add(packets);
        if (!isWriting) {
            startWrite(listener);
        }
    }

    @Override
    public CompletableFuture<Void> stopAppends() {
        if (appendsStopped == null) {
            appendsStopped = new CompletableFuture<>();
            if (!isWriting) {
                finishAppends(appendsStopped);
            }
        }
        return appendsStopped;
    }

    @Override
    public CompletableFuture<Void> verifyPackets() {
        return stopAppends().thenCompose(_ -> {
            long packetBytes = index.packetBytes();
            if (packetBytes == 0) {
                return CompletableFuture.completedFuture(null);
            }
            return DiskTasks.submitTask(store.attachedDisk.readExecutor(), store.loop, () -> {
                        try (PacketFileReader reader = openReader()) {
                            return reader.scanPackets(packetBytes);
                        }
                    })
                    .thenAccept(verified -> {
                        if (verified.packetBytes() < packetBytes) {
                            isFailed = true;
                            durable = verified.extent();
                        }
                    });
        });
    }

    @Override
    public CompletableFuture<Void> fenceReplica(long version) {
        var fencedName = new ReplicaFileName(Kind.FENCED, serialNumber, header.withFence(version));
        return modifyReplica(() -> DiskTasks.submitAction(appendExecutor, store.loop, () -> renameFile(fencedName))
                        .thenCompose(_ -> store.directorySyncer.syncDirectory()))
                .thenRun(() -> header = fencedName.header());
    }

    @Override
    public CompletableFuture<SealedReplica> sealReplica(long startOffset, long endOffset) {
        var sealedName = new ReplicaFileName(Kind.SEALED, serialNumber, header);
        return modifyReplica(() -> {
                    checkArgument(
                            durable.getStartOffset() <= startOffset
                                    && startOffset < endOffset
                                    && endOffset <= durable.getEndOffset(),
                            "replica of chunk %s does not cover [%s, %s)",
                            getChunkId(),
                            startOffset,
                            endOffset);
                    return store.changeDirectory(() -> {
                        writeFooter(index.withExtent(startOffset, endOffset));
                        renameFile(sealedName);
                    });
                })
                .thenApply(_ -> new SealedReplicaFile(store, sealedName));
    }

    @Override
    public CompletableFuture<Void> deleteReplica() {
        return stopAppends().thenCompose(_ -> store.changeDirectory(() -> store.disk.deleteFile(getPath())));
    }

    /** Finds the verified prefix of a file that an earlier process wrote, and syncs it. */
    CompletableFuture<Void> loadPackets() {
        appendsStopped = CompletableFuture.completedFuture(null);
        return DiskTasks.submitAction(appendExecutor, store.loop, () -> {
            try (PacketFileReader reader = openReader()) {
                index = reader.scanPackets(reader.file().getSize());
                durable = index.extent();
                try {
                    if (index.packetBytes() > 0) {
                        reader.file().sync();
                    }
                } catch (IOException e) {
                    LOG.error("Cannot sync {} on disk {}: {}", getPath(), store.disk.getName(), e.toString());
                    isFailed = true;
                }
            }
        });
    }

    /** Runs {@code modification} after the appends. Its failure fails the replica, unless the disk was only full. */
    private CompletableFuture<Void> modifyReplica(Supplier<CompletableFuture<Void>> modification) {
        return stopAppends()
                .thenCompose(_ -> isFailed
                        ? CompletableFuture.<Void>failedFuture(
                                new IOException("replica of chunk " + getChunkId() + " has failed"))
                        : modification.get())
                .whenComplete((_, error) -> {
                    if (error != null) {
                        recordFailure(DiskTasks.unwrapIoException(error));
                    }
                });
    }

    private void recordFailure(IOException error) {
        if (!(error instanceof DiskFullException)) {
            isFailed = true;
        }
    }

    private void startWrite(AppendListener listener) {
        isWriting = true;
        List<ByteBuf> batch = queuedPackets;
        queuedPackets = new ArrayList<>();
        appendExecutor.execute(() -> {
            try {
                PacketIndex newIndex = writeBatch(batch);
                store.loop.execute(() -> completeWrite(newIndex, listener));
            } catch (IOException e) {
                store.loop.execute(() -> failWrite(e, listener));
            } finally {
                batch.forEach(ByteBuf::release);
            }
        });
    }

    private void completeWrite(PacketIndex newIndex, AppendListener listener) {
        index = newIndex;
        durable = newIndex.extent();
        isWriting = false;
        if (!queuedPackets.isEmpty()) {
            startWrite(listener);
        } else if (appendsStopped != null) {
            finishAppends(appendsStopped);
        }
        listener.onDurable(newIndex.extent());
    }

    private void failWrite(IOException error, AppendListener listener) {
        recordFailure(error);
        isWriting = false;
        queuedPackets.forEach(ByteBuf::release);
        queuedPackets.clear();
        if (appendsStopped == null) {
            appendsStopped = new CompletableFuture<>();
        }
        finishAppends(appendsStopped);
        listener.onAppendFailure(error);
    }

    private void finishAppends(CompletableFuture<Void> stopped) {
        DiskFile file = appendFile;
        if (file != null) {
            appendFile = null;
            appendExecutor.execute(() -> {
                closeFile(file);
                store.openFilePermits.release();
            });
        }
        stopped.complete(null);
    }

    private PacketIndex writeBatch(List<ByteBuf> batch) throws IOException {
        List<ByteBuffer> sources = new ArrayList<>(batch.size());
        for (ByteBuf packets : batch) {
            Collections.addAll(sources, packets.nioBuffers());
        }
        DiskFile file = appendFile != null ? appendFile : store.disk.openFile(getPath());
        if (appendFile == null && store.openFilePermits.tryAcquire()) {
            appendFile = file;
        }
        try {
            writeDurably(file, indexBuilder.getPacketBytes(), sources.toArray(ByteBuffer[]::new));
        } finally {
            if (appendFile == null) {
                closeFile(file);
            }
        }
        for (ByteBuf packets : batch) {
            for (int packetIndex = packets.readerIndex();
                    packetIndex < packets.writerIndex();
                    packetIndex += Packets.getPacketLength(packets, packetIndex)) {
                checkState(indexBuilder.addPacket(packets, packetIndex), "gap in chunk %s", getChunkId());
            }
        }
        return indexBuilder.buildIndex();
    }

    private void writeFooter(PacketIndex sealedIndex) throws IOException {
        try (DiskFile file = store.disk.openFile(getPath())) {
            file.truncate(sealedIndex.packetBytes());
            writeDurably(
                    file, sealedIndex.packetBytes(), IndexFooter.encodeFooter(getChunkId(), getVersion(), sealedIndex));
        }
    }

    /**
     * Appends at {@code position} and syncs. A failure truncates the file again: pages whose sync failed stay readable
     * in the page cache, and a restarted process would take them for durable.
     */
    private static void writeDurably(DiskFile file, long position, ByteBuffer... sources) throws IOException {
        try {
            file.writeBytes(position, sources);
            try {
                file.sync();
            } catch (IOException e) {
                throw new IOException("sync failed: " + e.getMessage(), e);
            }
        } catch (IOException e) {
            try {
                file.truncate(position);
            } catch (IOException truncateError) {
                e.addSuppressed(truncateError);
            }
            throw e;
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

    private synchronized PacketFileReader openReader() throws IOException {
        return PacketFileReader.openReader(store, path, getChunkId());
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
