package io.leasefs.chunkserver.store.log;

import static io.leasefs.chunkserver.store.log.DedicatedFileWriter.STEP_BYTES;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes open replicas a second time, from memory to their {@linkplain DedicatedFiles dedicated files}, so that the log
 * is only their journal and is never read for a move. Nothing depends on such a file before the replica's seal, after
 * which it is synced and logged. A replica that exceeds a limit, or whose file fails, stays in the log. Confined to the
 * store's loop.
 */
final class WriteBehind {
    private static final Logger LOG = LoggerFactory.getLogger(WriteBehind.class);

    /** Twice the feeds that a hard disk can record. */
    private static final int MAX_STREAM_COUNT = 24;

    private static final long MAX_BUFFERED_BYTES = (long) MAX_STREAM_COUNT * STEP_BYTES;

    /** A new replica may displace one that has had no append for this long. */
    private static final long MAX_IDLE_NANOS = Duration.ofMinutes(1).toNanos();

    /** No stream starts for this long after the buffers were full: a disk that is saturated has no time to write twice. */
    private static final long OVERLOAD_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

    /** Many small appends share one buffer of this size. */
    private static final int BUFFER_BYTES = 256 << 10;

    private final OpenLog log;
    private final DedicatedFiles files;
    private final ByteBufAllocator allocator;
    private final WriteBehindPolicy policy;
    private final long minReplicaBytes;
    private final LongConsumer completionListener;

    /** The streams of unsealed replicas, in the order of their last appends. */
    private final Long2ObjectLinkedOpenHashMap<Stream> streams = new Long2ObjectLinkedOpenHashMap<>();

    private long bufferedBytes;
    private long resumeNanos;

    /** {@code completionListener} receives the serial number of each replica whose stream has ended, in any way. */
    WriteBehind(
            OpenLog log,
            DedicatedFiles files,
            ByteBufAllocator allocator,
            WriteBehindPolicy policy,
            long minReplicaBytes,
            LongConsumer completionListener) {
        this.log = log;
        this.resumeNanos = log.loop().getNanoTime();
        this.files = files;
        this.allocator = allocator;
        this.policy = policy;
        this.minReplicaBytes = minReplicaBytes;
        this.completionListener = completionListener;
    }

    /** Copies {@code packets}, which the log is about to store at {@code position} of the replica. */
    void recordAppend(long serialNumber, long position, List<ByteBuffer> packets) {
        long byteCount = 0;
        for (ByteBuffer source : packets) {
            byteCount += source.remaining();
        }
        policy.recordAppend(byteCount);
        if (position == 0
                && policy.isActive()
                && log.loop().getNanoTime() - resumeNanos >= 0
                && files.isScanComplete()
                && files.canCreateFile(serialNumber)) {
            startStream(serialNumber);
        }
        Stream stream = streams.getAndMoveToLast(serialNumber);
        if (stream == null) {
            return;
        }
        if (bufferedBytes + byteCount > MAX_BUFFERED_BYTES) {
            resumeNanos = log.loop().getNanoTime() + OVERLOAD_PAUSE_NANOS;
            cancelStream(serialNumber);
        } else {
            stream.addPackets(packets);
        }
    }

    /** Follows the log's write of an append, which a flush waits for and the second write must not delay. */
    void writeBufferedBytes(long serialNumber) {
        Stream stream = streams.get(serialNumber);
        if (stream != null) {
            stream.advanceStream();
        }
    }

    /** Follows the replica's seal in the log, whose index is {@code packetIndex}. */
    void recordSeal(Sealed entry, PacketIndex packetIndex) {
        Stream stream = streams.remove(entry.serialNumber());
        if (stream != null) {
            boolean isUsable = stream.receivedBytes == packetIndex.packetBytes()
                    && stream.receivedBytes >= minReplicaBytes
                    && stream.receivedBytes <= Integer.MAX_VALUE;
            stream.endStream(isUsable ? new Seal(entry, packetIndex) : null);
        }
    }

    /** Leaves an unsealed replica in the log alone. */
    void cancelStream(long serialNumber) {
        Stream stream = streams.remove(serialNumber);
        if (stream != null) {
            stream.endStream(null);
        }
    }

