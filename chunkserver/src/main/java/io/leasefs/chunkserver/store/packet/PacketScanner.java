package io.leasefs.chunkserver.store.packet;

import com.google.common.base.Throwables;
import io.leasefs.chunkserver.store.DamagedReplicaException;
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

/**
 * Reports the intact packets among the stored bytes of one replica, and whether the invalid bytes between them were synced. No
 * checksum tells an interrupted write from damage, so that decision is left to the recovery, which sees all replicas.
 */
final class PacketScanner {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAX_PACKET_BYTES = Packets.HEADER_BYTES + Packets.MAX_PAYLOAD_BYTES;

    /** Bounds the reads for the sync evidence of one scan. Earlier holes count as synced. */
    private static final int MAX_UNSYNCED_HOLE_COUNT = 64;

    /** A byte that was synced cannot belong to an interrupted write. */
    interface SyncEvidence {
        boolean isSynced(long position) throws IOException;
    }

    private final PacketIndexBuilder builder;

    /** The gapless extents that damaged bytes have ended. The first one is empty if the first packet is damaged. */
    private final List<Progress> endedExtents = new ArrayList<>();

    /** The position of the damaged bytes after each of {@link #endedExtents}. */
    private final List<Long> holePositions = new ArrayList<>();

    private boolean isAtPacketStart = true;

    /** The position of the last packet that has an intact header and ends beyond the stored bytes, or -1. */
    private long truncatedPosition = -1;

    /** The greatest end offset of an intact packet of version 1 that the scan has not added. It may be a stored packet. */
    private long skippedEndOffset;

    private boolean hasReadError;
    private boolean hasDeviceError;

    /** @param builder holds the packets that were verified earlier, and gets those that the scan finds */
    PacketScanner(PacketIndexBuilder builder) {
        this.builder = builder;
    }

    /** Scans up to the position {@code limitBytes}. Blocks. */
    PacketScan scanPackets(PacketReader reader, long limitBytes, SyncEvidence evidence) throws IOException {
        int lookaheadBytes =
                reader.packetEpoch() == Packets.NO_EPOCH ? Version1Framing.LOOKAHEAD_BYTES : MAX_PACKET_BYTES;
        long position = builder.getPacketBytes();
        while (position < limitBytes) {
            int lengthBytes = (int) Math.min(limitBytes - position, BUFFER_BYTES);
            ByteBuf buffer = reader.readBuffer(position, lengthBytes, this::recordReadError);
            try {
                int startLimit = position + lengthBytes == limitBytes ? lengthBytes : lengthBytes - lookaheadBytes;
                position += scanBuffer(buffer, position, startLimit, reader.getFraming(position));
            } finally {
                buffer.release();
            }
        }
        return summarizeScan(classifyTail(reader.getFraming(0), limitBytes, evidence), countUnsyncedHoles(evidence));
    }

    /** Ends a scan whose remaining bytes cannot be read at all. */
    PacketScan abortScan(IOException error) {
        recordReadError(error);
        return summarizeScan(Tail.DAMAGED, 0);
    }

    private void recordReadError(IOException error) {
        Throwable cause = Throwables.getRootCause(error);
        hasReadError = true;
        hasDeviceError |= !(cause instanceof NoSuchFileException || cause instanceof DamagedReplicaException);
    }

