package io.leasefs.cli.common;

import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.error.ErrorMessages;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that does work. It fails with an {@link IOException} whose message is written for the user. */
public abstract class Subcommand implements Callable<Integer> {
    protected final StandardOutput stdout = new StandardOutput();

    @Spec
    private CommandSpec spec;

    private int exitCode = ExitCode.OK;

    protected abstract void runCommand() throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        runCommand();
        return exitCode;
    }

    /** Returns the value of {@code --config}, which may precede or follow the subcommand. */
    protected final Optional<Path> findConfigFile() {
        CommandLine rootCommand = spec.root().commandLine();
        return Optional.ofNullable(
                rootCommand.getCommandSpec().findOption("--config").getValue());
    }

    protected final Path getConfigFile() {
        return findConfigFile().orElseThrow(() -> createUsageError("Missing required option: --config"));
    }

    protected final ClientConfig loadClientConfig() throws IOException {
        Optional<Path> configFile = findConfigFile();
        return configFile.isPresent() ? ClientConfig.load(configFile.get()) : ClientConfig.loadDefault();
    }

    /** Prints {@code error} and lets the command continue, to exit with status 1. */
    protected final void reportFailure(IOException error) {
        ErrorMessages.printError(error);
        exitCode = ExitCode.SOFTWARE;
    }

    /** Returns an exception that ends the command with status 2. */
    protected final ParameterException createUsageError(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
