package io.leasefs.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded properties of the packet format. */
@ParameterizedClass
@ValueSource(longs = {Packets.NO_EPOCH, 0x7654_3210_0123L})
final class PacketsTest {
    private static final long FILE_ID = 0x0123_4567_89AB_CDEFL;

    private final Random random = new Random(1);

    @Parameter
    long epoch;

    @Test
    void readsBackHeaderAtAnyIndexOfSplitBuffer() throws LeaseFsException {
        for (int trial = 0; trial < 2_000; trial++) {
            int payloadLength = Math.min(Packets.MAX_PAYLOAD_BYTES, random.nextInt(1 << random.nextInt(19)));
            boolean isFlushPoint = payloadLength == 0 || random.nextBoolean();
            long offset = random.nextLong(Packets.MAX_FILE_BYTES);
            int index = random.nextInt(100);
            ByteBuf whole = generateBuffer(index + Packets.HEADER_BYTES + payloadLength + random.nextInt(100));
            long acknowledgedFlushPoint = offset - random.nextLong(1L << 33);
            CaptureTime time = random.nextBoolean()
                    ? null
                    : new CaptureTime(random.nextLong(1, Long.MAX_VALUE), random.nextBoolean(), random.nextBoolean());
            Packets.setHeader(
                    whole,
                    index,
                    new PacketHeader(
                            FILE_ID, epoch, offset, payloadLength, isFlushPoint, acknowledgedFlushPoint, time));
            int splitIndex = random.nextInt(whole.capacity());
            ByteBuf buffer = Unpooled.wrappedBuffer(
                    whole.copy(0, splitIndex), whole.copy(splitIndex, whole.capacity() - splitIndex));

            assertThat(Packets.verifyPacket(buffer, index, FILE_ID))
                    .isEqualTo(Packets.getHeaderLength(epoch) + payloadLength);
            assertThat(Packets.getEpoch(buffer, index)).isEqualTo(epoch);
            assertThat(Packets.findCaptureTime(buffer, index)).isEqualTo(epoch == Packets.NO_EPOCH ? null : time);
            assertThat(Packets.getAcknowledgedFlushPoint(buffer, index))
                    .isEqualTo(
                            epoch == Packets.NO_EPOCH || offset - acknowledgedFlushPoint >= 0xFFFF_FFFFL
                                    ? 0
                                    : acknowledgedFlushPoint);
            assertThat(Packets.getStartOffset(buffer, index)).isEqualTo(offset);
            assertThat(Packets.getEndOffset(buffer, index)).isEqualTo(offset + payloadLength);
            assertThat(Packets.isFlushPoint(buffer, index)).isEqualTo(isFlushPoint);
            assertThat(buffer.readableBytes()).isEqualTo(whole.capacity());
        }
    }

    @Test
    void refusesEveryTruncationAndEveryBitFlipOutsideTheTag() throws LeaseFsException {
        for (int trial = 0; trial < 10; trial++) {
            ByteBuf packet = createPacket(random.nextInt(1 << 30), random.nextInt(200), true);
            for (int index = 0; index < packet.capacity(); index++) {
                verifyRefusal(packet.slice(0, index), FILE_ID);
                for (int bit = 0; bit < Byte.SIZE; bit++) {
                    ByteBuf flipped = packet.copy().setByte(index, packet.getByte(index) ^ (1 << bit));
                    if (epoch != Packets.NO_EPOCH && index >= Packets.TAG_INDEX && index < Packets.HEADER_BYTES) {
                        assertThat(Packets.verifyPacket(flipped, 0, FILE_ID)).isEqualTo(packet.capacity());
                    } else {
                        verifyRefusal(flipped, FILE_ID);
                    }
                }
            }
        }
    }

    @Test
    void refusesInvalidHeaderWithValidChecksum() {
        verifyRefusal(createPacket(0, 0, false), FILE_ID);
        verifyRefusal(createPacket(0, Packets.MAX_PAYLOAD_BYTES + 1, true), FILE_ID);
        verifyRefusal(createPacket(-1, 1, true), FILE_ID);
        verifyRefusal(createPacket(Packets.MAX_FILE_BYTES, 1, true), FILE_ID);
        verifyRefusal(createPacket(0, 1, true), FILE_ID + 1);
    }

    /** Pins the stored layout. */
    @Test
    void encodesDocumentedLayout() {
        ByteBuf packet = Unpooled.wrappedBuffer(new byte[Packets.getHeaderLength(epoch)]);
        Packets.setHeader(
                packet,
                0,
                new PacketHeader(FILE_ID, epoch, 0x1000, 0, true, 0xF00, new CaptureTime(0xABCD, true, false)));

        assertThat(ByteBufUtil.hexDump(packet))
                .matches(
                        epoch == Packets.NO_EPOCH
                                ? ".{8}01000000" + "0123456789abcdef" + "0000000000001000"
                                : ".{8}07000000" + "0123456789abcdef" + "0000000000001000" + "0000765432100123"
                                        + "000000000000abcd" + "00000100.{8}");
    }

    @Test
    void refusesRandomAndZeroBytes() {
        for (int trial = 0; trial < 5_000; trial++) {
            verifyRefusal(generateBuffer(random.nextInt(1 << random.nextInt(14))), FILE_ID);
        }
        verifyRefusal(Unpooled.wrappedBuffer(new byte[4096]), 0);
    }

    private ByteBuf createPacket(long offset, int payloadLength, boolean isFlushPoint) {
        ByteBuf packet = generateBuffer(Packets.getHeaderLength(epoch) + payloadLength);
        Packets.setHeader(packet, 0, new PacketHeader(FILE_ID, epoch, offset, payloadLength, isFlushPoint));
        return packet;
    }

    private ByteBuf generateBuffer(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Unpooled.wrappedBuffer(bytes);
    }

    private static void verifyRefusal(ByteBuf buffer, long fileId) {
        assertThatExceptionOfType(LeaseFsException.class)
                .isThrownBy(() -> Packets.verifyPacket(buffer, 0, fileId))
                .matches(error -> error.getCode() == ErrorCode.CHECKSUM_MISMATCH);
    }
}
