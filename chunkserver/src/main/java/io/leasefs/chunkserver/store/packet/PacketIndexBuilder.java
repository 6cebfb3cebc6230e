package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.PacketSequence;
import io.leasefs.protocol.CaptureMarks;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Indexes the packets of a replica in order. */
final class PacketIndexBuilder {

    private final LongArrayList offsets = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private final CaptureMarks.Builder marks = new CaptureMarks.Builder();
    private long markEndOffset;
    private PacketSequence sequence = new PacketSequence();
    private long packetBytes;
    private long acknowledgedFlushPoint;

    /** Adds the verified packet at {@code index}, and returns false, without a change, if it is not consecutive. */
    boolean addPacket(ByteBuf buffer, int index) {
        if (!sequence.addPacket(buffer, index)) {
            return false;
        }
        recordHeader(buffer, index);
        if (positions.isEmpty()
                || (packetBytes - positions.getLong(positions.size() - 1) >= PacketIndex.ENTRY_SPACING_BYTES
                        && Packets.getPayloadLength(buffer, index) > 0)) {
            offsets.add(Packets.getStartOffset(buffer, index));
            positions.add(packetBytes);
        }
        CaptureTime time = Packets.findCaptureTime(buffer, index);
        if (time != null) {
            addMark(Packets.getStartOffset(buffer, index), time);
        }
        packetBytes += Packets.getPacketLength(buffer, index);
        return true;
    }

    /** Takes the acknowledged flush point from a verified header, whose payload may be invalid. */
    void recordHeader(ByteBuf buffer, int index) {
        acknowledgedFlushPoint = Math.max(acknowledgedFlushPoint, Packets.getAcknowledgedFlushPoint(buffer, index));
    }

    long getAcknowledgedFlushPoint() {
        return acknowledgedFlushPoint;
    }

    /** Adds the gapless packets of {@code index} to an empty builder. */
    void restoreIndex(PacketIndex index) {
        offsets.addElements(0, index.offsets(), 0, index.entryCount());
        positions.addElements(0, index.positions(), 0, index.entryCount());
        index.marks().listMarks().forEach(mark -> addMark(mark.offset(), mark.time()));
        sequence = PacketSequence.fromProgress(index.extent());
        packetBytes = index.packetBytes();
    }

    /** Skips damaged bytes. The next packet starts a new gapless extent, and must be added before the next index is built. */
    void skipBytes(long byteCount) {
        packetBytes += byteCount;
        sequence = new PacketSequence();
    }

    /** Follows {@link #skipBytes} if the skipped packet was a flush point at {@code offset}, where the next one starts. */
    void addFlushPoint(long offset) {
        sequence = PacketSequence.fromProgress(Progress.newBuilder()
                .setStartOffset(offset)
                .setEndOffset(offset)
                .setFlushPoint(offset)
                .build());
    }

    /** Returns the packets after the last skipped bytes. */
    Progress getLastExtent() {
        return sequence.getProgress();
    }

    long getPacketBytes() {
        return packetBytes;
    }

    /** Takes constant time: later additions change no array element that the result reads. */
    PacketIndex buildIndex() {
        Progress extent = sequence.getProgress();
        if (!offsets.isEmpty() && offsets.getLong(0) != extent.getStartOffset()) {
            extent = extent.toBuilder().setStartOffset(offsets.getLong(0)).build();
        }
        return new PacketIndex(
                extent, packetBytes, offsets.size(), offsets.elements(), positions.elements(), marks.buildMarks());
    }

    /** Empty packets can repeat an offset, and only the first time counts. */
    private void addMark(long offset, CaptureTime time) {
        if (offset >= markEndOffset) {
            marks.addMark(offset, time);
            markEndOffset = offset + 1;
        }
    }
}
