package io.leasefs.chunkserver.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/** Copies writes into block-aligned memory, which a file that was opened for direct I/O requires. */
final class UncachedFile implements DiskFile {
    private static final int STAGING_BYTES = 4 << 20;

    private final DiskFile directFile;
    private final Arena arena = Arena.ofShared();
    private final ByteBuffer staging =
            arena.allocate(STAGING_BYTES, Disk.BLOCK_BYTES).asByteBuffer();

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
        long nextPosition = position;
        staging.clear();
        for (ByteBuffer source : sources) {
            while (source.hasRemaining()) {
                int length = Math.min(source.remaining(), staging.remaining());
                staging.put(source.slice(source.position(), length));
                source.position(source.position() + length);
                if (!staging.hasRemaining()) {
                    directFile.writeBytes(nextPosition, staging.flip());
                    nextPosition += STAGING_BYTES;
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
        try (arena) {
            directFile.close();
        }
    }
}
