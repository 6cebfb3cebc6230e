package io.leasefs.chunkserver.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.leasefs.chunkserver.TestPackets;
import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.testkit.SimulatedDisk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A load reports the intact packets and the invalid bytes of an open replica, whatever the payload is. */
final class DamagedTailTest {
    private static final int SECTOR_BYTES = 512;
    private static final int FIRST_PAYLOAD_BYTES = 100;
    private static final int LAST_PAYLOAD_BYTES = 1200;
    private static final int[] ERROR_MASKS = {1, 2, 4, 8, 16, 32, 64, 128, 255};

    /** The range of the last payload that is zero. */
    enum Payload {
        RANDOM(LAST_PAYLOAD_BYTES, 0, 0),
        ZEROS(LAST_PAYLOAD_BYTES, 0, LAST_PAYLOAD_BYTES),
        INNER_ZEROS(LAST_PAYLOAD_BYTES, 50, 1100),
        TRAILING_ZEROS(100, 90, 100),
        EMPTY(0, 0, 0);

        private final int length;
        private final int zeroStartIndex;
        private final int zeroEndIndex;

        Payload(int length, int zeroStartIndex, int zeroEndIndex) {
            this.length = length;
            this.zeroStartIndex = zeroStartIndex;
            this.zeroEndIndex = zeroEndIndex;
        }

        byte[] createBytes() {
            byte[] bytes = createRandomBytes(length);
            Arrays.fill(bytes, zeroStartIndex, zeroEndIndex, (byte) 0);
            return bytes;
        }
    }

    private StoreFixture fixture;
    private long epoch = TestPackets.EPOCH;
    private long acknowledgedFlushPoint;
    private SimulatedDisk.Snapshot snapshot;
    private String path;
    private byte[] storedBytes;
    private int writePosition;
    private int packetPosition;
    private int endPosition;

    static Stream<Arguments> listStoresAndPayloads() {
        return Stream.of(DiskFormat.values())
                .flatMap(format -> Stream.of(Payload.values()).map(payload -> Arguments.of(format, payload)));
    }

    @ParameterizedTest
    @MethodSource("listStoresAndPayloads")
    void reportsAnyDamagedByteOfLastWrite(DiskFormat format, Payload payload) throws IOException {
        writeReplica(format, payload.createBytes());

        List<String> unnoticedErrors = new ArrayList<>();
        for (int position = writePosition; position < endPosition; position++) {
            boolean isPayload = position >= packetPosition + Packets.getHeaderLength(epoch);
            for (int mask : isPayload ? new int[] {ERROR_MASKS[position % ERROR_MASKS.length]} : ERROR_MASKS) {
                if (loadWithBytes(position, (byte) (storedBytes[position] ^ mask))
                                .getDamage()
                        == null) {
                    unnoticedErrors.add("%d^%d".formatted(position - packetPosition, mask));
                }
            }
        }

        assertThat(unnoticedErrors).as("packet index ^ mask").isEmpty();
    }

