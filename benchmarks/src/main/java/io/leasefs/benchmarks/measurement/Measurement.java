package io.leasefs.benchmarks.measurement;

import org.HdrHistogram.Histogram;

/**
 * The result of one operation that a number of threads repeated.
 *
 * @param seconds from the end of the warm-up until the last thread had finished
 * @param serverCores the mean number of cores that the servers used; 0 if their processes are unknown
 */
public record Measurement(
        String name,
        int threadCount,
        double seconds,
        double bytesPerSecond,
        double operationsPerSecond,
        WaitSummary latency,
        double serverCores,
        double clientCores) {
    /** Ends a measurement that began at {@code startNanos}. {@code latencies} are in microseconds. */
    public static Measurement finishMeasurement(
            String name,
            int threadCount,
            long startNanos,
            long transferredBytes,
            Histogram latencies,
            ProcessMonitor servers,
            ProcessMonitor client) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        servers.takeSample();
        client.takeSample();
        return new Measurement(
                name,
                threadCount,
                seconds,
                transferredBytes / seconds,
                latencies.getTotalCount() / seconds,
                WaitSummary.fromHistogram(latencies),
                servers.getCpuNanos() / 1e9 / seconds,
                client.getCpuNanos() / 1e9 / seconds);
    }
}
