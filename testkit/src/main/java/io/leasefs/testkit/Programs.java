package io.leasefs.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;

/** Runs installed programs to their end. */
public final class Programs {
    private Programs() {}

    /** Asserts that {@code command} exits with code 0, and returns its stdout and stderr. */
    public static String runProgram(String... command) throws IOException, InterruptedException {
        return runProgramWithInput("", command);
    }

    public static String runProgramWithInput(String input, String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (OutputStream stdin = process.getOutputStream()) {
            stdin.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as("exit code of %s; output: %s", command[0], output)
                .isZero();
        return output;
    }
}
