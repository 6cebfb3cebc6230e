package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Copies writes into block-aligned memory, which a file that was opened for direct I/O requires. */
final class UncachedFile implements DiskFile {
    private final DiskFile directFile;

    UncachedFile(DiskFile directFile) {
        this.directFile = directFile;
    }

    @Override
    public long getSize() throws IOException {
        return directFile.getSize();
    }

    @Override
    public void readBytes(ByteBuffer target, long position) {
        throw new UnsupportedOperationException("an uncached file is write-only");
    }

    @Override
    public void writeBytes(long position, ByteBuffer... sources) throws IOException {
        ByteBuffer staging = StagingBuffers.acquireBuffer();
        try {
            copyAndWrite(position, sources, staging);
        } finally {
            StagingBuffers.releaseBuffer(staging);
        }
    }

    private void copyAndWrite(long position, ByteBuffer[] sources, ByteBuffer staging) throws IOException {
        long nextPosition = position;
        for (ByteBuffer source : sources) {
            while (source.hasRemaining()) {
                int length = Math.min(source.remaining(), staging.remaining());
                staging.put(source.slice(source.position(), length));
                source.position(source.position() + length);
                if (!staging.hasRemaining()) {
                    directFile.writeBytes(nextPosition, staging.flip());
                    nextPosition += staging.capacity();
                    staging.clear();
                }
            }
        }
        directFile.writeBytes(nextPosition, staging.flip());
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
        directFile.truncate(sizeBytes);
    }

    @Override
    public void sync() throws IOException {
        directFile.sync();
    }

    @Override
    public void close() throws IOException {
        directFile.close();
    }
}
