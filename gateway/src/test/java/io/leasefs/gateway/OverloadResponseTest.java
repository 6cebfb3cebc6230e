package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FeedLoad;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import io.netty.buffer.ByteBuf;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No real disk is overloaded at every speed of the machine, so mock chunk servers report the overload to the real leader. */
@Timeout(300)
class OverloadResponseTest {
    /** Outnumbers the three chunk servers of the cluster. */
    private static final int OVERLOADED_SERVER_COUNT = 4;

    /** Without available bytes, so that no pipeline includes a mock server. */
    private static final ServerUsage OVERLOADED_USAGE = ServerUsage.newBuilder()
            .setCapacityBytes(1 << 20)
            .setWorkingDiskCount(1)
            .setFeedLoad(FeedLoad.newBuilder().setOverloadedDiskCount(1))
            .build();

    @Test
    void overloadRefusesNewUploadWith503AndAdmitsNamedFeed() throws Exception {
        byte[] content = {1, 2, 3};
        try (var gateway = new EmbeddedGateways(false)) {
            assertThat(gateway.putFile("/before", content).statusCode()).isEqualTo(201);
            ClientConfig config = ClientConfig.load(gateway.cluster.writeClientConfigFile());
            try (var loopPool = new EventLoopPool("mock-servers", 1);
                    var network = new SocketNetwork(
                            config.clusterId(),
                            gateway.cluster
                                    .loadCredentials(NodeRole.CHUNK_SERVER)
                                    .getTransportSecurity())) {
                EventLoop loop = loopPool.getLoops().getFirst();
                for (int storageId = 1; storageId <= OVERLOADED_SERVER_COUNT; storageId++) {
                    ServerHello hello = createHello(storageId, gateway.cluster.reserveAddress());
                    loop.execute(() -> new OverloadedServer(
                                    network, loop, config.metadataAddresses().getFirst())
                            .startReport(hello));
                }
                waitUntil("the overload starts", () -> isOverloaded(gateway));

                HttpResponse<byte[]> response = gateway.putFile("/upload", content);

                assertThat(response.statusCode()).isEqualTo(503);
                assertThat(new String(response.body(), UTF_8)).contains("the cluster is overloaded");
                assertThat(gateway.putFile("/feed?feed=/camera", content).statusCode())
                        .isEqualTo(201);
                assertThat(gateway.getPath("/before").body()).isEqualTo(content);
            }
            waitUntil("the overload ends", () -> !isOverloaded(gateway));

            assertThat(gateway.putFile("/after", content).statusCode()).isEqualTo(201);
        }
    }

    private static boolean isOverloaded(EmbeddedGateways gateway) throws Exception {
        return gateway.client.getClusterStatus().getAlertsList().stream()
                .anyMatch(alert -> alert.getKind().equals("cluster_overloaded"));
    }

    private static ServerHello createHello(long storageId, String address) {
        return ServerHello.newBuilder()
                .setEndpoint(ServerEndpoint.newBuilder().setStorageId(storageId).setAddress(address))
                .setName("mock-" + storageId)
                .setFailureDomain("mock-" + storageId)
                .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                .setUsage(OVERLOADED_USAGE)
                .build();
    }

    /** A chunk server that only accepts the leader's term and sends heartbeats. Confined to {@code loop}. */
    private static final class OverloadedServer implements ConnectionListener<ReportCommand> {
        private final EventLoop loop;
        private final Connection<ReportMessage> connection;

        OverloadedServer(SocketNetwork network, EventLoop loop, String metadataAddress) {
            this.loop = loop;
            connection = network.connect(Protocols.REPORT, metadataAddress, loop, this);
        }

        void startReport(ServerHello hello) {
            connection.send(ReportMessage.newBuilder().setHello(hello).build());
            sendHeartbeats();
        }

        @Override
        public void onMessage(ReportCommand command, ByteBuf payload) {
            if (command.hasTerm()) {
                connection.send(ReportMessage.newBuilder()
                        .setTermAccepted(command.getTerm())
                        .build());
            }
        }

        @Override
        public void onClose(Failure cause) {}

        private void sendHeartbeats() {
            connection.send(ReportMessage.newBuilder()
                    .setHeartbeat(ServerHeartbeat.newBuilder().setUsage(OVERLOADED_USAGE))
                    .build());
            loop.schedule(Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos(), this::sendHeartbeats);
        }
    }
}
