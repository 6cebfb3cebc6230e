package io.leasefs.metadata.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The operations of a member's disk whose failure the member must handle. */
public interface StorageDevice {
    StorageDevice LOCAL = new StorageDevice() {};

    default void syncLogSegment(FileChannel channel) throws IOException {
        channel.force(false);
    }

    /** Writes and syncs the file that will replace the term file. */
    default void writeTermFile(Path file, byte[] content) throws IOException {
        Files.write(file, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    }

    /** Frees space that was set aside for a full disk, and returns whether there was any. */
    default boolean releaseReserve() throws IOException {
        return false;
    }

    default long getUsableBytes(Path directory) throws IOException {
        return measureUsableBytes(directory.toFile());
    }

    /** A File reports an error as 0 bytes. A FileStore throws instead, but its lookup needs a free descriptor and a mount point, which a chroot can lack. */
    static long measureUsableBytes(File directory) throws IOException {
        long usableBytes = directory.getUsableSpace();
        if (usableBytes > 0) {
            return usableBytes;
        }
        // A capacity shows that statvfs works now, although the first call may have failed.
        return directory.getTotalSpace() > 0
                ? directory.getUsableSpace()
                : Files.getFileStore(directory.toPath()).getUsableSpace();
    }

    /** Like {@link #measureUsableBytes}, it looks up the mount point only after an error. */
    static long measureCapacityBytes(File directory) throws IOException {
        long capacityBytes = directory.getTotalSpace();
        return capacityBytes > 0
                ? capacityBytes
                : Files.getFileStore(directory.toPath()).getTotalSpace();
    }
}
