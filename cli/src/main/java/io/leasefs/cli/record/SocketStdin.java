package io.leasefs.cli.record;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Moves bytes from a socket on stdin to the spool, for which Linux has no single system call. It stores a block first,
 * and then consumes it. A marker file tells a recorder that restarts between the two steps to skip that block.
 */
final class SocketStdin {
    private final Path markerFile;
    private @Nullable ByteBuffer buffer = ByteBuffer.allocateDirect(SpoolLog.MAX_APPEND_BYTES);

    SocketStdin(Path directory) {
        markerFile = directory.resolve("unconsumed");
    }

    /** Returns false if stdin has no bytes, or is no socket. */
    boolean appendBytes(SpoolLog log) throws IOException {
        ByteBuffer block = buffer;
        if (block == null) {
            return false;
        }
        int byteCount = StdinSplicer.receiveBytes(block.clear(), false);
        if (byteCount <= 0) {
            // The caller has waited for input, so a socket has ended.
            buffer = null;
            Files.deleteIfExists(markerFile);
            return false;
        }
        int storedCount = countStoredBytes(log, block.limit(byteCount));
        if (storedCount > 0) {
            block.limit(storedCount);
        } else {
            Files.writeString(markerFile, Long.toString(log.getEndOffset()));
            log.appendBytes(block.duplicate());
        }
        StdinSplicer.receiveBytes(block, true);
        Files.delete(markerFile);
        return true;
    }

    /** Returns the length of the prefix of {@code block} that an earlier process has stored without consuming it. */
    private int countStoredBytes(SpoolLog log, ByteBuffer block) throws IOException {
        Long offset = Files.exists(markerFile) ? Longs.tryParse(Files.readString(markerFile)) : null;
        if (offset == null) {
            return 0;
        }
        long byteCount = log.getEndOffset() - offset;
        if (byteCount <= 0 || byteCount > Math.min(block.remaining(), log.getStoredBytes())) {
            return 0;
        }
        ByteBuffer storedBytes = ByteBuffer.allocate((int) byteCount);
        log.readBytes(offset, storedBytes);
        return storedBytes.flip().equals(block.slice(0, storedBytes.limit())) ? storedBytes.limit() : 0;
    }
}
