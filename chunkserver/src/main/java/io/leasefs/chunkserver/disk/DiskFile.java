package io.leasefs.chunkserver.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Every method blocks. One thread at a time may use a handle. */
public interface DiskFile extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code target} from {@code position}. It has bytes remaining afterwards only if the file ended. */
    void readBytes(ByteBuffer target, long position) throws IOException;

    /** Writes all remaining bytes of {@code sources}, in order, at {@code position}. A failure may write a prefix. */
    void writeBytes(long position, ByteBuffer... sources) throws IOException;

    /** Shortens the file. Has no effect if it is not longer than {@code sizeBytes}. */
    void truncate(long sizeBytes) throws IOException;

    /**
     * Makes the file's content and size durable, whichever handle wrote them. After a failure the unsynced writes
     * may be lost, even if they can still be read and a later call succeeds.
     */
    void sync() throws IOException;
}
