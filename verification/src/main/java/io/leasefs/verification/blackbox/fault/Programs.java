package io.leasefs.verification.blackbox.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs system programs. */
final class Programs {
    private Programs() {}

    /** Fails unless {@code command} exits with status 0. */
    static void runProgram(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("%s exited with status %d: %s"
                    .formatted(String.join(" ", command), process.exitValue(), output.strip()));
        }
    }
}
