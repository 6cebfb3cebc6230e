package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Host names that resolve to another server of the cluster for a while. */
class MovedAddressTest extends SimulatedClientFixture {
    MovedAddressTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 6));
    }

    @Test
    void writerContinuesOnceNamesOfChunkServersResolveCorrectly() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        List<SimulatedHost> hosts = restartChunkServersOnExchangedAddresses();
        writeNext(writer, 1000);
        CompletableFuture<Long> flush = writer.flush();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(flush).isNotDone();

        hosts.forEach(host -> cluster.getNetwork().redirectAddress(host, host));
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(flush).isCompletedWithValue(2000L);
    }

    @Test
    void readerContinuesOnceNamesOfChunkServersResolveCorrectly() throws IOException {
        cluster.waitForResult(startRecording(writerClient, PATH).close());
        cluster.runFor(Duration.ofSeconds(5));
        SimulatedHost otherHost = cluster.getChunkServers().stream()
                .filter(server -> !cluster.listSealedReplicaHolders(
                                new ChunkId(cluster.getFile(PATH).id(), 0))
                        .contains(server))
                .findFirst()
                .orElseThrow()
                .getHost();
        List<SimulatedHost> hosts = listHosts(cluster.getChunkServers());
        hosts.forEach(host -> cluster.getNetwork().redirectAddress(host, otherHost));
        cluster.getScheduler()
                .schedule(
                        Duration.ofSeconds(20).toNanos(),
                        () -> hosts.forEach(host -> cluster.getNetwork().redirectAddress(host, host)));

        assertContent(PATH, 1000);
    }

    @Test
    void chunkServerReportsOnceToMetadataServerWithTwoNames() {
        List<SimulatedHost> hosts = listHosts(cluster.getMetadataServers());
        SimulatedHost serverHost = cluster.getChunkServers().getFirst().getHost();
        cluster.getNetwork().redirectAddress(hosts.getLast(), hosts.getFirst());
        cluster.getNetwork().resetConnections(serverHost, hosts.getLast());
        cluster.runFor(Duration.ofSeconds(5));
        var reportReceivers = new ArrayList<SimulatedHost>();
        cluster.getNetwork().observeSends(envelope -> {
            if (Envelope.matchMessage(ReportMessage.class, ReportMessage::hasSlice)
                    .test(envelope)) {
                reportReceivers.add(envelope.destination());
            }
        });

        cluster.runFor(Duration.ofSeconds(60));
        assertThat(reportReceivers).isEmpty();

        cluster.getNetwork().redirectAddress(hosts.getLast(), hosts.getLast());
        cluster.runFor(Duration.ofSeconds(35));
        assertThat(reportReceivers).containsExactly(hosts.getLast());
    }

    private List<SimulatedHost> restartChunkServersOnExchangedAddresses() {
        List<SimulatedHost> hosts = listHosts(cluster.getChunkServers());
        cluster.getChunkServers().forEach(SimulatedNode::crashProcess);
        for (int index = 0; index < hosts.size(); index++) {
            cluster.getNetwork().redirectAddress(hosts.get(index), hosts.get((index + 1) % hosts.size()));
        }
        cluster.getChunkServers().forEach(SimulatedNode::startProcess);
        return hosts;
    }

    private static List<SimulatedHost> listHosts(List<? extends SimulatedNode> nodes) {
        return nodes.stream().map(SimulatedNode::getHost).toList();
    }
}
