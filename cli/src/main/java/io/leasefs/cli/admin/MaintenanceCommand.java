package io.leasefs.cli.admin;

import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.protocol.wire.MaintenanceStatus;
import io.leasefs.protocol.wire.StorageStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "maintenance",
        description = "Restart or service all chunk servers of one failure domain without a stalled flush or a repair.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {MaintenanceCommand.StartCommand.class, MaintenanceCommand.EndCommand.class})
final class MaintenanceCommand {
    @Command(
            name = "start",
            description = "Move the writers off a failure domain, and wait until its chunk servers may be stopped.")
    static final class StartCommand extends ConnectedCommand {
        @Parameters(
                paramLabel = "DOMAIN",
                description = "The failure.domain of the chunk servers, or its outer levels.")
        String domain;

        @Option(
                names = "--duration",
                paramLabel = "DURATION",
                description = "The time after which the maintenance ends by itself, from 1m to 1d (default: 1h).")
        Duration duration = Duration.ofHours(1);

        @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait (default: 10m).")
        Duration timeout = Duration.ofMinutes(10);

        @Override
        void runWithConnection(AdminConnection connection) throws IOException {
            var deadline = new Deadline(timeout, POLL_INTERVAL);
            connection.retryCommand(
                    AdminRequest.newBuilder()
                            .setStartMaintenance(Maintenance.newBuilder()
                                    .setFailureDomain(domain)
                                    .setDurationSeconds(duration.toSeconds())),
                    deadline);
            while (true) {
                MaintenanceStatus status =
                        connection.waitForLeader().getStorage().getMaintenance();
                if (!status.getMaintenance().getFailureDomain().equals(domain)) {
                    throw new IOException(
                            "the maintenance of failure domain %s has ended before it was ready".formatted(domain));
                }
                if (status.getMaintenance().getDurationSeconds() != duration.toSeconds()) {
                    throw new IOException("failure domain %s is in maintenance for %d s, expected %d s; end that first"
                            .formatted(domain, status.getMaintenance().getDurationSeconds(), duration.toSeconds()));
                }
                if (status.getObstacle().isEmpty()) {
                    stdout.printLine("The chunk servers of failure domain %s may be stopped.", domain);
                    return;
                }
                deadline.waitForNextPoll(
                        status.getObstacle() + ". The maintenance goes on until `leasefs admin maintenance end`");
            }
        }
    }

    @Command(
            name = "end",
            description = "Wait until the chunk servers in maintenance are live, and return them to service.")
    static final class EndCommand extends ConnectedCommand {
        /** A leader shows a disk as offline before it counts the chunks that have lost a replica with it. */
        private static final Duration REMOVAL_PERIOD = Duration.ofSeconds(3);

        @Option(
                names = "--now",
                description = "Do not wait. Servers that stay silent are declared dead after dead.server.timeout.")
        boolean isImmediate;

        @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait (default: 10m).")
        Duration timeout = Duration.ofMinutes(10);

        @Override
        void runWithConnection(AdminConnection connection) throws IOException {
            connection.checkPermission(AdminRequest.newBuilder().setEndMaintenanceId(0));
            var deadline = new Deadline(timeout, POLL_INTERVAL);
            StorageStatus storage = waitForDomain(connection, deadline);
            if (!storage.hasMaintenance()) {
                stdout.printLine("No failure domain is in maintenance.");
                return;
            }
            Maintenance maintenance = storage.getMaintenance().getMaintenance();
            connection.retryCommand(AdminRequest.newBuilder().setEndMaintenanceId(maintenance.getId()), deadline);
            stdout.printLine("Failure domain %s is in service.", maintenance.getFailureDomain());
        }

        /** Returns the first status in which the maintenance may end, or has ended. */
        StorageStatus waitForDomain(AdminConnection connection, Deadline deadline) throws IOException {
            List<String> knownOfflineDisks = List.of();
            var removalPeriod = new Deadline(REMOVAL_PERIOD);
            while (true) {
                boolean isPollAfterPeriod = removalPeriod.hasExpired();
                StorageStatus storage = connection.waitForLeader().getStorage();
                if (isImmediate || !storage.hasMaintenance()) {
                    return storage;
                }
                String domain = storage.getMaintenance().getMaintenance().getFailureDomain();
                List<String> problems = Redundancy.listMaintenanceProblems(storage, domain);
                List<String> offlineDisks = listOfflineDisks(storage, domain);
                if (!knownOfflineDisks.containsAll(offlineDisks)) {
                    removalPeriod = new Deadline(REMOVAL_PERIOD);
                    isPollAfterPeriod = false;
                }
                knownOfflineDisks = offlineDisks;
                if (problems.isEmpty()) {
                    if (offlineDisks.isEmpty() || isPollAfterPeriod) {
                        return storage;
                    }
                    problems = List.of("disks %s are offline".formatted(offlineDisks));
                }
                deadline.waitForNextPoll(String.join("; ", problems) + "; --now ends the maintenance without them");
            }
        }

        private static List<String> listOfflineDisks(StorageStatus storage, String domain) {
            return storage.getServersList().stream()
                    .filter(server -> FailureDomain.containsPath(domain, server.getFailureDomain()))
                    .flatMap(server ->
                            server.getFailedDisksList().stream().map(disk -> disk + " of " + server.getName()))
                    .toList();
        }
    }
}
