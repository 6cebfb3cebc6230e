package io.leasefs.cli.admin;

import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.StorageStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "salvage",
        description =
                "After a restore, wait until the leader has copied the bytes that were written since the backup into their files, or under /salvaged.")
final class SalvageCommand extends ConnectedCommand {
    @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait (default: 24h).")
    Duration timeout = Duration.ofHours(24);

    @Option(
            names = "--skip-absent-servers",
            description =
                    "Close the files without the chunk servers and disks that are absent. If those return, their other bytes go under /salvaged.")
    boolean skipsAbsentServers;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException {
        var deadline = new Deadline(timeout, POLL_INTERVAL);
        if (skipsAbsentServers) {
            connection.retryCommand(
                    AdminRequest.newBuilder().setSkipAbsentSalvageServers(Empty.getDefaultInstance()), deadline);
        }
        for (String previousCause = ""; ; ) {
            GroupStatus group = connection.fetchGroupStatus();
            Optional<String> cause = group.findLeaderStatus()
                    .map(SalvageCommand::findPendingCause)
                    .orElseGet(() -> Optional.of("There is no leader."));
            if (cause.isEmpty()) {
                stdout.printLine("No salvage is pending.");
                return;
            }
            if (!cause.get().equals(previousCause)) {
                previousCause = cause.get();
                System.err.println(previousCause);
            }
            deadline.waitForNextPoll(cause.get());
        }
    }

    private static Optional<String> findPendingCause(ClusterStatus leader) {
        StorageStatus storage = leader.getStorage();
        if (storage.hasSalvage()) {
            return Optional.of("The salvage has %d files left. %s"
                    .formatted(
                            storage.getSalvage().getPendingFileCount(),
                            storage.getSalvage().getCause()));
        }
        if (!storage.getIsViewComplete() || storage.getIsSweepPending()) {
            return Optional.of("The leader has not examined all replicas yet; see `leasefs admin status`.");
        }
        return Optional.empty();
    }
}
