package io.leasefs.benchmarks.aging;

import static java.util.Objects.requireNonNull;

import io.leasefs.benchmarks.measurement.WaitSummary;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.DiskReserve;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.StreamPace;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The writers of one disk. Each flushes once per second, open loop, and starts every chunk at a new phase, because a
 * server's next chunk comes from another camera.
 */
final class ModelledFeeds {
    /** One server's share of 9,000 cameras: 11 replicas, of 0.3 to 36 Mbit/s. */
    static final List<Integer> FLUSH_SIZES_BYTES = List.of(
            37_500, 125_000, 250_000, 250_000, 500_000, 500_000, 1_000_000, 1_000_000, 1_000_000, 1_875_000, 4_462_500);

    static final long BYTES_PER_SECOND =
            FLUSH_SIZES_BYTES.stream().mapToLong(Integer::longValue).sum();

    /** For a caller that polls the durable length. */
    static final AppendListener IGNORING_LISTENER = new AppendListener() {
        @Override
        public void onDurable(Progress durable) {}

        @Override
        public void onAppendFailure(IOException cause) {
            throw new UncheckedIOException(cause);
        }
    };

    private static final long EPOCH = 1;
    private static final byte[] ZEROS = new byte[Packets.MAX_PAYLOAD_BYTES];
    private static final long FLUSH_INTERVAL_NANOS = 1_000_000_000;

    /** A feed that admission has slowed skips further flushes, which bounds the model's memory. */
    private static final int MAX_PENDING_FLUSH_COUNT = 20;

    private final ModelledServer server;
    private final SimulatedLoop loop;
    private final long chunkBytes;
    private final ObjLongConsumer<SealedReplica> sealListener;
    private final Histogram waitsMicros = new Histogram(3);
    private boolean computesChecksums;
    private boolean statesPace;
    private long lastStartNanos;
    private long oldFeedLimitNanos;
    private long maxOldWaitNanos;
    private long lastFileId;
    private long acceptedBytes;
    private long refusedFlushCount;

    /** {@code sealListener} receives each sealed replica with its length in bytes. */
    ModelledFeeds(ModelledServer server, long chunkBytes, ObjLongConsumer<SealedReplica> sealListener) {
        this.server = server;
        this.loop = server.loop();
        this.chunkBytes = chunkBytes;
        this.sealListener = sealListener;
        this.lastFileId = loop.getRandom().nextLong(1L << 30);
    }

    void startFeeds() {
        FLUSH_SIZES_BYTES.forEach(flushBytes -> new Feed(flushBytes, chunkBytes, allocateStartNanos()).start());
    }

    /** The first chunks have random lengths, so that seals occur at their steady rate from the start. */
    void startEqualFeeds(int feedCount, int flushBytes) {
        for (int index = 0; index < feedCount; index++) {
            new Feed(flushBytes, loop.getRandom().nextLong(chunkBytes), allocateStartNanos()).start();
            oldFeedLimitNanos = index <= feedCount / 4 ? lastStartNanos : oldFeedLimitNanos;
        }
    }

    /** Makes the next packets valid, which costs a pass over their bytes. */
    void enableChecksums() {
        computesChecksums = true;
    }

    /** Makes the next replicas subject to admission. Otherwise every flush has priority, until the journal is full. */
    void enablePace() {
        statesPace = true;
    }

    long getAcceptedBytes() {
        return acceptedBytes;
    }

    long getRefusedFlushCount() {
        return refusedFlushCount;
    }

    /** Returns the waits since the last call. */
    WaitSummary takeWaits() {
        WaitSummary summary = WaitSummary.fromHistogram(waitsMicros);
        waitsMicros.reset();
        return summary;
    }

    /** Returns the longest wait of the oldest quarter of the equal feeds since the last call. */
    double takeMaxOldWaitMillis() {
        double waitMillis = maxOldWaitNanos / 1e6;
        maxOldWaitNanos = 0;
        return waitMillis;
    }

    ReplicaHeader createHeader() {
        return new ReplicaHeader(new ChunkId(++lastFileId, 0), EPOCH, EPOCH, 1, lastFileId, false);
    }

