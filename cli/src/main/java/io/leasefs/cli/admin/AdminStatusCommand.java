package io.leasefs.cli.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import io.leasefs.cli.common.StandardOutput;
import io.leasefs.metadata.overview.Diagnosis;
import io.leasefs.protocol.config.ByteCounts;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Finding;
import io.leasefs.protocol.wire.IngestServerStatus;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.NodeStatus;
import io.leasefs.protocol.wire.StorageStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show the servers, the counters, and each alert with its cause and remedy. It needs no leader,"
                + " and fails only if no metadata server answers.")
final class AdminStatusCommand extends ConnectedCommand {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean isJson;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException {
        GroupStatus group = connection.fetchGroupStatus();
        if (group.getStatuses().isEmpty()) {
            if (group.responsesByAddress().values().stream()
                    .anyMatch(response -> response.getFailure().getCode() == ErrorCode.NOT_LEADER)) {
                throw new IOException(
                        "there is no leader, so only the root token can read the status" + group.describeProblems());
            }
            throw new IOException("no metadata server answered, so no file can be opened or closed; start a majority of"
                    + " them, or check the network and metadata.addresses" + group.describeProblems());
        }
        if (isJson) {
            stdout.printJson(json -> writeFields(json, group));
        } else {
            printText(group);
        }
    }

    private void printText(GroupStatus group) throws IOException {
        stdout.printLine("Leader: %s%n", group.findLeaderAddress().orElse("none"));
        printMetadataServers(group);
        Optional<ClusterStatus> leaderStatus = group.findLeaderStatus();
        if (leaderStatus.isPresent()) {
            stdout.printLine("");
            printChunkServers(leaderStatus.get().getStorage().getServersList());
            printIngestServers(leaderStatus.get().getIngest().getServersList());
            stdout.printLine("");
            stdout.printFields(getCounters(leaderStatus.get()));
        }
        for (String note : group.listNotes()) {
            stdout.printLine("%nNote: %s", note);
        }
        Diagnosis diagnosis = group.createDiagnosis();
        printGateways(diagnosis.listGateways());
        List<Finding> findings = diagnosis.listFindings();
        stdout.printLine("%nCondition: %s%nAlerts: %d", describeCondition(findings), findings.size());
        for (Finding finding : findings) {
            stdout.printLine(
                    "  %s (%s%s)%n    cause:  %s%n    remedy: %s",
                    finding.getAlert().getKind(),
                    describeCondition(List.of(finding)),
                    finding.getServerAddress().isEmpty() ? "" : ", from " + finding.getServerAddress(),
                    finding.getAlert().getCause(),
                    finding.getAlert().getRemedy());
        }
    }

    private void printGateways(List<NodeStatus> gateways) throws IOException {
        if (!gateways.isEmpty()) {
            var rows = new ArrayList<>(List.of(List.of("GATEWAY", "STATE")));
            gateways.forEach(gateway -> rows.add(List.of(gateway.getName(), describeState(gateway))));
            stdout.printLine("");
            stdout.printTable(rows);
        }
    }

    private void printIngestServers(List<IngestServerStatus> servers) throws IOException {
        if (!servers.isEmpty()) {
            var rows =
                    new ArrayList<>(List.of(List.of("INGEST SERVER", "FAILURE DOMAIN", "STATE", "FEEDS", "MAX FEEDS")));
            servers.forEach(server -> rows.add(
                    getFields(server).values().stream().map(String::valueOf).toList()));
            stdout.printLine("");
            stdout.printTable(rows);
        }
    }

    private static ImmutableMap<String, Object> getFields(IngestServerStatus server) {
        return ImmutableMap.of(
                "name", server.getName(),
                "failure_domain", server.getFailureDomain(),
                "state", !server.getIsLive() ? "down" : server.getIsStopping() ? "stopping" : "live",
                "feeds", server.getFeedCount(),
                "max_feeds", server.getMaxFeedCount());
    }

    private static String describeState(NodeStatus gateway) {
        return Diagnosis.isDown(gateway) ? "down" : "live";
    }

    private static String describeCondition(List<Finding> findings) {
        if (findings.isEmpty()) {
            return "healthy";
        }
        return findings.stream().anyMatch(Finding::getIsCritical) ? "critical" : "warning";
    }

