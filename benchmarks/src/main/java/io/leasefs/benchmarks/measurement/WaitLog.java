package io.leasefs.benchmarks.measurement;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringJoiner;

/** Receives single waits from all threads. Times are nanoseconds since the end of the warm-up. */
@FunctionalInterface
public interface WaitLog {
    WaitLog NONE = (_, _, _) -> {};

    /** Records one wait of the {@code kind} flush, read or stall. */
    void recordWait(String kind, long dueNanos, long completeNanos);

    default void recordFlush(long dueNanos, long completeNanos, WaitCause cause) {
        recordWait("flush", dueNanos, completeNanos);
    }

    /** Keeps the waits in memory, so that recording one never waits for a disk. */
    final class Csv implements WaitLog {
        private final StringBuilder rows =
                new StringBuilder("kind,due_micros,wait_micros,feed_index,server,phase_micros\n");

        @Override
        public synchronized void recordWait(String kind, long dueNanos, long completeNanos) {
            appendWait(kind, dueNanos, completeNanos).append(",,\n");
        }

        @Override
        public synchronized void recordFlush(long dueNanos, long completeNanos, WaitCause cause) {
            var phases = new StringJoiner(" ");
            cause.nanosByPhase().forEach((phase, nanos) -> phases.add(phase + "=" + nanos / 1000));
            appendWait("flush", dueNanos, completeNanos)
                    .append(cause.feedIndex() + "," + cause.server() + "," + phases + "\n");
        }

        private StringBuilder appendWait(String kind, long dueNanos, long completeNanos) {
            return rows.append(kind + "," + dueNanos / 1000 + "," + (completeNanos - dueNanos) / 1000 + ",");
        }

        public synchronized void writeFile(Path file) throws IOException {
            Files.writeString(file, rows);
        }
    }
}
