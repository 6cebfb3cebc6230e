package io.leasefs.verification.blackbox.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Segment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Self-identifying file content. A record is a header (writer id, record size) and a payload that is a function of the
 * path, the header and the record's file offset. So a reader can tell who wrote each byte, and detects bytes that are
 * damaged, moved, or from another file. Flush points are always record boundaries.
 *
 * <p>If the path ends in {@link #MP4_SUFFIX}, the header and the payload are each an MP4 box, so that the boundaries of a
 * gateway are the record boundaries.
 */
final class RecordCodec {
    static final int MIN_RECORD_BYTES = 20;
    static final int MAX_RECORD_BYTES = 1 << 20;
    static final String MP4_SUFFIX = ".mp4";
    private static final int MAX_SIZE_EXPONENT = 17;
    private static final int BOX_HEADER_BYTES = 8;
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** The content is not a sequence of whole records that writers produced. */
    static final class CorruptContentException extends IOException {
        CorruptContentException(String message) {
            super(message);
        }
    }

    private final String path;
    private final List<Segment> segments = new ArrayList<>();
    private long offset;

    /** Creates a decoder at offset 0 of the file at {@code path}. */
    RecordCodec(String path) {
        this(path, 0);
    }

    /** Creates a decoder at the record that starts at {@code offset}. */
    RecordCodec(String path, long offset) {
        this.path = path;
        this.offset = offset;
    }

    /** Returns a record whose size is spread over four orders of magnitude. */
    static byte[] encodeRandomRecord(String path, long writerId, long offset, Random random) {
        int sizeBytes = MIN_RECORD_BYTES + random.nextInt(1 << random.nextInt(MAX_SIZE_EXPONENT + 1));
        return encodeRecord(path, writerId, offset, sizeBytes + (path.endsWith(MP4_SUFFIX) ? 3 * BOX_HEADER_BYTES : 0));
    }

    static byte[] encodeRecord(String path, long writerId, long offset, int sizeBytes) {
        long seed = path.hashCode();
        for (long field : new long[] {writerId, offset, sizeBytes}) {
            seed = new SplittableRandom(seed ^ field).nextLong();
        }
        byte[] record = new byte[sizeBytes];
        new SplittableRandom(seed).nextBytes(record);
        ByteBuffer buffer = ByteBuffer.wrap(record);
        boolean isMp4 = path.endsWith(MP4_SUFFIX);
        if (isMp4) {
            buffer.putInt(BOX_HEADER_BYTES + HEADER_BYTES).put((offset == 0 ? "ftyp" : "moof").getBytes(US_ASCII));
        }
        buffer.putLong(writerId).putInt(sizeBytes);
        if (isMp4) {
            buffer.putInt(buffer.remaining()).put((offset == 0 ? "moov" : "mdat").getBytes(US_ASCII));
            buffer.putInt(buffer.remaining()).put("mvex".getBytes(US_ASCII));
        }
        return record;
    }

    /** Describes {@code content}, which must consist of whole records. */
    static Response decodeFile(String path, byte[] content) throws IOException {
        return decodeRange(path, 0, content);
    }

    /** Describes {@code content}, which must consist of the whole records from {@code offset} on. */
    static Response decodeRange(String path, long offset, byte[] content) throws IOException {
        RecordCodec codec = new RecordCodec(path, offset);
        InputStream input = new ByteArrayInputStream(content);
        while (codec.decodeRecord(input)) {}
        return Response.ofSegments(codec.getSegments());
    }

    /** Reads and checks the next record. Returns false if {@code input} ends before its first byte. */
    boolean decodeRecord(InputStream input) throws IOException {
        int writerIdIndex = path.endsWith(MP4_SUFFIX) ? BOX_HEADER_BYTES : 0;
        byte[] header = input.readNBytes(writerIdIndex + HEADER_BYTES);
        if (header.length == 0) {
            return false;
        }
        checkContent(header.length == writerIdIndex + HEADER_BYTES, "ends inside its header");
        long writerId = ByteBuffer.wrap(header).getLong(writerIdIndex);
        int sizeBytes = ByteBuffer.wrap(header).getInt(writerIdIndex + Long.BYTES);
        checkContent(sizeBytes >= MIN_RECORD_BYTES && sizeBytes <= MAX_RECORD_BYTES, "has size " + sizeBytes);
        byte[] payload = input.readNBytes(sizeBytes - header.length);
        checkContent(header.length + payload.length == sizeBytes, "ends after " + payload.length + " payload bytes");
        byte[] expected = encodeRecord(path, writerId, offset, sizeBytes);
        int mismatchIndex = Arrays.mismatch(payload, 0, payload.length, expected, header.length, sizeBytes);
        checkContent(mismatchIndex < 0, "has a wrong byte at payload index " + mismatchIndex);

        boolean extendsSegment = !segments.isEmpty() && segments.getLast().writerId() == writerId;
        segments.add(
                new Segment(writerId, extendsSegment ? segments.removeLast().start() : offset, offset + sizeBytes));
        offset += sizeBytes;
        return true;
    }

    long getOffset() {
        return offset;
    }

    /** Returns the content decoded so far. */
    List<Segment> getSegments() {
        return List.copyOf(segments);
    }

    private void checkContent(boolean condition, String problem) throws CorruptContentException {
        if (!condition) {
            throw new CorruptContentException(
                    "the record at offset %d %s; before it: %s".formatted(offset, problem, segments));
        }
    }
}
