package io.leasefs.chunkserver.disk;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * The blocking file operations of one data directory. Any thread may call them.
 *
 * <p>A path is relative to the data directory, with {@code /} between components; the empty path is the data
 * directory itself. After a power loss, a file's content is guaranteed only up to its last {@link DiskFile#sync},
 * and a creation, rename or deletion only if {@link #syncDirectory} of the parent followed it. An operation that
 * fails for lack of space throws {@link DiskFullException}, and one on a missing path {@link NoSuchFileException}.
 */
public interface Disk {
    /** Returns the name that logs and status output use for this disk. */
    String getName();

    /** Creates an empty file, or truncates an existing one, and opens it for reading and writing. */
    DiskFile createFile(String path) throws IOException;

    /** Opens an existing file for reading and writing. The handle stays valid after a rename or a deletion. */
    DiskFile openFile(String path) throws IOException;

    /** Atomically renames a file within its directory, and replaces any file at {@code targetPath}. */
    void renameFile(String sourcePath, String targetPath) throws IOException;

    /** Deletes a file. Has no effect if it does not exist. */
    void deleteFile(String path) throws IOException;

    /** Creates a directory in an existing parent. Has no effect if it exists. */
    void createDirectory(String path) throws IOException;

    /** Returns the names of a directory's files and subdirectories, in ascending order. */
    List<String> listDirectory(String path) throws IOException;

    /** Makes the completed creations, renames and deletions in a directory durable. */
    void syncDirectory(String path) throws IOException;

    long getCapacityBytes() throws IOException;

    long getAvailableBytes() throws IOException;
}
