package io.leasefs.verification.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsageTest {
    @TempDir
    Path directory;

    @AutoClose
    private CommandRunner commands;

    @BeforeEach
    void createRunner() {
        commands = new CommandRunner(directory, directory.resolve("absent.properties"));
    }

    @Test
    void printsHelpOfEveryCommand() throws Exception {
        assertThat(verifyHelp(List.of())).contains("demo", "bench", "cluster", "record", "hadoop-classpath", "admin");
    }

    @ParameterizedTest
    @CsvSource({
        "'', Missing required subcommand",
        "recrod, record",
        "cat, PATH",
        "cat relative, does not start with /",
        "ls relative, does not start with /",
        "rm /a relative, does not start with /",
        "mv /a /b/../c, ..",
        "ls --bogus, --bogus",
        "record /a --flush-bytes=1 --flush-interval=1s, mutually exclusive",
        "record /a --flush-bytes=0, --flush-bytes must be positive",
        "record /a --flush-interval=5, --flush-interval",
        "admin token create door --allow=read --prefix=/cameras/*, ends in a wildcard",
        "chunk-server, --config"
    })
    void rejectsWrongUsage(String commandLine, String expectedMessage) throws Exception {
        CommandResult result = commands.runCommand(commandLine.isEmpty() ? new String[0] : commandLine.split(" ", -1));
        result.assertUsageError(expectedMessage);
        assertThat(result.getText()).isEmpty();
    }

    @Test
    void saysHowToStartClusterIfThereIsNone() throws Exception {
        ProcessBuilder builder = commands.createProcessBuilder("ls");
        builder.environment().remove("LEASEFS_CONFIG");
        commands.runCommand(builder).assertFailure(directory.toString(), "cluster start");
    }

    @Test
    void printsPathOfHadoopJarOrHowToBuildIt() throws Exception {
        String version = commands.runCommand("--version")
                .assertSuccess()
                .getText()
                .strip()
                .replace("leasefs ", "");
        Path jarFile = directory.resolve("hadoop/target/leasefs-hadoop-" + version + ".jar");
        ProcessBuilder builder = commands.createProcessBuilder("hadoop-classpath");
        builder.environment().put("LEASEFS_JAVA_OPTIONS", "-Dleasefs.home=" + directory);
        commands.runCommand(builder).assertFailure(jarFile.toString(), "Build it");

        Files.createDirectories(jarFile.getParent());
        Files.createFile(jarFile);
        assertThat(commands.runCommand(builder).assertSuccess().getLines()).containsExactly(jarFile.toString());
    }

    /** Checks the help of {@code command} and of all commands below it, and returns its subcommands. */
    private List<String> verifyHelp(List<String> command) throws Exception {
        CommandResult result = commands.runCommand(
                Stream.concat(command.stream(), Stream.of("--help")).toArray(String[]::new));
        assertThat(result.assertSuccess().getText()).startsWith("Usage: leasefs " + String.join(" ", command));
        assertThat(result.stderr()).isEmpty();
        List<String> subcommands = result.getLines().stream()
                .dropWhile(line -> !line.equals("Commands:"))
                .filter(line -> line.matches("  [a-z].*"))
                .map(line -> line.substring(2, line.indexOf(' ', 2)))
                .toList();
        for (String subcommand : subcommands) {
            // These two are in the benchmarks module.
            if (!Set.of("demo", "bench").contains(subcommand)) {
                verifyHelp(
                        Stream.concat(command.stream(), Stream.of(subcommand)).toList());
            }
        }
        return subcommands;
    }
}
