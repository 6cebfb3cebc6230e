package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The build logic of {@code bin/leasefs}, in a copy of the scripts with a fake Maven and a fake JDK. */
class LauncherTest {
    @TempDir
    Path directory;

    private Path checkout;

    @AutoClose
    private CommandRunner commands;

    @BeforeEach
    void createCheckout() throws IOException {
        commands = new CommandRunner(directory, directory.resolve("absent.properties"));
        checkout = directory.resolve("a checkout");
        for (String script : List.of(
                "bin/leasefs",
                "bin/maven",
                "libexec/find-jdk.sh",
                "libexec/find-jdk17.sh",
                "libexec/build.sh",
                "libexec/aot-cache.sh")) {
            writeFile(
                    checkout.resolve(script),
                    Files.readString(Launcher.getHomeDirectory().resolve(script)));
        }
        for (String source : List.of("pom.xml", "cli/pom.xml", "cli/src/main/Main.java")) {
            writeFile(checkout.resolve(source), "");
        }
        writeFile(directory.resolve("tools/release"), "JAVA_VERSION=\"25.0.1\"\n");
        writeFile(directory.resolve("tools/bin/java"), "#!/bin/sh\necho \"$$\"; echo \"$CLASSPATH\"; echo \"$@\"\n");
        writeFile(directory.resolve("tools/bin/mvn"), """
                #!/bin/sh
                if [ "$3" = test ]; then echo testing; exec cat; fi
                echo "build output"; echo build >> builds.log
                if [ -e broken ]; then exit 1; fi
                for module in cli benchmarks; do mkdir -p $module/target; touch $module/target/leasefs-$module-1.jar; done
                """);
        Files.createSymbolicLink(directory.resolve("link"), checkout.resolve("bin/leasefs"));
    }

    @Test
    void buildsOnceForConcurrentInvocationsAndExecsJvm() throws Exception {
        var processes = new ArrayList<Process>();
        for (int index = 0; index < 4; index++) {
            processes.add(commands.startProcess(createBuilder(directory.resolve("link"), "ls")));
        }
        for (Process process : processes) {
            List<String> lines =
                    new RunningCommand(process).waitForExit().assertSuccess().getLines();
            assertThat(lines).hasSize(3).startsWith(Long.toString(process.pid()));
            assertThat(lines.get(1)).startsWith(checkout + "/cli/target/leasefs-cli-1.jar:");
            assertThat(lines.get(2)).endsWith("-Xmx7g io.leasefs.cli.Main ls");
        }
        assertThat(countBuilds()).isEqualTo(1);
    }

    @Test
    void rebuildsAfterSourceChangeAndAfterFailedBuild() throws Exception {
        runLauncher("ls").assertSuccess();
        Files.setLastModifiedTime(checkout.resolve("target/cli.stamp"), FileTime.fromMillis(0));
        writeFile(checkout.resolve("broken"), "");
        runLauncher("ls").assertFailure("build output", "the build failed");

        Files.delete(checkout.resolve("broken"));
        runLauncher("ls").assertSuccess();
        runLauncher("ls").assertSuccess();
        assertThat(countBuilds()).isEqualTo(3);
    }

    @Test
    void doesNotBuildWhileMavenRuns() throws Exception {
        var maven = new RunningCommand(commands.startProcess(createBuilder(checkout.resolve("bin/maven"), "test")));
        waitUntil("Maven runs", () -> maven.getOutputSize() > 0);
        var launcher = new RunningCommand(commands.startProcess(createBuilder(directory.resolve("link"), "ls")));
        waitUntil("the launcher waits", () -> launcher.getErrorText().contains("waiting for the running Maven"));
        assertThat(checkout.resolve("builds.log")).doesNotExist();

        maven.closeInput();
        launcher.waitForExit().assertSuccess();
        assertThat(countBuilds()).isEqualTo(1);
    }

    @Test
    void routesOnlyBenchAndDemoToBenchmarksModule() throws Exception {
        assertThat(runLauncher("--config", "file", "bench", "feeds").getText())
                .contains("leasefs-benchmarks-1.jar", "BenchmarkMain --config file bench feeds");
        assertThat(runLauncher("demo").getText()).contains("BenchmarkMain demo");
        assertThat(runLauncher("--config", "demo", "put", "bench").getText())
                .contains("cli.Main --config demo put bench");
    }

    private CommandResult runLauncher(String... arguments) throws Exception {
        return commands.runCommand(createBuilder(directory.resolve("link"), arguments));
    }

    private ProcessBuilder createBuilder(Path script, String... arguments) {
        var builder = new ProcessBuilder(script.toString()).directory(directory.toFile());
        builder.command().addAll(List.of(arguments));
        builder.environment().clear();
        builder.environment().put("JAVA_HOME", directory.resolve("tools").toString());
        builder.environment().put("PATH", directory.resolve("tools/bin") + ":" + System.getenv("PATH"));
        builder.environment().put("LEASEFS_JAVA_OPTIONS", "-Xms1g -Xmx7g");
        return builder;
    }

    private int countBuilds() throws IOException {
        return Files.readAllLines(checkout.resolve("builds.log")).size();
    }

    private static void writeFile(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        assertThat(Files.writeString(file, text).toFile().setExecutable(true)).isTrue();
    }
}
