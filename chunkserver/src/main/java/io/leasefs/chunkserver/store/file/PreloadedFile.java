package io.leasefs.chunkserver.store.file;

import io.leasefs.protocol.disk.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Serves later reads from the result of a read of the whole file. That of the index is one, if the file is short. */
final class PreloadedFile implements ReadableFile {
    private final ReadableFile file;
    private @Nullable ByteBuffer content;

    PreloadedFile(ReadableFile file) {
        this.file = file;
    }

    @Override
    public long getSize() throws IOException {
        return file.getSize();
    }

    @Override
    public void readBytes(ByteBuffer target, long position) throws IOException {
        if (content != null && position + target.remaining() <= content.limit()) {
            target.put(content.slice((int) position, target.remaining()));
            return;
        }
        int startIndex = target.position();
        file.readBytes(target, position);
        int length = target.position() - startIndex;
        if (position == 0 && length == file.getSize()) {
            content = ByteBuffer.allocate(length).put(0, target, startIndex, length);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
