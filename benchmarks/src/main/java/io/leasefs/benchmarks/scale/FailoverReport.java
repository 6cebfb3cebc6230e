package io.leasefs.benchmarks.scale;

import io.leasefs.benchmarks.measurement.Report;
import java.util.List;
import java.util.Locale;

/**
 * The result of {@link FailoverBenchmark}.
 *
 * @param hotFailoverSeconds the worst of {@code leaderKilled} and {@code leaderPaused}
 * @param coldLeaderSeconds from the start of all metadata server processes until one leads
 * @param coldViewSeconds from the same start until that leader's view is complete
 * @param bytesPerChunk the live memory beyond {@code emptyMemory}, on heap and off, files and directories included
 * @param bytesPerFile the same memory per file
 * @param emptyMemory the memory of a server with the same chunk servers and leases, and no closed file
 */
public record FailoverReport(
        long chunkCount,
        long fileCount,
        int chunkServerCount,
        int leaseCount,
        double hotFailoverSeconds,
        ServiceTimes leaderKilled,
        ServiceTimes leaderPaused,
        double coldLeaderSeconds,
        double coldViewSeconds,
        double bytesPerChunk,
        double bytesPerFile,
        MemoryUsage memory,
        MemoryUsage emptyMemory,
        long heapLimitBytes,
        long prematureCommandCount,
        int repairedChunkCount,
        long checkedLocationCount,
        long wrongLocationCount,
        int spuriousElectionCount,
        long lostLeaseCount,
        List<String> errors)
        implements Report {
    @Override
    public String formatText() {
        return String.format(
                Locale.ROOT,
                """
                %d files, %d chunks, %d emulated chunk servers, %d leases
                Leader killed: service after %s
                Leader paused: service after %s
                Cold start: leader after %.1f s, complete view after %.1f s
                Memory: %.1f bytes per chunk, %.0f per file; %d MiB live on a heap of %d MiB, %d MiB off heap, %d MiB resident at the peak
                Deletes and copies before a complete view: %d; seeded chunks repaired after it: %d
                Chunks with wrong locations: %d of %d
                Spurious elections: %d; lost leases: %d\
                """,
                fileCount,
                chunkCount,
                chunkServerCount,
                leaseCount,
                leaderKilled.formatText(),
                leaderPaused.formatText(),
                coldLeaderSeconds,
                coldViewSeconds,
                bytesPerChunk,
                bytesPerFile,
                memory.heapBytes() >> 20,
                heapLimitBytes >> 20,
                memory.offHeapBytes() >> 20,
                memory.peakResidentBytes() >> 20,
                prematureCommandCount,
                repairedChunkCount,
                wrongLocationCount,
                checkedLocationCount,
                spuriousElectionCount,
                lostLeaseCount);
    }
}
