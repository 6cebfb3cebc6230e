package io.leasefs.mount;

import io.leasefs.client.LeaseFsInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * One handle of a file. The kernel has several reads of a handle in flight, and a later one may arrive first. A backward seek
 * would discard the stream's read-ahead, so the handle keeps the bytes that a short forward seek passes over. Guarded by
 * {@code input}.
 */
final class OpenFile {
    private static final int MAX_SKIPPED_BYTES = 512 << 10;

    final Node node;
    final LeaseFsInputStream input;
    private ByteBuffer storedBytes;
    private long storedOffset;

    /** {@code firstBytes} are bytes from the start of the file, which may have been prefetched. */
    OpenFile(Node node, LeaseFsInputStream input, ByteBuffer firstBytes) {
        this.node = node;
        this.input = input;
        this.storedBytes = firstBytes;
    }

    /** Fills {@code target} from {@code offset} on. The range must end within the stream's known length. */
    void readBytes(long offset, ByteBuffer target) throws IOException {
        if (offset >= storedOffset && offset + target.remaining() <= storedOffset + storedBytes.limit()) {
            target.put(storedBytes.slice((int) (offset - storedOffset), target.remaining()));
            return;
        }
        long position = input.getPosition();
        if (offset > position && offset - position <= MAX_SKIPPED_BYTES) {
            storeSkippedBytes((int) (offset - position));
        }
        input.seek(offset);
        fillBuffer(target);
    }

    private void storeSkippedBytes(int byteCount) {
        storedOffset = input.getPosition();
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
            input.read(target);
        }
    }
}
