package io.leasefs.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;

/** Sends the signals that {@link ProcessHandle} cannot. */
public final class ProcessSignals {
    private ProcessSignals() {}

    /** Sends the signal named {@code signalName}, such as {@code STOP}. It has no effect if the process has exited. */
    public static void sendSignal(long pid, String signalName) throws IOException {
        new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signalName, Long.toString(pid))
                .redirectError(Redirect.DISCARD)
                .start()
                .onExit()
                .join();
    }
}
