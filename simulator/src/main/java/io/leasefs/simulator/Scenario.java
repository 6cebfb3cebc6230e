package io.leasefs.simulator;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import java.util.Locale;

/** The short scripts, with random parameters and a cluster of their own, for the orders of faults that random draws rarely reach. */
enum Scenario {
    LATE_FENCE,
    LATE_CREATE,
    OLD_REPLICA,
    EXCESS_DAMAGE,
    DEGRADED_CLUSTER,
    ZONE_OUTAGE,
    LEADER_OUTAGE,
    SLOW_HEARTBEAT;

    /** No server of another cluster may be running on {@code scheduler}. */
    void runScenario(Scheduler scheduler, RunStatistics statistics) {
        String label = name().toLowerCase(Locale.ROOT).replace('_', ' ');
        scheduler.writeTrace("SCENARIO %s", label);
        try {
            switch (this) {
                case LATE_FENCE -> LateFenceScenario.runScenario(scheduler);
                case LATE_CREATE -> LateCreateScenario.runScenario(scheduler);
                case OLD_REPLICA -> OldReplicaScenario.runScenario(scheduler);
                case EXCESS_DAMAGE ->
                    statistics.countEvent("excess damage, " + ExcessDamageScenario.runScenario(scheduler));
                case DEGRADED_CLUSTER -> DegradedClusterScenario.runScenario(scheduler);
                case ZONE_OUTAGE -> ZoneOutageScenario.runScenario(scheduler);
                case LEADER_OUTAGE -> LeaderOutageScenario.runScenario(scheduler);
                case SLOW_HEARTBEAT -> SlowHeartbeatScenario.runScenario(scheduler);
            }
        } catch (LeaseFsException error) {
            throw new InvariantViolation(
                    "availability", "a call of the %s scenario failed: %s".formatted(label, error.getMessage()));
        }
        statistics.countEvent(label + " scenarios");
    }
}
