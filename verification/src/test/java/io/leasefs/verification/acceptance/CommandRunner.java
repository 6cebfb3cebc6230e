package io.leasefs.verification.acceptance;

import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.cli.node.NodeCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs {@code bin/leasefs} in the C locale, and kills the commands that are still running when it is closed. */
public final class CommandRunner implements AutoCloseable {
    private final Map<String, String> environment;
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    /** {@code homeDirectory} replaces the user's home, so that no command finds a real default cluster. */
    public CommandRunner(Path homeDirectory, Path clientConfigFile) {
        environment = Map.of(
                "LC_ALL", "C",
                "HOME", homeDirectory.toString(),
                "LEASEFS_CONFIG", clientConfigFile.toString());
    }

    public ProcessBuilder createProcessBuilder(String... arguments) {
        ProcessBuilder builder = Launcher.createProcessBuilder(arguments);
        builder.environment().putAll(environment);
        builder.environment()
                .put(
                        NodeCommand.OWNER_PID_VARIABLE,
                        Long.toString(ProcessHandle.current().pid()));
        return builder;
    }

    public Process startProcess(ProcessBuilder builder) throws IOException {
        Process process = builder.start();
        processes.add(process);
        return process;
    }

    public RunningCommand startCommand(String... arguments) throws IOException {
        return new RunningCommand(startProcess(createProcessBuilder(arguments)));
    }

    public CommandResult runCommand(String... arguments) throws Exception {
        return runCommand(createProcessBuilder(arguments));
    }

    public CommandResult runCommand(ProcessBuilder builder) throws Exception {
        var command = new RunningCommand(startProcess(builder));
        command.closeInput();
        return command.waitForExit();
    }

    public CommandResult runWithInput(byte[] input, String... arguments) throws Exception {
        RunningCommand command = startCommand(arguments);
        command.writeInput(input);
        command.closeInput();
        return command.waitForExit();
    }

    @Override
    public void close() throws IOException {
        processes.forEach(Process::destroyForcibly);
        for (Process process : processes) {
            ProcessSignals.waitForExit(process);
        }
    }
}
