package io.leasefs.metadata.storage;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.placement.FailedLinks;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the chunk servers that reach the leader but not their peers, so that placement avoids them and the status names them. */
final class PeerLinkMonitor {
    /** After a fault has ended, a server needs up to 8 s to learn that its peer answers again. */
    private static final long ALERT_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    private final LeaderScope scope;
    private final Map<Long, Long> startNanosByServer = new HashMap<>();
    private Map<Long, Set<Long>> peerIdsByCutOffServer = Map.of();

    PeerLinkMonitor(LeaderScope scope) {
        this.scope = scope;
    }

    void runPeriodicWork() {
        var links = new FailedLinks();
        for (ServerState server : scope.directory().getServers()) {
            for (ServerEndpoint endpoint : server.getUsage().getUnreachablePeersList()) {
                ServerState peer = scope.directory().findServer(endpoint.getStorageId());
                if (server.isResponsive()
                        && peer != null
                        && peer.isResponsive()
                        && peer.getHello().getEndpoint().getBootId() == endpoint.getBootId()) {
                    links.addLink(server.getStorageId(), peer.getStorageId());
                }
            }
        }
        peerIdsByCutOffServer = links.drainCutOffServers();
        startNanosByServer.keySet().retainAll(peerIdsByCutOffServer.keySet());
        peerIdsByCutOffServer
                .keySet()
                .forEach(storageId -> startNanosByServer.putIfAbsent(storageId, scope.getNanos()));
        for (ServerState server : scope.directory().getServers()) {
            server.setCutOff(peerIdsByCutOffServer.containsKey(server.getStorageId()));
        }
    }

    void addAlerts(ClusterStatus.Builder status) {
        List<String> descriptions = peerIdsByCutOffServer.entrySet().stream()
                .filter(entry ->
                        scope.getNanos() - startNanosByServer.getOrDefault(entry.getKey(), 0L) >= ALERT_DELAY_NANOS)
                .map(entry -> "%s (with %s)"
                        .formatted(
                                getName(entry.getKey()),
                                joinNames(entry.getValue().stream()
                                        .map(this::getName)
                                        .toList())))
                .toList();
        if (!descriptions.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.CHUNK_SERVER_CUT_OFF,
                            "These chunk servers run, but their connections with other chunk servers fail: "
                                    + joinNames(descriptions) + ".",
                            "They get new chunks only for lack of other servers. Check their firewall rules, routes and name service."));
        }
    }

    private String getName(long storageId) {
        ServerState server = scope.directory().findServer(storageId);
        return server == null ? Long.toHexString(storageId) : server.getHello().getName();
    }
}
