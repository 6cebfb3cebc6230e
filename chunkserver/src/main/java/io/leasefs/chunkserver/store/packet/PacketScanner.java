package io.leasefs.chunkserver.store.packet;

import com.google.common.base.Throwables;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ReplicaDamage.Tail;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** Finds the intact packets among the stored bytes of one replica, and resynchronizes after damaged bytes. */
final class PacketScanner {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAX_PACKET_BYTES = Packets.HEADER_BYTES + Packets.MAX_PAYLOAD_BYTES;

    /** Bounds a fence result to 2 MiB. The bytes after the last reported extent count as a damaged tail. */
    private static final int MAX_EXTENT_COUNT = 1 << 16;

    /** Bounds the reads that classify the holes of one scan. */
    private static final int MAX_TORN_HOLE_COUNT = 63;

    /** Tells damage from a torn write: a byte that was synced cannot be torn. */
    interface SyncEvidence {
        boolean isSynced(long position) throws IOException;
    }

    private final PacketIndexBuilder builder;

    /** The gapless extents that damaged bytes have ended. The first one is empty if the first packet is damaged. */
    private final List<Progress> endedExtents = new ArrayList<>();

    /** The position of the damaged bytes after each of {@link #endedExtents}. */
    private final List<Long> holePositions = new ArrayList<>();

    /** The flush points from the first damaged packet on. */
    private int laterFlushPointCount;

    /** The size of the damaged packets after the last intact one whose ends are known. */
    private long framedHoleBytes;

    /** Whether a hole has a packet without a usable header that is not full, and therefore probably ends a flush. */
    private boolean mayHideFlushPoints;

    private boolean isAtPacketStart = true;
    private boolean hasReadError;
    private boolean hasDeviceError;

    /** @param builder holds the packets that were verified earlier, and gets those that the scan finds */
    PacketScanner(PacketIndexBuilder builder) {
        this.builder = builder;
    }

    /** Scans up to the position {@code limitBytes}. Blocks. */
    PacketScan scanPackets(PacketReader reader, long limitBytes, SyncEvidence evidence) throws IOException {
        long position = builder.getPacketBytes();
        while (position < limitBytes) {
            int lengthBytes = (int) Math.min(limitBytes - position, BUFFER_BYTES);
            ByteBuf buffer = reader.readBuffer(position, lengthBytes, this::recordReadError);
            try {
                int startLimit = position + lengthBytes == limitBytes ? lengthBytes : lengthBytes - MAX_PACKET_BYTES;
                position += scanBuffer(buffer, position, startLimit, reader.chunkId());
            } finally {
                buffer.release();
            }
        }
        Tail tail = builder.getPacketBytes() == limitBytes
                ? Tail.INTACT
                : classifyBytes(reader, builder.getPacketBytes(), limitBytes, evidence);
        return summarizeScan(tail, mayBeReorderedWrite(reader, limitBytes, evidence));
    }

    /** Ends a scan whose remaining bytes cannot be read at all. */
    PacketScan abortScan(IOException error) {
        recordReadError(error);
        return summarizeScan(Tail.DAMAGED, false);
    }

    private void recordReadError(IOException error) {
        Throwable cause = Throwables.getRootCause(error);
        hasReadError = true;
        hasDeviceError |= !(cause instanceof NoSuchFileException || cause instanceof DamagedReplicaException);
    }

    /** Adds the packets that start below {@code startLimit}, and returns the index at which the scan continues. */
    private int scanBuffer(ByteBuf buffer, long bufferPosition, int startLimit, ChunkId chunkId) {
        int index = 0;
        while (index < Math.min(startLimit, buffer.writerIndex())) {
            boolean isAdded =
                    PacketReader.isIntact(buffer, index, chunkId) && addPacket(buffer, index, bufferPosition + index);
            OptionalInt packetBytes = OptionalInt.empty();
            if (isAdded) {
                packetBytes = OptionalInt.of(Packets.getPacketLength(buffer, index));
            } else if (isAtPacketStart) {
                packetBytes = PacketFraming.findPacketBytes(buffer, index, chunkId);
                framedHoleBytes += packetBytes.orElse(0);
                if (packetBytes.isPresent() && Packets.isFlushPoint(buffer, index)) {
                    laterFlushPointCount++;
                }
            }
            isAtPacketStart = packetBytes.isPresent();
            index += packetBytes.orElse(1);
        }
        return Math.max(index, startLimit);
    }

