package io.leasefs.chunkserver.read;

import com.google.common.primitives.Ints;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadRequest.ReadPurpose;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait for a disk, in one queue per replica and purpose. On a disk that seeks, consecutive requests share one read.
 * A request with {@code may_refuse} is refused when its disk is slow or its queue does not move, and one with
 * {@code max_wait_millis} when the disk is busy, so that its reader finds the least loaded replica. Thread-safe.
 */
final class DiskReads {
    /**
     * After a refusal at this time, the reader can wait equally long for another replica and still finish within 300
     * ms.
     */
    private static final long MAX_STALL_NANOS = Duration.ofMillis(150).toNanos();

    private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    /** With reads of this size, a hard disk spends 89% of its time transferring data. */
    private static final int MAX_MERGED_BYTES = 8 << 20;

    /** The longest read that a flush may have to wait for. It takes a hard disk 20 ms. */
    private static final int MAX_MERGED_BYTES_BESIDE_WRITES = 2 << 20;

    /** One request, whose result completes on {@code loop}. */
    private record Read(EventLoop loop, long offset, int length, CompletableFuture<ByteBuf> result) {
        long getEndOffset() {
            return offset + length;
        }

        void completeWith(ByteBuf packets) {
            loop.execute(() -> {
                if (!result.complete(packets)) {
                    packets.release();
                }
            });
        }
    }

    /** Exists while exactly one task for it waits in the disk's scheduler. */
    private static final class ReplicaQueue {
        final List<Read> reads = new ArrayList<>();
        long lastProgressNanos;
    }

    private record Flow(StoredReplica replica, ReadPurpose purpose) {}

    private final Map<Flow, ReplicaQueue> queues = new HashMap<>();

    /** Returns the result of {@link StoredReplica#readPackets}, on {@code loop}, which must be the calling thread. */
    CompletableFuture<ByteBuf> submitRead(EventLoop loop, Volume volume, StoredReplica replica, ReadRequest request) {
        var read = new Read(loop, request.getOffset(), request.getLength(), new CompletableFuture<>());
        Executor journalExecutor = replica.findReadExecutor(read.offset(), read.length());
        if (journalExecutor != null) {
            DiskTasks.handleResult(
                    loop,
                    DiskTasks.submitAction(
                            journalExecutor,
                            loop,
                            () -> read.completeWith(replica.readPackets(read.offset(), read.length()))),
                    _ -> {},
                    read.result()::completeExceptionally);
            return read.result();
        }
        var flow = new Flow(replica, request.getPurpose());
        if (request.getMayRefuse()) {
            LeaseFsException refusal = findRefusal(volume, flow, read, request.getMaxWaitMillis());
            if (refusal != null) {
                return CompletableFuture.supplyAsync(() -> read, loop)
                        .thenCompose(_ -> CompletableFuture.failedFuture(refusal));
            }
            scheduleCheck(volume, flow, read);
        }
        volume.failOnOutage(loop, read.result());
        queueRead(volume, flow, read);
        return read.result();
    }

    private synchronized @Nullable LeaseFsException findRefusal(
            Volume volume, Flow flow, Read read, int maxWaitMillis) {
        if (volume.getMonitor().isSlow()) {
            return createRefusal(volume);
        }
        ReplicaQueue queue = queues.get(flow);
        List<Read> queuedReads = queue == null ? List.of() : queue.reads;
        // A read that continues a queued one costs no seek.
        if (maxWaitMillis <= 0
                || (!queuedReads.isEmpty() && queuedReads.getLast().getEndOffset() == read.offset())) {
            return null;
        }
        long waitMillis = volume.getScheduler().estimateWaitNanos(queuedReads.size()) / 1_000_000;
        return waitMillis <= maxWaitMillis
                ? null
                : LeaseFsException.fromFailure(Failure.newBuilder()
                        .setCode(ErrorCode.READ_REFUSED)
                        .setMessage("the disk is busy")
                        .setExpectedWaitMillis(Ints.saturatedCast(waitMillis))
                        .build());
    }

    private synchronized void queueRead(Volume volume, Flow flow, Read read) {
        ReplicaQueue queue = queues.get(flow);
        if (queue == null) {
            queue = new ReplicaQueue();
            queue.lastProgressNanos = read.loop().getNanoTime();
            queues.put(flow, queue);
            if (flow.purpose() == ReadPurpose.CLIENT) {
                scheduleTask(volume, flow);
            } else {
                // The other requests of the copy's batch arrive in this turn of the loop.
                read.loop().execute(() -> scheduleTask(volume, flow));
            }
        }
        queue.reads.add(read);
    }

