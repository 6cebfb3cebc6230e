package io.leasefs.chunkserver.store.migration;

import io.leasefs.protocol.disk.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Serves small reads at ascending positions from a few large reads. The file must not change. Methods block. */
final class ReadAheadFile implements ReadableFile {
    private final ReadableFile file;
    private final long sizeBytes;
    private final ByteBuffer window;
    private long windowPosition;
    private boolean hasFilledWindow;

    ReadAheadFile(ReadableFile file, int windowBytes) throws IOException {
        this.file = file;
        this.sizeBytes = file.getSize();
        this.window =
                ByteBuffer.allocate((int) Math.min(windowBytes, sizeBytes)).limit(0);
    }

    @Override
    public long getSize() {
        return sizeBytes;
    }

    @Override
    public void readBytes(ByteBuffer target, long position) throws IOException {
        if (position < windowPosition || position >= windowPosition + window.capacity() || !hasFilledWindow) {
            fillWindow(position);
        }
        int offset = (int) (position - windowPosition);
        if (target.remaining() <= window.limit() - offset) {
            target.put(window.slice(offset, target.remaining()));
        } else {
            file.readBytes(target, position);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** A failure leaves the window short, so that a bad sector fails only the reads that need it. */
    private void fillWindow(long position) {
        hasFilledWindow = true;
        windowPosition = position;
        try {
            file.readBytes(window.clear(), position);
            window.flip();
        } catch (IOException _) {
            window.limit(0);
        }
    }
}
