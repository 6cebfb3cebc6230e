package io.leasefs.protocol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An immutable list of {@link CaptureMark}s in ascending offset order. In memory, on disk and on the wire a mark has two big-endian
 * fields of 64 bits: {@code offset << 4 | flags}, and the time in microseconds.
 */
public final class CaptureMarks {
    public static final int MARK_BYTES = 16;

    /** The most marks in the response of a chunk server. A chunk can have one for each of its bytes. */
    public static final int MAX_RESPONSE_MARK_COUNT = 8192;

    public static final CaptureMarks EMPTY = new CaptureMarks(new long[0], 0);

    private final long[] fields;
    private final int count;

    private CaptureMarks(long[] fields, int count) {
        this.fields = fields;
        this.count = count;
    }

    /** Reads the remaining bytes of {@code bytes}, and throws an {@link IOException} unless they are valid marks. */
    public static CaptureMarks decodeFrom(ByteBuffer bytes) throws IOException {
        if (bytes.remaining() % MARK_BYTES != 0) {
            throw new IOException("capture marks have " + bytes.remaining() + " bytes, expected a multiple of 16");
        }
        var marks = new CaptureMarks(new long[bytes.remaining() / Long.BYTES], bytes.remaining() / MARK_BYTES);
        bytes.asLongBuffer().get(marks.fields);
        for (int index = 0; index < marks.count; index++) {
            if (marks.fields[2 * index + 1] <= 0
                    || (index > 0 && marks.getOffset(index) <= marks.getOffset(index - 1))) {
                throw new IOException("capture mark " + index + " has an invalid time or offset");
            }
        }
        return marks;
    }

    public int getCount() {
        return count;
    }

    public List<CaptureMark> listMarks() {
        return IntStream.range(0, count)
                .mapToObj(index -> new CaptureMark(
                        getOffset(index),
                        CaptureTime.fromFlags(fields[2 * index + 1], (int) fields[2 * index] & CaptureTime.FLAG_MASK)))
                .toList();
    }

    /** Returns a copy of the marks with offsets in {@code [startOffset, endOffset)}. */
    public CaptureMarks copyRange(long startOffset, long endOffset) {
        int startIndex = 0;
        int endIndex = count;
        while (startIndex < endIndex && getOffset(startIndex) < startOffset) {
            startIndex++;
        }
        while (startIndex < endIndex && getOffset(endIndex - 1) >= endOffset) {
            endIndex--;
        }
        return new CaptureMarks(Arrays.copyOfRange(fields, 2 * startIndex, 2 * endIndex), endIndex - startIndex);
    }

    /** Returns the end of the longest range from {@code startOffset} to at most {@code endOffset} that one response can hold. */
    public long limitEndOffset(long startOffset, long endOffset) {
        int startIndex = 0;
        while (startIndex < count && getOffset(startIndex) < startOffset) {
            startIndex++;
        }
        int excessIndex = startIndex + MAX_RESPONSE_MARK_COUNT;
        return excessIndex < count ? Math.min(endOffset, getOffset(excessIndex)) : endOffset;
    }

    /** Returns a new buffer whose remaining bytes are the marks. */
    public ByteBuffer encodeMarks() {
        ByteBuffer bytes = ByteBuffer.allocate(count * MARK_BYTES);
        bytes.asLongBuffer().put(fields, 0, 2 * count);
        return bytes;
    }

    private long getOffset(int index) {
        return fields[2 * index] >>> CaptureTime.FLAG_BIT_COUNT;
    }

    /** Collects marks in ascending offset order. Not thread-safe. */
    public static final class Builder {
        private long[] fields = EMPTY.fields;
        private int count;

        public void addMark(long offset, CaptureTime time) {
            if (2 * count == fields.length) {
                fields = Arrays.copyOf(fields, Math.max(8, 2 * fields.length));
            }
            fields[2 * count] = offset << CaptureTime.FLAG_BIT_COUNT | time.encodeFlags();
            fields[2 * count++ + 1] = time.epochMicros();
        }

        /** Takes constant time: later additions change no array element that the result reads. */
        public CaptureMarks buildMarks() {
            return count == 0 ? EMPTY : new CaptureMarks(fields, count);
        }
    }
}
