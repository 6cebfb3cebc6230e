package io.leasefs.cli.node;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.gateway.GatewayConfig;
import io.leasefs.gateway.GatewayNode;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;

@Command(name = "gateway", description = "Run the HTTP gateway that --config describes, in the foreground.")
public final class GatewayCommand extends NodeCommand {
    @Override
    AutoCloseable startNode(Path configFile) throws IOException {
        ClassPreloader.startPreloading(LeaseFsClient.class);
        return GatewayNode.start(GatewayConfig.load(configFile));
    }
}
