package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Series of faults, with random targets and timing, that are aimed at a leader and its commands. */
final class ControlPlaneFaultSequences {
    private static final double ENABLE_PROBABILITY = 0.15;
    private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(5);

    private record HeldCommand(SimulatedHost server, long term, MessageRule rule) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final FaultInjector injector;
    private @Nullable HeldCommand heldCommand;

    ControlPlaneFaultSequences(SimulatedCluster cluster, FaultInjector injector) {
        this.cluster = cluster;
        this.injector = injector;
        scheduler = cluster.getScheduler();
    }

    /** Enables a random subset of the sequences. A long pause is more likely if {@code checksLiveLeases}. */
    void startSequences(boolean checksLiveLeases) {
        if (scheduler.drawChance(ENABLE_PROBABILITY)) {
            cluster.getNetwork().observeSends(this::delayDeletionPastElection);
        }
        if (scheduler.drawChance(ENABLE_PROBABILITY)) {
            cluster.getNetwork().observeDeliveries(this::cutPowerDuringSeal);
        }
        if (scheduler.drawChance(checksLiveLeases ? 0.5 : 0.05)) {
            injector.scheduleWhileActive(scheduler.getRandom().nextLong(5_000_000_000L), this::pauseMetadataServers);
        }
        if (scheduler.drawChance(ENABLE_PROBABILITY)) {
            cluster.getNetwork().observeSends(this::restartFromImageBeforeRetry);
        }
    }

    /** Deposes a leader that has ordered a deletion, and delivers the order once its receiver has accepted a later term. */
    private void delayDeletionPastElection(Envelope envelope) {
        HeldCommand held = heldCommand;
        if (held != null) {
            if (envelope.source().equals(held.server)
                    && envelope.message() instanceof ReportMessage message
                    && message.getTermAccepted().getTerm() > held.term) {
                scheduler.schedule(0, () -> releaseCommand(held));
            }
        } else if (envelope.message() instanceof ReportCommand command
                && command.getDeletesCount() > 0
                && injector.isActive()
                && scheduler.drawChance(0.2)) {
            scheduler.writeTrace("FAULT hold %s", envelope);
            MessageRule rule = cluster.getNetwork().holdMessages(envelope::equals);
            var newHeld =
                    new HeldCommand(envelope.destination(), command.getTerm().getTerm(), rule);
            heldCommand = newHeld;
            SimulatedNode leader = cluster.getNode(envelope.source());
            injector.scheduleWhileActive(0, () -> injector.injectFault(FaultKind.ELECTION, leader, Duration.ZERO));
            scheduler.schedule(MAX_HOLD_TIME.toNanos(), () -> releaseCommand(newHeld));
        }
    }

    private void releaseCommand(HeldCommand held) {
        if (held.equals(heldCommand)) {
            heldCommand = null;
            held.rule.removeRule();
        }
    }

    /** A seal takes several dependent disk operations. The power fails before one of them. */
    private void cutPowerDuringSeal(Envelope envelope) {
        if (envelope.message() instanceof ReportCommand command
                && command.getSealsCount() > 0
                && scheduler.drawChance(0.2)) {
            injector.injectAtDiskOperation(
                    FaultKind.POWER_LOSS,
                    (SimulatedChunkServer) cluster.getNode(envelope.destination()),
                    scheduler.getRandom().nextInt(6),
                    drawRestartDelay());
        }
    }

    /** Loses the result of an edit with the power of all metadata servers, so that its retry meets a loaded image. */
    private void restartFromImageBeforeRetry(Envelope envelope) {
        if (envelope.message() instanceof MetadataResponse response
                && response.hasEditResult()
                && injector.isActive()
                && scheduler.drawChance(0.02)) {
            cluster.getNetwork().dropMessages(envelope::equals);
            injector.scheduleWhileActive(0, () -> {
                for (SimulatedMetadataServer server : cluster.getMetadataServers()) {
                    server.getLogMember().writeImageIfCurrent();
                    injector.injectFault(FaultKind.POWER_LOSS, server, drawRestartDelay());
                }
            });
        }
    }

    private Duration drawRestartDelay() {
        return Duration.ofMillis(scheduler.getRandom().nextInt(5, 500));
    }

    /** No other member can take over, so the leader may resume its term after more than a lease timeout. */
    private void pauseMetadataServers() {
        long leaseTimeoutNanos =
                cluster.getOptions().metadataSettings().leaseTimeout().toNanos();
        Duration duration =
                Duration.ofNanos(scheduler.getRandom().nextLong(leaseTimeoutNanos / 2, 2 * leaseTimeoutNanos));
        cluster.getMetadataServers().forEach(server -> injector.injectFault(FaultKind.PAUSE, server, duration));
    }
}
