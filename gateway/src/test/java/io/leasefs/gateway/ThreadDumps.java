package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Finds the state of a request in the stacks of this JVM's threads, virtual ones included. */
final class ThreadDumps {
    private ThreadDumps() {}

    /** Waits until a thread is parked below the method {@code methodName}. */
    static void waitForParkedThread(String methodName) throws Exception {
        Pattern stack = Pattern.compile("LockSupport\\.park.*\n(.+\n){0,12}.*\\." + methodName + "\\(");
        Path directory = Files.createTempDirectory("threads");
        Path file = directory.resolve("dump");
        try {
            waitUntil("a thread is parked in " + methodName, () -> {
                Files.deleteIfExists(file);
                ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .dumpThreads(file.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
                return stack.matcher(Files.readString(file)).find();
            });
        } finally {
            Files.deleteIfExists(file);
            Files.delete(directory);
        }
    }
}
