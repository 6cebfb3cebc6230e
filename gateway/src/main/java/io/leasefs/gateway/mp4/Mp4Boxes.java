package io.leasefs.gateway.mp4;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads the boxes of ISO/IEC 14496-12 in memory. A malformed box causes an {@link UnindexableException}. */
final class Mp4Boxes {
    static final int MAX_HEADER_BYTES = 16;

    /** The file is not a fragmented MP4 into which a segment index can be inserted. */
    static final class UnindexableException extends Exception {
        UnindexableException(String message) {
            super(message);
        }
    }

    /** {@code boxBytes} includes {@code headerBytes}. */
    record Header(String type, int headerBytes, long boxBytes) {}

    private Mp4Boxes() {}

    /** Returns the header at the start of {@code bytes}. */
    static Header parseHeader(ByteBuffer bytes) throws UnindexableException {
        long size = getUnsignedInt(bytes, 0);
        var type = ByteBuffer.allocate(4).putInt((int) getUnsignedInt(bytes, 4));
        var header = new Header(
                new String(type.array(), ISO_8859_1), size == 1 ? 16 : 8, size == 1 ? getLong(bytes, 8) : size);
        if (header.boxBytes() < header.headerBytes()) {
            throw new UnindexableException("a box has the size " + header.boxBytes());
        }
        return header;
    }

    /** Returns the payloads of the boxes of one type in {@code payload}. */
    static List<ByteBuffer> listChildren(ByteBuffer payload, String type) throws UnindexableException {
        var children = new ArrayList<ByteBuffer>();
        for (int offset = 0; offset < payload.limit(); ) {
            Header header = parseHeader(payload.slice(offset, payload.limit() - offset));
            if (header.boxBytes() > payload.limit() - offset) {
                throw new UnindexableException("a box exceeds its parent");
            }
            if (header.type().equals(type)) {
                children.add(
                        payload.slice(offset + header.headerBytes(), (int) header.boxBytes() - header.headerBytes()));
            }
            offset += (int) header.boxBytes();
        }
        return children;
    }

    static ByteBuffer getChild(ByteBuffer payload, String type) throws UnindexableException {
        List<ByteBuffer> children = listChildren(payload, type);
        if (children.isEmpty()) {
            throw new UnindexableException("the " + type + " box is missing");
        }
        return children.getFirst();
    }

    static boolean hasLongFields(ByteBuffer fullBox) throws UnindexableException {
        return getUnsignedInt(fullBox, 0) >>> 24 == 1;
    }

    static long getUnsignedInt(ByteBuffer bytes, int offset) throws UnindexableException {
        if (offset > bytes.limit() - 4) {
            throw new UnindexableException("a box is too short");
        }
        return Integer.toUnsignedLong(bytes.getInt(offset));
    }

    static long getLong(ByteBuffer bytes, int offset) throws UnindexableException {
        return getUnsignedInt(bytes, offset) << 32 | getUnsignedInt(bytes, offset + 4);
    }
}
