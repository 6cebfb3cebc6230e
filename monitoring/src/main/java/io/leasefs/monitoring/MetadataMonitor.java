package io.leasefs.monitoring;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.http.HttpExchange;
import io.leasefs.metadata.MetadataNode;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.overview.Diagnosis;
import io.leasefs.metadata.overview.OverviewCollector;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.NodeStatus;
import io.leasefs.protocol.wire.QuotaStatus;
import io.leasefs.protocol.wire.RecordingStatus;
import io.leasefs.protocol.wire.RepairStatus;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.protocol.wire.TrashStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A metadata server's metrics, health and status page. Only a leader exports the {@code cluster_} metrics. */
public final class MetadataMonitor implements NodeMonitor {
    private static final Set<AlertKind> NOT_READY_ALERT_KINDS = Set.of(
            AlertKind.VOTE_GATE_CLOSED,
            AlertKind.VOTE_GATE_AWAITS_LOG,
            AlertKind.METADATA_LOSS,
            AlertKind.RESTORE_WAITS_FOR_SERVERS);

    private final OverviewCollector overviewCollector;
    private final StatusPage statusPage;

    public MetadataMonitor(MetadataNode node, NodeCredentials credentials) {
        overviewCollector = node.getOverviewCollector();
        statusPage = new StatusPage(overviewCollector, credentials);
    }

    @Override
    public void checkLiveness() throws IOException {
        fetchStatus();
    }

    @Override
    public void checkReadiness() throws IOException {
        ClusterStatus status = fetchStatus();
        for (Alert alert : listAlerts(status)) {
            if (NOT_READY_ALERT_KINDS.stream().anyMatch(kind -> kind.matchesAlert(alert))) {
                throw NodeCalls.createUnavailable(alert.getCause());
            }
        }
        MetadataServerStatus server = status.getServer();
        if (!server.getIsLeader()
                && (server.getLeaderAddress().isEmpty()
                        || server.getLeaderAddress().equals(server.getAddress()))) {
            throw NodeCalls.createUnavailable("this server knows no leader");
        }
    }

    @Override
    public boolean handleTicketRequest(HttpExchange exchange) throws IOException {
        return statusPage.sendDataIfTicketMatches(exchange);
    }

    @Override
    public void handleRequest(HttpExchange exchange) throws IOException {
        if (StatusPage.hasPath(exchange.getPath())) {
            statusPage.sendContent(exchange);
        } else {
            NodeMonitor.super.handleRequest(exchange);
        }
    }

    @Override
    public void collectSamples(Samples samples) throws IOException {
        MemberOverview overview = NodeCalls.waitForAnswer("the event loop", overviewCollector.fetchLocalOverview());
        ClusterStatus status = overview.getStatus();
        addServerSamples(samples, status.getServer());
        var diagnosis = new Diagnosis(List.of(verifyGateways(overview)), Instant.now());
        diagnosis.listFindings().stream()
                .map(finding -> finding.getAlert().getKind())
                .distinct()
                .forEach(kind ->
                        samples.addGauge("alert", "An alert that 'leasefs admin status' explains.", 1, "kind", kind));
        if (status.getServer().getIsLeader()) {
            addNamespaceSamples(samples, status);
            addRepairSamples(samples, status.getStorage());
            addChunkServerSamples(samples, status.getStorage().getServersList());
            addRecordingSamples(samples, overview.getRecordingsList());
            IngestSamples.addSamples(samples, status.getIngest(), overview.getFeedsList());
            List<NodeStatus> gateways = diagnosis.listGateways();
            long downCount = gateways.stream().filter(Diagnosis::isDown).count();
            samples.addGauge("cluster_gateways", "Gateways that have reported.", downCount, "state", "down");
            samples.addGauge(
                    "cluster_gateways", "Gateways that have reported.", gateways.size() - downCount, "state", "live");
        }
    }

