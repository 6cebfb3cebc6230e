package io.leasefs.cli.admin;

import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import java.io.IOException;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "admin",
        description = "Show the cluster's state, maintain it, and decide the cases in which it waits for an operator.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            AdminStatusCommand.class,
            TokenCommand.class,
            WaitUntilSafeCommand.class,
            TransferLeadershipCommand.class,
            SetMembersCommand.class,
            AuditCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            SalvageCommand.class,
            AdminCommand.ResumeExpiryCommand.class,
            RepairCommand.class,
            RebalanceCommand.class,
            DismissFeedsCommand.class,
            ForgetGatewayCommand.class,
            MaintenanceCommand.class,
            AdminCommand.FinalizeUpgradeCommand.class,
            AdminCommand.DecommissionCommand.class,
            AdminCommand.RecommissionCommand.class,
            AdminCommand.RemoveServerCommand.class,
            AdminCommand.DeclareDeadCommand.class,
            AcceptDataLossCommand.class,
            AdminCommand.AcceptMetadataLossCommand.class,
            AdminCommand.DeleteUnknownReplicasCommand.class,
            AdminCommand.OverrideVoteGateCommand.class
        })
public final class AdminCommand {
    /** Sends one request, once: a retry could apply the decision to a state that the operator has not seen. */
    abstract static class DecisionCommand extends ConnectedCommand {

        abstract AdminRequest.Builder createRequest();

        String selectServer(AdminConnection connection) throws IOException {
            return connection.waitForLeaderAddress();
        }

        @Override
        final void runWithConnection(AdminConnection connection) throws IOException {
            connection.sendCommand(selectServer(connection), createRequest());
        }
    }

    abstract static class DomainDecisionCommand extends DecisionCommand {
        @Parameters(paramLabel = "NAME", description = "A chunk server's name, or else a failure domain at any level.")
        String name;
    }

    @Command(
            name = "finalize-upgrade",
            description =
                    "Switch to this release's formats, once no server or client of an earlier release remains. This cannot be undone.")
    static final class FinalizeUpgradeCommand extends DecisionCommand {
        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance());
        }
    }

    @Command(name = "resume-expiry", description = "Let retention and the trash delete files again after a restore.")
    static final class ResumeExpiryCommand extends DecisionCommand {
        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setResumeExpiry(Empty.getDefaultInstance());
        }
    }

    @Command(
            name = "decommission",
            description =
                    "Move all writers and replicas off a chunk server or a failure domain. `admin status` says when each server is drained.")
    static final class DecommissionCommand extends DomainDecisionCommand {
        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setDecommissionServerName(name);
        }
    }

    @Command(name = "recommission", description = "Return a decommissioned chunk server or failure domain to service.")
    static final class RecommissionCommand extends DomainDecisionCommand {
        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setRecommissionServerName(name);
        }
    }

    @Command(
            name = "remove-server",
            description = "Declare the disks of a disconnected chunk server destroyed. This cannot be undone.")
    static final class RemoveServerCommand extends DecisionCommand {
        @Parameters(paramLabel = "NAME", description = "The chunk server's name.")
        String name;

        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setRemoveServerName(name);
        }
    }

    @Command(
            name = "declare-dead",
            description = "Declare every silent chunk server and offline disk dead now, so that repair starts.")
    static final class DeclareDeadCommand extends DecisionCommand {
        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance());
        }
    }

    @Command(
            name = "accept-metadata-loss",
            description = "Let the leader serve although a chunk server has seen later edits than its log holds.")
    static final class AcceptMetadataLossCommand extends DecisionCommand {
        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setAcceptMetadataLoss(Empty.getDefaultInstance());
        }
    }

    @Command(
            name = "delete-unknown-replicas",
            description =
                    "Delete the replicas that remain from lost metadata, once they are salvaged. This cannot be undone.")
    static final class DeleteUnknownReplicasCommand extends DecisionCommand {
        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setDeleteUnknownReplicas(Empty.getDefaultInstance());
        }
    }

    @Command(
            name = "override-vote-gate",
            description = "Let a restarted metadata server vote without having heard from enough members. If its disk"
                    + " is old or empty, acknowledged edits may be lost.")
    static final class OverrideVoteGateCommand extends DecisionCommand {
        @Parameters(paramLabel = "ADDRESS", description = "The server's host:port, as in metadata.addresses.")
        String address;

        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setOverrideVoteGate(Empty.getDefaultInstance());
        }

        @Override
        String selectServer(AdminConnection connection) throws IOException {
            connection.checkPermission(createRequest());
            Set<String> addresses =
                    connection.fetchGroupStatus().responsesByAddress().keySet();
            if (!addresses.contains(address)) {
                throw createUsageError(
                        "ADDRESS %s is not one of the metadata servers %s".formatted(address, addresses));
            }
            return address;
        }
    }
}
