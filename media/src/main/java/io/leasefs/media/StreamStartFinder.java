package io.leasefs.media;

import static io.leasefs.media.TransportPacket.PACKET_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the start of an MP4 or Matroska stream at any offset, also inside the declared body of an element. It requires the
 * first element and the type of the second, because frames of JPEG 2000 and AVIF have an {@code ftyp} box too. It also
 * finds each table with which MPEG-TS of 188-byte packets can start.
 */
final class StreamStartFinder {
    /** @param signature the bytes from {@code offset} to the last one that the finder has consumed */
    record StreamStart(long offset, ContainerFormat format, ByteBuffer signature) {}

    static final int MAX_SIGNATURE_BYTES = 512;

    private static final long FTYP_MASK = 0xFFFFFF03_FFFFFFFFL;
    private static final int MIN_FTYP_BYTES = 16;
    private static final int FREE = 0x66726565;

    /** The parser must not take its first bytes for the size of a box. */
    private static final Pattern TEXT = Pattern.compile("(?:[^\\x00-\\x07][^\\x00]*)?");

    /** This much text after {@code ftyp} completes the signature, which has no space for more. */
    private static final int MAX_TEXT_BYTES = 256;

    /** The first three bytes of a packet that starts the program association table, or the service description table. */
    private static final int PAT_START = 0x474000;

    private static final int SDT_START = 0x474011;
    private static final int PACKET_START_MASK = 0xFFFFFF;
    private static final int TRANSPORT_SIGNATURE_BYTES = 2 * PACKET_BYTES + TransportPacket.HEADER_BYTES + 2;

    private final ByteBuffer signature = ByteBuffer.allocate(MAX_SIGNATURE_BYTES);
    private ContainerFormat format = ContainerFormat.UNSTRUCTURED;
    private long lastEightBytes = -1;
    private long nextOffset;
    private boolean isExtended;

    /** Consumes {@code bytes}, which start at the stream offset {@code offset}, up to the end of the first signature. */
    @Nullable
    StreamStart findStart(ByteBuffer bytes, long offset) {
        if (offset != nextOffset) {
            lastEightBytes = -1;
            signature.clear();
        }
        int startIndex = bytes.position();
        int index = startIndex;
        long lastBytes = lastEightBytes;
        boolean isCollecting = signature.position() > 0;
        boolean isFound = false;
        while (!isFound && index < bytes.limit()) {
            byte value = bytes.get(index++);
            lastBytes = lastBytes << Byte.SIZE | Byte.toUnsignedLong(value);
            if ((lastBytes & FTYP_MASK) == FragmentedMp4Parser.FTYP && lastBytes >>> Integer.SIZE >= MIN_FTYP_BYTES) {
                format = ContainerFormat.FRAGMENTED_MP4;
                signature.clear().putLong(lastBytes);
                isExtended = false;
                isCollecting = true;
            } else if ((int) lastBytes == MatroskaParser.EBML) {
                format = ContainerFormat.MATROSKA;
                signature.clear().putInt(MatroskaParser.EBML);
                isExtended = false;
                isCollecting = true;
            } else if (isCollecting) {
                isFound = isSignatureComplete(signature.put(value).duplicate().flip(), (int) lastBytes);
                isCollecting = signature.position()
                        < (format == ContainerFormat.MPEG_TS ? TRANSPORT_SIGNATURE_BYTES : MAX_SIGNATURE_BYTES);
                if (!isCollecting && !isFound) {
                    signature.clear();
                }
            } else if ((lastBytes & PACKET_START_MASK) == PAT_START || (lastBytes & PACKET_START_MASK) == SDT_START) {
                format = ContainerFormat.MPEG_TS;
                signature.clear().put(TransportPacket.SYNC_BYTE).putShort((short) lastBytes);
                isExtended = false;
                isCollecting = true;
            }
        }
        lastEightBytes = lastBytes;
        nextOffset = offset + index - startIndex;
        bytes.position(index);
        if (!isFound) {
            return null;
        }
        var start = new StreamStart(
                nextOffset - signature.position(), format, signature.duplicate().flip());
        signature.clear();
        return start;
    }

    /** Reports the last result again once it has {@link #MAX_SIGNATURE_BYTES}, unless it already has. */
    void extendSignature(StreamStart start) {
        if (start.signature().limit() < MAX_SIGNATURE_BYTES) {
            signature.position(start.signature().limit());
            isExtended = true;
        }
    }

    private boolean isSignatureComplete(ByteBuffer bytes, int lastFourBytes) {
        if (isExtended) {
            return bytes.limit() == MAX_SIGNATURE_BYTES;
        }
        if (format == ContainerFormat.MPEG_TS) {
            return bytes.limit() == TRANSPORT_SIGNATURE_BYTES && PacketLayout.PLAIN.startsWithTable(bytes);
        }
        if (format == ContainerFormat.FRAGMENTED_MP4) {
            int fileTypeBytes = bytes.getInt(0);
            int gapBytes = bytes.limit() - Mp4Box.HEADER_BYTES - fileTypeBytes;
            // An encoder writes these boxes separately, so its status lines can come between them.
            int textBytes = lastFourBytes == FragmentedMp4Parser.MOOV || lastFourBytes == FREE
                    ? gapBytes
                    : bytes.limit() - fileTypeBytes == MAX_TEXT_BYTES ? MAX_TEXT_BYTES : -1;
            return textBytes >= 0
                    && TEXT.matcher(ISO_8859_1.decode(bytes.slice(fileTypeBytes, textBytes)))
                            .matches();
        }
        int sizeBytes = MatroskaParser.getVarintBytes(bytes, Integer.BYTES);
        return lastFourBytes == MatroskaParser.SEGMENT
                && sizeBytes <= Long.BYTES
                && bytes.limit() > Integer.BYTES + sizeBytes
                && bytes.limit() == 2 * Integer.BYTES + sizeBytes + MatroskaParser.readVarint(bytes, Integer.BYTES);
    }
}
