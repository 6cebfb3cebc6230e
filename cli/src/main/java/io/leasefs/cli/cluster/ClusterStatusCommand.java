package io.leasefs.cli.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "List the nodes and their processes. It needs no leader.")
final class ClusterStatusCommand extends ClusterCommand.DirectoryCommand {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean isJson;

    private record NodeState(LocalNode node, OptionalLong pid, boolean isLeader) {}

    @Override
    void runOnCluster(LocalCluster cluster) throws IOException {
        Optional<LocalNode> leader = cluster.findLeader();
        List<NodeState> states = cluster.getNodes().stream()
                .map(node -> new NodeState(node, node.findPid(), leader.equals(Optional.of(node))))
                .toList();
        if (isJson) {
            stdout.printJson(json -> writeFields(json, cluster, states));
        } else {
            printTable(states);
        }
    }

    private static void writeFields(JsonGenerator json, LocalCluster cluster, List<NodeState> states)
            throws IOException {
        json.writeStringField("gateway_url", cluster.findGatewayUrl().orElse(null));
        json.writeStringField("s3_url", cluster.findGatewayUrl().orElse(null));
        json.writeArrayFieldStart("nodes");
        for (NodeState state : states) {
            json.writeStartObject();
            json.writeStringField("name", state.node().getName());
            json.writeStringField("role", state.node().getRole().toString());
            json.writeObjectField("pid", state.pid().isPresent() ? state.pid().getAsLong() : null);
            json.writeBooleanField("running", state.pid().isPresent());
            json.writeBooleanField("leader", state.isLeader());
            json.writeStringField(
                    "data_directory", state.node().getDataDirectory().toString());
            json.writeStringField(
                    "address", state.node().hasPort() ? state.node().getAddress() : null);
            json.writeStringField(
                    "monitoring_url", state.node().hasPort() ? cluster.getMonitoringUrl(state.node()) : null);
            json.writeStringField("log_file", state.node().getLogFile().toString());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void printTable(List<NodeState> states) throws IOException {
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("NAME", "ADDRESS", "PID", "STATE", "DATA DIRECTORY"));
        for (NodeState state : states) {
            boolean isRunning = state.pid().isPresent();
            rows.add(List.of(
                    state.node().getName(),
                    state.node().hasPort() ? state.node().getAddress() : "-",
                    isRunning ? Long.toString(state.pid().getAsLong()) : "-",
                    state.isLeader() ? "leader" : isRunning ? "running" : "stopped",
                    state.node().getDataDirectory().toString()));
        }
        stdout.printTable(rows);
    }
}
