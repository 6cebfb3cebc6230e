package io.leasefs.client.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.SimulatedProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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

    private static CompletableFuture<MetadataResponse> startCall(
            LeaderChannel channel, MetadataRequest.Builder request) {
        var call = new MetadataCall(request, MetadataCall.NO_TIMEOUT, new CompletableFuture<>());
        channel.startCall(call);
        return call.result;
    }
}
