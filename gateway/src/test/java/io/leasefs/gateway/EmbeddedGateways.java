package io.leasefs.gateway;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.ServerClocks;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.IOException;

/** A cluster and two gateways in the test's JVM, and a client of the first gateway with the root token. */
public final class EmbeddedGateways extends GatewayClient implements AutoCloseable {
    public final EmbeddedCluster cluster;
    public final String secondAddress;
    private final GatewayNode secondNode;
    private GatewayNode node;

    public EmbeddedGateways(boolean hasTls) throws Exception {
        this(hasTls, 1);
    }

    public EmbeddedGateways(boolean hasTls, int metadataServerCount) throws Exception {
        var newCluster = new EmbeddedCluster(hasTls, metadataServerCount);
        super(
                LeaseFsClient.connect(ClientConfig.load(newCluster.writeClientConfigFile())),
                newCluster.reserveAddress(),
                newCluster.rootToken.revealText(),
                hasTls ? newCluster.getAuthorityFile() : null);
        cluster = newCluster;
        secondAddress = cluster.reserveAddress();
        node = startGateway(address, "", ServerClocks.SYSTEM);
        secondNode = startGateway(secondAddress, "", ServerClocks.SYSTEM);
    }

    public GatewayNode getNode() {
        return node;
    }

    /** Restarts the first gateway with {@code settings}, until the result is closed. */
    public AutoCloseable overrideSettings(String settings) throws IOException {
        return overrideSettings(settings, ServerClocks.SYSTEM);
    }

    public AutoCloseable overrideSettings(String settings, ServerClocks clocks) throws IOException {
        restartGateway(settings, clocks);
        return () -> restartGateway("", ServerClocks.SYSTEM);
    }

    @Override
    public void close() throws IOException {
        http.shutdownNow();
        try (cluster;
                client;
                secondNode) {
            node.close();
        }
    }

    private void restartGateway(String settings, ServerClocks clocks) throws IOException {
        node.close();
        node = startGateway(address, settings, clocks);
    }

    private GatewayNode startGateway(String gatewayAddress, String settings, ServerClocks clocks) throws IOException {
        return GatewayNode.start(
                GatewayConfig.readFrom(PropertiesFile.load(
                        cluster.writeGatewayConfigFile(gatewayAddress, settings), GatewayConfig.KNOWN_KEYS)),
                clocks);
    }
}
