package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A cluster whose metadata is restored one to three times, from backups in any order, while its writers run and the faults of a
 * {@link FaultSchedule} continue. A restore may interrupt the salvage of the one before it.
 */
final class RestoreRun {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration OPERATOR_DELAY = Duration.ofSeconds(20);
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(5);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RunStatistics statistics;
    private final FaultBudget budget;
    private final FaultSchedule faults;
    private final SalvageChecker checker;
    private final List<ByteString> backups = new ArrayList<>();

    /** The servers of {@code cluster} must not have started. */
    RestoreRun(SimulatedCluster cluster, RunStatistics statistics) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.statistics = statistics;
        budget = new FaultBudget(cluster);
        // Repair does not replace the replicas of a lost log.
        budget.disableRefunds();
        faults = new FaultSchedule(cluster, budget, statistics);
        checker = new SalvageChecker(cluster);
    }

    void runRestores() {
        scheduler.writeTrace("SCENARIO restores");
        cluster.startServers();
        new RestoreWorkload(cluster, checker).startWriters();
        SimulatedClient operatorClient =
                cluster.createClient(config -> config.withOperationTimeout(Duration.ofSeconds(1)));
        faults.startFaults();
        try {
            for (int count = scheduler.getRandom().nextInt(1, 4); count > 0; count--) {
                takeBackups();
                cluster.restoreBackup(scheduler.drawElement(backups));
                faults.takeLogSnapshots();
                statistics.countEvent("restores");
            }
            // No backup is restored after this, so the command is harmless whenever the leader accepts it.
            for (int count = scheduler.getRandom().nextInt(40); count > 0; count--) {
                if (operatorClient.isAlive()) {
                    var _ = operatorClient
                            .getAsyncClient()
                            .runAdminCommand(createDeletion().build());
                }
                cluster.runFor(POLL_INTERVAL);
            }
            scheduler.writeTrace("FAULTS END");
            faults.endFaults();
            cluster.getClients().forEach(SimulatedNode::crashProcess);
            checkOutcome(cluster.createClient());
        } catch (IOException error) {
            throw new InvariantViolation("availability", "a call after a restore failed: " + error.getMessage());
        }
    }

    private void takeBackups() throws IOException {
        for (int count = scheduler.getRandom().nextInt(1, 4); count > 0; count--) {
            runForRandomTime();
            if (!cluster.getCommittedState().getMaintenance().getNeedsGeneration()) {
                scheduler.writeTrace("BACKUP %d", backups.size());
                backups.add(cluster.takeBackup());
            }
        }
        runForRandomTime();
    }

    private void runForRandomTime() {
        cluster.runFor(Duration.ofMillis(scheduler.getRandom().nextInt(1, 6000)));
    }

    private void checkOutcome(SimulatedClient client) throws LeaseFsException {
        waitUntilAbsent(client, () -> findPendingWork(client));
        for (FileInode file : cluster.listFiles()) {
            if (checker.wasDeleted(file.id())) {
                cluster.waitForResult(client.getAsyncClient().deletePathPermanently(getPath(file), false));
            }
        }
        var inspector = new ReplicaInspector(cluster, (_, _, _) -> {});
        waitUntilAbsent(client, () -> {
            // The trash has the unpublished files of ended sessions.
            tryRunCommand(client, AdminRequest.newBuilder().setResumeExpiry(Empty.getDefaultInstance()));
            tryRunCommand(client, createDeletion());
            return findPendingWork(client).or(inspector::findDeviation);
        });
        for (FileInode file : cluster.listFiles()) {
            String path = getPath(file);
            checker.checkFile(file, path, ByteString.copyFrom(client.readFile(path)));
        }
        checker.checkAcknowledgedBytes();
        cluster.checkMembersAgree();
    }

    private Optional<String> findPendingWork(SimulatedClient client) {
        try {
            StorageStatus storage = cluster.waitForResult(
                            client.getAsyncClient().getClusterStatus())
                    .getStorage();
            if (storage.hasSalvage()) {
                return Optional.of(
                        "a salvage is pending. " + storage.getSalvage().getCause());
            }
            return Optional.of("the view is incomplete, or a file is open")
                    .filter(_ -> !storage.getIsViewComplete()
                            || cluster.listFiles().stream().anyMatch(FileInode::isOpen));
        } catch (LeaseFsException error) {
            return Optional.of(String.valueOf(error.getMessage()));
        }
    }

    private void waitUntilAbsent(SimulatedClient client, Supplier<Optional<String>> problemFinder) {
        long startNanos = scheduler.getNanoTime();
        for (Optional<String> problem = problemFinder.get(); problem.isPresent(); problem = problemFinder.get()) {
            long elapsedNanos = scheduler.getNanoTime() - startNanos;
            checkInvariant(
                    elapsedNanos < CONVERGENCE_TIMEOUT.toNanos(), "liveness", "after a restore: %s", problem.get());
            cluster.getServers().forEach(SimulatedNode::startProcess);
            if (elapsedNanos >= OPERATOR_DELAY.toNanos()) {
                makeDecisions(client);
            }
            cluster.runFor(POLL_INTERVAL);
        }
    }

    /** The leader refuses each decision that it does not wait for. The checker still requires every acknowledged byte. */
    private void makeDecisions(SimulatedClient client) {
        tryRunCommand(client, AdminRequest.newBuilder().setAcceptMetadataLoss(Empty.getDefaultInstance()));
        List<SimulatedChunkServer> destroyedServers = cluster.getChunkServers().stream()
                .filter(server -> server.isDestroyed()
                        && cluster.getCommittedState()
                                        .getChunkServers()
                                        .findServerByName(server.getHost().getName())
                                != null)
                .toList();
        destroyedServers.forEach(server -> tryRunCommand(
                client,
                AdminRequest.newBuilder().setRemoveServerName(server.getHost().getName())));
        for (FileInode file :
                ImmutableList.copyOf(cluster.getCommittedState().getNamespace().iterateFiles())) {
            if (destroyedServers.isEmpty()
                    && file.isSalvaging()
                    && tryRunCommand(client, AdminRequest.newBuilder().setAcceptDataLossFileId(file.id()))) {
                statistics.countEvent(
                        checker.wasDeleted(file.id())
                                ? "accepted losses of deleted files"
                                : "accepted losses of other files");
            }
        }
    }

    private boolean tryRunCommand(SimulatedClient client, AdminRequest.Builder command) {
        CompletableFuture<?> call = client.getAsyncClient().runAdminCommand(command.build());
        scheduler.runUntil(call::isDone, Duration.ofSeconds(2));
        return !call.cancel(false) && !call.isCompletedExceptionally();
    }

    private String getPath(FileInode file) {
        return cluster.getCommittedState().getNamespace().describeInode(file);
    }

    private static AdminRequest.Builder createDeletion() {
        return AdminRequest.newBuilder().setDeleteUnknownReplicas(Empty.getDefaultInstance());
    }
}
