package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a leader does while restarted servers take long to verify their unsealed replicas. */
final class UnverifiedReplicaTest extends StorageFixture {
    private static final Duration DESTAGING_TIME = Duration.ofMinutes(3);

    private final SimulatedClient recorder = cluster.createClient();
    private final byte[] expectedBytes = cluster.generateBytes(1000);
    private boolean isVerificationBlocked = true;

    @Test
    void unverifiedReplicaOfSealedChunkIsNotReplaced() throws IOException {
        SimulatedClient.BlockingWriter writer = recorder.createFile(PATH);
        writer.writeAndFlush(expectedBytes);
        cluster.runFor(DESTAGING_TIME);
        SimulatedChunkServer server = cluster.getPipeline(PATH).getFirst();

        restartWithBlockedVerification(List.of(server));
        writer.closeFile();
        cluster.runFor(Duration.ofMinutes(1));

        StorageStatus status = getStatus().getStorage();
        assertThat(status.getIssuedCopyCount()).isZero();
        assertThat(status.getMissingChunkCount()).isZero();
        assertThat(status.getServersList())
                .filteredOn(ChunkServerStatus::getHasUnverifiedReplicas)
                .hasSize(1);
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
        isVerificationBlocked = false;
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        assertThat(listFirstChunkHolders()).contains(server);
    }

    @Test
    void recoveryWaitsForVerificationThroughRestartsAndElections() throws IOException {
        recorder.createFile(PATH).writeAndFlush(expectedBytes);
        cluster.runFor(DESTAGING_TIME);
        List<SimulatedChunkServer> members = cluster.getPipeline(PATH);
        recorder.cutPower();

        restartWithBlockedVerification(members);
        cluster.runFor(Duration.ofMinutes(1));
        cluster.crashLeader().startProcess();
        restartWithBlockedVerification(members.subList(0, 1));
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        assertThat(getStatus().getStorage().getIsViewComplete()).isTrue();
        isVerificationBlocked = false;
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    /** A lack of file descriptors postpones a verification. */
    private void restartWithBlockedVerification(List<SimulatedChunkServer> servers) {
        String prefix = "replicas/" + cluster.getFile(PATH).id() + "_0_";
        servers.forEach(SimulatedNode::cutPower);
        servers.stream()
                .flatMap(server -> server.getDisks().stream())
                .forEach(disk -> disk.setOpenFault(path -> isVerificationBlocked && path.startsWith(prefix)
                        ? new ResourceLimitException("too many open files")
                        : null));
        servers.forEach(SimulatedNode::startProcess);
    }
}
