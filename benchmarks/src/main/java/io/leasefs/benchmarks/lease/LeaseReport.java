package io.leasefs.benchmarks.lease;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.namespace.EditRecorder;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The result of {@code bench leases}. {@code death} is null if either phase failed. */
public record LeaseReport(
        boolean passed, LivePhase live, @Nullable DeathPhase death, List<String> errors) implements Report {
    /**
     * The faults under live sessions.
     *
     * @param sessionCount as the leader reports it, with the sessions of the namespace traffic
     */
    public record LivePhase(
            long sessionCount,
            long recoveredLeaseCount,
            long failedStreamCount,
            double worstFlushWaitMillis,
            EditRecorder.Summary edits) {}

    /**
     * The recovery after the death of all sessions.
     *
     * @param interruptedFlushCount the writers that died with a flush outstanding
     * @param copyCount the copies that the last leader issued
     * @param repairSeconds from when all files were closed and all nodes ran, until the files were read back and had
     *     three current replicas
     */
    public record DeathPhase(
            RecoveryTimeline recovery,
            EditRecorder.Summary edits,
            long interruptedFlushCount,
            long copyCount,
            double repairSeconds) {}

    @Override
    public String formatText() {
        Formatter output = new Formatter(Locale.ROOT);
        output.format(
                "Live: %d sessions, %d leases recovered, %d streams failed, worst flush wait %.0f ms%n  %s",
                live.sessionCount(),
                live.recoveredLeaseCount(),
                live.failedStreamCount(),
                live.worstFlushWaitMillis(),
                live.edits().formatText());
        if (death != null) {
            RecoveryTimeline recovery = death.recovery();
            output.format(
                    "%nDeath: first expiry after %.2f s, all closed after %.2f s, each within %.2f s of its expiry%n  %s%n",
                    recovery.firstExpirySeconds(),
                    recovery.settledSeconds(),
                    recovery.longestRecoverySeconds(),
                    death.edits().formatText());
            output.format(
                    "  %d flushes interrupted; verified and replicated %.1f s later, with %d copies",
                    death.interruptedFlushCount(), death.repairSeconds(), death.copyCount());
        }
        return output.toString();
    }
}
