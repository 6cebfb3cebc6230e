package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides when which fault hits which node. A fault is aimed at a random time, at a {@link FaultTrigger}, at the
 * next disk operation of a server, or at the writer and all members of one pipeline together. Some runs add {@link FaultSequences},
 * {@link RecoveryFaultSequences} or {@link ControlPlaneFaultSequences}.
 */
final class FaultSchedule {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final FaultBudget budget;
    private final RunStatistics statistics;
    private final FaultInjector injector;
    private final FaultSequences sequences;
    private final List<FaultKind> kinds;
    private final boolean usesSequences;
    private final List<FaultTrigger> triggers;
    private final List<FaultTrigger> armedTriggers = new ArrayList<>();
    private final long meanGapNanos;
    private final long maxDurationNanos;
    private final boolean excludesClients;

    FaultSchedule(SimulatedCluster cluster, FaultBudget budget, RunStatistics statistics) {
        this.cluster = cluster;
        this.budget = budget;
        this.statistics = statistics;
        scheduler = cluster.getScheduler();
        injector = new FaultInjector(cluster, budget, statistics);
        sequences = new FaultSequences(cluster, injector);
        usesSequences = scheduler.drawChance(0.25);
        kinds = drawSubset(FaultKind.values(), scheduler.drawElement(List.of(0.1, 0.25, 0.5, 1.0)));
        triggers = drawSubset(FaultTrigger.values(), 0.4);
        meanGapNanos = scheduler.drawLogUniform(200_000_000, 4_000_000_000L);
        maxDurationNanos = scheduler.drawLogUniform(1_000_000_000, 30_000_000_000L);
        excludesClients = scheduler.drawChance(0.25);
        scheduler.writeTrace(
                "faults %s at %s, every %d ms, for up to %d ms",
                kinds, triggers, meanGapNanos / 1_000_000, maxDurationNanos / 1_000_000);
        cluster.getNetwork().observeSends(this::observeSend);
    }

    /** Returns whether a fault of this run can keep a live client's renewals from a serving leader. */
    boolean canSilenceClients() {
        return kinds.stream().anyMatch(kind -> switch (kind) {
            case PARTITION, ZONE_PARTITION, ONE_WAY_PARTITION, MESSAGE_STALLS, LOG_ISOLATION -> true;
            case PAUSE, CONNECTION_RESET -> !excludesClients;
            default -> false;
        });
    }

    void startFaults() {

        cluster.getServers().forEach(injector::takeSnapshot);
        if (usesSequences || scheduler.drawChance(0.25)) {
            sequences.armLateCreate();
        }
        if (usesSequences) {
            sequences.dropEmptyFlushes();
        }
        if (scheduler.drawChance(0.3)) {
            new RecoveryFaultSequences(cluster, injector, budget, canSilenceClients()).startSequences();
        }
        new ControlPlaneFaultSequences(cluster, injector).startSequences(!canSilenceClients());
        scheduleNextFault();
    }

    /** Follows a restore, after which no metadata server has a disk of the lost log. */
    void takeLogSnapshots() {
        cluster.getMetadataServers().forEach(injector::takeSnapshot);
    }

    void endFaults() {

        armedTriggers.clear();
        if (scheduler.drawChance(0.2)) {
            injector.destroyServer(scheduler.drawElement(cluster.getChunkServers()));
        }
        injector.repairAll();
    }

    private <T> List<T> drawSubset(T[] values, double probability) {
        return Arrays.stream(values)
                .filter(_ -> scheduler.drawChance(probability))
                .toList();
    }

    private void scheduleNextFault() {
        injector.scheduleWhileActive(scheduler.getRandom().nextLong(2 * meanGapNanos), () -> {
            if (!kinds.isEmpty()) {
                planFault();
                scheduleNextFault();
            }
        });
    }

