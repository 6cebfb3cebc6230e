package io.leasefs.cli.common;

import com.google.common.base.Utf8;
import io.leasefs.cli.common.StandardOutput.BrokenPipeException;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.security.Token;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The value syntax, error output and exit statuses that all commands share. */
public final class CommandLines {
    /** What a shell reports for a process that SIGPIPE has ended. The command has not finished, so it must not report success. */
    private static final int BROKEN_PIPE_EXIT_STATUS = 141;

    private CommandLines() {}

    /**
     * Runs {@code commandLine}, whose subcommands must already be added, and returns the exit status. An option of the
     * boxed type {@link Long} is a size.
     */
    public static int executeCommand(CommandLine commandLine, String... arguments) {
        // Names, scripts and messages have ASCII digits, whatever locale the JVM's options state.
        Locale.setDefault(Locale.ROOT);
        if (hasInvalidEncoding(arguments)) {
            System.err.println("leasefs: an argument is not text in UTF-8");
            return ExitCode.USAGE;
        }
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setUsageHelpLongOptionsMaxWidth(32)
                .registerConverter(Duration.class, text -> convertValue(() -> Units.parseDuration(text)))
                .registerConverter(Long.class, text -> convertValue(() -> Units.parseSize(text)))
                .registerConverter(FilePath.class, text -> convertValue(() -> FilePath.parse(text)))
                .setParameterExceptionHandler((error, _) -> handleUsageError(error))
                .setExecutionExceptionHandler((error, _, _) -> handleFailure(error))
                .execute(arguments);
    }

    /** Runs {@code parser}, and turns its rejection of an argument into a usage error. */
    public static <T> T convertValue(Callable<T> parser) throws Exception {
        try {
            return parser.call();
        } catch (IllegalArgumentException | LeaseFsException error) {
            throw new TypeConversionException(error.getMessage());
        }
    }

    /** The JVM decodes each invalid byte as U+FFFD, which would make different paths equal. A path may also contain that character. */
    private static boolean hasInvalidEncoding(String... arguments) {
        try {
            return String.join("", arguments).contains("\uFFFD")
                    && !Utf8.isWellFormed(Files.readAllBytes(Path.of("/proc/self/cmdline")));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static int handleUsageError(ParameterException error) {
        CommandLine command = error.getCommandLine();
        System.err.println(Token.redactTokens("leasefs: " + describeUsageError(error))
                .replaceAll("([a-z]://)[^\\s']*[@?][^\\s']*", "$1***"));
        if (!command.getSubcommands().isEmpty() && !UnmatchedArgumentException.printSuggestions(error, System.err)) {
            command.usage(System.err);
        } else {
            System.err.printf(
                    "Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
        }
        return ExitCode.USAGE;
    }

    /** Picocli reports an invalid element of a list of paths as an unmatched argument, without the reason. */
    private static @Nullable String describeUsageError(ParameterException error) {
        boolean takesPathList = error.getCommandLine().getCommandSpec().positionalParameters().stream()
                .anyMatch(parameter -> parameter.isMultiValue() && parameter.auxiliaryTypes()[0] == FilePath.class);
        if (takesPathList && error instanceof UnmatchedArgumentException unmatched && !unmatched.isUnknownOption()) {
            try {
                for (String argument : unmatched.getUnmatched()) {
                    FilePath.parse(argument);
                }
            } catch (LeaseFsException pathError) {
                return pathError.getMessage();
            }
        }
        return error.getMessage();
    }

    private static int handleFailure(Exception error) {
        if (error instanceof BrokenPipeException) {
            return BROKEN_PIPE_EXIT_STATUS;
        }
        LoggerFactory.getLogger(CommandLines.class).debug("Command failed", error);
        ErrorMessages.printError(error);
        return ExitCode.SOFTWARE;
    }
}