    void cancelAllStreams() {
        for (long serialNumber : streams.keySet().toLongArray()) {
            cancelStream(serialNumber);
        }
    }

    private void startStream(long serialNumber) {
        if (streams.size() == MAX_STREAM_COUNT
                && log.loop().getNanoTime() - streams.get(streams.firstLongKey()).lastAppendNanos > MAX_IDLE_NANOS) {
            cancelStream(streams.firstLongKey());
        }
        if (streams.size() < MAX_STREAM_COUNT && log.writeBehindSerialNumbers().add(serialNumber)) {
            streams.put(serialNumber, new Stream(serialNumber));
        }
    }

    private record Seal(Sealed entry, PacketIndex packetIndex) {}

    /** The second write of one replica. One disk operation runs at a time. */
    private final class Stream {
        private final long serialNumber;
        private final DedicatedFileWriter writer;

        /** The bytes that are not written yet, in buffers of which only the last may have room. */
        private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();

        private long receivedBytes;
        private long writtenBytes;
        private long lastAppendNanos;
        private boolean isWriting;
        private boolean hasEnded;
        private @Nullable Seal seal;

        Stream(long serialNumber) {
            this.serialNumber = serialNumber;
            this.writer = new DedicatedFileWriter(log, files, serialNumber);
        }

        void addPackets(List<ByteBuffer> packets) {
            lastAppendNanos = log.loop().getNanoTime();
            for (ByteBuffer source : packets) {
                for (int index = source.position(); index < source.limit(); ) {
                    if (buffers.isEmpty() || !buffers.getLast().isWritable()) {
                        buffers.add(allocator.directBuffer(BUFFER_BYTES, BUFFER_BYTES));
                        bufferedBytes += BUFFER_BYTES;
                    }
                    int length =
                            Math.min(source.limit() - index, buffers.getLast().writableBytes());
                    buffers.getLast().writeBytes(source.slice(index, length));
                    index += length;
                }
                receivedBytes += source.remaining();
            }
        }

        /** Commits the file for {@code finalSeal}, or discards it if that is null. */
        void endStream(@Nullable Seal finalSeal) {
            hasEnded = true;
            seal = finalSeal;
            advanceStream();
        }

        void advanceStream() {
            if (isWriting) {
                return;
            }
            if (receivedBytes - writtenBytes >= STEP_BYTES && (!hasEnded || seal != null)) {
                isWriting = true;
                DiskTasks.handleResult(
                        log.loop(),
                        writer.appendBytes(listBuffers(STEP_BYTES / BUFFER_BYTES)),
                        _ -> finishStep(),
                        this::failStep);
            } else if (hasEnded) {
                isWriting = true;
                CompletableFuture<Void> result = seal == null
                        ? writer.discardFile()
                        : writer.commitFile(seal.entry(), listBuffers(buffers.size()), seal.packetIndex());
                DiskTasks.handleResult(log.loop(), result, _ -> releaseStream(), error -> {
                    logFailure(error);
                    releaseStream();
                });
            }
        }

        private List<ByteBuffer> listBuffers(int count) {
            return buffers.stream().limit(count).map(ByteBuf::nioBuffer).toList();
        }

        private void finishStep() {
            isWriting = false;
            writtenBytes += STEP_BYTES;
            releaseBuffers(STEP_BYTES / BUFFER_BYTES);
            advanceStream();
        }

        private void failStep(IOException error) {
            logFailure(error);
            isWriting = false;
            streams.remove(serialNumber);
            endStream(null);
        }

        private void releaseStream() {
            releaseBuffers(buffers.size());
            log.writeBehindSerialNumbers().remove(serialNumber);
            completionListener.accept(serialNumber);
        }

        private void releaseBuffers(int count) {
            for (int index = 0; index < count; index++) {
                buffers.remove().release();
                bufferedBytes -= BUFFER_BYTES;
            }
        }

        private void logFailure(IOException error) {
            LOG.warn(
                    "Cannot write a dedicated file on disk {}: {}",
                    log.attachedDisk().disk().getName(),
                    error.toString());
        }
    }
}
