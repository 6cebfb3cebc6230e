package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;

/**
 * The file of one journal, addressed modulo its size. It grows during its first pass, and is then only overwritten, so that a sync
 * changes no metadata of the file system. Methods block. One thread at a time writes, and any number read.
 */
final class RingFile implements Closeable {
    static final String DIRECTORY = "journal";
    static final String EXTENSION = ".journal";

    /** The zeros that precede the first pass, so that a full disk still takes 32 batches of fences. */
    private static final int MAX_HEADROOM_BYTES = 256 << 10;

    private static final ByteBuffer ZEROS =
            ByteBuffer.allocateDirect(MAX_HEADROOM_BYTES).asReadOnlyBuffer();

    private static final int MAX_SYNC_ATTEMPT_COUNT = 4;

    /** Freeing a whole journal in one call can take so long that its device counts as hung. */
    private static final long TRUNCATION_STEP_BYTES = 256 << 20;

    private final Disk disk;
    private final String path;
    private final long sizeBytes;
    private volatile DiskFile file;
    private long allocatedBytes;

    private RingFile(Disk disk, JournalDescriptor descriptor, DiskFile file) {
        this.disk = disk;
        this.path = formatPath(descriptor);
        this.sizeBytes = descriptor.getSizeBytes();
        this.file = file;
    }

    static String formatPath(JournalDescriptor descriptor) {
        return (descriptor.getIsExternal() ? "" : DIRECTORY + "/") + Long.toHexString(descriptor.getId()) + EXTENSION;
    }

    static ByteBuffer getZeros(int byteCount) {
        return ZEROS.slice(0, byteCount);
    }

    static RingFile createFile(Disk disk, JournalDescriptor descriptor) throws IOException {
        checkMounted(disk, descriptor);
        if (!descriptor.getIsExternal()) {
            disk.createDirectory(DIRECTORY);
            disk.syncDirectory("");
        }
        var ring = new RingFile(disk, descriptor, disk.createFile(formatPath(descriptor)));
        try {
            ring.writeDurably(0, List.of(), true);
            disk.syncDirectory(descriptor.getIsExternal() ? "" : DIRECTORY);
            return ring;
        } catch (IOException e) {
            ring.close();
            disk.deleteFile(ring.path);
            throw e;
        }
    }

    /** Fails while the device is unmounted, because the file may return with it. */
    static void deleteFile(Disk disk, JournalDescriptor descriptor) throws IOException {
        checkMounted(disk, descriptor);
        try (DiskFile file = disk.openFile(formatPath(descriptor))) {
            while (file.getSize() > TRUNCATION_STEP_BYTES) {
                file.truncate(file.getSize() - TRUNCATION_STEP_BYTES);
            }
        } catch (NoSuchFileException _) {
            checkMounted(disk, descriptor);
            return;
        }
        disk.deleteFile(formatPath(descriptor));
        disk.syncDirectory(descriptor.getIsExternal() ? "" : DIRECTORY);
    }

    private static void checkMounted(Disk disk, JournalDescriptor descriptor) throws IOException {
        if (descriptor.getIsExternal()) {
            DirectoryMarker.checkMarker(disk);
        } else {
            JournalStateFile.checkMounted(disk);
        }
    }

    /** Opens the file, and makes what reads return durable. The previous process may have ended before a sync, or after a failed one. */
    static RingFile openFile(Disk disk, JournalDescriptor descriptor) throws IOException {
        if (descriptor.getIsExternal()) {
            DirectoryMarker.checkMarker(disk);
        }
        for (int attemptCount = 1; ; attemptCount++) {
            disk.dropCleanPages(formatPath(descriptor));
            var ring = new RingFile(disk, descriptor, disk.openFile(formatPath(descriptor)));
            try {
                ring.file.sync();
                ring.allocatedBytes = ring.file.getSize();
                return ring;
            } catch (IOException e) {
                ring.close();
                if (attemptCount == MAX_SYNC_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    /** Opens the file of an external journal that this process has written, and so knows which of its records are durable. */
    static RingFile openReadOnlyFile(Disk disk, JournalDescriptor descriptor) throws IOException {
        DirectoryMarker.checkMarker(disk);
        disk.dropCleanPages(formatPath(descriptor));
        var ring = new RingFile(disk, descriptor, disk.openReadOnlyFile(formatPath(descriptor)));
        try {
            ring.allocatedBytes = ring.file.getSize();
            return ring;
        } catch (IOException e) {
            ring.close();
            throw e;
        }
    }

    /** Returns whether the file has never reached {@code address}. */
    boolean isUnwritten(long address) {
        return address % sizeBytes >= allocatedBytes;
    }

    /** Fills {@code target}. Bytes beyond the end of the file are zeros. */
    void readBytes(ByteBuffer target, long address) throws IOException {
        for (long position = address % sizeBytes; target.hasRemaining(); position = 0) {
            ByteBuffer part = target.slice(target.position(), (int) Math.min(target.remaining(), sizeBytes - position));
            file.readBytes(part, position);
            while (part.hasRemaining()) {
                part.put(getZeros(Math.min(part.remaining(), MAX_HEADROOM_BYTES)));
            }
            target.position(target.position() + part.limit());
        }
    }

    /** @param keepsHeadroom false for records that may use the headroom of a full disk */
    void writeDurably(long address, List<ByteBuffer> sources, boolean keepsHeadroom) throws IOException {
        long position = address % sizeBytes;
        long endPosition = position;
        List<ByteBuffer> parts = new ArrayList<>();
        List<ByteBuffer> wrappedParts = new ArrayList<>();
        for (ByteBuffer source : sources) {
            int length = (int) Math.min(source.remaining(), sizeBytes - endPosition);
            parts.add(source.slice(source.position(), length));
            if (length < source.remaining()) {
                wrappedParts.add(source.slice(source.position() + length, source.remaining() - length));
            }
            endPosition += length;
        }
        long headroomBytes = Math.min(MAX_HEADROOM_BYTES, sizeBytes / 4);
        if (keepsHeadroom && allocatedBytes < Math.min(sizeBytes, endPosition + headroomBytes / 2)) {
            parts.add(getZeros((int) Math.min(headroomBytes, sizeBytes - endPosition)));
            endPosition += parts.getLast().remaining();
        }
        file.writeBytes(position, parts.toArray(ByteBuffer[]::new));
        if (!wrappedParts.isEmpty()) {
            file.writeBytes(0, wrappedParts.toArray(ByteBuffer[]::new));
        }
        try {
            file.sync();
        } catch (IOException e) {
            throw new IOException("sync failed: " + e.getMessage(), e);
        }
        allocatedBytes = Math.max(allocatedBytes, endPosition);
    }

    /** Throws if the file was deleted or moved. The open handle would still accept writes that no replay can find. */
    void checkPath() throws IOException {
        try {
            disk.openFile(path).close();
        } catch (ResourceLimitException _) {
            // The next check decides.
        }
    }

    /** Exchanges the handles of two instances of one file, neither of which is written any more. Does not block. */
    void exchangeHandles(RingFile other) {
        DiskFile previousFile = file;
        file = other.file;
        other.file = previousFile;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
