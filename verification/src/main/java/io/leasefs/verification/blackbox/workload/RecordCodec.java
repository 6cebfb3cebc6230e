package io.leasefs.verification.blackbox.workload;

import io.leasefs.verification.blackbox.history.Response.Segment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Self-identifying file content. A record is a header (writer id, record size) and a payload that is a function of the
 * path, the header and the record's file offset. So a reader can tell who wrote each byte, and detects bytes that are
 * damaged, moved, or from another file. Flush points are always record boundaries.
 */
final class RecordCodec {
    static final int MIN_RECORD_BYTES = 20;
    static final int MAX_RECORD_BYTES = 1 << 20;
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
        this.path = path;
    }

    static byte[] encodeRecord(String path, long writerId, long offset, int sizeBytes) {
        long seed = path.hashCode();
        for (long field : new long[] {writerId, offset, sizeBytes}) {
            seed = new SplittableRandom(seed ^ field).nextLong();
        }
        byte[] record = new byte[sizeBytes];
        new SplittableRandom(seed).nextBytes(record);
        ByteBuffer.wrap(record).putLong(writerId).putInt(sizeBytes);
        return record;
    }

    /** Reads and checks the next record. Returns false if {@code input} ends before its first byte. */
    boolean decodeRecord(InputStream input) throws IOException {
        byte[] header = input.readNBytes(HEADER_BYTES);
        if (header.length == 0) {
            return false;
        }
        checkContent(header.length == HEADER_BYTES, "ends inside its header");
        long writerId = ByteBuffer.wrap(header).getLong();
        int sizeBytes = ByteBuffer.wrap(header).getInt(Long.BYTES);
        checkContent(sizeBytes >= MIN_RECORD_BYTES && sizeBytes <= MAX_RECORD_BYTES, "has size " + sizeBytes);
        byte[] payload = input.readNBytes(sizeBytes - HEADER_BYTES);
        checkContent(HEADER_BYTES + payload.length == sizeBytes, "ends after " + payload.length + " payload bytes");
        byte[] expected = encodeRecord(path, writerId, offset, sizeBytes);
        int mismatchIndex = Arrays.mismatch(payload, 0, payload.length, expected, HEADER_BYTES, sizeBytes);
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
