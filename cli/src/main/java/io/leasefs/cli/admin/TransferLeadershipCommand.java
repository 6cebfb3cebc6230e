package io.leasefs.cli.admin;

import com.google.common.base.Strings;
import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "transfer-leadership", description = "Make another metadata server the leader, and print its address.")
final class TransferLeadershipCommand extends ConnectedCommand {
    @Parameters(paramLabel = "ADDRESS", arity = "0..1", description = "The successor (default: any current follower).")
    @Nullable
    String requestedAddress;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait (default: 1m).")
    Duration timeout = Duration.ofMinutes(1);

    @Override
    void runWithConnection(AdminConnection connection) throws IOException {
        connection.checkPermission(
                AdminRequest.newBuilder().setTransferLeadershipAddress(Strings.nullToEmpty(requestedAddress)));
        MetadataServerStatus leader = connection.waitForLeader().getServer();
        List<String> successors = listSuccessors(leader);
        var deadline = new Deadline(timeout, POLL_INTERVAL);
        while (!successors.contains(leader.getAddress())) {
            deadline.waitForNextPoll(requestTransfer(connection, leader, successors, deadline));
            leader = connection.waitForLeader().getServer();
        }
        stdout.printLine("%s", leader.getAddress());
    }

    private List<String> listSuccessors(MetadataServerStatus leader) throws IOException {
        List<String> members = leader.getMemberAddressesList();
        if (requestedAddress != null) {
            if (!members.contains(requestedAddress)) {
                throw createUsageError("ADDRESS %s is not one of the members %s".formatted(requestedAddress, members));
            }
            return List.of(requestedAddress);
        }
        if (members.size() == 1) {
            throw new IOException("the metadata group has only one member");
        }
        return members.stream()
                .filter(member -> !member.equals(leader.getAddress()))
                .toList();
    }

    /** Starts a transfer to the first successor that is current, and returns what remains to be waited for. */
    private static String requestTransfer(
            AdminConnection connection, MetadataServerStatus leader, List<String> successors, Deadline deadline)
            throws IOException {
        GroupStatus group = connection.fetchGroupStatus();
        List<String> problems = new ArrayList<>();
        for (String successor : Redundancy.sortSuccessors(group, successors)) {
            Optional<String> problem = Redundancy.findMemberProblem(leader, group, successor);
            if (problem.isEmpty()) {
                connection.retryCommand(AdminRequest.newBuilder().setTransferLeadershipAddress(successor), deadline);
                return successor + " has not been elected";
            }
            problems.add(problem.get());
        }
        return String.join("; ", problems);
    }
}
