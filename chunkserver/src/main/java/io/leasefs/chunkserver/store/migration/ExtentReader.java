package io.leasefs.chunkserver.store.migration;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ReadableFile;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Presents the extents of a replica as one file. It keeps the last file that it read open. Methods block. */
final class ExtentReader implements ReadableFile {

    private final Disk disk;
    private final long serialNumber;
    private final ExtentMap extents;
    private final LongPredicate isCopied;
    private final DiskTasks.Task<DiskFile> copyFile;
    private @Nullable DiskFile openFile;
    private int openSegment;
    private boolean isCopyOpen;

    /** @param copyFile has the bytes of the extents that {@code isCopied} accepts by their rank, at their positions in the replica */
    ExtentReader(
            Disk disk,
            long serialNumber,
            ExtentMap extents,
            LongPredicate isCopied,
            DiskTasks.Task<DiskFile> copyFile) {
        this.isCopied = isCopied;
        this.copyFile = copyFile;
        this.serialNumber = serialNumber;
        this.disk = disk;
        this.extents = extents;
    }

    /**
     * Reads {@code length} bytes at {@code address}, which must lie within the file at {@code path}. Overwrites and
     * returns {@code reusableBuffer}, if that has room for them.
     */
    static ByteBuffer readBlob(Disk disk, String path, long address, int length, ByteBuffer reusableBuffer)
            throws IOException {
        try (DiskFile file = disk.openFile(path)) {
            if (length < 0 || Addresses.getPosition(address) + length > file.getSize()) {
                throw new DamagedReplicaException(
                        "%d bytes at address %x exceed their segment".formatted(length, address), null);
            }
            ByteBuffer blob = length <= reusableBuffer.capacity()
                    ? reusableBuffer.clear().limit(length)
                    : ByteBuffer.allocate(length);
            file.readBytes(blob, Addresses.getPosition(address));
            return blob.rewind();
        }
    }

    @Override
    public long getSize() {
        return extents.getSizeBytes();
    }

    /** A lost extent fails the read, but only after {@code target} has received zeros for it and the other extents' bytes. */
    @Override
    public void readBytes(ByteBuffer target, long position) throws IOException {
        long nextPosition = position;
        boolean hasLostBytes = false;
        while (target.hasRemaining() && nextPosition < extents.getSizeBytes()) {
            long address = extents.findAddress(nextPosition);
            int contiguousBytes = extents.countContiguousBytes(nextPosition, target.remaining());
            ByteBuffer part = target.slice(target.position(), contiguousBytes);
            try {
                if (Addresses.isLost(address)) {
                    hasLostBytes = true;
                    Unpooled.wrappedBuffer(part).setZero(0, contiguousBytes);
                    part.limit(contiguousBytes).position(contiguousBytes);
                } else {
                    DiskFile file = openFile(address);
                    file.readBytes(part, isCopyOpen ? nextPosition : Addresses.getPosition(address));
                }
            } finally {
                target.position(target.position() + part.position());
            }
            if (part.hasRemaining()) {
                break;
            }
            nextPosition += part.position();
        }
        if (hasLostBytes) {
            throw new DamagedReplicaException("the log has lost the record of bytes of replica " + serialNumber, null);
        }
    }

    @Override
    public void close() throws IOException {
        DiskFile file = openFile;
        openFile = null;
        if (file != null) {
            file.close();
        }
    }

    private DiskFile openFile(long address) throws IOException {
        int segment = Addresses.getSegment(address);
        long rank = Addresses.getRank(address, serialNumber);
        if (openFile == null || (isCopyOpen ? !isCopied.test(rank) : openSegment != segment)) {
            close();
            openSegment = segment;
            isCopyOpen = isCopied.test(rank);
            try {
                openFile = isCopyOpen ? copyFile.call() : disk.openFile(Addresses.getFilePath(address, serialNumber));
            } catch (NoSuchFileException error) {
                if (isCopyOpen || !isCopied.test(rank)) {
                    throw error;
                }
                // The migration has deleted the segment since the first test.
                return openFile(address);
            }
        }
        return openFile;
    }
}
