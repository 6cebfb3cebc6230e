package io.leasefs.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.ExhaustedProcess;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OwnerProcessTest {
    @Test
    void detectsExit() throws Exception {
        Process process = new ProcessBuilder("cat").start();
        var owner = new OwnerProcess(process.pid());
        assertThat(owner.hasExited()).isFalse();

        process.destroyForcibly().waitFor();

        assertThat(owner.hasExited()).isTrue();
    }

    @Test
    void detectsExitOfProcessThatIsNotReaped() throws Exception {
        // After the exec, the parent never waits for its child.
        Process parent = new ProcessBuilder("sh", "-c", "sleep 1000 & echo $!; exec cat").start();
        try (BufferedReader output = parent.inputReader()) {
            long pid = Long.parseLong(output.readLine());
            parent.getOutputStream().write('\n');
            parent.getOutputStream().flush();
            assertThat(output.readLine()).as("the echo of cat").isEmpty();
            var owner = new OwnerProcess(pid);
            assertThat(owner.hasExited()).isFalse();

            ProcessHandle.of(pid).orElseThrow().destroyForcibly();
            Conditions.waitUntil(
                    "the process is a zombie",
                    () -> Files.readString(Path.of("/proc/" + pid + "/stat")).contains(") Z "));

            assertThat(owner.hasExited()).isTrue();
        } finally {
            parent.destroyForcibly();
        }
    }

    @Test
    void takesNoLackOfDescriptorsForAnExit(@TempDir Path directory) throws Exception {
        ExhaustedProcess.assertSucceeds(Program.class, directory);
    }

    static final class Program {
        private Program() {}

        public static void main(String[] arguments) throws Exception {
            var owner = new OwnerProcess(
                    ProcessHandle.current().parent().orElseThrow().pid());
            boolean hasExited = ExhaustedProcess.callWithoutDescriptors(owner::hasExited);
            System.exit(hasExited ? 1 : 0);
        }
    }
}
