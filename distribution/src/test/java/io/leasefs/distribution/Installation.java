package io.leasefs.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.cli.node.NodeCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.ResourceBundle;

/** The unpacked release archive. Its commands get no variable that refers to the checkout. */
final class Installation implements AutoCloseable {
    static final ResourceBundle BUILD_PROPERTIES = ResourceBundle.getBundle("build");

    static final Duration TIMEOUT = Duration.ofMinutes(10);

    final Path directory;
    final Path home;
    private final List<Process> processes = new ArrayList<>();

    Installation(Path directory, String homeName) throws Exception {
        this.directory = directory;
        this.home = Files.createDirectory(directory.resolve(homeName));
        runProcess(new ProcessBuilder(
                "tar", "-xf", BUILD_PROPERTIES.getString("archive"), "--strip-components=1", "-C", home.toString()));
    }

    ProcessBuilder createCommand(String... arguments) {
        var builder = new ProcessBuilder(
                new ArrayList<>(Lists.asList(home.resolve("bin/leasefs").toString(), arguments)));
        builder.environment().keySet().retainAll(List.of("PATH"));
        builder.environment().put("HOME", directory.toString());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment()
                .put(
                        NodeCommand.OWNER_PID_VARIABLE,
                        Long.toString(ProcessHandle.current().pid()));
        return builder.directory(directory.toFile());
    }

    @CanIgnoreReturnValue
    Process startProcess(ProcessBuilder builder) throws IOException {
        processes.add(builder.start());
        return processes.getLast();
    }

    @CanIgnoreReturnValue
    String runCommand(String... arguments) throws Exception {
        return runProcess(createCommand(arguments));
    }

    /** Returns the stdout of a process that must exit with status 0. */
    @CanIgnoreReturnValue
    String runProcess(ProcessBuilder builder) throws Exception {
        Path stdout = directory.resolve("stdout");
        Path stderr = directory.resolve("stderr");
        Process process = startProcess(builder.redirectOutput(stdout.toFile()).redirectError(stderr.toFile()));
        assertThat(process.waitFor(TIMEOUT) && process.exitValue() == 0)
                .as("success of %s: %s%s", builder.command(), Files.readString(stdout), Files.readString(stderr))
                .isTrue();
        return Files.readString(stdout);
    }

    @Override
    public void close() throws Exception {
        processes.forEach(Process::destroyForcibly);
        for (Process process : processes) {
            ProcessSignals.waitForExit(process);
        }
        // The launcher may still be creating its ahead-of-time cache in the background.
        runProcess(new ProcessBuilder("flock", home.resolve("lib/aot/lock").toString(), "true"));
    }
}
