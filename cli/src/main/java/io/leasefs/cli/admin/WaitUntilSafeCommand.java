package io.leasefs.cli.admin;

import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "wait-until-safe",
        description = "Wait until any one node may be stopped: every server is current, and every chunk has three"
                + " replicas. Run it before each step of a rolling restart.")
final class WaitUntilSafeCommand extends ConnectedCommand {
    /**
     * The cluster must stay safe for this duration, which is longer than a leader takes to notice a silent chunk
     * server, and a writer to replace its reserved chunks.
     */
    private static final Duration STABLE_PERIOD = Duration.ofSeconds(3);

    /** A member that takes longer was paused, and the other members' answers are outdated by then. */
    private static final Duration MAX_POLL_DURATION = Duration.ofSeconds(2);

    @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait (default: 30m).")
    Duration timeout = Duration.ofMinutes(30);

    @Option(
            names = "--metadata",
            description = "Wait only until a metadata server may be stopped, whatever the state of the chunks.")
    boolean isMetadataOnly;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException, InterruptedException {
        printResult(waitUntilSafe(connection));
    }

    /** Returns the leader's status. */
    ClusterStatus waitUntilSafe(AdminConnection connection) throws IOException, InterruptedException {
        var deadline = new Deadline(timeout, POLL_INTERVAL);
        Optional<ClusterStatus> leader = connection.fetchGroupStatus().findLeaderStatus();
        var stablePeriod = new Deadline(STABLE_PERIOD);
        boolean isLeaderStatusAfterPeriod = false;
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            boolean isPollAfterPeriod = stablePeriod.hasExpired();
            var pollDeadline = new Deadline(MAX_POLL_DURATION);
            GroupStatus group = connection.fetchGroupStatus();
            List<String> problems = leader.map(status -> isMetadataOnly
                            ? Redundancy.listMemberProblems(status, group)
                            : Redundancy.listProblems(status, group))
                    .orElseGet(() -> List.of("there is no leader" + group.describeProblems()));
            if (problems.isEmpty() && pollDeadline.hasExpired()) {
                problems = List.of("a metadata server needs more than %s to answer"
                        .formatted(Units.formatDuration(MAX_POLL_DURATION)));
            }
            if (!problems.isEmpty()) {
                deadline.waitForNextPoll(String.join("; ", problems));
                stablePeriod = new Deadline(STABLE_PERIOD);
            } else if (isLeaderStatusAfterPeriod) {
                return leader.orElseThrow();
            }
            leader = group.findLeaderStatus();
            isLeaderStatusAfterPeriod = isPollAfterPeriod && problems.isEmpty();
        }
    }

    private void printResult(ClusterStatus leader) throws IOException {
        stdout.printLine(
                "One %s may be stopped. The leader is %s.",
                isMetadataOnly ? "metadata server" : "node", leader.getServer().getAddress());
        if (leader.getServer().getMemberAddressesCount() == 1) {
            stdout.printLine("Namespace operations wait while the only metadata server is down.");
        }
        long usableCount = leader.getStorage().getServersList().stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE
                        && server.getDecommission() == ChunkServerStatus.Decommission.IN_SERVICE
                        && !server.getIsFull())
                .count();
        if (!isMetadataOnly && usableCount <= Protocols.REPLICA_COUNT) {
            stdout.printLine(
                    "Flushes wait while one of the %d chunk servers%s is down.",
                    usableCount,
                    leader.getStorage().getServersList().stream().anyMatch(ChunkServerStatus::getIsFull)
                            ? " with space"
                            : "");
        }
    }
}
