package io.leasefs.benchmarks.stream;

import io.leasefs.benchmarks.store.FeedData;
import java.io.IOException;
import java.io.InputStream;

/** Reads one file from start to end repeatedly, and checks every byte. It stays open, as the export of a huge file would. */
final class Export implements Worker {
    private final DataFile file;
    private final FeedData data;
    private final byte[] buffer = new byte[DataFile.BUFFER_BYTES];
    private InputStream input;
    private long offset;

    Export(DataFile file) throws IOException {
        this.file = file;
        this.data = new FeedData(file.path());
        this.input = file.store().openFile(file.path());
    }

    @Override
    public long runOperation() throws IOException {
        int count = input.read(buffer);
        if (count < 0) {
            file.checkLength(offset);
            input = file.store().rewindFile(file.path(), input);
            offset = 0;
            return 0;
        }
        data.verifyBuffer(offset, buffer, count);
        offset += count;
        return count;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
