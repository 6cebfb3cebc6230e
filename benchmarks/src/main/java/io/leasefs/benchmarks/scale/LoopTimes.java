package io.leasefs.benchmarks.scale;

import io.leasefs.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The CPU time of the event loops of running metadata servers, since this object was created. */
final class LoopTimes {
    private final Map<Path, Long> startNanosByThread = new HashMap<>();

    LoopTimes(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            try (Stream<Path> threads =
                    Files.list(Path.of("/proc/" + node.findPid().orElseThrow() + "/task"))) {
                for (Path thread : threads.toList()) {
                    if (readIfPresent(thread.resolve("comm")).startsWith("metadata-loop")) {
                        startNanosByThread.put(thread, readCpuNanos(thread));
                    }
                }
            }
        }
    }

    double measureMaxSeconds() {
        long maxNanos = 0;
        for (Map.Entry<Path, Long> entry : startNanosByThread.entrySet()) {
            maxNanos = Math.max(maxNanos, readCpuNanos(entry.getKey()) - entry.getValue());
        }
        return maxNanos / 1e9;
    }

    /** Returns 0 for a thread that has ended. */
    private static long readCpuNanos(Path thread) {
        String statistics = readIfPresent(thread.resolve("schedstat"));
        return statistics.isEmpty() ? 0 : Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
    }

    private static String readIfPresent(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException _) {
            return "";
        }
    }
}