    /** The damaged length makes the table include a sector of the payload that is zero. */
    @Test
    void reportsDamagedTableLengthBeforeZeroSectorOfPayload() throws IOException {
        writeReplica(DiskFormat.LOG, Payload.RANDOM.createBytes());
        byte[] payload = Payload.RANDOM.createBytes();
        int sectorIndex = writePosition + SECTOR_BYTES - packetPosition - Packets.VERSION_1_HEADER_BYTES;
        Arrays.fill(payload, sectorIndex, sectorIndex + SECTOR_BYTES, (byte) 0);
        writeReplica(DiskFormat.LOG, payload);

        assertThat(loadWithBytes(writePosition + 6, (byte) 4).getDamage()).isNotNull();
    }

    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void reportsOverwrittenHeaderWhoseLengthExceedsTheFile(DiskFormat format) throws IOException {
        writeReplica(format, Payload.RANDOM.createBytes());
        ByteBuffer header = ByteBuffer.wrap(createRandomBytes(Packets.HEADER_BYTES));
        header.putInt(4, 2 * LAST_PAYLOAD_BYTES);

        assertThat(loadWithBytes(packetPosition, header.array()).getDamage()).isNotNull();
    }

    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void reportsDamagedPacketBeforeTornOne(DiskFormat format) throws IOException {
        writeReplica(format, Payload.RANDOM.createBytes());
        // The first payload gets two damaged bytes, and the last packet loses its end.
        int position = Bytes.indexOf(storedBytes, createRandomBytes(FIRST_PAYLOAD_BYTES));
        byte[] bytes = Arrays.copyOfRange(storedBytes, position, endPosition);
        bytes[0]++;
        bytes[9]++;
        Arrays.fill(bytes, endPosition - endPosition % SECTOR_BYTES - position, bytes.length, (byte) 0);

        assertThat(loadWithBytes(position, bytes).getDamage()).isNotNull();
    }

    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void neverReportsUnwrittenSectorOfLastWriteAsSynced(DiskFormat format) throws IOException {
        writeReplica(format, Payload.RANDOM.createBytes());

        for (int position = writePosition; position < endPosition; ) {
            int length = Math.min(SECTOR_BYTES - position % SECTOR_BYTES, endPosition - position);
            UnsealedReplica loaded = loadWithBytes(position, new byte[length]);

            assertThat(loaded.getDamage())
                    .as("position %d", position)
                    .isIn(
                            null,
                            ReplicaDamage.newBuilder()
                                    .setTail(ReplicaDamage.Tail.INVALID)
                                    .build());
            assertThat(loaded.getDurable().getEndOffset()).isEqualTo(FIRST_PAYLOAD_BYTES);
            position += length;
        }
    }

    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void reportsFlushPointOfDamagedEmptyPacket(DiskFormat format) throws IOException {
        UnsealedReplica replica = createReplica(format);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), false);
        byte[] emptyPacket = appendPacket(replica, new byte[0], true);
        appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), false);
        locatePacket(format, emptyPacket);

        UnsealedReplica loaded = loadWithBytes(packetPosition, (byte) ~storedBytes[packetPosition]);

        assertThat(loaded.getDamage().getLaterExtentsList())
                .containsExactly(TestPackets.createProgress(
                        FIRST_PAYLOAD_BYTES, FIRST_PAYLOAD_BYTES + LAST_PAYLOAD_BYTES, FIRST_PAYLOAD_BYTES));
    }

    private static byte[] createRandomBytes(int length) {
        var bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    private UnsealedReplica createReplica(DiskFormat format) {
        fixture = format.createFixture(1);
        epoch = format == DiskFormat.LOG ? Packets.NO_EPOCH : epoch;
        ReplicaHeader header = StoreFixture.HEADER;
        return fixture.waitFor(fixture.store.createReplica(new ReplicaHeader(
                header.chunkId(), header.version(), epoch, header.attempt(), header.pipelineId(), false)));
    }

    @ParameterizedTest
    @CsvSource({"LOG, false", "LOG, true", "FILE, false", "FILE, true"})
    void ignoresPacketInPayloadOfPacketWithAnyDamagedByte(DiskFormat format, boolean hasNextPacket) throws IOException {
        writeNestedPacket(format, hasNextPacket);

        for (int position = packetPosition; position < endPosition; position++) {
            for (int mask : ERROR_MASKS) {
                UnsealedReplica replica = loadWithBytes(position, (byte) (storedBytes[position] ^ mask));
                assertNestedPacketIsIgnored(replica);
                assertThat(replica.getDamage().getLaterExtentsList()).hasSize(hasNextPacket ? 1 : 0);
            }
        }
    }

    /** A stated length of 2596 ends exactly with the replica. */
    @ParameterizedTest
    @CsvSource({
        "LOG, 100, 42330, false", "FILE, 100, 42330, false",
        "LOG, 100, 42330, true", "FILE, 100, 42330, true",
        "LOG, 100, 2596, false", "FILE, 100, 2596, false",
        "LOG, 0, 42330, false", "FILE, 0, 42330, false"
    })
    void findsPacketsAfterLengthWithTwoDamagedBytes(
            DiskFormat format, int payloadBytes, int statedLength, boolean isNextPacketDamaged) throws IOException {
        UnsealedReplica replica = createReplica(format);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), false);
        byte[] damagedPacket = appendPacket(replica, createRandomBytes(payloadBytes), true);
        byte[] nextPacket = appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true);
        long lastOffset = replica.getDurable().getEndOffset();
        byte[] lastPacket = appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true);
        locatePacket(format, damagedPacket);
        ByteBuffer.wrap(storedBytes).putShort(packetPosition + Packets.LENGTH_INDEX + 1, (short) statedLength);
        if (isNextPacketDamaged) {
            storedBytes[Bytes.indexOf(storedBytes, nextPacket)] ^= 1;
        }

        UnsealedReplica loaded = loadWithBytes(0, storedBytes);

        assertThat(loaded.getDamage()).isNotNull();
        assertThat(loaded.getDamage().getLaterExtentsList())
                .extracting(Progress::getEndOffset)
                .containsExactly(lastOffset + LAST_PAYLOAD_BYTES);
        ByteBuf packets = loaded.readPackets(lastOffset, 1);
        assertThat(ByteBufUtil.getBytes(packets)).isEqualTo(lastPacket);
        packets.release();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void findsPacketAfterEmptyPacketIfItsLengthOrALaterPacketIsDamaged(
            boolean isLengthDamaged, boolean isLastPacketDamaged) throws IOException {
        assertPacketAfterEmptyPacketIsFound(isLengthDamaged, isLastPacketDamaged);
    }

    @ParameterizedTest
    @EnumSource(DiskFormat.class)
    void ignoresPacketInPayloadOfTornWriteWithTwoPackets(DiskFormat format) throws IOException {
        writeNestedPacket(format, true);
        int headerBytes = Packets.getHeaderLength(epoch);
        int nestedEndPosition = packetPosition + 2 * headerBytes + 4;
        int nextPosition = Bytes.indexOf(storedBytes, createRandomBytes(LAST_PAYLOAD_BYTES)) - headerBytes;
        Arrays.fill(storedBytes, nestedEndPosition, endPosition, (byte) 0);
        Arrays.fill(storedBytes, nextPosition, nextPosition + headerBytes + LAST_PAYLOAD_BYTES, (byte) 0);

        assertThat(loadWithBytes(0, storedBytes).getDamage())
                .satisfiesAnyOf(
                        damage -> assertThat(damage).isNull(),
                        damage -> assertThat(damage.getLaterExtentsList()).isEmpty());
    }

    /** The second packet has a zeroed sector, and the writer built the third before or after its acknowledgement. */
    @ParameterizedTest
    @CsvSource({
        "1200, 100, true", "1200, 0, true", "1200, 100, false", "1200, 0, false",
        "65536, 100, true", "65536, 0, true", "65536, 100, false", "65536, 0, false"
    })
    void reportsAcknowledgedFlushPointAfterHole(int payloadBytes, int zeroIndex, boolean isAcknowledged)
            throws IOException {
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), true);
        byte[] damagedPacket = appendPacket(replica, createRandomBytes(payloadBytes), true);
        acknowledgedFlushPoint = (long) FIRST_PAYLOAD_BYTES + (isAcknowledged ? payloadBytes : 0);
        appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true);
        locatePacket(DiskFormat.FILE, damagedPacket);

        UnsealedReplica loaded = loadWithBytes(packetPosition + zeroIndex, new byte[SECTOR_BYTES]);

        assertThat(loaded.getAcknowledgedFlushPoint()).isEqualTo(acknowledgedFlushPoint);
        assertThat(loaded.getDamage().getLaterExtentsCount()).isOne();
        assertThat(loaded.getDamage().getUnsyncedHoleCount()).isOne();
    }

    @Test
    void reportsAcknowledgedFlushPointOfIntactHeaderBeforeInvalidPayload() throws IOException {
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), true);
        acknowledgedFlushPoint = FIRST_PAYLOAD_BYTES;
        locatePacket(DiskFormat.FILE, appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true));

        UnsealedReplica loaded = loadWithBytes(endPosition - SECTOR_BYTES, new byte[SECTOR_BYTES]);

        assertThat(loaded.getAcknowledgedFlushPoint()).isEqualTo(FIRST_PAYLOAD_BYTES);
    }

    /** A later batch of the log proves the sync of the first hole only. */
    @Test
    void countsOnlyHolesThatAreNotKnownToBeSynced() throws IOException {
        UnsealedReplica replica = createReplica(DiskFormat.LOG);
        byte[] syncedPacket = appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), true);
        appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true);
        long offset = replica.getDurable().getEndOffset();
        byte[] unsyncedPacket = encodePacket(offset, createRandomBytes(10), false);
        replica.appendPackets(
                Unpooled.wrappedBuffer(unsyncedPacket, encodePacket(offset + 10, createRandomBytes(20), true)),
                fixture);
        fixture.waitUntil(() -> replica.getDurable().getEndOffset() == offset + 30);
        locatePacket(DiskFormat.LOG, syncedPacket);
        storedBytes[packetPosition] ^= 1;
        storedBytes[Bytes.indexOf(storedBytes, unsyncedPacket)] ^= 1;

        ReplicaDamage damage = loadWithBytes(0, storedBytes).getDamage();

        assertThat(damage.getLaterExtentsCount()).isEqualTo(2);
        assertThat(damage.getUnsyncedHoleCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"LOG, false", "LOG, true", "FILE, false", "FILE, true"})
    void neverReturnsNestedPacketOfVersion1(DiskFormat format, boolean hasNextPacket) throws IOException {
        epoch = Packets.NO_EPOCH;
        writeNestedPacket(format, hasNextPacket);
        assertNestedPacketIsIgnored(loadWithBytes(packetPosition, new byte[Packets.VERSION_1_HEADER_BYTES]));

        for (int position = packetPosition; position < endPosition; position++) {
            for (int mask : ERROR_MASKS) {
                UnsealedReplica replica = loadWithBytes(position, (byte) (storedBytes[position] ^ mask));

                assertNestedPacketIsIgnored(replica);
                assertThat(replica.getDamage().getLaterExtentsList()).hasSize(hasNextPacket ? 1 : 0);
            }
        }
    }

    /** Each packet in turn loses its header or one bit of it, while the last packet is intact or torn. */
    @ParameterizedTest
    @CsvSource({"LOG, 700", "FILE, 700", "FILE, 20000", "FILE, 65536"})
    void findsEveryIntactPacketOfVersion1(DiskFormat format, int payloadBytes) throws IOException {
        epoch = Packets.NO_EPOCH;
        UnsealedReplica replica = createReplica(format);
        List<byte[]> packets = new ArrayList<>();
        for (int length : new int[] {payloadBytes, payloadBytes - 1, 0, payloadBytes - 2, payloadBytes - 3}) {
            packets.add(appendPacket(replica, createRandomBytes(length), true));
        }
        locatePacket(format, appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true));

        for (int tornBytes : new int[] {0, SECTOR_BYTES, endPosition - packetPosition}) {
            for (byte[] damagedPacket : packets) {
                int position = Bytes.indexOf(storedBytes, damagedPacket);
                for (int index = -1; index < Packets.VERSION_1_HEADER_BYTES; index++) {
                    byte[] bytes = storedBytes.clone();
                    Arrays.fill(bytes, endPosition - tornBytes, endPosition, (byte) 0);
                    if (index < 0) {
                        Arrays.fill(bytes, position, position + Packets.VERSION_1_HEADER_BYTES, (byte) 0);
                    } else {
                        bytes[position + index] ^= 0x40;
                    }
                    UnsealedReplica loaded = loadWithBytes(0, bytes);

                    assertThat(loaded.getDamage().getSkippedEndOffset()).isZero();
                    for (byte[] packet : packets) {
                        if (!Arrays.equals(packet, damagedPacket) && packet.length > Packets.VERSION_1_HEADER_BYTES) {
                            ByteBuf actual =
                                    loaded.readPackets(Packets.getStartOffset(Unpooled.wrappedBuffer(packet), 0), 1);
                            assertThat(ByteBufUtil.getBytes(actual, 0, packet.length))
                                    .isEqualTo(packet);
                            actual.release();
                        }
                    }
                }
            }
        }
    }

    /** The file is a stored replica with the same file id, so its packets of 64 KiB contain shorter ones. */
    @Test
    void skipsNestedReplicaOfVersion1AfterDestroyedHeader() throws IOException {
        epoch = Packets.NO_EPOCH;
        byte[] content = Bytes.concat(IntStream.range(0, 200)
                .mapToObj(index -> encodePacket(1000L * index, createRandomBytes(1000), true))
                .toArray(byte[][]::new));
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        int length = Packets.MAX_PAYLOAD_BYTES;
        appendPacket(replica, Arrays.copyOfRange(content, 0, length), false);
        byte[] damagedPacket = appendPacket(replica, Arrays.copyOfRange(content, length, 2 * length), false);
        appendPacket(replica, Arrays.copyOfRange(content, 2 * length, 3 * length), true);
        locatePacket(DiskFormat.FILE, damagedPacket);

        UnsealedReplica loaded = loadWithBytes(packetPosition, new byte[Packets.VERSION_1_HEADER_BYTES]);

        assertThat(loaded.getDamage().getLaterExtentsList())
                .containsExactly(TestPackets.createProgress(2L * length, 3L * length, 3L * length));
        assertThatThrownBy(() -> loaded.readPackets(100_000, 1)).isInstanceOf(IOException.class);
    }

    @Test
    void reportsSkippedPacketOfVersion1() throws IOException {
        epoch = Packets.NO_EPOCH;
        writeNestedPacket(DiskFormat.FILE, false);

        ReplicaDamage damage = loadWithBytes(packetPosition, new byte[Packets.VERSION_1_HEADER_BYTES])
                .getDamage();

        assertThat(damage.getSkippedEndOffset()).isEqualTo(FIRST_PAYLOAD_BYTES + 4);
        assertThat(damage.getTail()).isEqualTo(ReplicaDamage.Tail.DAMAGED);
    }

    @Test
    void ignoresPacketsOfOtherFileInPayloadOfTornWrite() throws IOException {
        assertTornWriteHasNoLaterExtent(TestPackets.FILE_ID + 1);
    }

    @Test
    void ignoresPacketsFromLowerOffsetInPayloadOfTornWrite() throws IOException {
        assertTornWriteHasNoLaterExtent(TestPackets.FILE_ID);
    }

    @Test
    void ignoresPacketInPayloadOfPacketThatIsCutShort() throws IOException {
        writeNestedPacket(DiskFormat.FILE, false);
        try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile(path)) {
            file.truncate(endPosition - 1);
            file.sync();
        }

        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

        assertThat(loaded.getDamage()).isNull();
        assertThat(loaded.getDurable().getEndOffset()).isEqualTo(FIRST_PAYLOAD_BYTES);
    }

    @Test
    void ignoresPacketInPayloadOfPacketWithDestroyedHeader() throws IOException {
        writeNestedPacket(DiskFormat.FILE, true);

        assertNestedPacketIsIgnored(loadWithBytes(packetPosition, new byte[Packets.HEADER_BYTES]));
    }

    @Test
    void ignoresForgedPacketOfOwnEpochAfterDamageToOuterHeader() throws IOException {
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), false);
        byte[] forgedPacket = encodePacket(FIRST_PAYLOAD_BYTES, createRandomBytes(4), true);
        locatePacket(DiskFormat.FILE, appendPacket(replica, forgedPacket, true));

        assertNestedPacketIsIgnored(loadWithBytes(packetPosition, new byte[Packets.HEADER_BYTES]));
    }

    /** A reader sees stored tags, and can build another payload with the same CRC32C. */
    @Test
    void ignoresStoredPacketThatIsRepeatedInPayload() throws IOException {
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), false);
        byte[] storedPacket = appendPacket(replica, createRandomBytes(4), true);
        appendPacket(replica, storedPacket, true);
        locatePacket(DiskFormat.FILE, storedPacket);

        assertNestedPacketIsIgnored(
                loadWithBytes(packetPosition, new byte[storedPacket.length + Packets.HEADER_BYTES]));
    }

    @Test
    void reportsEveryIntactExtentOfHeavilyDamagedReplica() throws IOException {
        int holeCount = 100;
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        byte[] firstPacket = appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), true);
        for (int index = 1; index < 2 * holeCount; index++) {
            appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), true);
        }
        locatePacket(DiskFormat.FILE, firstPacket);
        for (int index = 0; index < holeCount; index++) {
            storedBytes[packetPosition + 2 * index * firstPacket.length + Packets.HEADER_BYTES] ^= 1;
        }

        assertThat(loadWithBytes(0, storedBytes).getDamage().getLaterExtentsList())
                .hasSize(holeCount);
    }

    @Test
    void reportsEveryIntactExtentOfChunkWithMostPackets() throws IOException {
        int holeCount = Packets.MAX_CHUNK_PACKET_COUNT / 2;
        int packetBytes = Packets.HEADER_BYTES + 1;
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        ByteBuf packets = Unpooled.wrappedBuffer(new byte[2 * holeCount * packetBytes]);
        for (int offset = 0; offset < 2 * holeCount; offset++) {
            Packets.setHeader(
                    packets, offset * packetBytes, new PacketHeader(TestPackets.FILE_ID, epoch, offset, 1, true));
        }
        replica.appendPackets(packets.retain(), fixture);
        fixture.waitUntil(() -> replica.getDurable().getEndOffset() == 2L * holeCount);
        locatePacket(DiskFormat.FILE, Arrays.copyOf(packets.array(), packetBytes));
        for (int offset = 0; offset < 2 * holeCount; offset += 2) {
            packets.setByte(offset * packetBytes + Packets.HEADER_BYTES, 1);
        }

        assertThat(loadWithBytes(packetPosition, packets.array()).getDamage().getLaterExtentsCount())
                .isEqualTo(holeCount);
    }

    /** A write of two packets is torn after two nested ones, of which the second has the outer packet's offset. */
    private void assertTornWriteHasNoLaterExtent(long nestedFileId) throws IOException {
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), true);
        int nestedPayloadBytes = Packets.HEADER_BYTES;
        int nestedBytes = Packets.HEADER_BYTES + nestedPayloadBytes;
        byte[] payload = createRandomBytes(LAST_PAYLOAD_BYTES);
        for (int index = 0; index < 2; index++) {
            long offset = FIRST_PAYLOAD_BYTES + (index - 1L) * nestedPayloadBytes;
            Packets.setHeader(
                    Unpooled.wrappedBuffer(payload),
                    index * nestedBytes,
                    new PacketHeader(nestedFileId, epoch, offset, nestedPayloadBytes, true));
        }
        byte[] tornPacket = appendPacket(replica, payload, false);
        byte[] lastPacket = appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true);
        locatePacket(DiskFormat.FILE, tornPacket);
        int tornPosition = packetPosition + Packets.HEADER_BYTES + 2 * nestedBytes;
        Arrays.fill(storedBytes, tornPosition, endPosition + lastPacket.length, (byte) 0);

        assertThat(loadWithBytes(0, storedBytes).getDamage())
                .satisfiesAnyOf(
                        damage -> assertThat(damage).isNull(),
                        damage -> assertThat(damage.getLaterExtentsList()).isEmpty());
    }

    /** The empty packet's checksum is always damaged, and the packet after it is always intact. */
    private void assertPacketAfterEmptyPacketIsFound(boolean isLengthDamaged, boolean isLastPacketDamaged)
            throws IOException {
        UnsealedReplica replica = createReplica(DiskFormat.FILE);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), false);
        byte[] emptyPacket = appendPacket(replica, new byte[0], true);
        appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true);
        byte[] lastPacket = appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true);
        locatePacket(DiskFormat.FILE, emptyPacket);
        storedBytes[packetPosition] ^= 1;
        if (isLengthDamaged) {
            ByteBuffer.wrap(storedBytes).putShort(packetPosition + Packets.LENGTH_INDEX + 1, (short) (1 << 14));
        }
        if (isLastPacketDamaged) {
            storedBytes[Bytes.indexOf(storedBytes, lastPacket)] ^= 1;
        }

        UnsealedReplica loaded = loadWithBytes(0, storedBytes);

        assertThat(loaded.getDamage()).as("damage").isNotNull();
        assertThat(loaded.getDamage().getLaterExtentsList())
                .extracting(Progress::getStartOffset)
                .contains((long) FIRST_PAYLOAD_BYTES);
    }

    /** The second packet's payload starts with an intact packet of the same file, lease and offset. */
    private void writeNestedPacket(DiskFormat format, boolean hasNextPacket) {
        UnsealedReplica replica = createReplica(format);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), false);
        byte[] payload = createRandomBytes(Packets.HEADER_BYTES + 8);
        Packets.setHeader(
                Unpooled.wrappedBuffer(payload),
                0,
                new PacketHeader(TestPackets.FILE_ID, epoch, FIRST_PAYLOAD_BYTES, 4, true));
        byte[] packet = appendPacket(replica, payload, true);
        if (hasNextPacket) {
            appendPacket(replica, createRandomBytes(LAST_PAYLOAD_BYTES), true);
        }
        locatePacket(format, packet);
    }

    private static void assertNestedPacketIsIgnored(UnsealedReplica replica) {
        assertThatThrownBy(() -> replica.readPackets(FIRST_PAYLOAD_BYTES, 1)).isInstanceOf(IOException.class);
        assertThat(replica.getDamage().getLaterExtentsList())
                .noneMatch(extent -> extent.getStartOffset() == FIRST_PAYLOAD_BYTES);
    }

    private void writeReplica(DiskFormat format, byte[] lastPayload) {
        UnsealedReplica replica = createReplica(format);
        appendPacket(replica, createRandomBytes(FIRST_PAYLOAD_BYTES), false);
        locatePacket(format, appendPacket(replica, lastPayload, true));
    }

    /** Returns the bytes of the packet, once it is durable. */
    private byte[] appendPacket(UnsealedReplica replica, byte[] payload, boolean isFlushPoint) {
        byte[] bytes = encodePacket(replica.getDurable().getEndOffset(), payload, isFlushPoint);
        ByteBuf packet = Unpooled.wrappedBuffer(bytes);
        int reportCount = fixture.durableReports.size();
        replica.appendPackets(packet, fixture);
        fixture.waitUntil(() -> fixture.durableReports.size() > reportCount);
        return bytes;
    }

    private byte[] encodePacket(long offset, byte[] payload, boolean isFlushPoint) {
        byte[] packet = Bytes.concat(new byte[Packets.getHeaderLength(epoch)], payload);
        Packets.setHeader(
                Unpooled.wrappedBuffer(packet),
                0,
                new PacketHeader(
                        TestPackets.FILE_ID,
                        epoch,
                        offset,
                        payload.length,
                        isFlushPoint,
                        acknowledgedFlushPoint,
                        null));
        return packet;
    }

    /** Stops the store, and takes a snapshot of its disk. */
    private void locatePacket(DiskFormat format, byte[] packet) {
        fixture.host.cutPower();
        snapshot = fixture.simulatedDisk.takeSnapshot();
        path = fixture.simulatedDisk.listFileSizes().keySet().stream()
                .filter(name -> name.endsWith(".segment") || name.endsWith(".open"))
                .findFirst()
                .orElseThrow();
        storedBytes = fixture.simulatedDisk.readFile(path);
        packetPosition = Bytes.indexOf(storedBytes, packet);
        writePosition = packetPosition - (format == DiskFormat.LOG ? packetPosition % Disk.BLOCK_BYTES : 0);
        endPosition = packetPosition + packet.length;
    }

    private UnsealedReplica loadWithBytes(int position, byte... bytes) throws IOException {
        if (fixture.host.isRunning()) {
            fixture.host.cutPower();
        }
        fixture.simulatedDisk.restoreSnapshot(snapshot);
        try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile(path)) {
            file.appendDurably(position, ByteBuffer.wrap(bytes));
        }
        return fixture.restartWithOneReplica(UnsealedReplica.class);
    }
}
