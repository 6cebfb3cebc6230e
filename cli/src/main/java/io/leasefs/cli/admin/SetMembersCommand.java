package io.leasefs.cli.admin;

import io.leasefs.cli.common.Deadline;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Membership;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "set-members",
        description =
                "Make these running servers the metadata group: 1, 3 or 5, or 2 or 4 while a member is down. Added ones are filled first.")
final class SetMembersCommand extends ConnectedCommand {
    @Parameters(paramLabel = "ADDRESS", arity = "1..*", split = ",", description = "Each member's host:port.")
    List<String> addresses;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait (default: 30m).")
    Duration timeout = Duration.ofMinutes(30);

    @Override
    void runWithConnection(AdminConnection connection) throws IOException {
        connection.retryCommand(
                AdminRequest.newBuilder().setSetMembers(Membership.newBuilder().addAllAddresses(addresses)),
                new Deadline(timeout, POLL_INTERVAL));
        if (!MetadataNodeConfig.isDeploymentSize(addresses.size())) {
            stdout.printLine(
                    "Leave metadata.addresses as it is. Run set-members again once a removed server is back or replaced.");
            return;
        }
        stdout.printLine(
                "Stop any removed server. Put this line in the files of all nodes and clients for their next start:%n"
                        + "metadata.addresses=%s",
                String.join(",", addresses));
    }
}
