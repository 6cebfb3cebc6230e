package io.leasefs.protocol.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Every method blocks. One thread at a time may change the file through a handle, and any may read. */
public interface DiskFile extends ReadableFile {
    /** Writes all remaining bytes of {@code sources}, in order, at {@code position}. A failure may write a prefix. */
    void writeBytes(long position, ByteBuffer... sources) throws IOException;

    /** Shortens the file. Has no effect if it is not longer than {@code sizeBytes}. */
    void truncate(long sizeBytes) throws IOException;

    /**
     * Makes the file's content and size durable, whichever handle wrote them. After a failure the unsynced writes
     * may be lost, even if they can still be read and a later call succeeds.
     */
    void sync() throws IOException;

    /**
     * Writes at {@code position}, the end of the file, and syncs. A failure truncates the file again: pages whose sync
     * failed stay readable in the page cache, and a restarted process would take them for durable.
     */
    default void appendDurably(long position, ByteBuffer... sources) throws IOException {
        try {
            writeBytes(position, sources);
            try {
                sync();
            } catch (IOException e) {
                throw new IOException("sync failed: " + e.getMessage(), e);
            }
        } catch (IOException e) {
            try {
                truncate(position);
            } catch (IOException truncateError) {
                e.addSuppressed(truncateError);
            }
            throw e;
        }
    }
}
