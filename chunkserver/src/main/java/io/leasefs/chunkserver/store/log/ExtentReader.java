package io.leasefs.chunkserver.store.log;

import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Presents the extents of a replica as one file. It keeps the last segment that it read open. Methods block. */
final class ExtentReader implements ReadableFile {
    private final Disk disk;
    private final long serialNumber;
    private final ExtentMap extents;
    private @Nullable DiskFile segmentFile;
    private int openSegment;

    ExtentReader(Disk disk, long serialNumber, ExtentMap extents) {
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
                throw new IOException("%d bytes at address %x exceed their segment".formatted(length, address));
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

    @Override
    public void readBytes(ByteBuffer target, long position) throws IOException {
        long nextPosition = position;
        while (target.hasRemaining() && nextPosition < extents.getSizeBytes()) {
            int index = extents.findExtent(nextPosition);
            long skippedBytes = nextPosition - extents.getPosition(index);
            long address = extents.getAddress(index) + skippedBytes;
            ByteBuffer part =
                    target.slice(target.position(), extents.countContiguousBytes(nextPosition, target.remaining()));
            openSegment(address).readBytes(part, Addresses.getPosition(address));
            target.position(target.position() + part.position());
            if (part.hasRemaining()) {
                return;
            }
            nextPosition += part.position();
        }
    }

    @Override
    public void close() throws IOException {
        DiskFile file = segmentFile;
        segmentFile = null;
        if (file != null) {
            file.close();
        }
    }

    private DiskFile openSegment(long address) throws IOException {
        int segment = Addresses.getSegment(address);
        if (segment == Addresses.getSegment(Addresses.LOST_ADDRESS)) {
            throw new IOException("the log has lost the record of bytes of replica " + serialNumber);
        }
        if (segmentFile == null || openSegment != segment) {
            close();
            segmentFile = disk.openFile(Addresses.getFilePath(address, serialNumber));
            openSegment = segment;
        }
        return segmentFile;
    }
}
