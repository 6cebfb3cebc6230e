package io.leasefs.media;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Builds MPEG-TS packets, MP4 boxes and Matroska clusters with valid framing around meaningless payloads. */
public final class SyntheticContainers {
    public static final int PACKET_BYTES = 188;

    private static final int MAX_PAYLOAD_BYTES = 184;

    private SyntheticContainers() {}

    public static byte[] createTablePacket() {
        return createPacket(0, true, new byte[MAX_PAYLOAD_BYTES]);
    }

    /** Returns a PAT, and a PMT that lists H.264 streams with consecutive PIDs. */
    static List<byte[]> createProgramTables(int firstPid, int streamCount) {
        return createProgramTables(firstPid, streamCount, 0x1B);
    }

    public static List<byte[]> createProgramTables(int firstPid, int streamCount, int streamType) {
        ByteBuffer map = ByteBuffer.allocate(17 + 5 * streamCount);
        map.putShort((short) 2).putShort((short) (0xB000 | (map.limit() - 4))).position(13);
        for (int index = 0; index < streamCount; index++) {
            map.put((byte) streamType).putShort((short) (firstPid + index)).putShort((short) 0);
        }
        // The section is the current one of program 1.
        map.put(4, HexFormat.of().parseHex("0001c1"));
        var packets = new ArrayList<>(
                splitIntoPackets(0, addChecksum(HexFormat.of().parseHex("0000b00d0001c100000001f00000000000"))));
        packets.addAll(splitIntoPackets(0x1000, addChecksum(map.array())));
        return packets;
    }

    /** Returns the transport packets of one PES packet. Only the last has stuffing. */
    public static List<byte[]> createPesPackets(int pid, int bodyBytes, boolean isLengthDeclared) {
        byte[] pes = new byte[6 + bodyBytes];
        ByteBuffer.wrap(pes).putInt(0x1E0).putShort((short) (isLengthDeclared ? bodyBytes : 0));
        return splitIntoPackets(pid, pes);
    }

    /** Sets the last four bytes of a section that follows a pointer byte. */
    private static byte[] addChecksum(byte[] payload) {
        int crc = -1;
        for (int index = 1; index < payload.length - Integer.BYTES; index++) {
            crc ^= payload[index] << 24;
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                crc = crc << 1 ^ (crc < 0 ? 0x04C11DB7 : 0);
            }
        }
        return ByteBuffer.wrap(payload)
                .putInt(payload.length - Integer.BYTES, crc)
                .array();
    }

    private static List<byte[]> splitIntoPackets(int pid, byte[] pes) {
        var packets = new ArrayList<byte[]>();
        for (int offset = 0; offset < pes.length; offset += MAX_PAYLOAD_BYTES) {
            packets.add(createPacket(
                    pid,
                    offset == 0,
                    Arrays.copyOfRange(pes, offset, Math.min(pes.length, offset + MAX_PAYLOAD_BYTES))));
        }
        return packets;
    }

    public static byte[] createPacket(int pid, boolean isUnitStart, byte[] payload) {
        byte[] packet = new byte[PACKET_BYTES];
        Arrays.fill(packet, (byte) 0xFF);
        ByteBuffer.wrap(packet)
                .put((byte) 0x47)
                .putShort((short) (pid | (isUnitStart ? 0x4000 : 0)))
                .put((byte) (payload.length == MAX_PAYLOAD_BYTES ? 0x10 : 0x30))
                .put((byte) (MAX_PAYLOAD_BYTES - 1 - payload.length))
                .put((byte) 0)
                .put(PACKET_BYTES - payload.length, payload);
        return packet;
    }

    public static byte[] createMp4Header() {
        return Bytes.concat(createBox("ftyp", new byte[16]), createBox("moov", createBox("mvex", new byte[80])));
    }

    public static byte[] createFragment(byte[] samples) {
        return Bytes.concat(createBox("moof", new byte[24]), createBox("mdat", samples));
    }

    /** Returns a {@code moof} box with one sample, {@code dataOffset} bytes after the start of the box. */
    static byte[] createMovieFragment(int dataOffset, int sampleBytes) {
        byte[] trackHeader = ByteBuffer.allocate(8).putInt(0x20000).putInt(1).array();
        byte[] run = ByteBuffer.allocate(16)
                .putInt(0x201)
                .putInt(1)
                .putInt(dataOffset)
                .putInt(sampleBytes)
                .array();
        return createBox(
                "moof", createBox("traf", Bytes.concat(createBox("tfhd", trackHeader), createBox("trun", run))));
    }

    /** Returns a header with one track of VP8. */
    public static byte[] createMatroskaHeader() {
        return HexFormat.of()
                .parseHex("1a45dfa3874282847765626d" + "18538067ff" + "1654ae6b8fae8dd781018381018685565f565038");
    }

    /** Returns a cluster with one block of at most 100 bytes. */
    public static byte[] createCluster(boolean isSized, boolean isKeyFrame, byte[] frame) {
        int blockBytes = 4 + frame.length;
        String header = "1f43b675%02xe78100a3%02x810000%02x"
                .formatted(isSized ? 0x85 + blockBytes : 0xFF, 0x80 + blockBytes, isKeyFrame ? 0x80 : 0);
        return Bytes.concat(HexFormat.of().parseHex(header), frame);
    }

    public static byte[] createBox(String type, byte[] body) {
        return Bytes.concat(createBoxHeader(type, 8 + body.length), body);
    }

    public static byte[] createBoxHeader(String type, int size) {
        return ByteBuffer.allocate(8).putInt(size).put(type.getBytes(US_ASCII)).array();
    }
}
