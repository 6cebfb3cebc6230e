package io.leasefs.protocol.disk;

import com.google.common.collect.Lists;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The blocking file operations of one data directory. Any thread may call them.
 *
 * <p>A path is relative to the data directory, with {@code /} between components; the empty path is the data
 * directory itself. After a power loss, a file's content is guaranteed only up to its last {@link DiskFile#sync},
 * and a creation, rename or deletion only if {@link #syncDirectory} of the parent followed it. An operation that
 * fails for lack of space throws {@link DiskFullException}, and one on a missing path {@link NoSuchFileException}.
 * Opening a file without a free descriptor throws {@link ResourceLimitException}.
 */
public interface Disk {
    /** The unit in which a device writes, and may tear a write. */
    int BLOCK_BYTES = 4096;

    /** Returns the name that logs and status output use for this disk. */
    String getName();

    /** Creates an empty file, or truncates an existing one, and opens it for reading and writing. */
    DiskFile createFile(String path) throws IOException;

    /** Opens an existing file for reading and writing. The handle stays valid after a rename or a deletion. */
    DiskFile openFile(String path) throws IOException;

    /** Does what {@link #openFile} does, for reads only. It also works on a file system that errors have made read-only. */
    default DiskFile openReadOnlyFile(String path) throws IOException {
        return openFile(path);
    }

    /**
     * Does what {@link #openFile} does, for writes that bypass the page cache where the disk supports that. The
     * handle cannot read, and the position and the total length of each write are multiples of {@link #BLOCK_BYTES}.
     */
    default DiskFile openUncachedFile(String path) throws IOException {
        return openFile(path);
    }

    /**
     * Returns a range of a file if the disk knows that all of it is in memory, and otherwise null. Never blocks. The
     * buffer may be a view of the page cache: the caller only sends or releases it, and does not read it.
     */
    @Nullable
    ByteBuf findCachedBytes(String path, long position, int lengthBytes);

    /**
     * Makes later reads of a file show what the device holds, and the writes that a sync would store. After a failed
     * sync, the page cache keeps bytes that are neither. Has no effect if the file cannot be opened.
     */
    default void dropCleanPages(String path) throws IOException {}

    /**
     * Starts to write a file's cached pages to the device. A file system then needs one commit for the syncs of all files that were
     * started before the first of them. Has no effect if the file cannot be opened.
     */
    default void startWriteback(String path) throws IOException {}

    /** Atomically renames a file within its directory, and replaces any file at {@code targetPath}. */
    void renameFile(String sourcePath, String targetPath) throws IOException;

    /** Deletes a file. Has no effect if it does not exist, but may fail if the first directory of its path does not. */
    void deleteFile(String path) throws IOException;

    /** Creates a directory in an existing parent. Has no effect if it exists. */
    void createDirectory(String path) throws IOException;

    /** Returns the names of a directory's files and subdirectories, in ascending order. */
    List<String> listDirectory(String path) throws IOException;

    /** Starts a listing that a directory of any size answers in short calls. */
    default DirectoryListing openListing(String path) throws IOException {
        Iterator<List<String>> steps = Lists.partition(listDirectory(path), DirectoryListing.MAX_NAME_COUNT)
                .iterator();
        return () -> steps.hasNext() ? steps.next() : List.of();
    }

    /** Makes the completed creations, renames and deletions in a directory durable. */
    void syncDirectory(String path) throws IOException;

    /** Keeps other processes out of the data directory, until {@link #unlockDirectory}. */
    default void lockDirectory() throws IOException {}

    /** Releases the lock and every cached file, so that the file system can be unmounted. */
    default void unlockDirectory() {}

    /**
     * Verifies, without a change, that the file at {@code path} exists and that the data directory is the one that was
     * locked. If {@code waitsForDevice}, it also waits for the device to flush its cache.
     */
    default void checkDevice(String path, boolean waitsForDevice) throws IOException {
        openFile(path).close();
    }

    /**
     * Allocates up to {@code deltaBytes} more of the free space without a write, or releases as much if it is negative. Returns the
     * size of all space that is allocated in this way, which outlasts the process.
     */
    long resizeSpareSpace(long deltaBytes) throws IOException;

    long getCapacityBytes() throws IOException;

    long getAvailableBytes() throws IOException;

    default InodeCounts countInodes() throws IOException {
        return InodeCounts.UNLIMITED;
    }
}