    /** Asks the other members about gateways that seem down, because this server may have missed their stop. */
    private MemberOverview verifyGateways(MemberOverview local) throws IOException {
        if (!new Diagnosis(List.of(local), Instant.now()).hasGatewayProblem()) {
            return local;
        }
        MemberOverview.Builder merged = local.toBuilder();
        for (MemberOverview member : NodeCalls.waitForAnswer(
                        "the metadata servers", overviewCollector.fetchClusterOverview())
                .getMembersList()) {
            merged.getStatusBuilder()
                    .addAllNodes(member.getStatus().getNodesList())
                    .addAllStoppedGateways(member.getStatus().getStoppedGatewaysList());
        }
        return merged.build();
    }

    private static void addServerSamples(Samples samples, MetadataServerStatus server) {
        samples.addGauge("metadata_leader", "Whether this server leads.", server.getIsLeader() ? 1 : 0);
        samples.addGauge("metadata_term", "The Raft term.", server.getTerm());
        samples.addGauge("metadata_applied_index", "The last applied log entry.", server.getAppliedIndex());
        samples.addGauge("metadata_log_bytes", "The size of the stored log.", server.getLogBytes());
        samples.addGauge("metadata_image_bytes", "The size of the stored image.", server.getImageBytes());
        samples.addGauge(
                "metadata_full_reports", "Chunk servers that reported in full.", server.getReportedServerCount());
    }

    private static void addNamespaceSamples(Samples samples, ClusterStatus status) {
        TrashStatus trash = status.getTrash();
        samples.addGauge("cluster_files", "Files outside the trash.", status.getFileCount());
        samples.addGauge("cluster_sessions", "Client sessions.", status.getSessionCount());
        samples.addGauge("cluster_trash_files", "Files in the trash.", trash.getFileCount());
        samples.addGauge("cluster_trash_bytes", "The length of the files in the trash.", trash.getByteCount());
        samples.addCounter("cluster_trash_evictions", "Trash entries purged early.", trash.getEvictedEntryCount());
        for (QuotaStatus quota : status.getQuotasList()) {
            String[] labels = {"directory", quota.getPath()};
            samples.addGauge(
                    "cluster_quota_used_bytes",
                    "The length of the files and uploads below one of the 100 fullest quotas.",
                    quota.getUsage().getByteCount() + quota.getPendingBytes(),
                    labels);
            samples.addGauge(
                    "cluster_quota_used_files",
                    "The files below that directory.",
                    quota.getUsage().getFileCount(),
                    labels);
            if (quota.getQuota().hasMaxBytes()) {
                samples.addGauge(
                        "cluster_quota_max_bytes",
                        "Its limit on bytes.",
                        quota.getQuota().getMaxBytes(),
                        labels);
            }
            if (quota.getQuota().hasMaxFiles()) {
                samples.addGauge(
                        "cluster_quota_max_files",
                        "Its limit on files.",
                        quota.getQuota().getMaxFiles(),
                        labels);
            }
        }
    }