    /** Returns the packets of one flush. Their payload is zeros if they have checksums, and otherwise arbitrary. */
    ByteBuf createPackets(long fileId, long startOffset, int flushBytes) {
        int sizeBytes = flushBytes + Math.ceilDiv(flushBytes, Packets.MAX_PAYLOAD_BYTES) * Packets.HEADER_BYTES;
        ByteBuf packets = ModelledServer.ALLOCATOR.directBuffer(sizeBytes);
        for (int offset = 0; offset < flushBytes; offset += Packets.MAX_PAYLOAD_BYTES) {
            int length = Math.min(Packets.MAX_PAYLOAD_BYTES, flushBytes - offset);
            int index = packets.writerIndex();
            packets.writeInt(0)
                    .writeByte(Packets.VERSION_2_FLAG)
                    .writeMedium(length)
                    .writeLong(fileId)
                    .writeLong(startOffset + offset);
            packets.writerIndex(index + Packets.HEADER_BYTES + length);
            if (computesChecksums) {
                packets.setBytes(index + Packets.HEADER_BYTES, ZEROS, 0, length);
                Packets.setHeader(packets, index, new PacketHeader(fileId, EPOCH, startOffset + offset, length, true));
            }
        }
        return packets;
    }

    /** Admission orders the feeds by their ages, which have whole milliseconds. */
    private long allocateStartNanos() {
        lastStartNanos = Math.max(loop.getNanoTime(), lastStartNanos + 1_000_000);
        return lastStartNanos;
    }

    private record PendingFlush(long dueNanos, long endOffset) {}

    /** The writer of one chunk. */
    private final class Feed implements AppendListener {
        private final int flushBytes;
        private final long limitBytes;
        private final long startNanos;
        private final ArrayDeque<PendingFlush> pendingFlushes = new ArrayDeque<>();
        private @Nullable UnsealedReplica replica;
        private long endOffset;
        private boolean isFull;

        Feed(int flushBytes, long limitBytes, long startNanos) {
            this.startNanos = startNanos;
            this.limitBytes = limitBytes;
            this.flushBytes = flushBytes;
        }

        /** The first flush follows after one flush interval on average. */
        void start() {
            long delayNanos = loop.getRandom().nextLong(FLUSH_INTERVAL_NANOS / 2, FLUSH_INTERVAL_NANOS * 3 / 2);
            loop.schedule(delayNanos, this::sendFlush);
            DiskTasks.handleResult(
                    loop, server.store().createReplica(createHeader()), created -> replica = created, _ -> {});
        }

        private void sendFlush() {
            long reserveBytes = DiskReserve.computeReserveBytes(server.disk().getCapacityBytes());
            if (replica == null
                    || (statesPace && pendingFlushes.size() == MAX_PENDING_FLUSH_COUNT)
                    || server.disk().getAvailableBytes() - flushBytes < reserveBytes) {
                refusedFlushCount++;
            } else {
                ByteBuf packets = createPackets(replica.getChunkId().fileId(), endOffset, flushBytes);
                endOffset += flushBytes;
                acceptedBytes += flushBytes;
                pendingFlushes.add(new PendingFlush(loop.getNanoTime(), endOffset));
                if (statesPace) {
                    replica.getShare().updatePace(describePace(), loop.getNanoTime());
                }
                replica.appendPackets(packets, this);
                if (endOffset + flushBytes / 2 > limitBytes) {
                    isFull = true;
                    if (!statesPace) {
                        sealReplica(replica);
                    }
                    new Feed(flushBytes, chunkBytes, startNanos).start();
                    return;
                }
            }
            loop.schedule(FLUSH_INTERVAL_NANOS, this::sendFlush);
        }

        private StreamPace describePace() {
            return StreamPace.newBuilder()
                    .setKind(StreamPace.Kind.FEED)
                    .setBytesPerSecond(flushBytes)
                    .setAgeMillis(Math.max(0, loop.getNanoTime() - startNanos) / 1_000_000)
                    .build();
        }

        private void sealReplica(UnsealedReplica unsealed) {
            DiskTasks.handleCompletion(
                    loop,
                    unsealed.sealReplica(0, endOffset).thenAccept(result -> sealListener.accept(result, endOffset)),
                    () -> {});
        }

        @Override
        public void onDurable(Progress durable) {
            while (!pendingFlushes.isEmpty() && pendingFlushes.element().endOffset() <= durable.getEndOffset()) {
                long waitNanos = loop.getNanoTime() - pendingFlushes.remove().dueNanos();
                waitsMicros.recordValue(waitNanos / 1000);
                maxOldWaitNanos = Math.max(maxOldWaitNanos, startNanos <= oldFeedLimitNanos ? waitNanos : 0);
            }
            // A seal drops the queued packets of a stream with a pace.
            if (statesPace && isFull && pendingFlushes.isEmpty()) {
                sealReplica(requireNonNull(replica));
            }
        }

        @Override
        public void onAppendFailure(IOException cause) {
            throw new IllegalStateException("the store refused a flush", cause);
        }
    }
}
