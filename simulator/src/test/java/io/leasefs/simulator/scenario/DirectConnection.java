package io.leasefs.simulator.scenario;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A connection to one metadata server that, unlike a client, follows no redirect and never retries. */
public final class DirectConnection implements ConnectionListener<MetadataResponse> {
    private final Map<Long, CompletableFuture<MetadataResponse>> responsesByCallId = new HashMap<>();
    private final Connection<MetadataRequest> connection;
    private long lastCallId;

    /** A test lowers it to act as a client of an earlier release. */
    int supportedVersion = ClusterVersions.CURRENT_VERSION;

    public DirectConnection(SimulatedCluster cluster, SimulatedMetadataServer server) {
        SimulatedProcess process = cluster.getNetwork()
                .addHost("caller-" + cluster.getNetwork().getHosts().size())
                .startProcess();
        connection = process.connect(Protocols.METADATA, server.getHost().getAddress(), process.createLoop(), this);
    }

    public CompletableFuture<MetadataResponse> sendRequest(MetadataRequest.Builder request) {
        return sendRequest(SimulatedCredentials.ROOT_TOKEN, request);
    }

    CompletableFuture<MetadataResponse> sendRequest(Token token, MetadataRequest.Builder request) {
        var response = new CompletableFuture<MetadataResponse>();
        responsesByCallId.put(++lastCallId, response);
        connection.send(request.setCallId(lastCallId)
                .setSupportedVersion(supportedVersion)
                .setToken(token.revealBytes())
                .build());
        return response;
    }

    void close() {
        connection.close();
    }

    @Override
    public void onMessage(MetadataResponse response, ByteBuf payload) {
        responsesByCallId.remove(response.getCallId()).complete(response);
    }

    @Override
    public void onClose(Failure cause) {
        responsesByCallId
                .values()
                .forEach(response -> response.completeExceptionally(LeaseFsException.fromFailure(cause)));
    }
}
