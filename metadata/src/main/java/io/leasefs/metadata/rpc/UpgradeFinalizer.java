package io.leasefs.metadata.rpc;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;
import static io.leasefs.protocol.ClusterVersions.CURRENT_RELEASE;
import static io.leasefs.protocol.ClusterVersions.CURRENT_VERSION;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.log.EditLog;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Raises the {@linkplain io.leasefs.protocol.ClusterVersions cluster version} once no server, session or client lacks it, and
 * afterwards refuses such clients. The clients' versions are not logged: every request states one. Confined to the metadata loop.
 */
public final class UpgradeFinalizer {
    public static final MetadataResponse CLIENT_OUTDATED = Responses.wrapFailure(LeaseFsException.createFailure(
            ErrorCode.INVALID_ARGUMENT,
            "this client is too old for the cluster, whose upgrade is finalized; use release %s or later",
            CURRENT_RELEASE));

    private final EditLog editLog;
    private final Supplier<MetadataState> state;
    private final Supplier<ServerDirectory> directory;
    private final Map<Connection<?>, Boolean> isOutdatedByConnection = new HashMap<>();

    /** The sessions whose requests have stated the current version. Empty once the upgrade is finalized. */
    private final LongSet currentSessionIds = new LongOpenHashSet();

    private int pendingEditCount;

    public UpgradeFinalizer(EditLog editLog, Supplier<MetadataState> state, Supplier<ServerDirectory> directory) {
        this.editLog = editLog;
        this.state = state;
        this.directory = directory;
    }

    /**
     * Records the version of an authenticated request, and returns whether to serve it. An outdated client may still find the leader
     * and administer the cluster. It is refused from the proposal on, so that it gets no lease after the check.
     */
    public boolean admitRequest(Connection<?> connection, MetadataRequest request) {
        if (request.getSupportedVersion() >= CURRENT_VERSION) {
            recordSession(request.hasEdit() ? request.getEdit().getSessionId() : request.getRenewSessionId());
            return true;
        }
        // The administrative commands of release 0.4.0 state no version.
        if (request.hasGetStatus() || request.hasAdmin()) {
            return true;
        }
        // An idle client sends only pings after it has reconnected.
        isOutdatedByConnection.replace(connection, true);
        return request.hasPing() || !(isFinalized() || pendingEditCount > 0);
    }

    /** Tracks a new connection, and returns the action for its close. */
    public Runnable trackConnection(Connection<?> connection) {
        isOutdatedByConnection.put(connection, false);
        return () -> isOutdatedByConnection.remove(connection);
    }

    /** Calls back once the cluster version is current, or with the reasons why it cannot be raised. */
    public void finalizeUpgrade(Leader leader, Consumer<MetadataResponse> callback) {
        leader.confirmState(confirmation -> {
            if (confirmation.hasFailure() || isFinalized()) {
                callback.accept(confirmation);
                return;
            }
            List<String> obstacles = listObstacles();
            if (!obstacles.isEmpty()) {
                callback.accept(Responses.wrapFailure(LeaseFsException.createFailure(
                        ErrorCode.INVALID_ARGUMENT,
                        "the upgrade cannot be finalized yet. %s",
                        String.join(" ", obstacles))));
                return;
            }
            pendingEditCount++;
            leader.proposeEdit(
                    Edit.newBuilder().setRaiseClusterVersion(CURRENT_VERSION).build(), response -> {
                        pendingEditCount--;
                        callback.accept(response);
                    });
        });
    }

    /** Adds a leader's alerts. */
    public void addAlerts(ClusterStatus.Builder status) {
        // A new cluster gets the current version with its first log entry.
        if (!isFinalized() && state.get().getAppliedIndex() > 0) {
            List<String> obstacles = listObstacles();
            status.addAlerts(
                    createAlert(
                            AlertKind.UPGRADE_NOT_FINALIZED,
                            "The upgrade to release %s is not finalized, so writers use the previous packet format. %s"
                                    .formatted(
                                            CURRENT_RELEASE,
                                            obstacles.isEmpty()
                                                    ? "All servers and clients are upgraded."
                                                    : String.join(" ", obstacles)),
                            "Upgrade all servers and clients, then run `leasefs admin finalize-upgrade`. It cannot be undone."));
            return;
        }
        List<String> names = directory.get().getServers().stream()
                .filter(server -> server.isResponsive() && server.isOutdated())
                .map(server -> server.getHello().getName())
                .toList();
        if (!names.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.CHUNK_SERVER_OUTDATED,
                    "These chunk servers run a release before %s, and get no new chunks: %s."
                            .formatted(CURRENT_RELEASE, joinNames(names)),
                    "Upgrade and restart them."));
        }
    }

    private boolean isFinalized() {
        return state.get().getClusterVersion() >= CURRENT_VERSION;
    }

    private void recordSession(long sessionId) {
        if (isFinalized()) {
            currentSessionIds.clear();
        } else if (sessionId != 0
                && currentSessionIds.add(sessionId)
                && currentSessionIds.size() > 2 * state.get().getSessions().getSessionCount()) {
            currentSessionIds.removeIf(id -> !state.get().getSessions().hasSession(id));
        }
    }

    private List<String> listObstacles() {
        List<String> obstacles = new ArrayList<>();
        if (Math.max(state.get().getLogFormatVersion(), editLog.getCommonFormatVersion()) < LogFormat.CURRENT_VERSION) {
            obstacles.add("A metadata server runs an earlier release, or has not answered this leader.");
        }
        List<String> silentNames = new ArrayList<>();
        for (ChunkServerRecord record : state.get().getChunkServers().getServers()) {
            ReportStream stream = directory.get().findResponsiveStream(record.getStorageId());
            if (stream == null && !record.getIsDead()) {
                silentNames.add(record.getName());
            }
        }
        addObstacle(obstacles, "These chunk servers are silent and not declared dead", silentNames);
        addObstacle(
                obstacles,
                "These chunk servers run an earlier release",
                directory.get().getServers().stream()
                        .filter(ServerState::isResponsive)
                        .filter(server -> server.getHello().getSupportedVersion() < CURRENT_VERSION)
                        .map(server -> server.getHello().getName())
                        .toList());
        addObstacle(
                obstacles,
                "These tokens have a session of an earlier release, or one that has not renewed at this leader yet",
                Arrays.stream(state.get().getSessions().listSessionIds())
                        .filter(sessionId -> !currentSessionIds.contains(sessionId))
                        .mapToObj(state.get()::getOwnerName)
                        .distinct()
                        .sorted()
                        .toList());
        int connectionCount = Collections.frequency(isOutdatedByConnection.values(), true);
        if (connectionCount > 0) {
            obstacles.add("Gateways, mounts or other clients of an earlier release have %d connections to the leader."
                    .formatted(connectionCount));
        }
        return obstacles;
    }

    private static void addObstacle(List<String> obstacles, String description, List<String> names) {
        if (!names.isEmpty()) {
            obstacles.add(description + ": " + joinNames(names) + ".");
        }
    }
}
