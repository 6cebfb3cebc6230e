package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ReadableFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Presents the extents of a replica as one file. It keeps the last segment that it read open. Methods block. */
final class ExtentReader implements ReadableFile {
    /** Covers the padding and the table between the batches of one bulk write, which would each cost a read. */
    private static final int MAX_GAP_BYTES = 16 << 10;

    private static final int MIN_BULK_EXTENT_BYTES = 256 << 10;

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

    /** A lost extent fails the read, but only after {@code target} has received zeros for it and the other extents' bytes. */
    @Override
    public void readBytes(ByteBuffer target, long position) throws IOException {
        long nextPosition = position;
        boolean hasLostBytes = false;
        while (target.hasRemaining() && nextPosition < extents.getSizeBytes()) {
            long address = getAddress(nextPosition);
            int contiguousBytes = extents.countContiguousBytes(nextPosition, target.remaining());
            int nearbyBytes = countNearbyBytes(nextPosition, target.remaining());
            ByteBuffer part = target.slice(target.position(), Math.max(contiguousBytes, nearbyBytes));
            try {
                if (Addresses.getSegment(address) == Addresses.getSegment(Addresses.LOST_ADDRESS)) {
                    hasLostBytes = true;
                    Unpooled.wrappedBuffer(part).setZero(0, contiguousBytes);
                    part.limit(contiguousBytes).position(contiguousBytes);
                } else if (nearbyBytes > contiguousBytes) {
                    readAcrossGaps(part, nextPosition);
                } else {
                    openSegment(address).readBytes(part, Addresses.getPosition(address));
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
        DiskFile file = segmentFile;
        segmentFile = null;
        if (file != null) {
            file.close();
        }
    }

    private long getAddress(long position) {
        int index = extents.findExtent(position);
        return extents.getAddress(index) + position - extents.getPosition(index);
    }

    /** Counts the bytes from {@code position} on, up to {@code maxBytes}, that only small gaps after large extents divide. */
    private int countNearbyBytes(long position, int maxBytes) {
        int index = extents.findExtent(position);
        while (index + 1 < extents.getCount() && extents.getPosition(index + 1) < position + maxBytes) {
            long gapBytes = extents.getAddress(index + 1) - extents.getAddress(index) - extents.getLength(index);
            if (gapBytes < 0 || gapBytes > MAX_GAP_BYTES || extents.getLength(index) < MIN_BULK_EXTENT_BYTES) {
                break;
            }
            index++;
        }
        return (int) Math.min(maxBytes, extents.getPosition(index) + extents.getLength(index) - position);
    }

    /** Fills {@code target} with one read of the file, and drops the gaps. */
    private void readAcrossGaps(ByteBuffer target, long position) throws IOException {
        long startAddress = getAddress(position);
        int spanBytes = (int) (getAddress(position + target.remaining() - 1) + 1 - startAddress);
        ByteBuf buffer = PooledByteBufAllocator.DEFAULT.directBuffer(spanBytes);
        try {
            ByteBuffer span = buffer.nioBuffer(0, spanBytes);
            openSegment(startAddress).readBytes(span, Addresses.getPosition(startAddress));
            for (long nextPosition = position; target.hasRemaining(); ) {
                int spanIndex = (int) (getAddress(nextPosition) - startAddress);
                int length = Math.min(
                        extents.countContiguousBytes(nextPosition, target.remaining()), span.position() - spanIndex);
                if (length <= 0) {
                    return;
                }
                target.put(span.slice(spanIndex, length));
                nextPosition += length;
            }
        } finally {
            buffer.release();
        }
    }

    private DiskFile openSegment(long address) throws IOException {
        int segment = Addresses.getSegment(address);
        if (segmentFile == null || openSegment != segment) {
            close();
            segmentFile = disk.openFile(Addresses.getFilePath(address, serialNumber));
            openSegment = segment;
        }
        return segmentFile;
    }
}
