package io.leasefs.benchmarks.measurement;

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
        double clientCores) {}
