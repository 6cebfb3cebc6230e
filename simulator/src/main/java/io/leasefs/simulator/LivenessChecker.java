package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Checks that nothing stays stuck, lost or leaked once the faults have ended and every surviving server is back. */
final class LivenessChecker {
    private static final String NAME = "liveness";
    private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(150);
    private static final Duration OPERATOR_DELAY = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private static final int FINAL_FILE_BYTES = 1000;

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final ReplicaInspector inspector;
    private final ZoneChecker zoneChecker;
    private final SimulatedClient client;

    LivenessChecker(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
        inspector = new ReplicaInspector(cluster, workload.getFiles()::recordBytes);
        zoneChecker = new ZoneChecker(cluster);
        client = cluster.createClient(config -> config.withOperationTimeout(SERVICE_TIMEOUT));
    }

    void checkRecovery(InterruptedWriteOperator operator) {
        operator.startPolling(client);
        cluster.getChunkServers().stream()
                .filter(SimulatedNode::isDestroyed)
                .forEach(server -> scheduleRemoval(server, OPERATOR_DELAY));
        checkService();
        if (cluster.getScheduler().drawChance(0.5)) {
            checkIdleFilesReadable();
        }
        workload.stopActors();
        waitUntilAbsent(NAME, () -> workload.findBusyActor().map(actor -> actor + " is still busy"));
        waitUntilAbsent(
                NAME,
                () -> cluster.listFiles().stream()
                        .filter(FileInode::isOpen)
                        .findFirst()
                        .map(file -> "file " + file.id()
                                + (file.isRecovering() ? " is still in recovery" : " is still open")));
        checkNewRecording();
        if (cluster.getScheduler().drawChance(0.25)) {
            cluster.getServers().forEach(SimulatedNode::cutPower);
            cluster.getServers().forEach(SimulatedNode::startProcess);
            checkService();
        }
        checkFileContents();
        waitUntilAbsent(
                NAME,
                () -> Optional.of("rebalancing has not ended")
                        .filter(_ ->
                                cluster.getCommittedState().getMaintenance().getRebalanceBytesPerSecond() != 0));
        waitUntilAbsent("replication", inspector::findDeviation);
        waitUntilAbsent(
                ZoneChecker.SPREAD_CHECK, () -> zoneChecker.findChunkInOneZone().or(inspector::findDeviation));
        cluster.checkMembersAgree();
        workload.getNamespaceChecker().checkLateEffects();
        checkBuffersReleased();
    }

    private void checkService() {
        try {
            client.getStatus("/");
        } catch (LeaseFsException error) {
            throw new InvariantViolation("P6-failover-time", "no leader serves: " + error.getMessage());
        }
    }

    /** A recovery may wait for a destroyed server until an operator removes it. Most runs end before that. */
    private void scheduleRemoval(SimulatedChunkServer server, Duration delay) {
        cluster.getScheduler().schedule(delay.toNanos(), () -> {
            String name = server.getHost().getName();
            if (cluster.getCommittedState().getChunkServers().findServerByName(name) != null) {
                client.getAsyncClient()
                        .runAdminCommand(AdminRequest.newBuilder()
                                .setRemoveServerName(name)
                                .build());
                scheduleRemoval(server, POLL_INTERVAL);
            }
        });
    }

    /** A writer that makes no further call must still seal its broken chunks, or readers wait for them forever. */
    private void checkIdleFilesReadable() {
        workload.suspendActors();
        for (String path :
                List.copyOf(workload.getModel().getPaths().getDescendants("/").keySet())) {
            if (workload.isFileOpen(path)) {
                try {
                    client.getStatus(path);
                } catch (LeaseFsException error) {
                    checkInvariant(
                            error instanceof NotFoundException,
                            NAME,
                            "an idle file is unreadable: %s",
                            error.getMessage());
                }
            }
        }
    }

    private void checkNewRecording() {
        String path = "/final";
        var create = CreateFile.newBuilder().setPath(path).setCreateParents(true);
        workload.getNamespaceChecker()
                .beginEdit(
                        requireNonNull(client.getHost().getProcess()),
                        EditRequest.newBuilder().setCreate(create).build());
        try {
            SimulatedClient.BlockingWriter writer = client.createFile(path);
            FileModel.Segment segment =
                    workload.getFiles().getFile(cluster.getFile(path).id()).getSegmentAt(0);
            segment.flushPoints.add(FINAL_FILE_BYTES);
            writer.writeBytes(segment.generateBytes(0, FINAL_FILE_BYTES));
            Optional<String> zone = zoneChecker.drawDispensableZone();
            if (zone.isPresent()) {
                workload.getFiles().recordAcknowledgement(segment, writer.flushBytes());
                segment.flushPoints.add(2 * FINAL_FILE_BYTES);
                zoneChecker.checkFlushWithoutZone(zone.get(), () -> {
                    ByteBuffer bytes = ByteBuffer.wrap(segment.generateBytes(FINAL_FILE_BYTES, FINAL_FILE_BYTES));
                    writer.getAsyncWriter().write(bytes);
                    return writer.getAsyncWriter().flush();
                });
            }
            workload.getFiles().recordAcknowledgement(segment, writer.closeFile());
        } catch (LeaseFsException error) {
            throw new InvariantViolation(NAME, "a new recording failed: " + error.getMessage());
        }
    }

    private void checkFileContents() {
        new TreeMap<>(workload.getModel().getPaths().getDescendants("/")).forEach((path, fileId) -> {
            if (fileId != PathModel.DIRECTORY) {
                long startNanos = cluster.getScheduler().getNanoTime();
                try {
                    byte[] bytes = client.readFile(path);
                    workload.getFiles().recordLength(fileId, startNanos, bytes.length);
                    workload.getFiles().recordBytes(fileId, 0, bytes);
                } catch (LeaseFsException error) {
                    throw new InvariantViolation(
                            DurabilityChecker.NAME, "file " + fileId + " is unreadable: " + error.getMessage());
                }
            }
        });
    }

    private void checkBuffersReleased() {
        for (SimulatedClient node : cluster.getClients()) {
            var closeResult = node.getAsyncClient().close();
            cluster.waitUntil(closeResult::isDone);
        }
        waitUntilAbsent(
                "no-buffer-leak",
                () -> cluster.getNodes().stream()
                        .filter(node -> countLiveBuffers(node) > 0)
                        .findFirst()
                        .map(node -> node + " holds " + countLiveBuffers(node) + " buffers"));
        for (SimulatedClient node : cluster.getClients()) {
            long byteCount = node.getAsyncClient().getBufferedBytes();
            checkInvariant(byteCount == 0, "no-buffer-leak", "%s accounts for %d buffered bytes", node, byteCount);
        }
    }

    private static int countLiveBuffers(SimulatedNode node) {
        SimulatedProcess process = node.getHost().getProcess();
        return process == null ? 0 : process.getAllocator().getLiveBufferCount();
    }

    /** A server that has exited, because a fault kept it from starting, is started again as a supervisor would. */
    private void waitUntilAbsent(String invariantName, Supplier<Optional<String>> problemFinder) {
        long deadlineNanos = cluster.getScheduler().getNanoTime() + CONVERGENCE_TIMEOUT.toNanos();
        for (Optional<String> problem = problemFinder.get(); problem.isPresent(); problem = problemFinder.get()) {
            checkInvariant(cluster.getScheduler().getNanoTime() < deadlineNanos, invariantName, "%s", problem.get());
            cluster.getServers().forEach(SimulatedNode::startProcess);
            cluster.runFor(POLL_INTERVAL);
        }
    }
}
