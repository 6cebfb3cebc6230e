package io.leasefs.benchmarks.measurement;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Accumulates the CPU time and the peak total resident memory of a changing set of local processes. A process that
 * exits keeps the CPU time of its last sample, and one that joins later counts from its own start.
 */
public final class ProcessMonitor {
    private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
    private final long initialCpuNanos;
    private long peakResidentBytes;

    /** Starts to measure. */
    public ProcessMonitor(Collection<Long> pids) {
        addProcesses(pids);
        initialCpuNanos = sumCpuNanos();
    }

    public static ProcessMonitor startForCurrentProcess() {
        return new ProcessMonitor(List.of(ProcessHandle.current().pid()));
    }

    public synchronized void addProcesses(Collection<Long> pids) {
        pids.forEach(pid -> cpuNanosByPid.putIfAbsent(pid, 0L));
        takeSample();
    }

    public synchronized void takeSample() {
        long residentBytes = 0;
        for (Map.Entry<Long, Long> entry : cpuNanosByPid.entrySet()) {
            ProcessHandle.of(entry.getKey())
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(cpuTime -> entry.setValue(Math.max(entry.getValue(), cpuTime.toNanos())));
            residentBytes += readMemoryBytes(entry.getKey(), "VmRSS");
        }
        peakResidentBytes = Math.max(peakResidentBytes, residentBytes);
    }

    /** Returns the usage up to the last sample. */
    public synchronized Usage getUsage(long flushCount) {
        double cpuMillis = getCpuNanos() / 1e6;
        return new Usage(cpuNanosByPid.size(), cpuMillis / Math.max(1, flushCount), peakResidentBytes);
    }

    /** Returns the CPU time up to the last sample. */
    public synchronized long getCpuNanos() {
        return sumCpuNanos() - initialCpuNanos;
    }

    private long sumCpuNanos() {
        return cpuNanosByPid.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Reads a field of /proc/PID/status. Returns 0 if the process has exited, or the system has no /proc. */
    public static long readMemoryBytes(long pid, String fieldName) {
        try {
            return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                    .filter(line -> line.startsWith(fieldName + ":"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }

    /** Totals over all monitored processes. {@code processCount} is 0 if none is known. */
    public record Usage(int processCount, double cpuMillisPerFlush, long peakResidentBytes) {}
}
