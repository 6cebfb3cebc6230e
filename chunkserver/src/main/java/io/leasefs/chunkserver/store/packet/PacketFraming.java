package io.leasefs.chunkserver.store.packet;

import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import java.util.OptionalInt;

/**
 * Recognizes the packets of one replica among its stored bytes.
 *
 * <p>A byte never changes within an epoch. So a packet of version 2 with the replica's file id and epoch has the right bytes
 * wherever a search finds it, even inside another packet's payload. Version 1 has no such proof, and permits no search.
 *
 * @param epoch {@link Packets#NO_EPOCH} for version 1
 */
record PacketFraming(long fileId, long epoch) {
    int getHeaderLength() {
        return Packets.getHeaderLength(epoch);
    }

    boolean permitsSearch() {
        return epoch != Packets.NO_EPOCH;
    }

    boolean isIntact(ByteBuf buffer, int index) {
        return matchesHeader(buffer, index) && Packets.hasValidPayload(buffer, index);
    }

    /** Returns whether a header of this replica matches its own checksum, which needs version 2. */
    boolean hasIntactHeader(ByteBuf buffer, int index) {
        return epoch != Packets.NO_EPOCH && matchesHeader(buffer, index);
    }

    /** Returns the length of the packet that is known to start at {@code index}, if a checksum or the next header confirms it. */
    OptionalInt findPacketLength(ByteBuf buffer, int index) {
        boolean isConfirmed = epoch == Packets.NO_EPOCH
                ? isFollowedByNextHeader(buffer, index) || isIntact(buffer, index)
                : hasIntactHeader(buffer, index);
        return isConfirmed
                ? OptionalInt.of(getHeaderLength() + Packets.getPayloadLength(buffer, index))
                : OptionalInt.empty();
    }

    private boolean matchesHeader(ByteBuf buffer, int index) {
        return buffer.writerIndex() - index >= getHeaderLength()
                && Packets.getFileId(buffer, index) == fileId
                && Packets.hasValidHeader(buffer, index)
                && Packets.getEpoch(buffer, index) == epoch;
    }

    /** A length of 0 proves nothing, because a payload that is a stored replica starts with a header of the same offset. */
    private boolean isFollowedByNextHeader(ByteBuf buffer, int index) {
        if (buffer.writerIndex() - index < getHeaderLength() || Packets.getPayloadLength(buffer, index) == 0) {
            return false;
        }
        int nextIndex = index + getHeaderLength() + Packets.getPayloadLength(buffer, index);
        return matchesHeader(buffer, nextIndex)
                && Packets.getStartOffset(buffer, nextIndex) == Packets.getEndOffset(buffer, index);
    }
}
