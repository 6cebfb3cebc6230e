package io.leasefs.verification.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.testkit.Conditions;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A process whose output is collected while it runs. */
public final class RunningCommand {
    private final Process process;
    private final ByteString.Output stdout = ByteString.newOutput();
    private final ByteString.Output stderr = ByteString.newOutput();
    private final List<Thread> collectors;

    public RunningCommand(Process process) {
        this.process = process;
        this.collectors = List.of(
                startCollector(process.getInputStream(), stdout), startCollector(process.getErrorStream(), stderr));
    }

    public void writeInput(byte[] bytes) throws IOException {
        process.getOutputStream().write(bytes);
        process.getOutputStream().flush();
    }

    public void closeInput() throws IOException {
        process.getOutputStream().close();
    }

    long getPid() {
        return process.pid();
    }

    public void sendSignal(String signalName) throws IOException {
        // The pid of a process that has exited may already belong to another one.
        assertThat(process.isAlive()).as("is running: %s", getErrorText()).isTrue();
        ProcessSignals.sendSignal(process.pid(), signalName);
    }

    /** Returns the bytes that are still in the stdin pipe. */
    public int countUnreadInputBytes() throws IOException {
        try (var pipe = new FileInputStream("/proc/" + process.pid() + "/fd/0")) {
            return pipe.available();
        }
    }

    /** Returns the scheduler state or the exit code, and the output so far, for a failure message. */
    public String describeState() {
        String state;
        try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/status"))) {
            state = lines.filter(line -> line.matches("(State|ShdPnd):.*")).collect(joining(", "));
        } catch (IOException | UncheckedIOException error) {
            state = error.toString();
        }
        return "pid %d, %s, stdout %s, stderr \"%s\""
                .formatted(
                        process.pid(),
                        process.isAlive() ? state : "exit code " + process.exitValue(),
                        getAcknowledgedLengths(),
                        getErrorText());
    }

    public int getOutputSize() {
        return stdout.size();
    }

    public String getErrorText() {
        return stderr.toByteString().toString(UTF_8);
    }

    /** Returns the lengths that {@code record} has printed so far. */
    public List<Long> getAcknowledgedLengths() {
        String text = stdout.toByteString().toString(UTF_8);
        return text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .map(Long::valueOf)
                .toList();
    }

    public void waitForAcknowledgement(long length) throws Exception {
        Conditions.waitUntil("length " + length + " is acknowledged", () -> {
            assertThat(process.isAlive()).as("is running: %s", getErrorText()).isTrue();
            return getAcknowledgedLengths().contains(length);
        });
    }

    public CommandResult waitForExit() throws InterruptedException {
        assertThat(process.waitFor(Conditions.TIMEOUT))
                .as("has exited: %s", getErrorText())
                .isTrue();
        for (Thread collector : collectors) {
            assertThat(collector.join(Conditions.TIMEOUT))
                    .as("no descendant holds the command's stdio")
                    .isTrue();
        }
        return new CommandResult(process.exitValue(), stdout.toByteString(), getErrorText());
    }

    private static Thread startCollector(InputStream input, OutputStream output) {
        return Thread.ofPlatform().daemon().start(() -> {
            try (input) {
                input.transferTo(output);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        });
    }
}
