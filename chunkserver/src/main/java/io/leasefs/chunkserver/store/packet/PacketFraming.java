package io.leasefs.chunkserver.store.packet;

import com.google.common.hash.Hashing;
import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.OptionalInt;

/**
 * Recognizes the packets of one replica in a buffer with its stored bytes.
 *
 * <p>A stored header of version 2 has a tag: a hash of its fields and its position, with a key that never leaves the disk. No payload
 * can therefore contain a header that passes, and a search may start at any byte. Version 1 has no tag, and needs {@link Version1Framing}.
 *
 * @param epoch {@link Packets#NO_EPOCH} for version 1
 * @param bufferPosition the position of the buffer's index 0 among the stored bytes
 */
record PacketFraming(long fileId, long epoch, long tagKey, long bufferPosition) {
    private static final int TAGGED_BYTES = Packets.TAG_INDEX - Packets.FLAGS_INDEX;

    /** Sets the tags of the verified packets between the reader index and the writer index. */
    void setTags(ByteBuf packets) {
        for (int index = packets.readerIndex();
                epoch != Packets.NO_EPOCH && index < packets.writerIndex();
                index += Packets.getPacketLength(packets, index)) {
            packets.setInt(index + Packets.TAG_INDEX, computeTag(packets, index));
        }
    }

    int getHeaderLength() {
        return Packets.getHeaderLength(epoch);
    }

    boolean isVersion1() {
        return epoch == Packets.NO_EPOCH;
    }

    /** Returns whether one or more packets with {@code payloadBytes} in total can occupy {@code storedBytes}. */
    boolean isWholePackets(long storedBytes, long payloadBytes) {
        long headerBytes = storedBytes - payloadBytes;
        return payloadBytes >= 0 && headerBytes > 0 && headerBytes % getHeaderLength() == 0;
    }

    boolean isIntact(ByteBuf buffer, int index) {
        return matchesHeader(buffer, index) && Packets.hasValidPayload(buffer, index);
    }

    /** Returns whether a header of this replica matches its tag, which needs version 2. */
    boolean hasIntactHeader(ByteBuf buffer, int index) {
        return epoch != Packets.NO_EPOCH && matchesHeader(buffer, index);
    }

    /** Returns the length of the packet that is known to start at {@code index}, if its tag or the next header confirms it. */
    OptionalInt findPacketLength(ByteBuf buffer, int index) {
        if (isVersion1()) {
            return new Version1Framing(this, buffer).findPacketLength(index);
        }
        return hasIntactHeader(buffer, index)
                ? OptionalInt.of(getHeaderLength() + Packets.getPayloadLength(buffer, index))
                : OptionalInt.empty();
    }

    boolean matchesHeader(ByteBuf buffer, int index) {
        return buffer.writerIndex() - index >= getHeaderLength()
                && Packets.getFileId(buffer, index) == fileId
                && Packets.hasValidHeader(buffer, index)
                && Packets.getEpoch(buffer, index) == epoch
                && (epoch == Packets.NO_EPOCH || buffer.getInt(index + Packets.TAG_INDEX) == computeTag(buffer, index));
    }

    private int computeTag(ByteBuf buffer, int index) {
        return Hashing.sipHash24(tagKey, fileId)
                .newHasher()
                .putLong(bufferPosition + index)
                .putBytes(ByteBufUtil.getBytes(buffer, index + Packets.FLAGS_INDEX, TAGGED_BYTES))
                .hash()
                .asInt();
    }
}
