package io.leasefs.metadata.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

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
        // Unlike a FileStore, a File needs no free descriptor. It reports an error as 0.
        long usableBytes = directory.toFile().getUsableSpace();
        return usableBytes > 0 ? usableBytes : Files.getFileStore(directory).getUsableSpace();
    }
}
