package io.leasefs.chunkserver.replica;

import static java.util.Objects.requireNonNullElse;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ReplicaDamage.Tail;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the last flush point of a sealed replica, which only its packets record. Methods block. */
final class SealedProgress {
    /** Bounds the time, because a disk can take seconds to give up on a sector. */
    private static final int MAX_READ_ERROR_COUNT = 16;

    private static final int MAX_EXTENT_COUNT = 64;
    private static final int MIN_PROBE_STEP_BYTES = 64;

    private final SealedReplica replica;
    private final SealedBounds bounds;
    private final Progress extent;
    private final long maxFlushPoint;
    private final NavigableSet<Long> probeOffsets;
    private int readErrorCount;

    private SealedProgress(SealedReplica replica, long maxFlushPoint, List<Long> probeOffsets) throws IOException {
        this.replica = replica;
        this.probeOffsets = new TreeSet<>(probeOffsets);
        bounds = replica.readBounds();
        extent = bounds.extent();
        this.maxFlushPoint =
                maxFlushPoint == 0 ? extent.getEndOffset() : Math.min(maxFlushPoint, extent.getEndOffset());
    }

    /**
     * Returns the sealed extent and its last flush point up to the limit in {@code query}. If a damaged
     * packet may hide that flush point, it returns the intact extents, which the leader merges with those of other replicas.
     */
    static FenceResult readProgress(SealedReplica replica, FenceReplica query) throws IOException {
        return new SealedProgress(replica, query.getMaxFlushPoint(), query.getProbeOffsetsList()).searchFromEnd();
    }

    private FenceResult searchFromEnd() throws IOException {
        if (!bounds.isStartKnown() || !bounds.isEndKnown()) {
            return listIntactExtents();
        }
        long flushPoint = 0;
        for (long endOffset = extent.getEndOffset(); flushPoint == 0 && endOffset > extent.getStartOffset(); ) {
            long startOffset = Math.max(extent.getStartOffset(), endOffset - Protocols.MAX_READ_BYTES);
            Progress packets = readIntactPackets(startOffset, endOffset);
            if (packets.getEndOffset() < endOffset) {
                return listIntactExtents();
            }
            flushPoint = packets.getFlushPoint();
            endOffset = startOffset;
        }
        // A sealed replica holds every committed packet of its extent, as a continuous one does.
        return FenceResult.newBuilder()
                .setIsContinuous(true)
                .setDurable(extent.toBuilder().setFlushPoint(flushPoint))
                .build();
    }

    private FenceResult listIntactExtents() throws IOException {
        Progress prefix = readIntactPackets(extent.getStartOffset(), extent.getEndOffset());
        ReplicaDamage.Builder damage = ReplicaDamage.newBuilder();
        for (long offset = prefix.getEndOffset(); offset < extent.getEndOffset(); ) {
            Progress laterExtent = findExtentAfter(offset, damage.getLaterExtentsCount());
            if (laterExtent == null) {
                damage.setTail(Tail.DAMAGED);
                break;
            }
            damage.addLaterExtents(laterExtent);
            offset = laterExtent.getEndOffset();
        }
        if (!bounds.isEndKnown()) {
            damage.setTail(Tail.DAMAGED);
        }
        if (!bounds.isStartKnown()) {
            damage.addLaterExtents(0, prefix);
        }
        return FenceResult.newBuilder()
                .setDurable(bounds.isStartKnown() ? prefix : Progress.getDefaultInstance())
                .setNeedsRescan(bounds.needsRescan())
                .setSealedEndOffset(extent.getEndOffset())
                .setDamage(damage.setHasReadError(readErrorCount > 0 || bounds.needsRescan()))
                .build();
    }

    /** A damaged packet's length is unknown, so this probes at growing distances and at the requested offsets, and then reads backwards to the damage.
     * Once a limit of the search is reached, only the requested offsets are probed. */
    private @Nullable Progress findExtentAfter(long damagedOffset, int extentCount) throws IOException {
        long lastOffset = extent.getEndOffset() - 1;
        long offset = damagedOffset;
        while (offset < lastOffset) {
            long minStepBytes = readErrorCount > 0 ? Packets.MAX_PAYLOAD_BYTES : MIN_PROBE_STEP_BYTES;
            long maxOffset = Math.min(requireNonNullElse(probeOffsets.higher(offset), lastOffset), lastOffset);
            if (readErrorCount < MAX_READ_ERROR_COUNT && extentCount < MAX_EXTENT_COUNT) {
                offset = Math.min(offset + Math.max(minStepBytes, (offset - damagedOffset) / 16), maxOffset);
            } else if (probeOffsets.contains(maxOffset)) {
                offset = maxOffset;
            } else {
                break;
            }
            // A read that fails searches its whole range for the packet, so a probe asks for one byte.
            if (readIntactPackets(offset, offset + 1).getEndOffset() > offset) {
                return prependIntactPackets(
                        readIntactPackets(offset, extent.getEndOffset()).toBuilder(), damagedOffset);
            }
        }
        return null;
    }

    private Progress prependIntactPackets(Progress.Builder packets, long minOffset) throws IOException {
        while (packets.getStartOffset() > minOffset) {
            Progress previous = readIntactPackets(packets.getStartOffset() - 1, packets.getStartOffset());
            if (previous.getEndOffset() < packets.getStartOffset()) {
                break;
            }
            packets.setStartOffset(previous.getStartOffset())
                    .setFlushPoint(Math.max(packets.getFlushPoint(), previous.getFlushPoint()));
        }
        return packets.build();
    }

    /** Returns the extent of the packets with bytes in the range, up to the first damaged one and within the sealed extent. */
    private Progress readIntactPackets(long startOffset, long endOffset) throws IOException {
        Progress.Builder result = Progress.newBuilder().setStartOffset(startOffset);
        long offset = startOffset;
        try {
            while (offset < endOffset) {
                ByteBuf packets =
                        replica.readPackets(offset, (int) Math.min(endOffset - offset, Protocols.MAX_READ_BYTES));
                result.setStartOffset(Math.clamp(
                        Packets.getStartOffset(packets, packets.readerIndex()),
                        extent.getStartOffset(),
                        result.getStartOffset()));
                for (int index = packets.readerIndex();
                        index < packets.writerIndex();
                        index += Packets.getPacketLength(packets, index)) {
                    offset = Packets.getEndOffset(packets, index);
                    if (Packets.isFlushPoint(packets, index) && offset <= maxFlushPoint) {
                        result.setFlushPoint(offset);
                    }
                }
                packets.release();
            }
        } catch (DamagedReplicaException e) {
            if (e.getCause() != null) {
                readErrorCount++;
            }
        }
        return result.setEndOffset(Math.min(offset, extent.getEndOffset())).build();
    }
}
