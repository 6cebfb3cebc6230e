package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.PacketSequence;
import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Indexes the packets of a replica in order. */
final class PacketIndexBuilder {
    private final PacketSequence sequence = new PacketSequence();
    private final LongArrayList offsets = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private long packetBytes;

    /** Adds the verified packet at {@code index}, and returns false, without a change, if it is not consecutive. */
    boolean addPacket(ByteBuf buffer, int index) {
        if (!sequence.addPacket(buffer, index)) {
            return false;
        }
        if (positions.isEmpty()
                || packetBytes - positions.getLong(positions.size() - 1) >= PacketIndex.ENTRY_SPACING_BYTES) {
            offsets.add(Packets.getStartOffset(buffer, index));
            positions.add(packetBytes);
        }
        packetBytes += Packets.getPacketLength(buffer, index);
        return true;
    }

    long getPacketBytes() {
        return packetBytes;
    }

    /** Takes constant time: later additions change no array element that the result reads. */
    PacketIndex buildIndex() {
        return new PacketIndex(
                sequence.getProgress(), packetBytes, offsets.size(), offsets.elements(), positions.elements());
    }
}
