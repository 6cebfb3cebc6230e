package io.leasefs.benchmarks.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The memory of a metadata server after a full collection.
 *
 * @param offHeapBytes direct buffers and other memory that Java code has allocated outside the heap
 * @param peakResidentBytes the highest resident set size of the process, which includes unused heap and the JVM itself
 */
public record MemoryUsage(long heapBytes, long offHeapBytes, long peakResidentBytes) {
    /** The JVM option that {@link #measureProcess} depends on. */
    static final String TRACKING_OPTION = "-XX:NativeMemoryTracking=summary";

    static MemoryUsage measureProcess(long pid) throws IOException {
        runDiagnosticCommand(pid, "GC.run");
        return new MemoryUsage(
                parseKibibytes(runDiagnosticCommand(pid, "GC.heap_info"), "used (\\d+)K"),
                parseKibibytes(
                        runDiagnosticCommand(pid, "VM.native_memory"), "Other \\(reserved=\\d+KB, committed=(\\d+)KB"),
                parseKibibytes(Files.readString(Path.of("/proc/" + pid + "/status")), "VmHWM:\\s*(\\d+)"));
    }

    long getLiveBytes() {
        return heapBytes + offHeapBytes;
    }

    private static String runDiagnosticCommand(long pid, String command) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(), Long.toString(pid), command)
                .redirectErrorStream(true)
                .start();
        try (var output = process.inputReader()) {
            return output.readAllAsString();
        }
    }

    private static long parseKibibytes(String text, String pattern) throws IOException {
        Matcher matcher = Pattern.compile(pattern).matcher(text);
        if (!matcher.find()) {
            throw new IOException("expected a memory size that matches '%s', got: %s".formatted(pattern, text));
        }
        return Long.parseLong(matcher.group(1)) << 10;
    }
}
