package io.leasefs.protocol.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class VerifiedPacketsTest {
    private static final long FILE_ID = 7;

    private final ByteBuf buffer = Unpooled.buffer();

    @Test
    void returnsExtentOfConsecutivePackets() throws LeaseFsException {
        appendPacket(100, 10);
        appendPacket(110, 0);
        appendPacket(110, 5);

        assertThat(VerifiedPackets.verifyPackets(buffer, FILE_ID, 105))
                .isEqualTo(new VerifiedPackets(buffer, 100, 115));
    }

    @Test
    void rejectsGap() {
        appendPacket(100, 10);
        appendPacket(111, 5);

        assertMismatch(100);
    }

    @Test
    void rejectsPacketsWithoutRequestedOffset() {
        assertMismatch(0);
        appendPacket(100, 10);

        assertMismatch(99);
        assertMismatch(110);
    }

    @Test
    void rejectsDamageInLaterPacket() {
        appendPacket(100, 10);
        appendPacket(110, 10);
        buffer.setByte(buffer.writerIndex() - 1, 1);

        assertMismatch(100);
    }

    private void appendPacket(long offset, int payloadLength) {
        int index = buffer.writerIndex();
        buffer.writeZero(Packets.HEADER_BYTES + payloadLength);
        Packets.setHeader(buffer, index, new PacketHeader(FILE_ID, 1, offset, payloadLength, true));
    }

    private void assertMismatch(long offset) {
        assertThatThrownBy(() -> VerifiedPackets.verifyPackets(buffer, FILE_ID, offset))
                .isInstanceOfSatisfying(
                        LeaseFsException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CHECKSUM_MISMATCH));
    }
}
