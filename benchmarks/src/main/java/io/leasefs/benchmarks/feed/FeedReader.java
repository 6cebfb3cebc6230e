package io.leasefs.benchmarks.feed;

import io.leasefs.benchmarks.store.FeedData;
import io.leasefs.benchmarks.store.FeedStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Reads the files of a feed, and checks every byte and the length. All methods block. */
final class FeedReader {
    private FeedReader() {}

    /** Returns the length of {@code file}. */
    static long verifyFile(FeedStore store, FeedFile file) throws IOException {
        try (InputStream input = store.openFile(file.path)) {
            return checkLength(file, new FeedData(file.path).verifyStream(input, _ -> {}));
        }
    }

    /**
     * Follows the files of {@code feed} in order, and returns the microseconds from the acknowledgement of each flush
     * until its last byte was read. A flush that is read before the writer has its acknowledgement counts as 0.
     */
    static Histogram followFeed(FeedStore store, Feed feed) throws IOException {
        Histogram latencies = new Histogram(3);
        for (FeedFile file : feed.getFiles()) {
            if (!file.created.handle((_, error) -> error == null).join()) {
                break;
            }
            NavigableMap<Long, Long> readNanosByOffset = new TreeMap<>();
            try (InputStream input = store.followFile(file.path, file.closed)) {
                FeedData data = new FeedData(file.path);
                checkLength(file, data.verifyStream(input, offset -> readNanosByOffset.put(offset, System.nanoTime())));
            }
            for (Map.Entry<Long, Long> flush : file.acknowledgementNanosByOffset.entrySet()) {
                long readNanos = readNanosByOffset.ceilingEntry(flush.getKey()).getValue();
                latencies.recordValue(Math.max(0, readNanos - flush.getValue()) / 1000);
            }
        }
        return latencies;
    }

    private static long checkLength(FeedFile file, long length) throws IOException {
        if (length < file.acknowledgedLength || length > file.sentLength) {
            throw new IOException("%s: read %d bytes, but %d were acknowledged and %d sent"
                    .formatted(file.path, length, file.acknowledgedLength, file.sentLength));
        }
        return length;
    }
}
