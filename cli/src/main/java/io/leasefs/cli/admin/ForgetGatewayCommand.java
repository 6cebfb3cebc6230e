package io.leasefs.cli.admin;

import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "forget-gateway",
        description = "End the alert of a gateway that is down or stopped, and will not return.")
final class ForgetGatewayCommand extends ConnectedCommand {
    @Parameters(paramLabel = "NAME", description = "The gateway's name in `admin status`.")
    String name;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException {
        connection.checkPermission(AdminRequest.newBuilder().setForgetGatewayName(name));
        var deadline = new Deadline(MetadataProbe.ELECTION_TIMEOUT.multipliedBy(3));
        GroupStatus group = connection.fetchGroupStatus();
        while (group.getStatuses().isEmpty()) {
            deadline.waitForNextPoll("no metadata server answers" + group.describeProblems());
            group = connection.fetchGroupStatus();
        }
        List<ClusterStatus> servers = group.getStatuses().stream()
                .filter(status -> Stream.concat(
                                status.getNodesList().stream(), status.getStoppedGatewaysList().stream())
                        .anyMatch(node -> node.getName().equals(name)))
                .toList();
        if (servers.isEmpty()) {
            throw new IOException("no metadata server that answers knows the gateway " + name);
        }
        for (ClusterStatus status : servers) {
            connection.sendCommand(
                    status.getServer().getAddress(), AdminRequest.newBuilder().setForgetGatewayName(name));
        }
    }
}
