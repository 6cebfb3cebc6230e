package io.leasefs.client.metadata;

import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Deadline;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One attempt of one request at a named metadata server, leader or not, on a connection of its own. */
final class DirectCall implements ConnectionListener<MetadataResponse>, ClientLoop.Operation {
    private final ClientLoop loop;
    private final String address;
    private final CompletableFuture<MetadataResponse> result;
    private final Connection<MetadataRequest> connection;
    private final Deadline deadline;

    DirectCall(
            ClientLoop loop,
            Network network,
            String address,
            Duration timeout,
            CompletableFuture<MetadataResponse> result) {
        this.loop = loop;
        this.address = address;
        this.result = result;
        this.connection = network.connect(Protocols.METADATA, address, loop.getEventLoop(), this);
        this.deadline = new Deadline(
                loop.getEventLoop(),
                timeout.toNanos(),
                () -> onClose(LeaseFsException.createFailure(
                        ErrorCode.TIMEOUT, "no response within %s", Units.formatDuration(timeout))));
    }

    void sendRequest(MetadataRequest.Builder request) {
        loop.addOperation(this);
        connection.send(request.setCallId(1)
                .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                .build());
    }

    @Override
    public void onMessage(MetadataResponse response, ByteBuf payload) {
        finishCall();
        result.complete(response);
    }

    @Override
    public void onClose(Failure cause) {
        fail(LeaseFsException.create(cause.getCode(), "metadata server %s: %s", address, cause.getMessage()));
    }

    @Override
    public void fail(LeaseFsException cause) {
        finishCall();
        result.completeExceptionally(cause);
    }

    private void finishCall() {
        loop.removeOperation(this);
        deadline.cancel();
        connection.close();
    }
}
