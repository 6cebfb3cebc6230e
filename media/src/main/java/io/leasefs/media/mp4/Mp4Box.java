package io.leasefs.media.mp4;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A box of ISO/IEC 14496-12 in memory. {@code bytes} holds its header and its body, and writes go through to them. */
record Mp4Box(ByteBuffer bytes) {
    static final int HEADER_BYTES = 8;

    /** This value of the 32-bit size means that a 64-bit size follows the type. */
    private static final int LARGE_SIZE_MARKER = 1;

    /** Needs the first four bytes. */
    int getHeaderBytes() {
        return HEADER_BYTES + (bytes.getInt(0) == LARGE_SIZE_MARKER ? Long.BYTES : 0);
    }

    long getSize() {
        return getHeaderBytes() > HEADER_BYTES ? bytes.getLong(HEADER_BYTES) : Integer.toUnsignedLong(bytes.getInt(0));
    }

    String getType() {
        return ISO_8859_1.decode(bytes.slice(Integer.BYTES, Integer.BYTES)).toString();
    }

    ByteBuffer getBody() {
        return bytes.slice(getHeaderBytes(), bytes.limit() - getHeaderBytes());
    }

    /** Returns the boxes that the types in {@code path} lead to. An invalid size ends a list of children. */
    List<Mp4Box> findBoxes(String... path) {
        List<Mp4Box> boxes = List.of(this);
        for (String type : path) {
            boxes = boxes.stream()
                    .flatMap(box -> box.getChildren().stream())
                    .filter(box -> box.getType().equals(type))
                    .toList();
        }
        return boxes;
    }

    private List<Mp4Box> getChildren() {
        var children = new ArrayList<Mp4Box>();
        ByteBuffer body = getBody();
        while (body.remaining() >= HEADER_BYTES) {
            var rest = new Mp4Box(body.slice());
            if (rest.getHeaderBytes() > body.remaining()
                    || rest.getSize() < rest.getHeaderBytes()
                    || rest.getSize() > body.remaining()) {
                break;
            }
            children.add(new Mp4Box(rest.bytes.limit((int) rest.getSize())));
            body.position(body.position() + rest.bytes.limit());
        }
        return children;
    }
}
