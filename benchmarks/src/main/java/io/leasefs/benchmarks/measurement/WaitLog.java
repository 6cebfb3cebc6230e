package io.leasefs.benchmarks.measurement;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Receives single waits from all threads. Times are nanoseconds since the end of the warm-up. */
@FunctionalInterface
public interface WaitLog {
    WaitLog NONE = (_, _, _) -> {};

    /** Records one wait of the {@code kind} flush, read or stall. */
    void recordWait(String kind, long dueNanos, long completeNanos);

    /** Keeps the waits in memory, so that recording one never waits for a disk. */
    final class Csv implements WaitLog {
        private final StringBuilder rows = new StringBuilder("kind,due_micros,wait_micros\n");

        @Override
        public synchronized void recordWait(String kind, long dueNanos, long completeNanos) {
            rows.append(kind + "," + dueNanos / 1000 + "," + (completeNanos - dueNanos) / 1000 + "\n");
        }

        public synchronized void writeFile(Path file) throws IOException {
            Files.writeString(file, rows);
        }
    }
}
