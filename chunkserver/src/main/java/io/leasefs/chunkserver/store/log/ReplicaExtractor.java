package io.leasefs.chunkserver.store.log;

import static io.leasefs.chunkserver.store.log.DedicatedFileWriter.STEP_BYTES;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one sealed replica from the log, and moves it to its {@linkplain DedicatedFiles dedicated file}. Each disk task
 * is one read, one write or one sync. Bytes are copied unverified, as in a {@link ReplicaMover}. Used once.
 */
final class ReplicaExtractor {
    private final OpenLog log;
    private final DedicatedFileWriter writer;
    private final Sealed entry;
    private final long serialNumber;

    /** Holds what was read and is not written yet. */
    private final ByteBuffer buffer;

    private long readBytes;

    /** {@code buffer} is a result of {@link #allocateBuffer} that nothing else uses. */
    ReplicaExtractor(OpenLog log, DedicatedFiles files, Sealed entry, ByteBuffer buffer) {
        this.log = log;
        this.entry = entry;
        this.serialNumber = entry.serialNumber();
        this.writer = new DedicatedFileWriter(log, files, serialNumber);
        this.buffer = buffer.clear();
    }

    static ByteBuffer allocateBuffer(long maxReplicaBytes) {
        return ByteBuffer.allocate((int) Math.min(2 * STEP_BYTES, Addresses.alignToBlock(maxReplicaBytes)));
    }

    /** Completes normally, without an effect, if the replica is deleted meanwhile. */
    CompletableFuture<Void> extractReplica() {
        return log.runInBackground(() -> log.reader().readIndex(entry))
                .thenCompose(index -> copyPackets(index.extents()).thenApply(_ -> index.packets()))
                .handle((packetIndex, error) -> error == null
                        ? writer.commitFile(entry, List.of(buffer.flip()), packetIndex)
                        : writer.abortMove(entry, error))
                .thenCompose(result -> result);
    }

    private CompletableFuture<Void> copyPackets(ExtentMap extents) {
        var result = new CompletableFuture<Void>();
        continueCopy(extents, result);
        return result;
    }

    private void continueCopy(ExtentMap extents, CompletableFuture<Void> result) {
        if (writer.isObsolete(entry)) {
            result.completeExceptionally(new IOException("replica " + serialNumber + " was deleted"));
        } else if (buffer.position() < STEP_BYTES && readBytes == extents.getSizeBytes()) {
            result.complete(null);
        } else {
            CompletableFuture<Void> step = buffer.position() < STEP_BYTES
                    ? log.runActionInBackground(() -> readExtent(extents))
                    : writer.appendBytes(List.of(buffer.slice(0, STEP_BYTES)))
                            .thenRun(() -> buffer.flip().position(STEP_BYTES).compact());
            DiskTasks.handleResult(log.loop(), step, _ -> continueCopy(extents, result), result::completeExceptionally);
        }
    }

    private void readExtent(ExtentMap extents) throws IOException {
        int length = extents.countContiguousBytes(readBytes, Math.min(STEP_BYTES, buffer.remaining()));
        ByteBuffer target = buffer.slice(buffer.position(), length);
        try (var reader = new ExtentReader(log.attachedDisk().disk(), serialNumber, extents)) {
            reader.readBytes(target, readBytes);
        }
        if (length == 0 || target.hasRemaining()) {
            throw new IOException(
                    "replica %d ends within the %d bytes at position %d".formatted(serialNumber, length, readBytes));
        }
        buffer.position(buffer.position() + length);
        readBytes += length;
    }
}
