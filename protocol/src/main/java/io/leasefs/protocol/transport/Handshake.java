package io.leasefs.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes in each direction of a data connection. The connecting side sends its frames right behind
 * them. A control call carries the same bytes in a header.
 *
 * <pre>
 * u32  magic "LSFS"
 * u16  wire version
 * u8   length of the cluster id
 * u8   length of the protocol name
 *      cluster id and protocol name in UTF-8
 * </pre>
 *
 * @param protocolName empty in the answer of a server that refuses the connection, and in a control call
 */
record Handshake(String clusterId, String protocolName) {
    static final int MAX_NAME_BYTES = 255;

    private static final int MAGIC = 0x4C534653;
    private static final int WIRE_VERSION = 1;
    private static final int PREFIX_BYTES = 8;

    /** Consumes a handshake from {@code input}, or returns null and consumes nothing if it is incomplete. */
    static @Nullable Handshake decode(ByteBuf input) throws LeaseFsException {
        if (input.readableBytes() < PREFIX_BYTES) {
            return null;
        }
        int index = input.readerIndex();
        if (input.getInt(index) != MAGIC) {
            throw LeaseFsException.create(
                    ErrorCode.HANDSHAKE_REJECTED,
                    "the peer does not speak the LeaseFS data protocol: magic is 0x%08X",
                    input.getInt(index));
        }
        int version = input.getUnsignedShort(index + 4);
        if (version != WIRE_VERSION) {
            throw LeaseFsException.create(
                    ErrorCode.HANDSHAKE_REJECTED, "wire version is %d, expected %d", version, WIRE_VERSION);
        }
        int clusterIdLength = input.getUnsignedByte(index + 6);
        int protocolNameLength = input.getUnsignedByte(index + 7);
        if (input.readableBytes() < PREFIX_BYTES + clusterIdLength + protocolNameLength) {
            return null;
        }
        input.skipBytes(PREFIX_BYTES);
        return new Handshake(readName(input, clusterIdLength), readName(input, protocolNameLength));
    }

    ByteBuf encode() {
        byte[] clusterIdBytes = clusterId.getBytes(UTF_8);
        byte[] protocolNameBytes = protocolName.getBytes(UTF_8);
        return Unpooled.wrappedBuffer(new byte[PREFIX_BYTES + clusterIdBytes.length + protocolNameBytes.length])
                .clear()
                .writeInt(MAGIC)
                .writeShort(WIRE_VERSION)
                .writeByte(clusterIdBytes.length)
                .writeByte(protocolNameBytes.length)
                .writeBytes(clusterIdBytes)
                .writeBytes(protocolNameBytes);
    }

    /** Checks that {@code peer} names the same cluster and protocol. */
    void verifyPeer(Handshake peer) throws LeaseFsException {
        if (!peer.clusterId.equals(clusterId)) {
            throw LeaseFsException.create(
                    ErrorCode.HANDSHAKE_REJECTED,
                    "cluster ids differ: \"%s\" and \"%s\"",
                    CharMatcher.javaIsoControl().replaceFrom(peer.clusterId, '?'),
                    clusterId);
        }
        if (!peer.protocolName.equals(protocolName)) {
            throw LeaseFsException.create(
                    ErrorCode.HANDSHAKE_REJECTED, "the server does not serve protocol \"%s\"", protocolName);
        }
    }

    private static String readName(ByteBuf input, int length) {
        return input.readCharSequence(length, UTF_8).toString();
    }
}
