package io.leasefs.chunkserver.store.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.IndexCommitter.EncodedIndex;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@linkplain DedicatedFiles dedicated file} of one replica: the packets, then the index. Each disk task is
 * one write or one sync, and one operation runs at a time. The seal record follows once the file and its name are
 * durable, so a crash leaves the replica in the log or in the file. {@link #commitFile} or {@link #discardFile} ends it.
 */
final class DedicatedFileWriter {
    /** A hard disk reads or writes this much in 20 ms. */
    static final int STEP_BYTES = 2 << 20;

    private final OpenLog log;
    private final Disk disk;
    private final DedicatedFiles files;
    private final long serialNumber;
    private @Nullable DiskFile file;
    private long writtenBytes;

    DedicatedFileWriter(OpenLog log, DedicatedFiles files, long serialNumber) {
        this.log = log;
        this.disk = log.attachedDisk().disk();
        this.files = files;
        this.serialNumber = serialNumber;
    }

    /** Appends {@code sources}, whose total length is a multiple of the block size. */
    CompletableFuture<Void> appendBytes(List<ByteBuffer> sources) {
        long position = writtenBytes;
        writtenBytes += countBytes(sources);
        return files.createSubdirectory(serialNumber)
                .thenCompose(_ -> log.runActionInBackground(() -> {
                    if (file == null) {
                        file = disk.createUncachedFile(DedicatedFiles.getPath(serialNumber));
                    }
                    file.writeBytes(position, sources.toArray(ByteBuffer[]::new));
                }));
    }

    /**
     * Appends {@code lastPackets} and {@code packetIndex}, and makes the replica use the file. Completes normally,
     * without an effect, if {@code entry} is no longer the replica's state by then.
     */
    CompletableFuture<Void> commitFile(Sealed entry, List<ByteBuffer> lastPackets, PacketIndex packetIndex) {
        return finishFile(entry, lastPackets, packetIndex)
                .handle((seal, error) -> error != null || isObsolete(entry)
                        ? abortMove(entry, error)
                        : closeFile().thenCompose(_ -> isObsolete(entry) ? discardFile() : commitSeal(seal)))
                .thenCompose(result -> result);
    }

    /** Discards the file, and then fails with {@code error}, unless that is null or {@code entry} is obsolete. */
    CompletableFuture<Void> abortMove(Sealed entry, @Nullable Throwable error) {
        return discardFile()
                .thenCompose(_ -> error == null || isObsolete(entry)
                        ? completedFuture(null)
                        : CompletableFuture.failedFuture(error));
    }

    /** Never fails. */
    CompletableFuture<Void> discardFile() {
        return writtenBytes == 0 ? completedFuture(null) : closeFile().thenRun(() -> files.deleteFile(serialNumber));
    }

    /** Returns whether the replica was deleted or moved since {@code entry}. */
    boolean isObsolete(Sealed entry) {
        return !(log.catalog().findEntry(serialNumber) instanceof Sealed current
                && current.seal().equals(entry.seal()));
    }

    private CompletableFuture<SealRecord> finishFile(
            Sealed entry, List<ByteBuffer> lastPackets, PacketIndex packetIndex) {
        long startAddress = Addresses.createAddress(Addresses.DEDICATED_SEGMENT, 0);
        long packetBytes = writtenBytes + countBytes(lastPackets);
        EncodedIndex index = EncodedIndex.encodeIndex(
                new ChunkId(entry.seal().getFileId(), entry.seal().getChunkIndex()),
                entry.seal().getVersion(),
                entry.seal().getPacketEpoch(),
                ExtentMap.EMPTY.appendExtent(startAddress, (int) packetBytes),
                packetIndex);
        long endPosition = packetBytes + index.bytes().remaining();
        List<ByteBuffer> sources = new ArrayList<>(lastPackets);
        sources.add(index.bytes().duplicate());
        sources.add(ByteBuffer.allocate((int) (Addresses.alignToBlock(endPosition) - endPosition)));
        return appendBytes(sources)
                .thenCompose(_ ->
                        log.runActionInBackground(() -> requireNonNull(file).sync()))
                .thenCompose(_ -> log.runActionInBackground(
                        () -> disk.syncDirectory(DedicatedFiles.getSubdirectory(serialNumber))))
                .thenApply(_ -> index.createSeal(startAddress + packetBytes));
    }

    private CompletableFuture<Void> commitSeal(SealRecord seal) {
        return log.indexCommitter()
                .commitSeal(serialNumber, seal)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        files.excludeFile(serialNumber);
                    } else if (log.catalog().findEntry(serialNumber) == null) {
                        files.deleteFile(serialNumber);
                    }
                })
                .thenAccept(_ -> {});
    }

    /** The content is synced or will be deleted, so a failure is ignored. */
    private CompletableFuture<Void> closeFile() {
        DiskFile openFile = file;
        file = null;
        return openFile == null
                ? completedFuture(null)
                : log.runActionInBackground(openFile::close).exceptionally(_ -> null);
    }

    private static long countBytes(List<ByteBuffer> buffers) {
        return buffers.stream().mapToLong(ByteBuffer::remaining).sum();
    }
}
