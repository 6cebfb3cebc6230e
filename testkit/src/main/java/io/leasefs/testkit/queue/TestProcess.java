package io.leasefs.testkit.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * The JVM of one test class, with a deadline. It has a temporary directory of its own, which identifies its mounts. An
 * environment variable with that directory identifies its processes, because a cluster's nodes leave the process group.
 */
public final class TestProcess {
    private static final Path JAVA_BIN_DIRECTORY = Path.of(System.getProperty("java.home"), "bin");
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    /** A JVM that is blocked in the kernel may not answer jcmd, so the kernel's stacks follow. */
    private static final String DUMP_SCRIPT = """
            timeout 20 "$3/jcmd" "$1" Thread.print
            for task in /proc/"$1"/task/*; do echo "$(cat "$task/comm"): $(cat "$task/wchan")"; done | sort | uniq -c
            """;

    /**
     * A thread whose FUSE request the server has read survives SIGKILL until the connection is aborted. The mount's owner
     * may abort it through the control file system, and root through a forced unmount.
     */
    private static final String ABORT_SCRIPT = """
            findmnt --raw --noheadings --output MAJ:MIN,FSTYPE,TARGET | while read -r device type target; do
              [[ $type == fuse* && $target == "$2"/* ]] || continue
              echo "aborting the FUSE connection of $target"
              { echo 1 >"/sys/fs/fuse/connections/${device#*:}/abort"; } 2>/dev/null
              umount --force --lazy --no-canonicalize "$(printf %b "$target")"
            done
            """;

    /** Reading the environment of another class's blocked process can block too, so each is read in parallel. */
    private static final String KILL_SCRIPT = """
            for process in /proc/[0-9]*; do
              timeout -s KILL 20 grep -qsxzF "LEASEFS_TEST_DIRECTORY=$2" "$process/environ" && kill -KILL "${process#/proc/}" &
            done
            wait
            """;

    private static final String DELETE_SCRIPT = "rm -rf --one-file-system \"$2\" 2>/dev/null";

    private final Path temporaryDirectory;
    private final Path logFile;
    private final Process process;

    /** Starts a JVM with {@code javaArguments}, whose output replaces {@code logFile}. */
    public TestProcess(List<String> javaArguments, int niceness, Path workingDirectory, Path logFile)
            throws IOException {
        this.logFile = logFile;
        temporaryDirectory = Files.createTempDirectory("test-").toRealPath();
        // Some tests run programs as another user.
        Files.setPosixFilePermissions(temporaryDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
        var command = new ArrayList<>(List.of(
                "nice", "-n" + niceness, JAVA_BIN_DIRECTORY + "/java", "-Djava.io.tmpdir=" + temporaryDirectory));
        command.addAll(javaArguments);
        Files.deleteIfExists(logFile);
        ProcessBuilder builder = createBuilder(command).directory(workingDirectory.toFile());
        builder.environment().put("LEASEFS_TEST_DIRECTORY", temporaryDirectory.toString());
        process = builder.start();
    }

    /** Returns the exit status. After {@code timeout}, appends a thread dump to the output, ends all processes and returns none. */
    public OptionalInt waitForExit(Duration timeout) throws IOException, InterruptedException {
        boolean hasExited = process.waitFor(timeout);
        if (!hasExited) {
            runScript(DUMP_SCRIPT);
            runScript(ABORT_SCRIPT);
            process.destroyForcibly();
            runScript(KILL_SCRIPT);
            process.waitFor(STEP_TIMEOUT);
        }
        runScript(DELETE_SCRIPT);
        return hasExited ? OptionalInt.of(process.exitValue()) : OptionalInt.empty();
    }

    public String readOutput() throws IOException {
        return new String(Files.readAllBytes(logFile), UTF_8);
    }

    private void runScript(String script) throws IOException, InterruptedException {
        Process shell = createBuilder(List.of(
                        "bash",
                        "-c",
                        script,
                        "test-queue",
                        Long.toString(process.pid()),
                        temporaryDirectory.toString(),
                        JAVA_BIN_DIRECTORY.toString()))
                .start();
        shell.waitFor(STEP_TIMEOUT);
        shell.destroyForcibly();
    }

    private ProcessBuilder createBuilder(List<String> command) {
        return new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
    }
}
