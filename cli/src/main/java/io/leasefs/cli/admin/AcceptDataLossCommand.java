package io.leasefs.cli.admin;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.RecoveryPage;
import io.leasefs.protocol.wire.StuckRecovery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends each accept-data-loss request only once: a retry could apply it to a state that the operator has not seen. */
@Command(
        name = "accept-data-loss",
        description = "Close files that are stuck in recovery with the bytes that are available. Acknowledged"
                + " bytes may be lost.")
final class AcceptDataLossCommand extends ConnectedCommand {
    @Parameters(paramLabel = "PATH", arity = "1..*", description = "The files in recovery.")
    List<FilePath> paths;

    @Option(
            names = {"-r", "--recursive"},
            description = "Take every stuck file below each PATH, also those in the trash.")
    boolean isRecursive;

    @Option(
            names = {"-n", "--dry-run"},
            description = "Print what each file would keep, and change nothing.")
    boolean isDryRun;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException {
        String leaderAddress = connection.waitForLeaderAddress();
        List<StuckRecovery> recoveries = listStuckRecoveries(connection, leaderAddress);
        for (StuckRecovery recovery : recoveries) {
            if (paths.stream().noneMatch(path -> matchesPath(recovery, path))) {
                continue;
            }
            if (!recovery.getRefusal().isEmpty()) {
                reportFailure(new IOException(recovery.getPath() + " cannot be closed now. " + recovery.getRefusal()));
            } else if (isDryRun
                    || trySendCommand(
                            connection,
                            leaderAddress,
                            AdminRequest.newBuilder()
                                    .setAcceptDataLossFileId(recovery.getFileId())
                                    .setMinAvailableLength(recovery.getAvailableLength()))) {
                stdout.printLine(
                        "%s %s: %d bytes available, %d known to be flushed. %s",
                        isDryRun ? "Would close" : recovery.getNeedsCopy() ? "Closing" : "Closed",
                        recovery.getPath(),
                        recovery.getAvailableLength(),
                        recovery.getKnownFlushPoint(),
                        recovery.getCause());
            }
        }
        for (FilePath path : paths) {
            if (recoveries.stream().anyMatch(recovery -> matchesPath(recovery, path))) {
                continue;
            }
            if (isRecursive) {
                stdout.printLine("No file below %s is stuck in lease recovery.", path);
            } else {
                reportFailure(new IOException(path + " is not in lease recovery, or its recovery is not stuck"));
            }
        }
    }

    private boolean matchesPath(StuckRecovery recovery, FilePath path) {
        return recovery.getPath().equals(path.toString())
                || (isRecursive && (path.isRoot() || recovery.getPath().startsWith(path + "/")));
    }

    private boolean trySendCommand(AdminConnection connection, String address, AdminRequest.Builder command) {
        try {
            connection.sendCommand(address, command);
            return true;
        } catch (LeaseFsException error) {
            reportFailure(error);
            return false;
        }
    }

    private static List<StuckRecovery> listStuckRecoveries(AdminConnection connection, String address)
            throws LeaseFsException {
        List<StuckRecovery> recoveries = new ArrayList<>();
        RecoveryPage page;
        do {
            long afterFileId = recoveries.isEmpty() ? 0 : recoveries.getLast().getFileId();
            page = connection
                    .sendCommand(address, AdminRequest.newBuilder().setListStuckRecoveriesAfterFileId(afterFileId))
                    .getRecoveryPage();
            recoveries.addAll(page.getRecoveriesList());
        } while (page.getHasMore());
        return recoveries;
    }
}
