package io.leasefs.cli.admin;

import io.leasefs.cli.common.Deadline;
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
        @Parameters(paramLabel = "DOMAIN", description = "The failure.domain of the chunk servers.")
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
            while (true) {
                StorageStatus storage = connection.waitForLeader().getStorage();
                if (!storage.hasMaintenance()) {
                    stdout.printLine("No failure domain is in maintenance.");
                    return;
                }
                Maintenance maintenance = storage.getMaintenance().getMaintenance();
                List<String> problems = Redundancy.listMaintenanceProblems(storage, maintenance.getFailureDomain());
                if (isImmediate || problems.isEmpty()) {
                    connection.retryCommand(
                            AdminRequest.newBuilder().setEndMaintenanceId(maintenance.getId()), deadline);
                    stdout.printLine("Failure domain %s is in service.", maintenance.getFailureDomain());
                    return;
                }
                deadline.waitForNextPoll(String.join("; ", problems) + "; --now ends the maintenance without them");
            }
        }
    }
}
