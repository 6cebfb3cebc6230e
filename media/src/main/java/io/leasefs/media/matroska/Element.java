package io.leasefs.media.matroska;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header of an EBML element (RFC 8794), and the ids of Matroska (RFC 9559).
 *
 * @param id 0 if the header is invalid
 */
record Element(int id, int headerBytes, long bodyBytes) {
    /** An element in memory. */
    record Child(int id, ByteBuffer body) {}

    static final int EBML = 0x1A45DFA3;
    static final int DOC_TYPE = 0x4282;
    static final int SEGMENT = 0x18538067;
    static final int SEEK_HEAD = 0x114D9B74;
    static final int INFO = 0x1549A966;
    static final int TRACKS = 0x1654AE6B;
    static final int TRACK_ENTRY = 0xAE;
    static final int TRACK_NUMBER = 0xD7;
    static final int TRACK_TYPE = 0x83;
    static final int CODEC_ID = 0x86;
    static final int CODEC_PRIVATE = 0x63A2;
    static final int TIMESTAMP_SCALE = 0x2AD7B1;
    static final int DURATION = 0x4489;
    static final int CLUSTER = 0x1F43B675;
    static final int TIMESTAMP = 0xE7;
    static final int SILENT_TRACKS = 0x5854;
    static final int POSITION = 0xA7;
    static final int PREVIOUS_SIZE = 0xAB;
    static final int SIMPLE_BLOCK = 0xA3;
    static final int BLOCK_GROUP = 0xA0;
    static final int BLOCK = 0xA1;
    static final int REFERENCE_BLOCK = 0xFB;
    static final int CHECKSUM = 0xBF;
    static final int VOID = 0xEC;
    static final int CUES = 0x1C53BB6B;
    static final int ATTACHMENTS = 0x1941A469;
    static final int CHAPTERS = 0x1043A770;
    static final int TAGS = 0x1254C367;

    static final long UNKNOWN_SIZE = -1;

    private static final Element INVALID = new Element(0, 0, 0);

    /** Returns null if the header at {@code index} is incomplete. */
    static @Nullable Element parseHeader(ByteBuffer bytes, int index) {
        if (index >= bytes.limit()) {
            return null;
        }
        int idBytes = getVarintBytes(bytes, index);
        int sizeIndex = index + idBytes;
        if (idBytes > Integer.BYTES || (sizeIndex < bytes.limit() && bytes.get(sizeIndex) == 0)) {
            return INVALID;
        }
        if (sizeIndex >= bytes.limit() || sizeIndex + getVarintBytes(bytes, sizeIndex) > bytes.limit()) {
            return null;
        }
        return new Element(
                (int) readUnsigned(bytes.slice(index, idBytes)),
                idBytes + getVarintBytes(bytes, sizeIndex),
                readVarint(bytes, sizeIndex));
    }

    /** Returns no child unless the children fill {@code body} exactly. */
    static List<Child> parseChildren(ByteBuffer body) {
        var children = new ArrayList<Child>();
        for (int index = 0; index < body.limit(); ) {
            Element element = parseHeader(body, index);
            if (element == null
                    || element.id == 0
                    || element.bodyBytes == UNKNOWN_SIZE
                    || element.getTotalBytes() > body.limit() - index) {
                return List.of();
            }
            children.add(new Child(element.id, body.slice(index + element.headerBytes, (int) element.bodyBytes)));
            index += (int) element.getTotalBytes();
        }
        return children;
    }

    /** Returns an element whose size has eight bytes. */
    static ByteString encodeElement(int id, ByteString body) {
        int skippedBytes = Integer.numberOfLeadingZeros(id) / Byte.SIZE;
        return ByteString.copyFrom(Ints.toByteArray(id), skippedBytes, Integer.BYTES - skippedBytes)
                .concat(ByteString.copyFrom(Longs.toByteArray(1L << 56 | body.size())))
                .concat(body);
    }

    long getTotalBytes() {
        return headerBytes + bodyBytes;
    }

    static int getVarintBytes(ByteBuffer bytes, int index) {
        return Integer.numberOfLeadingZeros(Byte.toUnsignedInt(bytes.get(index))) - (Integer.SIZE - Byte.SIZE) + 1;
    }

    /** Returns {@link #UNKNOWN_SIZE} if all bits of the value are set. */
    static long readVarint(ByteBuffer bytes, int index) {
        int byteCount = getVarintBytes(bytes, index);
        long mask = (1L << (7 * byteCount)) - 1;
        long value = readUnsigned(bytes.slice(index, byteCount)) & mask;
        return value == mask ? UNKNOWN_SIZE : value;
    }

    static long readUnsigned(ByteBuffer bytes) {
        long value = 0;
        for (int index = 0; index < bytes.limit(); index++) {
            value = value << Byte.SIZE | Byte.toUnsignedLong(bytes.get(index));
        }
        return value;
    }
}
