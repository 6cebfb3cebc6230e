package io.leasefs.benchmarks.measurement;

import java.util.Map;

/**
 * Where one flush spent its time.
 *
 * @param nanosByPhase empty if the store does not report it
 * @param server the address of the slowest chunk server, or the empty string
 */
public record WaitCause(int feedIndex, Map<String, Long> nanosByPhase, String server) {
    public static final WaitCause UNKNOWN = new WaitCause(-1, Map.of(), "");
}