    private void scheduleTask(Volume volume, Flow flow) {
        volume.getScheduler().getReadExecutor(flow, flow.purpose()).execute(() -> serveReads(volume, flow));
    }

    private void scheduleCheck(Volume volume, Flow flow, Read read) {
        EventLoop.Timer timer = read.loop().schedule(CHECK_INTERVAL_NANOS, () -> {
            boolean isSlow = volume.getMonitor().isSlow();
            if (tryRemoveRead(flow, read, isSlow ? 0 : MAX_STALL_NANOS) || isSlow) {
                read.result().completeExceptionally(createRefusal(volume));
            } else {
                scheduleCheck(volume, flow, read);
            }
        });
        read.result().whenComplete((_, _) -> timer.cancel());
    }

    /** Removes {@code read} if it is queued, and its queue has not moved for {@code minStallNanos}. */
    private synchronized boolean tryRemoveRead(Flow flow, Read read, long minStallNanos) {
        ReplicaQueue queue = queues.get(flow);
        return queue != null
                && read.loop().getNanoTime() - queue.lastProgressNanos >= minStallNanos
                && queue.reads.remove(read);
    }

    /** Removes the oldest read, and those that continue it. */
    private synchronized List<Read> takeReads(Volume volume, Flow flow) {
        ReplicaQueue queue = queues.remove(flow);
        if (queue == null || queue.reads.isEmpty()) {
            return List.of();
        }
        // During repair the last slice is often a fast, unsynced write, which says nothing about seeks.
        int limitBytes = !volume.getScheduler().hasSlowSlices() && flow.purpose() == ReadPurpose.CLIENT
                ? 0
                : volume.getScheduler().hasRecentWrites() ? MAX_MERGED_BYTES_BESIDE_WRITES : MAX_MERGED_BYTES;
        List<Read> reads = new ArrayList<>();
        for (Read read = queue.reads.getFirst(); read != null; ) {
            queue.reads.remove(read);
            reads.add(read);
            read = findRead(queue, read.getEndOffset(), reads.getFirst().offset() + limitBytes);
        }
        if (!queue.reads.isEmpty()) {
            queue.lastProgressNanos = reads.getFirst().loop().getNanoTime();
            queues.put(flow, queue);
            scheduleTask(volume, flow);
        }
        return reads;
    }

    private static @Nullable Read findRead(ReplicaQueue queue, long offset, long maxEndOffset) {
        return queue.reads.stream()
                .filter(read -> read.offset() == offset && read.getEndOffset() <= maxEndOffset)
                .findFirst()
                .orElse(null);
    }

    /** The first read always gets an answer. Any other that the result does not reach is queued again. Blocks. */
    private void serveReads(Volume volume, Flow flow) {
        List<Read> reads = takeReads(volume, flow);
        if (reads.isEmpty()) {
            return;
        }
        Read first = reads.getFirst();
        ByteBuf packets;
        try {
            packets = flow.replica()
                    .readPackets(first.offset(), (int) (reads.getLast().getEndOffset() - first.offset()));
        } catch (IOException e) {
            first.loop().execute(() -> first.result().completeExceptionally(e));
            reads.subList(1, reads.size()).forEach(read -> queueRead(volume, flow, read));
            return;
        }
        if (reads.size() == 1) {
            first.completeWith(packets);
            return;
        }
        for (Read read : reads) {
            ByteBuf part = copyPackets(packets, read);
            if (part == null) {
                queueRead(volume, flow, read);
            } else {
                read.completeWith(part);
            }
        }
        packets.release();
    }

    /** Returns the packets for {@code read}, or null. A slice would let one slow reader retain the whole buffer. */
    private static @Nullable ByteBuf copyPackets(ByteBuf packets, Read read) {
        int startIndex = packets.readerIndex();
        while (startIndex < packets.writerIndex() && Packets.getEndOffset(packets, startIndex) <= read.offset()) {
            startIndex += Packets.getPacketLength(packets, startIndex);
        }
        int endIndex = startIndex;
        while (endIndex < packets.writerIndex()
                && (Packets.getStartOffset(packets, endIndex) < read.getEndOffset()
                        || Packets.getEndOffset(packets, endIndex) == read.getEndOffset())
                && endIndex + Packets.getPacketLength(packets, endIndex) - startIndex
                        <= Protocols.MAX_MESSAGE_PAYLOAD_BYTES) {
            endIndex += Packets.getPacketLength(packets, endIndex);
        }
        return endIndex == startIndex ? null : packets.copy(startIndex, endIndex - startIndex);
    }

    private static LeaseFsException createRefusal(Volume volume) {
        return LeaseFsException.create(ErrorCode.READ_REFUSED, "disk %s is slow or busy", volume.getName());
    }
}
