package io.leasefs.metadata.restore;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.ClusterStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Returns a state that was restored from a backup to service.
 *
 * <p>Invariant: such a state issues no id until its generation is above all that the chunk servers have seen. The
 * backup's own generation does not bound those, because the same backup may have been restored before.
 */
public final class RestoreMonitor {
    private final LeaderScope scope;
    private final MetadataLossGuard lossGuard;
    private boolean isEditInFlight;

    public RestoreMonitor(LeaderScope scope, MetadataLossGuard lossGuard) {
        this.scope = scope;
        this.lossGuard = lossGuard;
    }

    public boolean needsGeneration() {
        return scope.state().getMaintenance().getNeedsGeneration();
    }

    /** Raises the generation of a restored state once all of its chunk servers have shown theirs. */
    public void tryRaiseGeneration() {
        if (needsGeneration() && !isEditInFlight && listAwaitedServers().isEmpty()) {
            isEditInFlight = true;
            scope.proposeEdit(
                    Edit.newBuilder().setRaiseGeneration(lossGuard.getNextGeneration()), _ -> isEditInFlight = false);
        }
    }

    /** Logs a confirmed loss. The next leader may begin beyond the lost position and ids, and find no evidence. */
    public void tryRecordLoss() {
        int nextGeneration = lossGuard.getNextGeneration();
        if (lossGuard.isLossConfirmed()
                && !needsGeneration()
                && !isEditInFlight
                && nextGeneration > scope.state().getMaintenance().getGenerationAfterLoss()) {
            isEditInFlight = true;
            scope.proposeEdit(Edit.newBuilder().setRecordLossGeneration(nextGeneration), _ -> isEditInFlight = false);
        }
    }

    public void describeRestore(ClusterStatus.Builder status) {
        if (needsGeneration()) {
            status.addAlerts(createAlert(
                    AlertKind.RESTORE_WAITS_FOR_SERVERS,
                    "The restored metadata is served once these chunk servers have connected: "
                            + joinNames(listAwaitedServers()) + ".",
                    "Start them. If they no longer exist, start all others and run"
                            + " `leasefs admin accept-metadata-loss`."));
        } else {
            lossGuard.describeLoss(status);
        }
        if (scope.state().getMaintenance().getIsExpirySuspended()) {
            status.addAlerts(createAlert(
                    AlertKind.EXPIRY_SUSPENDED,
                    "Retention and the trash delete nothing, because lost edits may have kept a file from expiring.",
                    "Legal holds, retention periods and restores from the trash that came after the restored state are lost."
                            + " Repeat them, check `leasefs hold ls`, then run `leasefs admin resume-expiry`."));
        }
        Set<String> lostFeeds = scope.state().getIngestTable().getLostDirectories();
        if (!lostFeeds.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.FEEDS_LOST,
                            "%d feeds were added by lost edits, and are no longer recorded: %s."
                                    .formatted(lostFeeds.size(), joinNames(List.copyOf(lostFeeds))),
                            "Add each again with `leasefs feed add` or `leasefs feed import`, or give it up with `leasefs feed rm`."));
        }
        if (scope.state().getMaintenance().getAreTokensSuspended()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.TOKENS_SUSPENDED,
                            "Only the root token is accepted, because lost edits may have revoked any other.",
                            "Check the token list and repeat any lost revocation or creation, and any lost `leasefs feed add`, then run `leasefs admin token resume`."));
        }
    }

    /** A server whose disks were replaced after the backup has its name under a new storage id. */
    private List<String> listAwaitedServers() {
        Set<String> connectedNames = scope.directory().getServers().stream()
                .filter(ServerState::isResponsive)
                .map(server -> server.getHello().getName())
                .collect(Collectors.toSet());
        return scope.state().getChunkServers().getServers().stream()
                .filter(server ->
                        !server.getIsDead() && scope.directory().findResponsiveStream(server.getStorageId()) == null)
                .map(ChunkServerRecord::getName)
                .filter(name -> !connectedNames.contains(name))
                .toList();
    }
}
