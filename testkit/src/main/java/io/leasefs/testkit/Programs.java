package io.leasefs.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs installed programs to their end. */
public final class Programs {
    private Programs() {}

    /** Asserts that {@code command} exits in time, with code 0 and without a warning, and returns its stdout. */
    public static String runProgram(String... command) throws IOException, InterruptedException {
        return runProgramWithInput("", command);
    }

    public static String runProgramWithInput(String input, String... command) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("leasefs-program-");
        try {
            Path stdout = directory.resolve("stdout");
            Path stderr = directory.resolve("stderr");
            Process process = new ProcessBuilder(command)
                    .redirectInput(
                            Files.writeString(directory.resolve("stdin"), input).toFile())
                    .redirectOutput(stdout.toFile())
                    .redirectError(stderr.toFile())
                    .start();
            try {
                assertThat(process.waitFor(Conditions.TIMEOUT.toNanos(), NANOSECONDS))
                        .as("%s has exited within %s", command[0], Conditions.TIMEOUT)
                        .isTrue();
            } finally {
                process.destroyForcibly();
            }
            String output = new String(Files.readAllBytes(stdout), UTF_8);
            String errorText = new String(Files.readAllBytes(stderr), UTF_8);
            assertThat(process.exitValue())
                    .as("exit code of %s; stdout: %s; stderr: %s", command[0], output, errorText)
                    .isZero();
            assertNoWarning(errorText);
            return output;
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Asserts that a program's stderr has no warning of the JVM or of a library, and no exception. */
    public static void assertNoWarning(String errorText) {
        assertThat(errorText).doesNotContain("WARNING", "SLF4J", "Exception");
    }
}
