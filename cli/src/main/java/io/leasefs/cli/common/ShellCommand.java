package io.leasefs.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs the commands that the user passed as options. */
public final class ShellCommand {
    private ShellCommand() {}

    /** Runs {@code command} with sh and returns its stdout. Its background processes must redirect theirs. */
    public static String runCommand(String command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        process.getOutputStream().close();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitStatus = process.waitFor();
        if (exitStatus != 0) {
            throw new IOException("command exited with status %d: %s".formatted(exitStatus, command));
        }
        return output;
    }
}
