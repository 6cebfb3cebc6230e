package io.leasefs.recorder.spool;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The files of one spool. Thread-safe. Only the syncs may wait for a device, so the other methods can run on a loop. */
public interface SpoolStorage extends Closeable {
    /** Returns the location of the spool, for messages. */
    String getLocation();

    /** Returns nothing if the files are in no file system. */
    Optional<Path> findPath(String name);

    /** Returns {@link Long#MAX_VALUE} if the free space is unknown. A failed write then shows a full disk. */
    long getUsableBytes();

    List<String> listFiles() throws IOException;

    /** Returns 0 if the file does not exist. */
    long getFileLength(String name);

    /** Fills {@code target} from {@code position} on, up to the end of the file. */
    void readFile(String name, long position, ByteBuffer target) throws IOException;

    /** Returns no bytes if the file does not exist. */
    default ByteBuffer readFile(String name) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(getFileLength(name)));
        if (bytes.hasRemaining()) {
            readFile(name, 0, bytes);
        }
        return bytes.flip();
    }

    /** Creates the file if it does not exist, and leaves the position of {@code bytes} as it is. */
    void writeFile(String name, long position, ByteBuffer bytes) throws IOException;

    void truncateFile(String name, long length) throws IOException;

    /** Does nothing if the file does not exist. */
    void syncFile(String name) throws IOException;

    void syncDirectory() throws IOException;

    /** Does nothing if the file does not exist. */
    void deleteFile(String name) throws IOException;
}
