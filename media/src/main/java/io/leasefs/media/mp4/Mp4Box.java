package io.leasefs.media.mp4;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A box of ISO/IEC 14496-12 in memory. {@code bytes} holds its header and its body, or only its header. Writes go through to them. */
public record Mp4Box(ByteBuffer bytes) {
    public static final int MAX_HEADER_BYTES = 16;

    static final int HEADER_BYTES = 8;

    /** In the first field of a full box, this version selects times of 64 bits. */
    static final int VERSION_1 = 1 << 24;

    /** This value of the 32-bit size means that a 64-bit size follows the type. */
    private static final int LARGE_SIZE_MARKER = 1;

    /** Returns the box at the start of {@code bytes}, which need not have its body. */
    public static Mp4Box parseHeader(ByteBuffer bytes) throws MalformedMp4Exception {
        var box = new Mp4Box(bytes);
        if (!box.hasHeader() || box.getSize() < box.getHeaderBytes()) {
            throw new MalformedMp4Exception("a box header is incomplete, or has a size below its own");
        }
        return box;
    }

    boolean hasHeader() {
        return bytes.limit() >= HEADER_BYTES && bytes.limit() >= getHeaderBytes();
    }

    int getHeaderBytes() {
        return HEADER_BYTES + (bytes.getInt(0) == LARGE_SIZE_MARKER ? Long.BYTES : 0);
    }

    public long getSize() {
        return getHeaderBytes() > HEADER_BYTES ? bytes.getLong(HEADER_BYTES) : Integer.toUnsignedLong(bytes.getInt(0));
    }

    public String getType() {
        return ISO_8859_1.decode(bytes.slice(Integer.BYTES, Integer.BYTES)).toString();
    }

    ByteBuffer getBody() {
        return bytes.slice(getHeaderBytes(), bytes.limit() - getHeaderBytes());
    }

    /** Returns the unsigned field of 32 bits at {@code index} of the body. */
    long getField(int index) throws MalformedMp4Exception {
        checkBodyBytes(index + Integer.BYTES);
        return Integer.toUnsignedLong(bytes.getInt(getHeaderBytes() + index));
    }

    void setField(int index, long value) {
        bytes.putInt(getHeaderBytes() + index, (int) value);
    }

    /** Returns a field that has 64 bits in version 1 of a full box, and otherwise 32. */
    long getTimeField(int index) throws MalformedMp4Exception {
        return hasLongTimes() ? getField(index) << Integer.SIZE | getField(index + Integer.BYTES) : getField(index);
    }

    boolean hasLongTimes() throws MalformedMp4Exception {
        return (getField(0) & VERSION_1) != 0;
    }

    void checkBodyBytes(long minBytes) throws MalformedMp4Exception {
        if (minBytes > bytes.limit() - getHeaderBytes()) {
            throw new MalformedMp4Exception(
                    "a %s box has %d bytes, and needs a body of %d".formatted(getType(), bytes.limit(), minBytes));
        }
    }

    /** Returns the first result of {@link #findBoxes}. */
    Mp4Box getBox(String... path) throws MalformedMp4Exception {
        List<Mp4Box> boxes = findBoxes(path);
        if (boxes.isEmpty()) {
            throw new MalformedMp4Exception("a %s box lacks %s".formatted(getType(), String.join("/", path)));
        }
        return boxes.get(0);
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
            if (!rest.hasHeader() || rest.getSize() < rest.getHeaderBytes() || rest.getSize() > body.remaining()) {
                break;
            }
            children.add(new Mp4Box(rest.bytes.limit((int) rest.getSize())));
            body.position(body.position() + rest.bytes.limit());
        }
        return children;
    }
}
