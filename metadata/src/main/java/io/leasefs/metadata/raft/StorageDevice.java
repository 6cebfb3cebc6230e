package io.leasefs.metadata.raft;

import io.leasefs.metadata.raft.storage.DurableFiles;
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

    default void writeTermFile(Path file, byte[] payload) throws IOException {
        DurableFiles.writeChecksummedFile(file, payload);
    }

    /** Frees space that was set aside for a full disk, and returns whether there was any. */
    default boolean releaseReserve() throws IOException {
        return false;
    }

    default long getUsableBytes(Path directory) throws IOException {
        return Files.getFileStore(directory).getUsableSpace();
    }
}