    private static void addRepairSamples(Samples samples, StorageStatus storage) {
        samples.addGauge("cluster_view_complete", "Whether repair may run.", storage.getIsViewComplete() ? 1 : 0);
        if (storage.getIsViewComplete()) {
            long singleCount = storage.getSingleReplicaChunkCount();
            long[] counts = {
                storage.getMissingChunkCount(), singleCount, storage.getUnderReplicatedChunkCount() - singleCount
            };
            for (int replicaCount = 0; replicaCount < counts.length; replicaCount++) {
                samples.addGauge(
                        "cluster_chunks_at_risk",
                        "Sealed chunks with fewer than three replicas. Three in one zone count as two.",
                        counts[replicaCount],
                        "replicas",
                        Integer.toString(replicaCount));
            }
        }
        RepairStatus repair = storage.getRepair();
        for (RepairStatus.Wait wait : EnumSet.range(RepairStatus.Wait.REPORTS, RepairStatus.Wait.OFFLINE_DISK)) {
            samples.addGauge(
                    "cluster_repair_waiting",
                    "Whether repair waits for this reason.",
                    repair.getWait() == wait ? 1 : 0,
                    "reason",
                    Ascii.toLowerCase(wait.name()));
        }
        samples.addGauge(
                "cluster_headroom_bytes", "The raw space that repair leaves for feeds.", repair.getHeadroomBytes());
        if (storage.hasSecondsUntilFull()) {
            samples.addGauge(
                    "cluster_time_until_full_seconds",
                    "The forecast at the recent net rate.",
                    storage.getSecondsUntilFull());
        }
        samples.addGauge("cluster_running_copies", "Unfinished copy commands.", repair.getRunningCopyCount());
        samples.addCounter("cluster_copied_bytes", "The bytes of finished copies.", repair.getCopiedBytes());
        samples.addGauge(
                "cluster_misplaced_chunks",
                "Chunks outside the replica sets, or needlessly in fewer than three zones.",
                storage.getMisplacedChunkCount());
        samples.addGauge("cluster_stuck_recoveries", "Lease recoveries that wait.", storage.getStuckRecoveryCount());
        samples.addGauge("cluster_pending_deletes", "Unfinished replica deletions.", storage.getPendingDeleteCount());
        samples.addCounter("cluster_recoveries", "Started lease recoveries.", storage.getStartedRecoveryCount());
        samples.addCounter("cluster_replica_copies", "Issued copy commands.", storage.getIssuedCopyCount());
        samples.addCounter("cluster_replica_deletes", "Issued delete commands.", storage.getIssuedDeleteCount());
    }

    private static void addChunkServerSamples(Samples samples, List<ChunkServerStatus> servers) {
        addStateCounts(
                samples,
                "cluster_chunk_servers",
                "Registered chunk servers.",
                EnumSet.range(ChunkServerStatus.State.LIVE, ChunkServerStatus.State.DEAD),
                Lists.transform(servers, ChunkServerStatus::getState));
        samples.addGauge(
                "cluster_unstable_chunk_servers",
                "Chunk servers that flap or are persistently slow.",
                servers.stream()
                        .filter(server -> server.getIsFlapping() || server.getIsPersistentlySlow())
                        .count());
        List<ChunkServerStatus> liveServers = servers.stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE)
                .toList();
        samples.addGauge(
                "cluster_capacity_bytes",
                "The raw capacity of the live servers.",
                liveServers.stream()
                        .mapToLong(ChunkServerStatus::getCapacityBytes)
                        .sum());
        samples.addGauge(
                "cluster_available_bytes",
                "The raw free space of the live servers.",
                liveServers.stream()
                        .mapToLong(ChunkServerStatus::getAvailableBytes)
                        .sum());
    }

    private static void addRecordingSamples(Samples samples, List<RecordingStatus> recordings) {
        addStateCounts(
                samples,
                "cluster_recordings",
                "Open files and ended feeds.",
                EnumSet.range(RecordingStatus.State.OPENED, RecordingStatus.State.ENDED),
                Lists.transform(recordings, RecordingStatus::getState));
        long maxAgeMillis = recordings.stream()
                .mapToLong(RecordingStatus::getFlushAgeMillis)
                .max()
                .orElse(0);
        samples.addGauge("cluster_max_flush_age_seconds", "The oldest last flush of an open file.", maxAgeMillis / 1e3);
        samples.addGauge(
                "cluster_recording_bytes_per_second",
                "The sum of the rates of all recordings.",
                recordings.stream()
                        .mapToLong(RecordingStatus::getBytesPerSecond)
                        .sum());
    }

    private static <S extends Enum<S>> void addStateCounts(
            Samples samples, String name, String description, Set<S> allStates, List<S> states) {
        for (S state : allStates) {
            samples.addGauge(
                    name, description, Collections.frequency(states, state), "state", Ascii.toLowerCase(state.name()));
        }
    }

    @CanIgnoreReturnValue
    private ClusterStatus fetchStatus() throws IOException {
        return NodeCalls.waitForAnswer("the event loop", overviewCollector.fetchLocalStatus());
    }

    private static List<Alert> listAlerts(ClusterStatus status) {
        return Stream.concat(status.getServer().getAlertsList().stream(), status.getAlertsList().stream())
                .toList();
    }
}
