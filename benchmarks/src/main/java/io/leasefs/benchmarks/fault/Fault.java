package io.leasefs.benchmarks.fault;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.leasefs.benchmarks.measurement.ProcessMonitor;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.cli.common.ShellCommand;
import io.leasefs.protocol.config.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A fault that starts at {@code startTime} after the warm-up. */
public record Fault(Duration startTime, String name, Action action) {
    /** Injects the fault, and returns once it has been undone. */
    @FunctionalInterface
    public interface Action {
        void injectFault() throws IOException, InterruptedException;
    }

    /** Waits until {@code startTime} after {@code originNanos}, injects the fault, and adds restarted servers to {@code servers}. */
    public Fault injectOnSchedule(long originNanos, ProcessMonitor servers, ServerProcesses serverProcesses)
            throws IOException, InterruptedException {
        TimeUnit.NANOSECONDS.sleep(originNanos + startTime.toNanos() - System.nanoTime());
        System.err.println("Fault at %d s: %s".formatted(startTime.toSeconds(), name));
        action.injectFault();
        servers.addProcesses(serverProcesses.listPids());
        return this;
    }

    /** Parses {@code START:NAME:COMMAND}. The command's output goes to stderr. */
    public static Fault parseCommand(String text) {
        List<String> fields = Splitter.on(':').limit(3).splitToList(text);
        checkArgument(fields.size() == 3, "expected START:NAME:COMMAND, got '%s'", text);
        return new Fault(
                Units.parseDuration(fields.get(0)),
                fields.get(1),
                () -> System.err.print(ShellCommand.runCommand(fields.get(2))));
    }
}
