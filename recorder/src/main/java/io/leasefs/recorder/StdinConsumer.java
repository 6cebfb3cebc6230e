package io.leasefs.recorder;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Moves bytes from a pipe or socket on stdin to the spool, so that neither SIGKILL nor a full disk loses any. It first
 * copies a block without consuming it. From a pipe, one system call then stores and consumes the block. Otherwise these
 * are two steps, and a marker file tells a recorder that restarts between them to skip the block.
 */
final class StdinConsumer {
    static final String MARKER_NAME = "unconsumed";

    private final SpoolDirectory directory;
    private final SpoolLog log;
    private @Nullable ByteBuffer buffer;
    private boolean mayHaveMarker = true;

    StdinConsumer(SpoolDirectory directory, SpoolLog log) {
        this.directory = directory;
        this.log = log;
    }

    /** Returns false if stdin has no bytes, or is neither a pipe nor a socket. */
    boolean appendBytes() throws IOException {
        ByteBuffer block = buffer == null ? ByteBuffer.allocateDirect(SpoolLog.MAX_APPEND_BYTES) : buffer;
        buffer = block;
        int byteCount = StdinSplicer.peekBytes(block.clear());
        if (byteCount <= 0) {
            return false;
        }
        int storedCount = mayHaveMarker ? countStoredBytes(block.limit(byteCount)) : 0;
        block.limit(storedCount > 0 ? storedCount : byteCount);
        if (storedCount == 0) {
            deleteMarker();
            if (StdinSplicer.isPipe()
                    && log.appendBytes(block, (file, position) -> StdinSplicer.moveBytes(file, position, byteCount))) {
                return true;
            }
            mayHaveMarker = true;
            directory.writeFile(MARKER_NAME, 0, US_ASCII.encode(Long.toString(log.getEndOffset())));
            log.appendBytes(block.duplicate());
        }
        StdinSplicer.consumeBytes(block);
        deleteMarker();
        return true;
    }

    private void deleteMarker() throws IOException {
        if (mayHaveMarker) {
            directory.deleteFile(MARKER_NAME);
            mayHaveMarker = false;
        }
    }

    /** Returns the length of the prefix of {@code block} that an earlier process has stored without consuming it. */
    private int countStoredBytes(ByteBuffer block) throws IOException {
        Long offset =
                Longs.tryParse(US_ASCII.decode(directory.readFile(MARKER_NAME)).toString());
        long byteCount = offset == null ? 0 : log.getEndOffset() - offset;
        if (offset == null
                || byteCount <= 0
                || byteCount > block.remaining()
                || log.getIntactEndOffset(offset) < log.getEndOffset()) {
            return 0;
        }
        ByteBuffer storedBytes = ByteBuffer.allocate((int) byteCount);
        log.readStoredBytes(offset, storedBytes);
        return storedBytes.flip().equals(block.slice(0, storedBytes.limit())) ? storedBytes.limit() : 0;
    }
}
