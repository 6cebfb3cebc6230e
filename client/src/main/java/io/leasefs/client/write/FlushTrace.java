package io.leasefs.client.write;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where one flush spent its time, from the call to its acknowledgement. Immutable once the flush has ended. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box every phase of every flush.
public final class FlushTrace {
    private static final FlushPhase[] PHASES = FlushPhase.values();

    private final long[] phaseNanos = new long[PHASES.length];
    private long longestServerNanos;
    private String slowestServer = "";

    FlushTrace() {}

    public long getNanos(FlushPhase phase) {
        return phaseNanos[phase.ordinal()];
    }

    /** Returns the sum of all phases. */
    public long getTotalNanos() {
        long totalNanos = 0;
        for (long nanos : phaseNanos) {
            totalNanos += nanos;
        }
        return totalNanos;
    }

    /** Returns the address of the chunk server behind the longest single delay, or the empty string if none is known. */
    public String getSlowestServer() {
        return slowestServer;
    }

    /** Lists the phases of at least 0.1 ms, longest first. */
    @Override
    public String toString() {
        return Arrays.stream(PHASES)
                        .filter(phase -> getNanos(phase) >= 100_000)
                        .sorted(Comparator.comparingLong(this::getNanos).reversed())
                        .map(phase -> String.format(Locale.ROOT, "%s %.1f ms", phase.getLabel(), getNanos(phase) / 1e6))
                        .collect(Collectors.joining(", "))
                + (slowestServer.isEmpty() ? "" : "; slowest server " + slowestServer);
    }

    void addNanos(FlushPhase phase, long nanos, @Nullable String serverAddress) {
        phaseNanos[phase.ordinal()] += nanos;
        if (serverAddress != null && nanos > longestServerNanos) {
            longestServerNanos = nanos;
            slowestServer = serverAddress;
        }
    }

    /** Charges the time of {@code source} to {@code target}. */
    void moveNanos(FlushPhase source, FlushPhase target, @Nullable String serverAddress) {
        long nanos = getNanos(source);
        phaseNanos[source.ordinal()] = 0;
        addNanos(target, nanos, serverAddress);
    }

    /** Charges {@code nanos} of {@link FlushPhase#NETWORK}, or as much as it has, to {@code target}. */
    void splitNetworkNanos(FlushPhase target, long nanos, String serverAddress) {
        long movedNanos = Math.max(0, Math.min(nanos, getNanos(FlushPhase.NETWORK)));
        phaseNanos[FlushPhase.NETWORK.ordinal()] -= movedNanos;
        addNanos(target, movedNanos, serverAddress);
    }
}