    /** Adds the packets that start below {@code startLimit}, and returns the index at which the scan continues. */
    private int scanBuffer(ByteBuf buffer, long bufferPosition, int startLimit, PacketFraming framing) {
        int index = 0;
        while (index < Math.min(startLimit, buffer.writerIndex())) {
            boolean isAdded =
                    framing.isIntact(buffer, index) && addPacket(buffer, index, bufferPosition + index, framing);
            OptionalInt packetLength = OptionalInt.empty();
            if (isAdded) {
                packetLength = OptionalInt.of(Packets.getPacketLength(buffer, index));
            } else {
                if (framing.hasIntactHeader(buffer, index)) {
                    builder.recordHeader(buffer, index);
                }
                packetLength = isAtPacketStart ? framing.findPacketLength(buffer, index) : packetLength;
                if (framing.isVersion1()) {
                    skippedEndOffset = Math.max(
                            skippedEndOffset,
                            new Version1Framing(framing, buffer)
                                    .findMaxEndOffset(index, index + packetLength.orElse(1)));
                }
            }
            isAtPacketStart = packetLength.isPresent();
            if (isAtPacketStart && index + packetLength.getAsInt() > buffer.writerIndex()) {
                truncatedPosition = bufferPosition + index;
            }
            index += packetLength.orElse(1);
        }
        isAtPacketStart &= index >= startLimit;
        return Math.max(index, startLimit);
    }

    /** Refuses a packet whose offset goes back, or does not match the length of the bytes before it. */
    private boolean addPacket(ByteBuf buffer, int index, long position, PacketFraming framing) {
        long skippedBytes = position - builder.getPacketBytes();
        if (skippedBytes > 0) {
            Progress extent = builder.getLastExtent();
            long skippedPayloadBytes = Packets.getStartOffset(buffer, index) - extent.getEndOffset();
            if (builder.getPacketBytes() > 0 && !framing.isWholePackets(skippedBytes, skippedPayloadBytes)) {
                return false;
            }
            endedExtents.add(extent);
            holePositions.add(builder.getPacketBytes());
            builder.skipBytes(skippedBytes);
            if (skippedBytes == framing.getHeaderLength()) {
                // Only an empty packet is that short, and every empty packet is a flush point.
                builder.addFlushPoint(Packets.getStartOffset(buffer, index));
            }
        }
        return builder.addPacket(buffer, index);
    }

    private Tail classifyTail(PacketFraming framing, long limitBytes, SyncEvidence evidence) throws IOException {
        long position = builder.getPacketBytes();
        if (position == limitBytes) {
            return Tail.INTACT;
        }
        if (hasReadError || skippedEndOffset > builder.getLastExtent().getEndOffset() || evidence.isSynced(position)) {
            return Tail.DAMAGED;
        }
        boolean isShort = position == truncatedPosition || limitBytes - position < framing.getHeaderLength();
        return isShort ? Tail.INTACT : Tail.INVALID;
    }

    /** Bytes are synced in order, so the evidence for one hole covers all earlier ones. */
    private int countUnsyncedHoles(SyncEvidence evidence) throws IOException {
        int count = 0;
        for (long position : holePositions.reversed()) {
            if (hasReadError || count == MAX_UNSYNCED_HOLE_COUNT || evidence.isSynced(position)) {
                break;
            }
            count++;
        }
        return count;
    }

    private PacketScan summarizeScan(Tail tail, int unsyncedHoleCount) {
        PacketIndex index = builder.buildIndex();
        List<Progress> extents = new ArrayList<>(endedExtents);
        extents.add(builder.getLastExtent());
        if (tail == Tail.INTACT && extents.size() == 1) {
            return new PacketScan(index, extents.getFirst(), null, false);
        }
        // Only a chunk that a writer of release 0.3.0 or earlier filled can have more extents.
        boolean isTruncated = extents.size() > Packets.MAX_CHUNK_PACKET_COUNT;
        ReplicaDamage.Builder damage = ReplicaDamage.newBuilder()
                .addAllLaterExtents(extents.subList(1, Math.min(extents.size(), Packets.MAX_CHUNK_PACKET_COUNT)))
                .setTail(isTruncated ? Tail.DAMAGED : tail)
                .setHasReadError(hasReadError)
                .setSkippedEndOffset(skippedEndOffset)
                .setUnsyncedHoleCount(isTruncated ? 0 : unsyncedHoleCount);
        return new PacketScan(index, extents.getFirst(), damage.build(), hasDeviceError);
    }
}
