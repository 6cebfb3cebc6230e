package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.store.inventory.InventoryDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The file of an unsealed replica, which may not exist yet. Methods block, so only disk tasks call them. Thread-safe. */
final class ReplicaFile {
    /** A shorter write costs less in the page cache, where its sync finds it. */
    private static final int MIN_UNCACHED_BYTES = 256 << 10;

    /** Before a sync, an uncached write costs a hard disk one more seek, in which it transfers half of these bytes. */
    private static final int MIN_UNCACHED_BYTES_BEFORE_SYNC = 2 << 20;

    private final InventoryDisk disk;

    /** Changes under this object's monitor, so that no open falls within a rename. */
    private volatile @Nullable String path;

    private volatile boolean hasFailedSync;

    ReplicaFile(InventoryDisk disk, @Nullable ReplicaFileName name) {
        this.disk = disk;
        this.path = name == null ? null : name.getPath();
    }

    /** Does not block. */
    boolean isCreated() {
        return path != null;
    }

    /** Does not block. */
    boolean hasName(ReplicaFileName name) {
        return name.getPath().equals(path);
    }

    /** Precedes the task that calls {@link #storeName}. Does not block. */
    void announceChange(ReplicaFileName name) {
        announceRemoval();
        disk.announceChange(name.getPath());
    }

    /** Precedes a task that ends the present name. Does not block. */
    void announceRemoval() {
        String currentPath = path;
        if (currentPath != null) {
            disk.announceChange(currentPath);
        }
    }

    synchronized DiskFile openFile() throws IOException {
        return disk.openFile(getPath());
    }

    /** Creates the file if it does not exist, and otherwise renames it. The caller syncs the directory. */
    synchronized void storeName(ReplicaFileName name) throws IOException {
        String newPath = name.getPath();
        if (path == null) {
            DiskFile file = disk.createFile(newPath);
            path = newPath;
            file.close();
        } else if (!newPath.equals(path)) {
            disk.renameFile(path, newPath);
            path = newPath;
        }
    }

    synchronized void startWriteback() throws IOException {
        disk.startWriteback(getPath());
    }

    synchronized void dropCleanPages() throws IOException {
        disk.dropCleanPages(getPath());
    }

    void syncFile() throws IOException {
        try (DiskFile file = openFile()) {
            try {
                file.sync();
            } catch (IOException e) {
                hasFailedSync = true;
                throw e;
            }
        }
    }

    /** Does not block. */
    boolean hasFailedSync() {
        return hasFailedSync;
    }

    /**
     * Writes without a sync. Whole blocks bypass the page cache, so that the disk works within this call, and not when the kernel
     * decides to write back.
     *
     * @param precedesSync whether the same task syncs the file next
     */
    void writeBytes(long position, long endPosition, List<ByteBuffer> sources, boolean precedesSync)
            throws IOException {
        long blockStart = Math.ceilDiv(position, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
        long blockEnd = endPosition / Disk.BLOCK_BYTES * Disk.BLOCK_BYTES;
        try (DiskFile file = openFile()) {
            if (blockEnd - blockStart < (precedesSync ? MIN_UNCACHED_BYTES_BEFORE_SYNC : MIN_UNCACHED_BYTES)) {
                file.writeBytes(position, takeBytes(sources, endPosition - position));
                return;
            }
            file.writeBytes(position, takeBytes(sources, blockStart - position));
            try (DiskFile uncachedFile = openUncachedFile()) {
                uncachedFile.writeBytes(blockStart, takeBytes(sources, blockEnd - blockStart));
            }
            file.writeBytes(blockEnd, takeBytes(sources, endPosition - blockEnd));
        }
    }

    synchronized void deleteFile() throws IOException {
        if (path != null) {
            disk.deleteFile(path);
        }
    }

    private synchronized DiskFile openUncachedFile() throws IOException {
        return disk.openUncachedFile(getPath());
    }

    private String getPath() throws NoSuchFileException {
        if (path == null) {
            throw new NoSuchFileException("the replica has no file");
        }
        return path;
    }

    /** Consumes the next {@code byteCount} bytes of {@code sources}. */
    private static ByteBuffer[] takeBytes(List<ByteBuffer> sources, long byteCount) {
        List<ByteBuffer> parts = new ArrayList<>();
        long remainingBytes = byteCount;
        for (ByteBuffer source : sources) {
            int length = (int) Math.min(source.remaining(), remainingBytes);
            if (length > 0) {
                parts.add(source.slice(source.position(), length));
                source.position(source.position() + length);
                remainingBytes -= length;
            }
        }
        return parts.toArray(ByteBuffer[]::new);
    }
}
