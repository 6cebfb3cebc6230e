package io.leasefs.cli.admin;

import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.wire.AdminRequest;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rebalance",
        description = "Move replicas in the background until each chunk server holds its share, as after adding one.")
final class RebalanceCommand extends ConnectedCommand {
    @Option(
            names = "--rate",
            paramLabel = "SIZE",
            description = "Bytes per second that one chunk server sends or receives (default: 16MiB).")
    Long bytesPerSecond = 16L << 20;

    @Option(names = "--wait", description = "Return when rebalancing has ended.")
    boolean shouldWait;

    @Option(names = "--stop", description = "End rebalancing now.")
    boolean shouldStop;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException, InterruptedException {
        if (bytesPerSecond == 0) {
            throw createUsageError("--rate must be above 0");
        }
        connection.retryCommand(
                AdminRequest.newBuilder().setRebalanceBytesPerSecond(shouldStop ? 0 : bytesPerSecond),
                new Deadline(MetadataProbe.ELECTION_TIMEOUT));
        while (shouldWait && connection.waitForLeader().getStorage().getIsRebalancing()) {
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
