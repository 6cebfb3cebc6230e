package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.simulator.ReplicaInspector;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedLogMember;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The checks that end every scenario: flushed bytes read back exactly, no reader saw bytes that vanished or changed, no
 * file had two writers, and nothing stays stuck once the faults end.
 */
final class GuaranteeChecker {
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final SimulatedCluster cluster;
    private final Map<Long, Recording> recordingsByFileId = new LinkedHashMap<>();
    private final Map<Long, Long> heldEpochsByFileId = new HashMap<>();

    GuaranteeChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.observeEdits(this::checkSingleWriter);
    }

    void addRecording(Recording recording) {
        recordingsByFileId.put(recording.getFileId(), recording);
    }

    void checkGuarantees() throws IOException {
        endFaults();
        for (Recording recording : recordingsByFileId.values()) {
            if (recording.getClient().isAlive()) {
                cluster.waitUntil(recording.startClose()::isDone, CONVERGENCE_TIMEOUT);
            }
        }
        cluster.waitUntil(
                () -> cluster.getCommittedState().getOpenFiles().getOpenFileCount() == 0, CONVERGENCE_TIMEOUT);

        SimulatedClient client = cluster.createClient();
        for (FileInode file : cluster.listFiles()) {
            String path = cluster.getCommittedState().getNamespace().describeInode(file);
            recordingsByFileId.get(file.id()).checkContent(client.readFile(path));
        }
        checkReplicas();

        cluster.checkMembersAgree();
    }

    /** A grant must follow the close or recovery of the previous lease, unless it is the result of a retry. */
    private void checkSingleWriter(Edit edit, MetadataResponse response) {
        if (response.getEditResult().hasLease()) {
            FileLease lease = response.getEditResult().getLease().getLease();
            assertThat(heldEpochsByFileId.computeIfAbsent(lease.getFileId(), _ -> lease.getEpoch()))
                    .as("the lease epoch of file %d", lease.getFileId())
                    .isEqualTo(lease.getEpoch());
        } else if (edit.hasFinishRecovery() && !response.hasFailure()) {
            heldEpochsByFileId.remove(edit.getFinishRecovery().getFileId());
        } else if (edit.getClientEdit().hasClose() && !response.hasFailure()) {
            heldEpochsByFileId.remove(edit.getClientEdit().getClose().getLease().getFileId());
        }
    }

    private void endFaults() {
        cluster.getNetwork().removeRules();
        cluster.removePartitions();
        cluster.getNodes().forEach(SimulatedNode::resumeProcess);
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.getDisks().forEach(SimulatedDisk::clearTransientFaults);
        }
        for (SimulatedLogMember member : cluster.getLogGroup().getMembers()) {
            member.reconnectToMembers();
            member.setApplyStalled(false);
            member.setFull(false);
        }
        cluster.getServers().forEach(SimulatedNode::startProcess);
    }

    /** Waits for three intact replicas of every chunk and no other replica, and compares the bytes of each. */
    private void checkReplicas() {
        var inspector = new ReplicaInspector(
                cluster,
                (fileId, offset, bytes) -> recordingsByFileId.get(fileId).checkBytes(offset, bytes));
        long deadlineNanos = cluster.getScheduler().getNanoTime() + CONVERGENCE_TIMEOUT.toNanos();
        for (Optional<String> deviation = inspector.findDeviation();
                deviation.isPresent();
                deviation = inspector.findDeviation()) {
            assertThat(cluster.getScheduler().getNanoTime()).as(deviation.get()).isLessThan(deadlineNanos);
            cluster.runFor(POLL_INTERVAL);
        }
    }
}