    private void planFault() {
        if (kinds.contains(FaultKind.DISK_ROLLBACK)
                || kinds.contains(FaultKind.JOURNAL_LOSS)
                || kinds.contains(FaultKind.LOG_ROLLBACK)) {
            cluster.getServers().stream().filter(_ -> scheduler.drawChance(0.3)).forEach(injector::takeSnapshot);
        }
        int choice = scheduler.getRandom().nextInt(10);
        if (choice < 4 && !triggers.isEmpty()) {
            armedTriggers.add(scheduler.drawElement(triggers));
        } else if (choice == 4 && kinds.contains(FaultKind.POWER_LOSS)) {
            injector.injectAtDiskOperation(
                    scheduler.drawChance(0.7) ? FaultKind.POWER_LOSS : FaultKind.CRASH,
                    scheduler.drawElement(cluster.getChunkServers()),
                    scheduler.getRandom().nextInt(8),
                    drawDuration());
        } else if (choice == 5) {
            injectPipelineFaults(scheduler.drawElement(cluster.getChunkServers()));
        } else if (choice == 7 && usesSequences) {
            sequences.isolateOldReplica();
        } else if (choice == 8 && usesSequences) {
            sequences.armLateCreate();
        } else if (choice == 6) {
            injectLeaderFault();
        } else {
            injectRandomFault(scheduler.drawElement(cluster.getNodes()));
        }
    }

    private void observeSend(Envelope envelope) {
        if (envelope.message() instanceof ReportMessage message
                && message.getChanges().getReplicasList().stream().anyMatch(ReplicaReport::getIsUnverified)
                && scheduler.drawChance(0.1)) {
            injector.scheduleWhileActive(0, () -> injectVerificationFault(cluster.getNode(envelope.source())));
        }
        for (int index = 0; index < armedTriggers.size(); index++) {
            if (armedTriggers.get(index).matchesMessage(envelope) && scheduler.drawChance(0.4)) {
                scheduler.writeTrace("TRIGGER %s: %s", armedTriggers.remove(index), envelope);
                // The message is either still in transit, or its receiver has just begun to act on it.
                long delayNanos = scheduler.drawChance(0.5) ? 0 : scheduler.drawLogUniform(50_000, 5_000_000);
                injector.scheduleWhileActive(delayNanos, () -> injectTriggeredFault(envelope));
                return;
            }
        }
    }

    private void injectTriggeredFault(Envelope envelope) {

        SimulatedNode source = cluster.getNode(envelope.source());
        SimulatedNode destination = cluster.getNode(envelope.destination());
        switch (scheduler.getRandom().nextInt(6)) {
            case 0 -> injectRandomFault(source);
            case 1 -> injectRandomFault(destination);
            case 2 -> List.of(source, destination).forEach(this::injectRandomFault);
            case 3 -> injectLeaderFault();
            default -> injectPipelineFaults(source instanceof SimulatedChunkServer ? source : destination);
        }
    }

    /** A restarted server verifies its unsealed replicas within milliseconds, unless a stall lets requests arrive first. */
    private void injectVerificationFault(SimulatedNode server) {
        if (kinds.contains(FaultKind.DISK_STALL) && scheduler.drawChance(0.5)) {
            injector.injectFault(FaultKind.DISK_STALL, server, drawDuration());
        } else {
            injectRandomFault(server);
        }
        statistics.countEvent("faults during a verification");
    }

    private void injectLeaderFault() {
        cluster.findLeader().ifPresent(this::injectRandomFault);
    }

    /** Hits the writer and the members of a file's first open chunk, preferably one that involves {@code node}. */
    private void injectPipelineFaults(SimulatedNode node) {
        List<FileInode> openFiles = cluster.listFilesWithOpenChunks();
        List<FileInode> involvedFiles = openFiles.stream()
                .filter(file ->
                        cluster.getMembers(file.getOpenChunks().getFirst()).contains(node))
                .toList();
        if (openFiles.isEmpty()) {
            return;
        }
        FileInode file = scheduler.drawElement(involvedFiles.isEmpty() ? openFiles : involvedFiles);
        AddChunk chunk = file.getOpenChunks().getFirst();
        var targetNodes = new ArrayList<SimulatedNode>(cluster.getMembers(chunk));
        cluster.findLeaseHolder(file).ifPresent(targetNodes::add);
        targetNodes.stream().filter(_ -> scheduler.drawChance(0.75)).forEach(this::injectRandomFault);
    }

    private void injectRandomFault(SimulatedNode node) {
        List<FaultKind> applicableKinds =
                kinds.stream().filter(kind -> kind.isApplicableTo(node)).toList();
        if (!applicableKinds.isEmpty() && !(excludesClients && node instanceof SimulatedClient)) {
            injector.injectFault(scheduler.drawElement(applicableKinds), node, drawDuration());
        }
    }

    private Duration drawDuration() {
        return Duration.ofNanos(
                scheduler.drawChance(0.25)
                        ? scheduler.getRandom().nextLong(maxDurationNanos)
                        : scheduler.drawLogUniform(5_000_000, maxDurationNanos));
    }
}
