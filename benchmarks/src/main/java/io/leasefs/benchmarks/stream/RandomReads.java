package io.leasefs.benchmarks.stream;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.store.FeedData;
import io.leasefs.benchmarks.store.FeedStore.PositionalReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Positional reads at uniformly random, unaligned offsets of open files. The file of rank k is chosen with a probability
 * proportional to 1/k, which is Zipf's distribution.
 */
final class RandomReads {
    private static final int MAX_READ_BYTES = 64 << 20;

    private record OpenFile(long lengthBytes, FeedData data, PositionalReader reader) {}

    private final List<OpenFile> files = new ArrayList<>();
    private final double[] cumulativeWeights;

    private RandomReads(DataSet dataSet, Closer closer) throws IOException {
        for (DataFile file : dataSet.files) {
            PositionalReader reader = closer.register(file.store().openPositionalReader(file.path()));
            files.add(new OpenFile(file.lengthBytes(), new FeedData(file.path()), reader));
        }
        cumulativeWeights = IntStream.rangeClosed(1, files.size())
                .mapToDouble(rank -> 1.0 / rank)
                .toArray();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    static void checkOptions(int readsPerSecond, long readSizeBytes, long fileSizeBytes) {
        checkArgument(readsPerSecond >= 0, "--read-rate must not be negative, got %s", readsPerSecond);
        long maxBytes = Math.min(fileSizeBytes, MAX_READ_BYTES);
        checkArgument(
                readSizeBytes > 0 && readSizeBytes <= maxBytes,
                "--read-size must be between 1 and %s bytes with this --data-size, got %s",
                maxBytes,
                readSizeBytes);
    }

    static Measurement measureReads(
            LoadDriver driver, DataSet dataSet, int threadCount, int readSizeBytes, int readsPerSecond)
            throws IOException, InterruptedException {
        try (Closer closer = Closer.create()) {
            var reads = new RandomReads(dataSet, closer);
            List<Worker> workers = IntStream.range(0, threadCount)
                    .mapToObj(_ -> reads.createWorker(new byte[readSizeBytes]))
                    .toList();
            return driver.measureWorkers("random", workers, readsPerSecond);
        }
    }

    private Worker createWorker(byte[] buffer) {
        return () -> {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[files.size() - 1]));
            OpenFile file = files.get(index >= 0 ? index : -index - 1);
            long offset = random.nextLong(file.lengthBytes - buffer.length + 1);
            file.reader.readFully(offset, buffer);
            file.data.verifyBuffer(offset, buffer, buffer.length);
            return buffer.length;
        };
    }
}
