package io.leasefs.mount;

import static java.util.Objects.requireNonNull;

import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.mount.fuse.ErrnoException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One handle of a file. The kernel has several reads of a handle in flight, and a later one may arrive first. A backward seek
 * would discard the stream's read-ahead, so the handle keeps the bytes that a short forward seek passes over. Guarded by
 * its own monitor.
 */
final class OpenFile {
    private static final int MAX_SKIPPED_BYTES = 512 << 10;

    final Node node;
    final @Nullable LeaseFsInputStream input;
    private @Nullable FileCopy copy;
    private ByteBuffer storedBytes;
    private long storedOffset;

    /** {@code firstBytes} are bytes from the start of the file, which may have been prefetched. If they are all of it, {@code input} may be null. */
    OpenFile(Node node, @Nullable LeaseFsInputStream input, ByteBuffer firstBytes) {
        this.node = node;
        this.input = input;
        this.storedBytes = firstBytes;
    }

    /** Takes ownership of {@code copy}, which has the whole content. */
    OpenFile(Node node, FileCopy copy) {
        this(node, null, ByteBuffer.allocate(0));
        this.copy = copy;
    }

    LeaseFsInputStream getStream() {
        return requireNonNull(input);
    }

    void closeStream() {
        if (input != null) {
            input.close();
        }
        if (copy != null) {
            copy.deleteCopy();
        }
    }

    /** Fills {@code target} from {@code offset} on. The range must end within the stream's known length. */
    void readBytes(long offset, ByteBuffer target) throws IOException {
        if (copy != null) {
            copy.readBytes(offset, target);
            return;
        }
        if (offset >= storedOffset && offset + target.remaining() <= storedOffset + storedBytes.limit()) {
            target.put(storedBytes.slice((int) (offset - storedOffset), target.remaining()));
            return;
        }
        long position = getStream().getPosition();
        if (offset > position && offset - position <= MAX_SKIPPED_BYTES) {
            storeSkippedBytes((int) (offset - position));
        }
        getStream().seek(offset);
        fillBuffer(target);
    }

    private void storeSkippedBytes(int byteCount) {
        storedOffset = getStream().getPosition();
        storedBytes = ByteBuffer.allocate(byteCount);
        try {
            fillBuffer(storedBytes);
        } catch (IOException _) {
            // Unreadable bytes must fail only a read that requests them.
            storedBytes.flip();
        }
    }

    private void fillBuffer(ByteBuffer target) throws IOException {
        while (target.hasRemaining()) {
            if (getStream().read(target) < 0) {
                throw new ErrnoException(ErrnoException.ESTALE, "the file has become shorter than its node");
            }
        }
    }
}
