package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.MetadataTrainingRun;
import io.leasefs.cli.TrainingRun;
import io.leasefs.cli.cluster.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher's ahead-of-time cache, in a copy of the scripts with a fake JDK. */
class AotCacheTest {
    @TempDir
    Path directory;

    @AutoClose
    private CommandRunner commands;

    private final Map<String, String> environment = new HashMap<>();

    @BeforeEach
    void createInstallation() throws IOException {
        commands = new CommandRunner(directory, directory.resolve("absent.properties"));
        for (String script :
                List.of("bin/leasefs", "libexec/find-jdk.sh", "libexec/build.sh", "libexec/aot-cache.sh")) {
            writeFile(script, Files.readString(Launcher.getHomeDirectory().resolve(script)));
        }
        for (String file : List.of("cli/target/leasefs-cli-1.jar", "cli/target/lib/library.jar", "jdk/lib/modules")) {
            writeFile(file, "");
        }
        writeFile("jdk/release", "JAVA_VERSION=\"25.0.1\"\n");
        writeFile("jdk/bin/java", """
                #!/bin/sh
                for argument; do
                  case $argument in -XX:AOTCacheOutput=*)
                    echo cache > "${argument#*=}"
                    [ ! -e "$JAVA_HOME/broken" ]; exit;;
                  esac
                done
                echo "$@"
                """);
    }

    @Test
    void usesCacheOnlyWithTheJarsThatItWasCreatedFrom() throws Exception {
        assertThat(runLauncher()).doesNotContain("AOTCache");
        waitUntil("the cache is used", () -> runLauncher().contains("AOTCache"));
        Path firstCache = listCaches().getFirst();

        Files.setLastModifiedTime(directory.resolve("cli/target/lib/library.jar"), FileTime.fromMillis(0));

        assertThat(runLauncher()).doesNotContain("AOTCache");
        waitUntil("a new cache is used", () -> runLauncher().contains("AOTCache"));
        assertThat(listCaches()).hasSize(1).doesNotContain(firstCache);
    }

    @Test
    void givesServerItsOwnCacheUnlessOptionsMayConflict() throws Exception {
        Path cacheDirectory = Files.createDirectory(directory.resolve("cache"));
        environment.put("LEASEFS_CACHE_DIRECTORY", cacheDirectory.toString());
        environment.put("LEASEFS_JAVA_OPTIONS", "-Xmx4g -Dname=value");
        String expectedOption = "AOTCache=" + cacheDirectory.resolve("aot/chunk-server-");
        waitUntil("the cache is used", () -> runLauncher("chunk-server").contains(expectedOption));

        environment.put("LEASEFS_JAVA_OPTIONS", "-Xmx4g -Xshare:off");

        assertThat(runLauncher("chunk-server")).doesNotContain("AOTCache");
    }

    @Test
    void ignoresOutputOfFailedTrainingRun() throws Exception {
        writeFile("jdk/broken", "");
        runLauncher();
        waitUntil("the failure is recorded", () -> !listCaches().isEmpty());
        assertThat(runLauncher()).doesNotContain("AOTCache");
    }

    @Test
    void metadataTrainingRunCompletesItsWorkload() throws Exception {
        CommandResult result = startMainClass(MetadataTrainingRun.class, "1").waitForExit();

        assertThat(result.exitCode())
                .as("exit code; stderr: %s", result.stderr())
                .isZero();
        assertThat(result.getText()).contains("Completed terms: 1");
    }

    @Test
    void trainingRunGetsAnAnswerToEveryCommand() throws Exception {
        RunningCommand command = startMainClass(TrainingRun.class);
        command.waitForExit().assertSuccess();
        assertThat(command.getErrorText().lines().filter(line -> line.contains("the namespace is empty")))
                .hasSize(4);
    }

    private RunningCommand startMainClass(Class<?> mainClass, String... arguments) throws IOException {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                mainClass.getName());
        builder.command().addAll(List.of(arguments));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return new RunningCommand(commands.startProcess(builder));
    }

    private String runLauncher() throws Exception {
        return runLauncher("ls");
    }

    private String runLauncher(String subcommand) throws Exception {
        var builder = new ProcessBuilder(directory.resolve("bin/leasefs").toString(), subcommand);
        builder.environment().clear();
        builder.environment().putAll(environment);
        builder.environment().put("JAVA_HOME", directory.resolve("jdk").toString());
        builder.environment().put("PATH", System.getenv("PATH"));
        return commands.runCommand(builder).assertSuccess().getText();
    }

    private List<Path> listCaches() throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(directory.resolve("cli/target/aot")))) {
            return files.filter(file -> file.toString().endsWith(".aot")).toList();
        }
    }

    private void writeFile(String path, String text) throws IOException {
        Path file = directory.resolve(path);
        Files.createDirectories(file.getParent());
        assertThat(Files.writeString(file, text).toFile().setExecutable(true)).isTrue();
    }
}
