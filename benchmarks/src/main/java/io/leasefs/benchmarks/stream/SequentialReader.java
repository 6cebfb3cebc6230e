package io.leasefs.benchmarks.stream;

import io.leasefs.benchmarks.store.FeedData;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads files from start to end and checks every byte. One operation is one read call, with any open before it. */
final class SequentialReader implements Worker {
    private record OpenFile(DataFile file, FeedData data, InputStream input) {}

    private final Iterator<DataFile> files;
    private final byte[] buffer = new byte[DataFile.BUFFER_BYTES];
    private @Nullable OpenFile current;
    private long offset;

    SequentialReader(Iterator<DataFile> files) {
        this.files = files;
    }

    @Override
    public long runOperation() throws IOException {
        while (current != null || files.hasNext()) {
            if (current == null) {
                DataFile file = files.next();
                current = new OpenFile(
                        file, new FeedData(file.path()), file.store().openFile(file.path()));
                offset = 0;
            }
            int count = current.input.read(buffer);
            if (count >= 0) {
                current.data.verifyBuffer(offset, buffer, count);
                offset += count;
                return count;
            }
            current.file.checkLength(offset);
            close();
        }
        return FINISHED;
    }

    @Override
    public void close() throws IOException {
        if (current != null) {
            current.input.close();
            current = null;
        }
    }
}
