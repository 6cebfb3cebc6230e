package io.leasefs.benchmarks.stream;

import io.leasefs.benchmarks.store.FeedStore;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Closed files of equal length, for readers. */
public final class DataSet {
    private static final int WRITER_COUNT = 16;

    final List<DataFile> files;

    /** Writes the files into {@code directory}. */
    DataSet(FeedStore store, String directory, int fileCount, long fileSizeBytes)
            throws IOException, InterruptedException {
        files = IntStream.range(0, fileCount)
                .mapToObj(index -> new DataFile(store, directory + "/data-" + index, fileSizeBytes))
                .toList();
        if (fileCount > 0) {
            System.err.println("Writing %d files of %d KiB for the readers".formatted(fileCount, fileSizeBytes >> 10));
        }
        Parallel.processItems(WRITER_COUNT, files, DataFile::writeFile);
    }
}
