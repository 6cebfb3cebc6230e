package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.SeededContent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminCommandTest {
    private static final SeededContent CONTENT = new SeededContent(1);

    @AutoClose
    private TestCluster cluster;

    @TempDir
    Path localDirectory;

    @Test
    void declaresDeadAndRemovesChunkServer() throws Exception {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(4)
                .withDeadServerTimeout(Duration.ofHours(1)));
        cluster.writeFile("/file", CONTENT, 1000);
        LocalNode server = cluster.findReplicaServers("/file", 0).getFirst();
        JsonNode status = runAdmin("status", "--json").parseJson();
        assertThat(status.get("leader").asText())
                .isEqualTo(cluster.nodes().waitForLeader().getAddress());
        assertThat(status.get("file_count").asLong()).isEqualTo(1);
        assertThat(status.get("chunk_servers").findValuesAsText("state"))
                .containsExactly("live", "live", "live", "live");
        assertThat(status.get("alerts")).isEmpty();
        runAdmin("remove-server", server.getName()).assertFailure(server.getName());
        runAdmin("remove-server", "chunk-9").assertFailure("chunk-9");
        runAdmin("accept-data-loss", "/file").assertFailure("/file");
        runAdmin("accept-metadata-loss").assertFailure();

        server.kill();
        waitUntil("the server is silent", () -> runAdmin("status").getText().contains("silent"));
        CommandResult fsckResult = cluster.commands().runCommand("fsck");
        fsckResult.assertFailure("lack three current replicas");
        assertThat(fsckResult.getLines()).contains("/file: 1 chunks, 1 under-replicated, 0 missing");

        runAdmin("declare-dead").assertSuccess();
        cluster.waitUntilFullyReplicated();
        runAdmin("remove-server", server.getName()).assertSuccess();
        assertThat(runAdmin("status", "--json").parseJson().findValuesAsText("name"))
                .hasSize(3)
                .doesNotContain(server.getName());
    }

    @Test
    void decommissionsChunkServerUnderLiveRecorder() throws Exception {
        cluster = TestCluster.startCluster(
                ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(4));
        RunningCommand recorder = cluster.commands().startCommand("record", "/feed");
        recorder.writeInput(CONTENT.generateBytes(0, 1000));
        recorder.waitForAcknowledgement(1000);
        List<LocalNode> pipeline = cluster.findReplicaServers("/feed", 0);
        LocalNode server = pipeline.getFirst();
        runAdmin("decommission", "chunk-9").assertFailure("chunk-9");

        runAdmin("decommission", server.getName()).assertSuccess();
        runAdmin("decommission", pipeline.getLast().getName()).assertFailure("would leave 2 chunk servers");
        waitUntil("the server is drained", () -> runAdmin("status").getText().contains("live,drained"));
        assertThat(runAdmin("status").getText()).contains("leasefs admin remove-server " + server.getName());
        recorder.writeInput(CONTENT.generateBytes(1000, 1000));
        recorder.waitForAcknowledgement(2000);
        assertThat(cluster.verifyFile("/feed", CONTENT)).isEqualTo(2000);

        runAdmin("recommission", server.getName()).assertSuccess();
        assertThat(runAdmin("status", "--json").parseJson().findValuesAsText("decommission"))
                .containsOnly("in_service");
    }

    @Test
    void warnsOfMetadataMajorityAndServicesWholeZone() throws Exception {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT.withZoneCount(2));
        cluster.writeFile("/file", CONTENT, 1000);
        JsonNode status = runAdmin("status", "--json").parseJson();
        assertThat(status.get("chunk_servers").findValuesAsText("failure_domain"))
                .contains("zone-1/chunk-1", "zone-2/chunk-2", "zone-1/chunk-3");
        assertThat(status.findValuesAsText("kind")).contains("metadata_majority_in_one_zone");

        runAdmin("maintenance", "start", "zone-2").assertSuccess();
        List<LocalNode> servers = cluster.nodes().getChunkServers();
        List<LocalNode> zone = List.of(servers.get(1), servers.get(3), servers.get(5));
        LocalCluster.killNodes(zone);
        assertThat(cluster.verifyFile("/file", CONTENT)).isEqualTo(1000);
        for (LocalNode server : zone) {
            cluster.nodes().startNode(server);
        }

        assertThat(runAdmin("maintenance", "end").assertSuccess().getText()).contains("zone-2 is in service");
    }

    @Test
    void pausesRepairAndChangesItsRate() throws Exception {
        cluster = TestCluster.startCluster(
                ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(4));
        cluster.writeFile("/closed", CONTENT, 1000);
        runAdmin("repair", "--rate", "1").assertFailure("between 1KiB and 1TiB");
        runAdmin("repair", "--pause", "--rate", "2MiB").assertSuccess();

        LocalCluster.killNodes(cluster.findReplicaServers("/closed", 0).subList(0, 1));
        waitUntil("repair waits for the operator", () -> {
            runAdmin("declare-dead").assertSuccess();
            return runAdmin("status", "--json")
                    .parseJson()
                    .path("repair_waits_for")
                    .asText()
                    .equals("pause");
        });
        assertThat(runAdmin("status").getText()).contains("2097152", "leasefs admin repair --resume");

        runAdmin("repair", "--resume", "--default-rate").assertSuccess();
        runAdmin("wait-until-safe").assertSuccess();
        assertThat(runAdmin("status").getText()).doesNotContain("2097152", "--resume");
    }

    @Test
    void acceptsDataLossOfFileThatIsStuckInRecovery() throws Exception {
        cluster = TestCluster.startCluster(
                ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(3));
        cluster.writeFile("/closed", CONTENT, 1000);
        RunningCommand recorder = cluster.commands().startCommand("record", "/stuck");
        recorder.writeInput(CONTENT.generateBytes(0, 1000));
        recorder.waitForAcknowledgement(1000);
        recorder.sendSignal("KILL");
        recorder.waitForExit();
        LocalCluster.killNodes(cluster.nodes().getChunkServers());

        assertThat(cluster.client().startLeaseRecovery("/stuck")).isFalse();
        waitUntil("an alert names the file", () -> runAdmin("status").getText().contains("/stuck"));
        assertFailedGetKeepsLocalFile("/closed");

        runAdmin("accept-data-loss", "/stuck").assertSuccess();
        cluster.waitUntilClosed("/stuck");
        assertThat(cluster.client().getStatus("/stuck").length()).isZero();
    }

    @Test
    void explainsAndOverridesVoteGateWithoutLeader() throws Exception {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT.withChunkServerCount(3));
        cluster.writeFile("/file", CONTENT, 1000);
        List<LocalNode> servers = cluster.nodes().getMetadataServers();
        LocalNode restartedServer = servers.getFirst();
        LocalCluster.killNodes(servers.subList(0, 2));
        int earlierLineCount = Files.readAllLines(restartedServer.getLogFile()).size();
        long restartNanos = System.nanoTime();
        cluster.nodes().startNode(restartedServer);
        waitUntil(
                "the last server has stepped down",
                () -> cluster.nodes().findLeader().isEmpty());

        JsonNode status = runAdmin("status", "--json").parseJson();
        assertThat(status.get("leader").isNull()).isTrue();
        assertThat(status.findValuesAsText("state")).containsExactly("follower", "unreachable", "follower");
        assertThat(status.findValuesAsText("kind")).contains("vote_gate_closed");
        assertThat(runAdmin("status").assertSuccess().getText())
                .contains("Leader: none", "cause:", "remedy:", "override-vote-gate " + restartedServer.getAddress())
                .contains("An override loses nothing if", "Note: With three metadata servers");

        runAdmin(
                        "override-vote-gate",
                        cluster.nodes().getChunkServers().getFirst().getAddress())
                .assertUsageError("not one of the metadata servers");
        runAdmin("override-vote-gate", restartedServer.getAddress()).assertSuccess();
        assertThat(cluster.verifyFile("/file", CONTENT)).isEqualTo(1000);

        LocalCluster.killNodes(servers);
        int minuteCount =
                1 + (int) Duration.ofNanos(System.nanoTime() - restartNanos).toMinutes();
        List<String> logLines = Files.readAllLines(restartedServer.getLogFile());
        assertThat(logLines.subList(earlierLineCount, logLines.size()))
                .filteredOn(line -> line.contains("the vote gate forbids this candidacy"))
                .as("one warning per peer and minute")
                .hasSizeBetween(1, 2 * minuteCount);
        runAdmin("status").assertFailure("no metadata server answered", restartedServer.getAddress());
    }

    private void assertFailedGetKeepsLocalFile(String path) throws Exception {
        Path configFile = Files.writeString(
                cluster.nodes().getDirectory().resolve("short-timeout.properties"),
                Files.readString(cluster.nodes().getClientConfigFile()) + "operation.timeout=5s\n");
        Path localFile = Files.writeString(localDirectory.resolve("local"), "old");
        cluster.commands()
                .runCommand("get", path, localFile.toString(), "--config", configFile.toString())
                .assertFailure();
        assertThat(localFile).hasContent("old");
        assertThat(localDirectory.toFile().list()).containsExactly("local");
    }

    private CommandResult runAdmin(String... arguments) throws Exception {
        ProcessBuilder builder = cluster.commands().createProcessBuilder("admin");
        builder.command().addAll(List.of(arguments));
        return cluster.commands().runCommand(builder);
    }
}
