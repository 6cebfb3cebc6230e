package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairTest extends StorageFixture {
    private static final Duration PROMPT_TIMEOUT = Duration.ofSeconds(5);

    @Test
    void replacesReplicasOfDeadServersAndRemovesSurplusWhenTheyReturn() throws IOException {
        byte[] expectedBytes = writeFile(PATH, 1 << 20);
        List<SimulatedChunkServer> lostServers = listFirstChunkHolders().subList(0, 2);

        FileInode file = cluster.getFile(PATH);
        long lastReplicaCount = IntStream.range(0, file.extents().getCount())
                .filter(index -> cluster.listSealedReplicaHolders(new ChunkId(file.id(), index))
                        .containsAll(lostServers))
                .count();

        lostServers.forEach(SimulatedNode::crashProcess);
        cluster.runFor(deadServerTimeout.minusSeconds(2));
        assertThat(getStatus().getStorage().getIssuedCopyCount()).isEqualTo(lastReplicaCount);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH), PROMPT_TIMEOUT);

        lostServers.forEach(SimulatedNode::startProcess);
        cluster.runFor(PROMPT_TIMEOUT);
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(getStatus().getStorage().getIssuedDeleteCount()).isPositive();
        assertThat(getStatus().getAlertsList()).isEmpty();
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    /** The only target must receive 32 MiB. The times are simulated. */
    @ParameterizedTest
    @CsvSource({"16, 1900, 2500", "1024, 0, 300"})
    void repairRunsAtTheConfiguredCopyRate(long mebibytesPerSecond, long minMillis, long maxMillis) throws IOException {
        ChunkServerSettings defaults = ChunkServerSettings.DEFAULT;
        var settings = new ChunkServerSettings(
                defaults.scrubPeriod(),
                defaults.scrubBytesPerSecond(),
                mebibytesPerSecond << 20,
                defaults.writeBufferBytes(),
                defaults.sliceReplicaCount());
        var metadataSettings = new MetadataSettings(4 << 20, deadServerTimeout, deadServerTimeout, deadServerTimeout);
        var smallCluster = SimulatedCluster.startCluster(
                1, ClusterOptions.DEFAULT.withServerCounts(1, 3).withSettings(metadataSettings, settings));
        smallCluster.createClient().writeFile(PATH, smallCluster.generateBytes(32 << 20));
        smallCluster.runFor(PROMPT_TIMEOUT);
        var firstCopyNanos = new AtomicLong();
        smallCluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReportCommand command && command.getCopiesCount() > 0) {
                firstCopyNanos.compareAndSet(0, smallCluster.getScheduler().getNanoTime());
            }
        });
        SimulatedChunkServer server = smallCluster.getChunkServers().getFirst();

        server.replaceDisks(server.getDisks());
        server.startProcess();
        smallCluster.waitUntil(() -> smallCluster.isFullyReplicated(PATH));

        assertThat((smallCluster.getScheduler().getNanoTime() - firstCopyNanos.get()) / 1_000_000)
                .isBetween(minMillis, maxMillis);
    }

    @Test
    void repairsWipedServerWithoutWaitingForTimeout() throws IOException {
        writeFile(PATH, 1 << 20);
        SimulatedChunkServer server = listFirstChunkHolders().getFirst();

        server.replaceDisks(server.getDisks());
        server.startProcess();

        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH), PROMPT_TIMEOUT);
        assertThat(getStatus().getStorage().getServersCount()).isEqualTo(6);
    }

    @Test
    void delaysRepairAfterManyServersDisconnectUntilOperatorDeclaresThemDead() throws IOException {
        writeFile(PATH, 1000);
        List<SimulatedChunkServer> holders = listFirstChunkHolders();
        holders.getFirst().crashProcess();
        cluster.getChunkServers().stream()
                .filter(server -> !holders.contains(server))
                .limit(2)
                .forEach(SimulatedNode::crashProcess);

        cluster.runFor(deadServerTimeout.multipliedBy(2));
        assertThat(getAlert("partition_suspected").getRemedy()).contains("leasefs admin declare-dead");
        assertThat(getStatus().getStorage().getIssuedCopyCount()).isZero();

        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH), PROMPT_TIMEOUT);
    }

    @Test
    void newLeaderDeletesNothingUntilItsViewIsComplete() throws IOException {
        writeFile(PATH, 1 << 20);
        SimulatedChunkServer lateServer = cluster.getChunkServers().getFirst();
        lateServer.pauseProcess();
        cluster.crashLeader();

        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(getAlert("view_incomplete").getCause()).contains(lateServer.toString());
        assertThat(countReplicas()).isEqualTo(16 * 3);

        lateServer.resumeProcess();
        cluster.waitUntil(() -> countReplicas() == 0, PROMPT_TIMEOUT);
    }

    @Test
    void delayedSurplusDeleteLeavesThreeReplicas() throws IOException {
        writeFile(PATH, 1000);
        SimulatedChunkServer server = listFirstChunkHolders().getFirst();
        server.crashProcess();
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        MessageRule rule = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(ReportCommand.class, command -> command.getDeletesCount() > 0));

        server.startProcess();
        cluster.waitUntil(() -> rule.getMatchCount() > 0);
        cluster.runFor(Duration.ofSeconds(8));
        rule.removeRule();
        cluster.runFor(PROMPT_TIMEOUT);

        assertThat(listFirstChunkHolders()).hasSize(3);
        assertThat(getStatus().getStorage().getIssuedCopyCount()).isOne();
    }
}
