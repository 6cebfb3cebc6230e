package io.leasefs.mount;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.leasefs.mount.fuse.FuseOperations;
import io.leasefs.mount.fuse.FuseSession;
import io.leasefs.testkit.queue.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test queue ends a class that SIGKILL alone cannot end. */
class DeadlockedMountTest {
    private static final Pattern BLOCKED_LINE = Pattern.compile("blocked (\\d+) (\\d+) (\\S+)\n");

    /** Starts a child in a session of its own, and then waits for a request that its own mount never answers. */
    static final class DeadlockedProgram {
        private DeadlockedProgram() {}

        public static void main(String[] arguments) throws IOException {
            Process child = new ProcessBuilder("setsid", "sleep", "600").start();
            Path mountPoint = Files.createTempDirectory("mount");
            FuseOperations operations = Reflection.newProxy(FuseOperations.class, (_, _, _) -> {
                System.out.print(
                        "blocked %d %d %s\n".formatted(ProcessHandle.current().pid(), child.pid(), mountPoint));
                new CountDownLatch(1).await();
                return null;
            });
            FuseSession.mountDirectory(mountPoint, operations, false, System.out::println);
            System.out.println(Files.size(mountPoint.resolve("file")));
        }
    }

    @Test
    void timeoutDumpsThreadsAndEndsMountAndProcesses(@TempDir Path directory) throws Exception {
        List<String> command = MountProcess.createJavaCommand(DeadlockedProgram.class);
        var process = new TestProcess(command.subList(1, command.size()), 0, directory, directory.resolve("log"));
        try {
            waitUntil(
                    "the request has arrived",
                    () -> BLOCKED_LINE.matcher(process.readOutput()).find());
        } finally {
            assertThat(process.waitForExit(Duration.ZERO)).isEmpty();
        }

        String output = process.readOutput();
        Matcher line = BLOCKED_LINE.matcher(output);
        assertThat(line.find()).isTrue();
        assertThat(output).contains("DeadlockedProgram.main");
        assertThat(Path.of("/proc/self/mountinfo")).content().doesNotContain(line.group(3));
        waitUntil(
                "the JVM has ended",
                () -> ProcessHandle.of(Long.parseLong(line.group(1))).isEmpty());
        waitUntil("its child has ended", () -> hasEnded(line.group(2)));
    }

    /** An orphan stays a zombie, without an executable, if the init process does not reap it. */
    private static boolean hasEnded(String processId) {
        return !Files.exists(Path.of("/proc", processId, "exe"));
    }
}
