package io.leasefs.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.ExhaustedProcess;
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
