package io.leasefs.cli.node;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.gateway.GatewayConfig;
import io.leasefs.gateway.GatewayNode;
import io.leasefs.monitoring.GatewayMonitor;
import io.leasefs.monitoring.HeartbeatSender;
import io.leasefs.protocol.config.MonitoringAddress;
import io.leasefs.protocol.config.PropertiesFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;

@Command(name = "gateway", description = "Run the HTTP gateway that --config describes, in the foreground.")
public final class GatewayCommand extends NodeCommand {
    private volatile Runnable drainAction = () -> {};

    @Override
    void drainNode() {
        drainAction.run();
    }

    @Override
    AutoCloseable startNode(Path configFile) throws IOException {
        ClassPreloader.startPreloading(LeaseFsClient.class);
        PropertiesFile file = PropertiesFile.load(configFile, GatewayConfig.KNOWN_KEYS);
        GatewayConfig config = GatewayConfig.readFrom(file);
        Optional<String> monitoringAddress = MonitoringAddress.readFrom(file);
        installShutdownHook();
        GatewayNode node = GatewayNode.start(config);
        drainAction = node::drainUploads;
        AutoCloseable heartbeats = HeartbeatSender.startForGateway(
                config.client().clusterId(),
                config.client().metadataAddresses(),
                config.credentials(),
                config.address());
        return startMonitoring(
                combineResources(node, heartbeats), monitoringAddress, config.credentials(), new GatewayMonitor(node));
    }
}
