package io.leasefs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One of three metadata servers needs a second to answer, as at another site. */
final class DistantMemberTest {
    private static final Duration DISTANT_DELAY = Duration.ofSeconds(1);

    private final EventLoopPool loopPool = new EventLoopPool("members", 1);
    private final List<SocketNetwork> networks = new ArrayList<>();
    private final List<PortRange> ports =
            List.of(PortRange.reservePorts(1), PortRange.reservePorts(1), PortRange.reservePorts(1));
    private final List<String> addresses =
            ports.stream().map(PortRange::getBaseAddress).toList();
    private final ClientConfig config = ClientConfig.create("distant-member", addresses);

    DistantMemberTest() throws IOException {}

    @AfterEach
    void stopMembers() throws IOException {
        networks.forEach(SocketNetwork::close);
        loopPool.close();
        for (PortRange port : ports) {
            port.close();
        }
    }

    @Test
    void statusHasTheAnswerOfADistantFollower() throws IOException {
        startMembers(addresses.getFirst());

        try (var connection = new AdminConnection(config)) {
            assertThat(connection.fetchGroupStatus().getStatuses()).hasSize(3);
        }
    }

    @Test
    void findsADistantLeader() throws IOException {
        startMembers(addresses.getLast());

        try (var connection = new AdminConnection(config)) {
            assertThat(connection.waitForLeaderAddress()).isEqualTo(addresses.getLast());
        }
    }

    private void startMembers(String leaderAddress) throws IOException {
        for (String address : addresses) {
            MetadataServerStatus.Builder server = MetadataServerStatus.newBuilder()
                    .setAddress(address)
                    .addAllMemberAddresses(addresses)
                    .setIsLeader(address.equals(leaderAddress));
            startMember(
                    address,
                    MetadataResponse.newBuilder()
                            .setClusterStatus(ClusterStatus.newBuilder().setServer(server))
                            .build(),
                    address.equals(addresses.getLast()) ? DISTANT_DELAY : Duration.ZERO);
        }
    }

    private void startMember(String address, MetadataResponse response, Duration delay) throws IOException {
        EventLoop loop = loopPool.getLoops().getFirst();
        SocketNetwork network = config.createNetwork();
        networks.add(network);
        network.listen(Protocols.METADATA, () -> loop, connection -> new ConnectionListener<>() {
            @Override
            public void onMessage(MetadataRequest request, ByteBuf payload) {
                loop.schedule(delay.toNanos(), () -> connection.send(response));
            }

            @Override
            public void onClose(Failure cause) {}
        });
        network.bindControlPlane(address, List.of());
    }
}
