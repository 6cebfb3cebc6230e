package io.leasefs.client.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client of three servers that have 9,000 clients each, and name the corresponding ping interval. */
class PingIntervalTest {
    private static final Duration PING_INTERVAL = Duration.ofMillis(4500);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final Server leader = new Server("leader", true);
    private final Server follower = new Server("follower", false);
    private final List<Server> servers = List.of(leader, follower, new Server("other-follower", false));
    private final SimulatedProcess process = network.addHost("client").startProcess();
    private final List<Object> extraDeliverySeconds = new ArrayList<>();
    private final LeaderChannel channel = new LeaderChannel(
            process.createLoop(),
            Reflection.newProxy(Network.class, (_, method, arguments) -> {
                Object result = method.invoke(process, arguments);
                return result instanceof Connection<?> connection ? recordExtensions(connection) : result;
            }),
            servers.stream().map(server -> server.host.getAddress()).toList(),
            Token.NONE);

    @BeforeEach
    void openStandbyConnections() {
        channel.keepStandbyConnections();
        startCall();
        scheduler.runFor(Duration.ofSeconds(1));
        servers.forEach(server -> server.requestCount = 0);
    }

    @Test
    void sendsNoPingWithinTheIntervalAndFollowsAnnouncedElection() {
        leader.host.pauseProcess();
        CompletableFuture<MetadataResponse> call = startCall();
        scheduler.runFor(PING_INTERVAL.dividedBy(2));
        assertThat(follower.requestCount).isZero();

        follower.announceElection();
        scheduler.runFor(Duration.ofMillis(50));

        assertThat(call).isCompleted();
    }

    @Test
    void findsLeaderWhoseAnnouncementIsLost() {
        leader.host.pauseProcess();
        CompletableFuture<MetadataResponse> call = startCall();

        follower.isLeader = true;
        scheduler.runFor(PING_INTERVAL.multipliedBy(2));

        assertThat(call).isCompleted();
    }

    @Test
    void keepsTheIntervalWhileThereIsNoLeader() {
        leader.isLeader = false;

        startCall();
        scheduler.runFor(PING_INTERVAL.multipliedBy(3));

        assertThat(servers).allSatisfy(server -> assertThat(server.requestCount).isBetween(2, 6));
    }

    @Test
    void backsOffRefusedCall() {
        leader.isOverloaded = true;

        startCall();
        scheduler.runFor(PING_INTERVAL.multipliedBy(3));

        assertThat(leader.requestCount).isBetween(5, 15);
    }

    @Test
    void callsToSlowLeaderWaitForEachOther() {
        leader.host.pauseProcess();
        startCall();
        scheduler.runFor(Duration.ofMillis(200));
        leader.host.resumeProcess();
        scheduler.runFor(Duration.ofMillis(100));
        leader.requestCount = 0;

        CompletableFuture<MetadataResponse> firstCall = startCall();
        scheduler.runFor(Duration.ofMillis(20));
        CompletableFuture<MetadataResponse> secondCall = startCall();
        assertThat(leader.requestCount).isZero();
        scheduler.runFor(Duration.ofMillis(15));

        assertThat(List.of(firstCall, secondCall)).allMatch(CompletableFuture::isDone);
        assertThat(leader.requestCount).isEqualTo(2);
    }

    @Test
    void extendsDeliveryTimeoutOfEachConnectionOnce() {
        startCall();
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(extraDeliverySeconds).containsExactly(9, 9, 9);
    }

    private Connection<?> recordExtensions(Connection<?> connection) {
        return Reflection.newProxy(Connection.class, (_, method, arguments) -> {
            if (method.getName().equals("extendDeliveryTimeout")) {
                extraDeliverySeconds.add(arguments[0]);
            }
            return method.invoke(connection, arguments);
        });
    }

    private CompletableFuture<MetadataResponse> startCall() {
        var call = new MetadataCall(
                MetadataRequest.newBuilder().setCloseSessionId(1), MetadataCall.NO_TIMEOUT, new CompletableFuture<>());
        channel.startCall(call);
        return call.result;
    }

    private final class Server implements ConnectionListener<MetadataRequest> {
        final SimulatedHost host;
        boolean isLeader;
        boolean isOverloaded;
        int requestCount;
        private @Nullable Connection<MetadataResponse> connection;

        Server(String name, boolean isLeader) {
            this.isLeader = isLeader;
            host = network.addHost(name);
            SimulatedProcess serverProcess = host.startProcess();
            EventLoop loop = serverProcess.createLoop();
            serverProcess.listen(Protocols.METADATA, () -> loop, accepted -> {
                accepted.markAuthenticated();
                connection = accepted;
                return this;
            });
        }

        void announceElection() {
            isLeader = true;
            requireNonNull(connection)
                    .send(MetadataResponse.newBuilder()
                            .setCallId(Protocols.ELECTION_CALL_ID)
                            .build());
        }

        @Override
        public void onMessage(MetadataRequest request, ByteBuf payload) {
            requestCount++;
            MetadataResponse.Builder response = MetadataResponse.newBuilder()
                    .setCallId(request.getCallId())
                    .setPingIntervalMillis((int) PING_INTERVAL.toMillis());
            if (!isLeader || (isOverloaded && !request.hasPing())) {
                response.setFailure(LeaseFsException.createFailure(
                        isLeader ? ErrorCode.UNAVAILABLE : ErrorCode.NOT_LEADER, "refused"));
            }
            requireNonNull(connection).send(response.build());
        }

        @Override
        public void onClose(Failure cause) {}
    }
}