    private void printMetadataServers(GroupStatus group) throws IOException {
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("METADATA SERVER", "TERM", "APPLIED INDEX", "STATE"));
        group.responsesByAddress().forEach((address, response) -> {
            MetadataServerStatus server = response.getClusterStatus().getServer();
            rows.add(
                    response.hasFailure()
                            ? List.of(
                                    address,
                                    "-",
                                    "-",
                                    "unreachable: " + response.getFailure().getMessage())
                            : List.of(
                                    address,
                                    Long.toString(server.getTerm()),
                                    Long.toString(server.getAppliedIndex()),
                                    describeState(response)));
        });
        stdout.printTable(rows);
    }

    private void printChunkServers(List<ChunkServerStatus> servers) throws IOException {
        var rows = new ArrayList<List<String>>();
        rows.add(
                List.of("CHUNK SERVER", "ADDRESS", "DOMAIN", "STATE", "REPLICAS", "USED", "AVAILABLE", "FAILED DISKS"));
        for (ChunkServerStatus server : servers) {
            rows.add(List.of(
                    server.getName(),
                    server.getEndpoint().getAddress(),
                    server.getFailureDomain(),
                    Ascii.toLowerCase(server.getState().name()
                            + (server.getDecommission() == ChunkServerStatus.Decommission.IN_SERVICE
                                    ? ""
                                    : "," + server.getDecommission().name())
                            + (server.getIsFlapping() ? ",flapping" : "")
                            + (server.getIsPersistentlySlow() ? ",slow" : "")),
                    Long.toString(server.getReplicaCount()),
                    ByteCounts.formatRounded(server.getUsedBytes()),
                    ByteCounts.formatRounded(server.getAvailableBytes()),
                    server.getFailedDisksCount() == 0 ? "-" : String.join(", ", server.getFailedDisksList())));
        }
        stdout.printTable(rows);
    }

    private static void writeFields(JsonGenerator json, GroupStatus group) throws IOException {
        json.writeStringField("leader", group.findLeaderAddress().orElse(null));
        json.writeArrayFieldStart("metadata_servers");
        for (Map.Entry<String, MetadataResponse> entry :
                group.responsesByAddress().entrySet()) {
            writeMetadataServer(json, entry.getKey(), entry.getValue());
        }
        json.writeEndArray();
        Optional<ClusterStatus> leaderStatus = group.findLeaderStatus();
        if (leaderStatus.isPresent()) {
            StandardOutput.writeFields(json, getCounters(leaderStatus.get()));
            json.writeArrayFieldStart("chunk_servers");
            for (ChunkServerStatus server : leaderStatus.get().getStorage().getServersList()) {
                writeChunkServer(json, server);
            }
            json.writeEndArray();
        }
        json.writeArrayFieldStart("notes");
        for (String note : group.listNotes()) {
            json.writeString(note);
        }
        json.writeEndArray();
        Diagnosis diagnosis = group.createDiagnosis();
        json.writeArrayFieldStart("ingest_servers");
        for (IngestServerStatus server : leaderStatus
                .orElse(ClusterStatus.getDefaultInstance())
                .getIngest()
                .getServersList()) {
            json.writeStartObject();
            StandardOutput.writeFields(json, getFields(server));
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeArrayFieldStart("gateways");
        for (NodeStatus gateway : diagnosis.listGateways()) {
            json.writeStartObject();
            StandardOutput.writeFields(
                    json, ImmutableMap.of("name", gateway.getName(), "state", describeState(gateway)));
            json.writeEndObject();
        }
        json.writeEndArray();
        List<Finding> findings = diagnosis.listFindings();
        json.writeStringField("condition", describeCondition(findings));
        json.writeArrayFieldStart("alerts");
        for (Finding finding : findings) {
            json.writeStartObject();
            json.writeStringField("server", Strings.emptyToNull(finding.getServerAddress()));
            json.writeStringField("kind", finding.getAlert().getKind());
            json.writeStringField("severity", describeCondition(List.of(finding)));
            json.writeStringField("cause", finding.getAlert().getCause());
            json.writeStringField("remedy", finding.getAlert().getRemedy());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeMetadataServer(JsonGenerator json, String address, MetadataResponse response)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("address", address);
        json.writeStringField("state", describeState(response));
        if (response.hasFailure()) {
            json.writeStringField("error", response.getFailure().getMessage());
        } else {
            MetadataServerStatus server = response.getClusterStatus().getServer();
            json.writeNumberField("term", server.getTerm());
            json.writeNumberField("applied_index", server.getAppliedIndex());
        }
        json.writeEndObject();
    }

    private static void writeChunkServer(JsonGenerator json, ChunkServerStatus server) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", server.getName());
        json.writeStringField("address", server.getEndpoint().getAddress());
        json.writeStringField("failure_domain", server.getFailureDomain());
        json.writeStringField("state", Ascii.toLowerCase(server.getState().name()));
        json.writeStringField(
                "decommission", Ascii.toLowerCase(server.getDecommission().name()));
        json.writeBooleanField("flapping", server.getIsFlapping());
        json.writeBooleanField("slow", server.getIsPersistentlySlow());
        json.writeNumberField("replica_count", server.getReplicaCount());
        json.writeNumberField("capacity_bytes", server.getCapacityBytes());
        json.writeNumberField("used_bytes", server.getUsedBytes());
        json.writeNumberField("available_bytes", server.getAvailableBytes());
        json.writeFieldName("failed_disks");
        json.writeArray(server.getFailedDisksList().toArray(String[]::new), 0, server.getFailedDisksCount());
        json.writeEndObject();
    }

    private static String describeState(MetadataResponse response) {
        if (response.hasFailure()) {
            return "unreachable";
        }
        return response.getClusterStatus().getServer().getIsLeader() ? "leader" : "follower";
    }

    private static ImmutableMap<String, Object> getCounters(ClusterStatus status) {
        StorageStatus storage = status.getStorage();
        return ImmutableMap.<String, Object>builder()
                .put("view_complete", storage.getIsViewComplete())
                .put("file_count", status.getFileCount())
                .put("open_file_count", status.getOpenFileCount())
                .put("recovering_file_count", storage.getRecoveringFileCount())
                .put("session_count", status.getSessionCount())
                .putAll(RepairCommand.getFields(storage))
                .put("missing_chunk_count", storage.getMissingChunkCount())
                .put("pending_delete_count", storage.getPendingDeleteCount())
                .put("unknown_replica_count", storage.getUnknownReplicaCount())
                .put("salvage_pending", storage.hasSalvage())
                .put("started_recovery_count", storage.getStartedRecoveryCount())
                .put("issued_copy_count", storage.getIssuedCopyCount())
                .put("issued_delete_count", storage.getIssuedDeleteCount())
                .put("moved_replica_count", storage.getMovedReplicaCount())
                .put("misplaced_chunk_count", storage.getMisplacedChunkCount())
                .buildOrThrow();
    }
}
