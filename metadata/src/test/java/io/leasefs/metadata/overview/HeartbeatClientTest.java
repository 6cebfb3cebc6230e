package io.leasefs.metadata.overview;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.NodeHeartbeat;
import io.leasefs.protocol.wire.NodeStatus;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatClientTest {
    private static final ByteString SECRET = ByteString.copyFromUtf8("secret");

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedHost chunkServer = network.addHost("chunk-1");
    private final List<SimulatedHost> members = Stream.of("metadata-1", "metadata-2", "metadata-3")
            .map(network::addHost)
            .toList();
    private final List<String> addresses =
            members.stream().map(SimulatedHost::getAddress).toList();
    private final List<NodeRegistry> registries =
            members.stream().map(this::startRegistry).toList();

    /** A partition also loses the requests that a paused member would still find in its socket. */
    @ParameterizedTest
    @CsvSource({"8, false", "8, true", "100, false", "100, true"})
    void withdrawalReachesMemberAfterLongOutage(int intervalCount, boolean isPartitioned) {
        startChunkServer(Duration.ofDays(20));
        scheduler.runFor(NodeRegistry.CERTIFICATE_INTERVAL);
        assertThat(countWarnings()).containsExactly(1, 1, 1);

        if (isPartitioned) {
            network.isolateHost(members.getFirst());
        } else {
            members.getFirst().pauseProcess();
        }
        chunkServer.crashProcess();
        startChunkServer(Duration.ofDays(100));
        scheduler.runFor(NodeRegistry.CERTIFICATE_INTERVAL.multipliedBy(intervalCount));
        assertThat(countWarnings()).containsExactly(1, 0, 0);
        members.getFirst().resumeProcess();
        network.removePartitions();
        scheduler.runFor(NodeRegistry.CERTIFICATE_INTERVAL.multipliedBy(3));

        assertThat(countWarnings()).containsExactly(0, 0, 0);
    }

    private NodeRegistry startRegistry(SimulatedHost host) {
        SimulatedProcess process = host.startProcess();
        var registry = new NodeRegistry(process.createLoop());
        registry.startListening(
                process,
                SECRET,
                () -> Membership.newBuilder().addAllAddresses(addresses).build());
        return registry;
    }

    private void startChunkServer(Duration certificateValidity) {
        SimulatedProcess process = chunkServer.startProcess();
        EventLoop loop = process.createLoop();
        NodeHeartbeat heartbeat = NodeHeartbeat.newBuilder()
                .setSecret(SECRET)
                .setNode(NodeStatus.newBuilder()
                        .setName(chunkServer.getName())
                        .setCertificateExpiryMillis(loop.getWallClockMillis() + certificateValidity.toMillis()))
                .build();
        loop.execute(new HeartbeatClient(loop, process, addresses, List::of, heartbeat)::runRound);
    }

    private List<Integer> countWarnings() {
        return registries.stream()
                .map(registry -> {
                    var status = ClusterStatus.newBuilder();
                    registry.describeNodes(status);
                    return status.getNodesCount();
                })
                .toList();
    }
}
