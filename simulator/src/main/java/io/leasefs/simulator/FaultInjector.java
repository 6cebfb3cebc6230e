package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.Protocols;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedLogMember;
import io.leasefs.testkit.servers.SimulatedLogMember.StoredState;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies one fault to one node, within the {@link FaultBudget}, and ends it after a given time. */
final class FaultInjector {
    private record ArmedFault(FaultKind kind, int operationCount, Duration duration) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final FaultBudget budget;
    private final SimulatedOperator operator;
    private final RunStatistics statistics;
    private final JournalFaults journalFaults;
    private final Map<Integer, Runnable> pendingRepairs = new TreeMap<>();
    private final Map<SimulatedDisk, SimulatedDisk.Snapshot> diskSnapshots = new HashMap<>();
    private final Map<SimulatedLogMember, StoredState> logSnapshots = new HashMap<>();
    private final Map<SimulatedChunkServer, ArmedFault> armedFaults = new HashMap<>();
    private int faultCount;
    private boolean isActive = true;

    FaultInjector(SimulatedCluster cluster, FaultBudget budget, RunStatistics statistics) {
        this.cluster = cluster;
        this.budget = budget;
        this.statistics = statistics;
        scheduler = cluster.getScheduler();
        network = cluster.getNetwork();
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.listDevices().forEach(disk -> disk.observeOperations(_ -> countDiskOperation(server)));
        }
        operator = new SimulatedOperator(cluster);
        journalFaults = new JournalFaults(scheduler, budget, statistics, diskSnapshots);
    }

    /** Saves the state to which a later rollback returns {@code node}. */
    void takeSnapshot(SimulatedNode node) {
        if (node instanceof SimulatedChunkServer server) {
            server.listDevices().forEach(disk -> diskSnapshots.put(disk, disk.takeSnapshot()));
        } else if (node instanceof SimulatedMetadataServer server) {
            logSnapshots.put(server.getLogMember(), server.getLogMember().getStoredState());
        }
    }

    boolean isActive() {
        return isActive;
    }

    /** Runs {@code task} after {@code delayNanos}, unless the faults have ended by then. */
    void scheduleWhileActive(long delayNanos, Runnable task) {
        scheduler.schedule(delayNanos, () -> {
            if (isActive) {
                task.run();
            }
        });
    }

    void injectFault(FaultKind kind, SimulatedNode node, Duration duration) {
        scheduleRepair(startFault(kind, node, duration), duration);
        statistics.countEvent("fault " + kind);
    }

    /** Injects a fault into {@code server} after {@code operationCount} more changes to its disks, just before the next. */
    void injectAtDiskOperation(FaultKind kind, SimulatedChunkServer server, int operationCount, Duration duration) {
        armedFaults.put(server, new ArmedFault(kind, operationCount, duration));
    }

    void injectDiskRemoval(SimulatedChunkServer server, SimulatedDisk disk, Duration duration) {
        scheduleRepair(damageDisk(FaultKind.DISK_REMOVAL, server, disk), duration);
        statistics.countEvent("fault " + FaultKind.DISK_REMOVAL);
    }

    void injectDiskOutage(SimulatedChunkServer server, SimulatedDisk disk, Duration duration) {
        scheduleRepair(startDiskOutage(server, disk), duration);
        statistics.countEvent("fault " + FaultKind.DISK_OUTAGE);
    }

    /** Crashes the client that holds the lease of a file, if there is one, for up to 2 s. */
    void crashWriter(long fileId) {
        FileInode file = cluster.getCommittedState().getNamespace().findLiveFile(fileId);
        if (file != null) {
            cluster.findLeaseHolder(file)
                    .ifPresent(writer -> injectFault(
                            FaultKind.CRASH,
                            writer,
                            Duration.ofMillis(scheduler.getRandom().nextInt(5, 2_000))));
        }
    }

    /** Destroys a chunk server, if three others remain. */
    void destroyServer(SimulatedChunkServer server) {
        if (cluster.getChunkServers().size() > Protocols.REPLICA_COUNT && budget.tryDamageServer(server)) {
            server.destroyHost();
            statistics.countEvent("destroyed servers");
        }
    }

    /** Ends every fault, replaces failed disks and starts every node that is down. */
    void repairAll() {
        isActive = false;
        pendingRepairs.values().forEach(Runnable::run);
        cluster.getChunkServers().forEach(server -> server.listDevices().forEach(SimulatedDisk::clearTransientFaults));
        cluster.getNodes().forEach(SimulatedNode::startProcess);
    }

    private void countDiskOperation(SimulatedChunkServer server) {
        ArmedFault fault = isActive && server.isAlive() ? armedFaults.remove(server) : null;
        if (fault != null && fault.operationCount == 0) {
            injectFault(fault.kind, server, fault.duration);
        } else if (fault != null) {
            injectAtDiskOperation(fault.kind, server, fault.operationCount - 1, fault.duration);
        }
    }

    private void scheduleRepair(Runnable repair, Duration duration) {
        int faultNumber = faultCount++;
        pendingRepairs.put(faultNumber, repair);
        scheduleWhileActive(duration.toNanos(), () -> {
            pendingRepairs.remove(faultNumber);
            repair.run();
        });
    }

    /** Returns the action that ends the fault. */
    private Runnable startFault(FaultKind kind, SimulatedNode node, Duration duration) {
        return switch (kind) {
            case CRASH -> {
                node.crashProcess();
                yield node::startProcess;
            }
            case POWER_LOSS -> {
                node.cutPower();
                yield node::startProcess;
            }
            case CORRELATED_POWER_LOSS -> {
                for (SimulatedNode server : drawCorrelatedServers((SimulatedChunkServer) node)) {
                    injectFault(FaultKind.POWER_LOSS, server, drawFraction(duration));
                }
                yield () -> {};
            }
            case PAUSE -> {
                node.pauseProcess();
                yield node::resumeProcess;
            }
            case FLAPPING -> {
                long endNanos = scheduler.getNanoTime() + duration.toNanos();
                scheduleOutage(scheduler.drawChance(0.7) ? FaultKind.CRASH : FaultKind.PAUSE, node, 0, endNanos);
                yield () -> {};
            }
            case CLUSTER_FULL -> shrinkDisks();
            case REPAIR_CONTROL -> operator.restrictRepair(scheduler.drawChance(0.5));
            case PARTITION, ONE_WAY_PARTITION -> partitionNode(node, kind == FaultKind.PARTITION)::removePartition;
            case ZONE_PARTITION -> cluster.isolateDomain(((SimulatedChunkServer) node).getZone())::removePartition;
            case CONNECTION_RESET -> {
                drawPeers(node).forEach(peer -> network.resetConnections(node.getHost(), peer));
                yield () -> {};
            }
            case WALL_CLOCK_JUMP -> {
                node.getHost()
                        .shiftWallClock(Duration.ofSeconds(scheduler.getRandom().nextInt(-86_400, 86_400)));
                yield () -> {};
            }
            case MESSAGE_STALLS -> {
                network.setStalls(0.02, Duration.ofSeconds(2));
                yield () -> network.setStalls(0, Duration.ZERO);
            }
            case PAYLOAD_BIT_FLIPS -> {
                network.setBitFlipProbability(0.05);
                yield () -> network.setBitFlipProbability(0);
            }
            case DECOMMISSION -> operator.decommissionServer(node);
            case REBALANCE -> operator.startRebalancing();
            case DISK_OUTAGE -> {
                var server = (SimulatedChunkServer) node;
                if (scheduler.drawChance(0.5)) {
                    injectFault(FaultKind.CRASH, server, drawFraction(duration));
                }
                yield startDiskOutage(server, scheduler.drawElement(server.getDisks()));
            }
            case DISK_STALL, DISK_FULL -> degradeDisk(kind, (SimulatedChunkServer) node, duration);
            case FAILED_SYNC -> {
                var server = (SimulatedChunkServer) node;
                scheduler
                        .drawElement(server.getDisks())
                        .failNextSyncs(1 + scheduler.getRandom().nextInt(2));
                yield server::startProcess;
            }
            case JOURNAL_DEGRADATION -> journalFaults.degradeJournalDisk((SimulatedChunkServer) node, duration);
            case JOURNAL_LOSS -> journalFaults.loseJournal((SimulatedChunkServer) node);
            case BIT_ROT, DISK_FAILURE, DISK_REMOVAL, DISK_WIPE, DISK_ROLLBACK -> {
                var server = (SimulatedChunkServer) node;
                yield damageDisk(kind, server, scheduler.drawElement(server.getDisks()));
            }
            case ELECTION, LOG_ISOLATION, APPLY_STALL, PROPOSAL_LOSS, LOG_FULL, LOG_ROLLBACK ->
                startLogFault(kind, (SimulatedMetadataServer) node, duration);
        };
    }

    private void scheduleOutage(FaultKind kind, SimulatedNode node, long delayNanos, long endNanos) {
        if (scheduler.getNanoTime() + delayNanos < endNanos) {
            scheduleWhileActive(delayNanos, () -> {
                long outageNanos = scheduler.drawLogUniform(50_000_000, 3_000_000_000L);
                injectFault(kind, node, Duration.ofNanos(outageNanos));
                scheduleOutage(
                        kind, node, outageNanos + scheduler.drawLogUniform(50_000_000, 2_000_000_000L), endNanos);
            });
        }
    }

    private Runnable shrinkDisks() {
        long chunkSizeBytes = cluster.getOptions().metadataSettings().chunkSizeBytes();
        List<SimulatedDisk> disks = cluster.getChunkServers().stream()
                .flatMap(server -> server.getDisks().stream())
                .toList();
        disks.forEach(disk -> disk.limitFreeBytes(scheduler.getRandom().nextLong(16 * chunkSizeBytes)));
        return () -> disks.forEach(SimulatedDisk::resetCapacity);
    }

    private Runnable degradeDisk(FaultKind kind, SimulatedChunkServer server, Duration duration) {
        SimulatedDisk disk = scheduler.drawElement(server.getDisks());
        if (kind == FaultKind.DISK_STALL) {
            disk.stallFor(duration);
            return () -> {};
        }
        disk.setFull(true);
        return () -> disk.setFull(false);
    }

    private Runnable startDiskOutage(SimulatedChunkServer server, SimulatedDisk disk) {
        budget.recordDiskOutage(server);
        disk.setFailed(true);
        return () -> {
            disk.setFailed(false);
            if (scheduler.drawChance(0.3)) {
                server.crashProcess();
            }
            server.startProcess();
        };
    }

    private Runnable damageDisk(FaultKind kind, SimulatedChunkServer server, SimulatedDisk disk) {
        if (!budget.tryDamageServer(server)) {
            statistics.countEvent("faults refused by the budget");
            return () -> {};
        }
        if (budget.countDamagedServers() >= Protocols.REPLICA_COUNT) {
            statistics.countEvent("faults with three or more damaged servers");
        }
        switch (kind) {
            case DISK_REMOVAL -> disk.wipeDisk();

            case BIT_ROT -> flipReplicaBits(disk);
            case DISK_FAILURE -> disk.setFailed(true);
            case DISK_WIPE -> replaceDisks(server, scheduler.drawChance(0.7) ? server.getDisks() : List.of(disk));
            default -> rollBackDisks(server);
        }
        return () -> {
            // If the server was wiped and repaired meanwhile, its disk is only offline through a later fault.
            if (disk.needsReplacement() && budget.isCharged(server)) {
                replaceDisks(server, List.of(disk));
            }
            // A snapshot may be of a blank journal disk, which counts as unmounted until an operator formats it.
            if (kind == FaultKind.DISK_ROLLBACK) {
                server.formatJournalDisk();
            }
            server.startProcess();
        };
    }

    private void flipReplicaBits(SimulatedDisk disk) {
        double probability = scheduler.getRandom().nextDouble();
        disk.listFileSizes().forEach((path, size) -> {
            if (SimulatedChunkServer.isReplicaStorage(path) && size > 0 && scheduler.drawChance(probability)) {
                disk.flipBit(path, scheduler.getRandom().nextInt(size));
            }
        });
    }

    private void replaceDisks(SimulatedChunkServer server, List<SimulatedDisk> disks) {
        // A disk that was shrunk while it was blank has no room for its format.
        server.getDisks().forEach(SimulatedDisk::resetCapacity);
        server.replaceDisks(disks);
        takeSnapshot(server);
    }

    private void rollBackDisks(SimulatedChunkServer server) {
        server.crashProcess();
        for (SimulatedDisk disk : scheduler.drawChance(0.5) ? server.getDisks() : server.listDevices()) {
            SimulatedDisk.Snapshot snapshot = diskSnapshots.get(disk);
            if (snapshot != null) {
                disk.restoreSnapshot(snapshot);
            }
        }
    }

    private Runnable startLogFault(FaultKind kind, SimulatedMetadataServer server, Duration duration) {
        SimulatedLogMember member = server.getLogMember();
        return switch (kind) {
            case LOG_ISOLATION -> {
                member.isolateFromMembers(duration);
                yield member::reconnectToMembers;
            }
            case APPLY_STALL -> {
                member.setApplyStalled(true);
                yield () -> member.setApplyStalled(false);
            }
            case PROPOSAL_LOSS -> {
                cluster.getLogGroup().setProposalLossProbability(0.3);
                yield () -> cluster.getLogGroup().setProposalLossProbability(0);
            }
            case LOG_FULL -> {
                member.setFull(true);
                yield () -> member.setFull(false);
            }
            case LOG_ROLLBACK -> {
                if (budget.canRollBackLog(member)) {
                    server.crashProcess();
                    StoredState oldState = logSnapshots.getOrDefault(member, StoredState.EMPTY);
                    member.restoreStoredState(scheduler.drawChance(0.5) ? oldState : StoredState.EMPTY);
                }
                yield server::startProcess;
            }
            default -> {
                cluster.getLogGroup()
                        .electMember(scheduler.drawElement(cluster.getLogGroup().getMembers()));
                yield () -> {};
            }
        };
    }

    private SimulatedNetwork.Partition partitionNode(SimulatedNode node, boolean isTwoWay) {
        List<SimulatedHost> peers = drawPeers(node);
        var side = new ArrayList<>(List.of(node.getHost()));
        if (scheduler.drawChance(0.3)) {
            network.getHosts().stream().filter(host -> !peers.contains(host)).forEach(side::add);
        }
        if (isTwoWay) {
            return network.partitionHosts(side, peers);
        }
        return scheduler.drawChance(0.5) ? network.partitionOneWay(side, peers) : network.partitionOneWay(peers, side);
    }

    /** Draws all other hosts, all metadata servers, or a random subset. */
    private List<SimulatedHost> drawPeers(SimulatedNode node) {
        int mode = scheduler.getRandom().nextInt(4);
        return cluster.getNodes().stream()
                .filter(peer -> !peer.equals(node))
                .filter(peer ->
                        mode == 0 || (mode == 1 ? peer instanceof SimulatedMetadataServer : scheduler.drawChance(0.4)))
                .map(SimulatedNode::getHost)
                .toList();
    }

    private List<? extends SimulatedNode> drawCorrelatedServers(SimulatedChunkServer server) {
        return switch (scheduler.getRandom().nextInt(4)) {
            case 0 -> cluster.getMetadataServers();
            case 1 -> cluster.getChunkServers();
            case 2 -> cluster.getServers();
            default ->
                cluster.listServersInDomain(scheduler.drawChance(0.5) ? server.getZone() : server.getFailureDomain());
        };
    }

    private Duration drawFraction(Duration duration) {
        return Duration.ofNanos(scheduler.getRandom().nextLong(duration.toNanos() + 1));
    }
}