    private boolean addPacket(ByteBuf buffer, int index, long position) {
        long skippedBytes = position - builder.getPacketBytes();
        if (skippedBytes > 0) {
            Progress extent = builder.getLastExtent();
            long skippedPayloadBytes = Packets.getStartOffset(buffer, index) - extent.getEndOffset();
            if (builder.getPacketBytes() > 0 && !PacketReader.isWholePackets(skippedBytes, skippedPayloadBytes)) {
                return false;
            }
            endedExtents.add(extent);
            holePositions.add(builder.getPacketBytes());
            builder.skipBytes(skippedBytes);
            mayHideFlushPoints |= (skippedBytes - framedHoleBytes) % MAX_PACKET_BYTES != 0;
            framedHoleBytes = 0;
            if (skippedBytes == Packets.HEADER_BYTES) {
                // Only an empty packet is that short, and every empty packet is a flush point.
                builder.addFlushPoint(Packets.getStartOffset(buffer, index));
            }
        }
        if (!endedExtents.isEmpty() && Packets.isFlushPoint(buffer, index)) {
            laterFlushPointCount++;
        }
        return builder.addPacket(buffer, index);
    }

    /** A recovery drops the packets after such holes, so more than one flush there must wait for an operator. */
    private boolean mayBeReorderedWrite(PacketReader reader, long limitBytes, SyncEvidence evidence)
            throws IOException {
        if (holePositions.isEmpty()
                || holePositions.size() > MAX_TORN_HOLE_COUNT
                || laterFlushPointCount > 1
                || mayHideFlushPoints) {
            return false;
        }
        for (long position : holePositions) {
            if (classifyBytes(reader, position, limitBytes, evidence) != Tail.INTACT) {
                return false;
            }
        }
        return true;
    }

    /** A torn packet was never acknowledged, so it does not count as damage. Any other invalid packet may have been. */
    private Tail classifyBytes(PacketReader reader, long position, long limitBytes, SyncEvidence evidence)
            throws IOException {
        if (hasReadError || evidence.isSynced(position)) {
            return Tail.DAMAGED;
        }
        int lengthBytes = (int) Math.min(limitBytes - position, TornPackets.MAX_INSPECTED_BYTES);
        ByteBuf tail = reader.readBuffer(position, lengthBytes, this::recordReadError);
        try {
            if (hasReadError) {
                return Tail.DAMAGED;
            }
            return TornPackets.isTorn(tail, reader.chunkId()) ? Tail.INTACT : Tail.POSSIBLY_TORN;
        } finally {
            tail.release();
        }
    }

    private PacketScan summarizeScan(Tail tail, boolean mayBeReorderedWrite) {
        PacketIndex index = builder.buildIndex();
        List<Progress> extents = new ArrayList<>(endedExtents);
        extents.add(builder.getLastExtent());
        if (tail == Tail.INTACT && extents.size() == 1) {
            return new PacketScan(index, extents.getFirst(), null, false);
        }
        ReplicaDamage.Builder damage = ReplicaDamage.newBuilder()
                .addAllLaterExtents(extents.subList(1, Math.min(extents.size(), MAX_EXTENT_COUNT)))
                .setTail(extents.size() > MAX_EXTENT_COUNT ? Tail.DAMAGED : tail)
                .setHasReadError(hasReadError)
                .setMayBeReorderedWrite(mayBeReorderedWrite);
        return new PacketScan(index, extents.getFirst(), damage.build(), hasDeviceError);
    }
}
