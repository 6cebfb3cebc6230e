package io.leasefs.client.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderChannelTest extends SimulatedClientFixture {
    @Test
    void acceptsRenewalWhileItRefusesOtherCalls() {
        SimulatedProcess process = requireNonNull(writerClient.getHost().getProcess());
        String address = cluster.waitForLeader().getHost().getAddress();
        var channel = new LeaderChannel(process.createLoop(), process, List.of(address), Token.NONE);
        CompletableFuture<MetadataResponse> status;
        do {
            status = startCall(channel, MetadataRequest.newBuilder().setStatPath("/"));
        } while (!status.isDone());

        CompletableFuture<MetadataResponse> renewal =
                startCall(channel, MetadataRequest.newBuilder().setRenewSessionId(1));

        assertThat(renewal).isNotDone();
        channel.close();
        assertFailure(status, ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 1000})
    void waitingClientsLeaveMostOfBusyLeaderToCalls(int clientCount) {
        int callsPerClient = 10;
        long serviceNanos = Duration.ofMillis(3).toNanos();
        SimulatedHost leaderHost = cluster.getNetwork().addHost("busy-leader");
        SimulatedProcess leaderProcess = leaderHost.startProcess();
        EventLoop leaderLoop = leaderProcess.createLoop();
        var queueEndNanos = new AtomicLong();
        var requestCount = new AtomicInteger();
        leaderProcess.listen(Protocols.METADATA, () -> leaderLoop, connection -> new ConnectionListener<>() {
            @Override
            public void onMessage(MetadataRequest request, ByteBuf payload) {
                connection.markAuthenticated();
                requestCount.incrementAndGet();
                long nowNanos = cluster.getScheduler().getNanoTime();
                queueEndNanos.set(Math.max(queueEndNanos.get(), nowNanos) + serviceNanos);
                leaderLoop.schedule(
                        queueEndNanos.get() - nowNanos,
                        () -> connection.send(MetadataResponse.newBuilder()
                                .setCallId(request.getCallId())
                                .build()));
            }

            @Override
            public void onClose(Failure cause) {}
        });
        SimulatedProcess process = requireNonNull(writerClient.getHost().getProcess());
        List<LeaderChannel> channels = new ArrayList<>();
        for (int index = 0; index < clientCount; index++) {
            var channel =
                    new LeaderChannel(process.createLoop(), process, List.of(leaderHost.getAddress()), Token.NONE);
            channels.add(channel);
            cluster.waitUntil(startCalls(channel, 1)::isDone);
        }
        requestCount.set(0);

        CompletableFuture<?>[] sequences = channels.stream()
                .map(channel -> startCalls(channel, callsPerClient))
                .toArray(CompletableFuture[]::new);
        cluster.waitUntil(CompletableFuture.allOf(sequences)::isDone);

        assertThat(sequences).allMatch(sequence -> !sequence.isCompletedExceptionally());
        assertThat(requestCount.get()).isLessThan(2 * clientCount * callsPerClient);
        channels.forEach(LeaderChannel::close);
    }

    private static CompletableFuture<MetadataResponse> startCalls(LeaderChannel channel, int callCount) {
        CompletableFuture<MetadataResponse> call =
                startCall(channel, MetadataRequest.newBuilder().setCloseSessionId(1));
        return callCount == 1 ? call : call.thenCompose(response -> startCalls(channel, callCount - 1));
    }

    private static CompletableFuture<MetadataResponse> startCall(
            LeaderChannel channel, MetadataRequest.Builder request) {
        var call = new MetadataCall(request, MetadataCall.NO_TIMEOUT, new CompletableFuture<>());
        channel.startCall(call);
        return call.result;
    }
}
