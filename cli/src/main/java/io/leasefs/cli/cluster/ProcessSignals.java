package io.leasefs.cli.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;

/** Sends the signals that {@link ProcessHandle} cannot. */
public final class ProcessSignals {
    private ProcessSignals() {}

    /** Sends the signal named {@code signalName}, such as {@code STOP}. It has no effect if the process has exited. */
    public static void sendSignal(long pid, String signalName) throws IOException {
        waitForExit(new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signalName, Long.toString(pid))
                .redirectError(Redirect.DISCARD)
                .start());
    }

    /** {@link Process#onExit} on a child that has exited waits for whichever process or thread now has its pid. */
    public static void waitForExit(Process process) throws InterruptedIOException {
        try {
            process.waitFor();
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for pid " + process.pid());
        }
    }
}
