package io.leasefs.chunkserver.store.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.IndexCommitter.EncodedIndex;
import io.leasefs.chunkserver.store.log.LogReader.LoadedIndex;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves one sealed replica from the log to its {@linkplain DedicatedFiles dedicated file}: the packets, then the index.
 * Each disk task is one read, one write or one sync. Bytes are copied unverified, as in a {@link ReplicaMover}. The seal
 * record follows once the file and its name are durable, so a crash leaves the replica in one place or the other. Used
 * once.
 */
final class ReplicaExtractor {
    /** A hard disk reads or writes this much in 20 ms. */
    private static final int STEP_BYTES = 2 << 20;

    private final OpenLog log;
    private final Disk disk;
    private final DedicatedFiles files;
    private final Sealed entry;
    private final long serialNumber;

    /** Holds what was read and is not written yet. */
    private final ByteBuffer buffer;

    private @Nullable DiskFile file;
    private long readBytes;
    private long writtenBytes;

    /** {@code buffer} is a result of {@link #allocateBuffer} that nothing else uses. */
    ReplicaExtractor(OpenLog log, DedicatedFiles files, Sealed entry, ByteBuffer buffer) {
        this.log = log;
        this.disk = log.attachedDisk().disk();
        this.files = files;
        this.entry = entry;
        this.serialNumber = entry.serialNumber();
        this.buffer = buffer.clear();
    }

    static ByteBuffer allocateBuffer(long maxReplicaBytes) {
        return ByteBuffer.allocate((int) Math.min(2 * STEP_BYTES, Addresses.alignToBlock(maxReplicaBytes)));
    }

    /** Completes normally, without an effect, if the replica is deleted meanwhile. */
    CompletableFuture<Void> extractReplica() {
        return files.createSubdirectory(serialNumber)
                .thenCompose(_ -> log.runInBackground(() -> log.reader().readIndex(entry)))
                .thenCompose(index -> copyPackets(index.extents()).thenCompose(_ -> finishFile(index)))
                .handle((seal, error) -> closeFile().thenCompose(_ -> commitFile(seal, error)))
                .thenCompose(result -> result);
    }

    private CompletableFuture<Void> copyPackets(ExtentMap extents) {
        var result = new CompletableFuture<Void>();
        continueCopy(extents, result);
        return result;
    }

    private void continueCopy(ExtentMap extents, CompletableFuture<Void> result) {
        if (isObsolete()) {
            result.completeExceptionally(new IOException("replica " + serialNumber + " was deleted"));
        } else if (buffer.position() < STEP_BYTES && readBytes == extents.getSizeBytes()) {
            result.complete(null);
        } else {
            DiskTasks.Action step = buffer.position() < STEP_BYTES ? () -> readExtent(extents) : this::writeStep;
            DiskTasks.handleResult(
                    log.loop(),
                    log.runActionInBackground(step),
                    _ -> continueCopy(extents, result),
                    result::completeExceptionally);
        }
    }

    private void readExtent(ExtentMap extents) throws IOException {
        int length = extents.countContiguousBytes(readBytes, Math.min(STEP_BYTES, buffer.remaining()));
        ByteBuffer target = buffer.slice(buffer.position(), length);
        try (var reader = new ExtentReader(disk, serialNumber, extents)) {
            reader.readBytes(target, readBytes);
        }
        if (length == 0 || target.hasRemaining()) {
            throw new IOException(
                    "replica %d ends within the %d bytes at position %d".formatted(serialNumber, length, readBytes));
        }
        buffer.position(buffer.position() + length);
        readBytes += length;
    }

    private void writeStep() throws IOException {
        openFile().writeBytes(writtenBytes, buffer.slice(0, STEP_BYTES));
        writtenBytes += STEP_BYTES;
        buffer.flip().position(STEP_BYTES).compact();
    }

    private CompletableFuture<SealRecord> finishFile(LoadedIndex oldIndex) {
        long startAddress = Addresses.createAddress(Addresses.DEDICATED_SEGMENT, 0);
        EncodedIndex index = EncodedIndex.encodeIndex(
                new ChunkId(entry.seal().getFileId(), entry.seal().getChunkIndex()),
                entry.seal().getVersion(),
                ExtentMap.EMPTY.appendExtent(startAddress, (int) readBytes),
                oldIndex.packets());
        long endPosition = readBytes + index.bytes().remaining();
        ByteBuffer padding = ByteBuffer.allocate((int) (Addresses.alignToBlock(endPosition) - endPosition));
        return log.runActionInBackground(() -> openFile()
                        .writeBytes(writtenBytes, buffer.flip(), index.bytes().duplicate(), padding))
                .thenCompose(_ ->
                        log.runActionInBackground(() -> requireNonNull(file).sync()))
                .thenCompose(_ -> log.runActionInBackground(
                        () -> disk.syncDirectory(DedicatedFiles.getSubdirectory(serialNumber))))
                .thenApply(_ -> index.createSeal(startAddress + readBytes));
    }

    private CompletableFuture<Void> commitFile(@Nullable SealRecord seal, @Nullable Throwable copyError) {
        if (seal == null || isObsolete()) {
            files.deleteFile(serialNumber);
            return isObsolete() ? completedFuture(null) : CompletableFuture.failedFuture(requireNonNull(copyError));
        }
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

    private boolean isObsolete() {
        return !(log.catalog().findEntry(serialNumber) instanceof Sealed current
                && current.seal().equals(entry.seal()));
    }

    private DiskFile openFile() throws IOException {
        if (file == null) {
            file = disk.createUncachedFile(DedicatedFiles.getPath(serialNumber));
        }
        return file;
    }

    /** The content is synced or will be deleted, so a failure is ignored. */
    private CompletableFuture<Void> closeFile() {
        DiskFile openFile = file;
        return openFile == null
                ? completedFuture(null)
                : log.runActionInBackground(openFile::close).exceptionally(_ -> null);
    }
}
