package io.leasefs.benchmarks.stream;

import io.leasefs.benchmarks.store.FeedData;
import io.leasefs.benchmarks.store.FeedStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A file that holds the first {@code lengthBytes} bytes of its {@link FeedData}. Methods block. */
record DataFile(FeedStore store, String path, long lengthBytes) {
    /** The size of the buffer that an application passes to each sequential read or write. */
    static final int BUFFER_BYTES = 128 << 10;

    void writeFile() throws IOException {
        var data = new FeedData(path);
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, lengthBytes)];
        try (OutputStream output = store.createFile(path)) {
            for (long offset = 0; offset < lengthBytes; offset += buffer.length) {
                int count = (int) Math.min(buffer.length, lengthBytes - offset);
                data.fillBuffer(offset, buffer, count);
                output.write(buffer, 0, count);
            }
        }
    }

    void verifyFile() throws IOException {
        try (InputStream input = store.openFile(path)) {
            checkLength(new FeedData(path).verifyStream(input, _ -> {}));
        }
    }

    void checkLength(long actualBytes) throws IOException {
        if (actualBytes != lengthBytes) {
            throw new IOException("%s: read %d bytes, expected %d".formatted(path, actualBytes, lengthBytes));
        }
    }
}
