package io.leasefs.metadata.restore;

import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LossCheck;
import io.leasefs.metadata.wire.ServerLossChecks;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Logs a {@link LossCheck} for each registered chunk server that is absent while the log grows, so that later leaders
 * compare that server with the same start.
 *
 * <p>Invariant: a server gets no command and no chunk from the proposal of its check until the removal is applied.
 */
final class ServerLossCheckTracker {
    private final LeaderScope scope;
    private final LossCheck defaultCheck;
    private final LongSet contactedStorageIds;
    private final Map<Long, LossCheck> checksByStorageId = new LinkedHashMap<>();
    private boolean areAbsentServersAdded;
    private boolean isEditInFlight;

    /** @param contactedStorageIds a live view of the servers that this leader has compared with their checks */
    ServerLossCheckTracker(LeaderScope scope, LossCheck defaultCheck, LongSet contactedStorageIds) {
        this.scope = scope;
        this.defaultCheck = defaultCheck;
        this.contactedStorageIds = contactedStorageIds;
        setChecks(getLoggedChecks());
    }

    LossCheck getCheck(long storageId) {
        return checksByStorageId.getOrDefault(storageId, defaultCheck);
    }

    /** Acts once per term, because a server that registers later has been contacted. */
    void addAbsentServers() {
        if (areAbsentServersAdded || isEditInFlight) {
            return;
        }
        areAbsentServersAdded = true;
        for (ChunkServerRecord server : scope.state().getChunkServers().getServers()) {
            if (!contactedStorageIds.contains(server.getStorageId())) {
                checksByStorageId.computeIfAbsent(
                        server.getStorageId(),
                        storageId ->
                                defaultCheck.toBuilder().setStorageId(storageId).build());
            }
        }
        scope.directory().setSuspendedStorageIds(checksByStorageId.keySet());
        List<LossCheck> checks = List.copyOf(checksByStorageId.values());
        if (!checks.equals(getLoggedChecks())) {
            proposeChecks(checks, () -> {});
        }
    }

    /** Also removes the checks of unregistered servers, and repeats a failed edit. Must not run after any evidence. */
    void removeContactedServers(Runnable onApplied) {
        List<LossCheck> checks = checksByStorageId.values().stream()
                .filter(check -> !contactedStorageIds.contains(check.getStorageId())
                        && scope.state().getChunkServers().findServer(check.getStorageId()) != null)
                .toList();
        if (!isEditInFlight && (checks.size() < checksByStorageId.size() || !checks.equals(getLoggedChecks()))) {
            proposeChecks(checks, onApplied);
        }
    }

    private void proposeChecks(List<LossCheck> checks, Runnable onApplied) {
        isEditInFlight = true;
        ServerLossChecks.Builder edit = ServerLossChecks.newBuilder()
                .setGeneration(defaultCheck.getGeneration())
                .addAllChecks(checks);
        scope.proposeEdit(Edit.newBuilder().setSetServerLossChecks(edit), response -> {
            isEditInFlight = false;
            // The directory outlives this leader, so a late response must not change the suspensions of its successor.
            if (!response.hasFailure() && !scope.commands().isClosed()) {
                setChecks(checks);
                onApplied.run();
            }
        });
    }

    private List<LossCheck> getLoggedChecks() {
        return scope.state().getMaintenance().getServerLossChecksList();
    }

    private void setChecks(List<LossCheck> checks) {
        checksByStorageId.clear();
        checks.forEach(check -> checksByStorageId.put(check.getStorageId(), check));
        scope.directory().setSuspendedStorageIds(checksByStorageId.keySet());
    }
}
