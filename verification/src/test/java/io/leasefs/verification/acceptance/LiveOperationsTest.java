package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The procedures of docs/guides/operations.md in sequence on one cluster, under recordings that are never reopened. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LiveOperationsTest {
    private static final int RECORDING_COUNT = 4;
    private static final int CLOSED_FILE_COUNT = 100;
    private static final int BLOCK_BYTES = 16 << 10;

    private record Recording(String path, SeededContent content, LeaseFsOutputStream output, Feed feed) {}

    private static final List<Recording> recordings = new ArrayList<>();
    private static TestCluster cluster;
    private static LocalCluster nodes;
    private static List<LocalNode> metadataServers;
    private static List<LocalNode> chunkServers;

    /** The client and the chunk servers are configured with only the first metadata server, which is later removed. */
    @BeforeAll
    static void startRecordings() throws IOException {
        nodes = LocalCluster.createTemporary(
                Path.of(System.getProperty("java.io.tmpdir")),
                ClusterSettings.DEFAULT
                        .withMetadataServerCount(5)
                        .withChunkServerCount(5)
                        .withChunkSizeBytes(1 << 20)
                        .withDeadServerTimeout(Duration.ofHours(1)));
        metadataServers = nodes.getMetadataServers();
        chunkServers = nodes.getChunkServers();
        for (LocalNode server : metadataServers.subList(0, 3)) {
            setMetadataAddresses(server.getConfigFile(), metadataServers.subList(0, 3));
        }
        for (LocalNode server : chunkServers) {
            setMetadataAddresses(server.getConfigFile(), metadataServers.subList(0, 1));
        }
        setMetadataAddresses(nodes.getClientConfigFile(), metadataServers.subList(0, 1));
        cluster = TestCluster.connectTo(nodes);
        nodes.startNodes(metadataServers.subList(0, 3));
        nodes.startNodes(chunkServers.subList(0, 4));
        for (int index = 0; index < CLOSED_FILE_COUNT; index++) {
            cluster.writeFile("/closed/" + index, new SeededContent(-index), BLOCK_BYTES);
        }
        for (int index = 1; index <= RECORDING_COUNT; index++) {
            var content = new SeededContent(index);
            LeaseFsOutputStream output = cluster.client().createFile("/feed-" + index, CreateOptions.DEFAULT);
            Feed feed = Feed.startFeed(content, BLOCK_BYTES, block -> {
                output.write(block);
                output.flush();
            });
            recordings.add(new Recording("/feed-" + index, content, output, feed));
        }
    }

    @AfterEach
    void verifyEveryByte() throws Exception {
        for (Recording recording : recordings) {
            long flushedBytes = recording.feed().getWrittenBytes();
            waitUntil("the recording goes on", () -> recording.feed().getWrittenBytes() > flushedBytes);
            assertThat(cluster.verifyFile(recording.path(), recording.content()))
                    .isGreaterThan(flushedBytes);
        }
        for (int index = 0; index < CLOSED_FILE_COUNT; index++) {
            assertThat(cluster.verifyFile("/closed/" + index, new SeededContent(-index)))
                    .isEqualTo(BLOCK_BYTES);
        }
    }

    @AfterAll
    static void closeRecordings() throws Exception {
        try (var _ = cluster) {
            for (Recording recording : recordings) {
                long length = recording.feed().stopWriting();
                recording.output().close();
                assertThat(cluster.verifyFile(recording.path(), recording.content()))
                        .isEqualTo(length);
            }
        }
    }

    @Test
    @Order(1)
    void transfersLeadership() throws Exception {
        LocalNode firstLeader = nodes.waitForLeader();

        List<String> lines = runAdmin("transfer-leadership").assertSuccess().getLines();
        assertThat(lines).containsExactly(nodes.waitForLeader().getAddress()).doesNotContain(firstLeader.getAddress());
        runAdmin("transfer-leadership", firstLeader.getAddress()).assertSuccess();
        assertThat(nodes.waitForLeader()).isEqualTo(firstLeader);
        runAdmin("transfer-leadership", metadataServers.getLast().getAddress())
                .assertUsageError("is not one of the members");
    }

    @Test
    @Order(2)
    void rebalancesOntoAddedChunkServer() throws Exception {
        nodes.startNode(chunkServers.getLast());

        runAdmin("rebalance", "--rate", "0").assertUsageError("--rate");
        runAdmin("rebalance", "--wait").assertSuccess();

        StorageStatus storage = nodes.getLeaderStatus().getStorage();
        assertThat(storage.getMovedReplicaCount()).isGreaterThan(CLOSED_FILE_COUNT / 3);
        assertThat(storage.getServersList())
                .extracting(ChunkServerStatus::getReplicaCount)
                .allMatch(count -> count > CLOSED_FILE_COUNT / 2);
    }

    @Test
    @Order(3)
    void decommissionsChunkServer() throws Exception {
        LocalNode server = chunkServers.getFirst();

        runAdmin("decommission", server.getName()).assertSuccess();
        waitUntil("the server is drained", () -> runAdmin("status").getText().contains("server_drained"));
        destroyNode(server);
        runAdmin("remove-server", server.getName()).assertSuccess();

        cluster.waitUntilFullyReplicated();
    }

    @Test
    @Order(4)
    void replacesDestroyedMetadataServerAtNewAddress() throws Exception {
        destroyNode(metadataServers.getFirst());
        setMetadataAddresses(nodes.getClientConfigFile(), metadataServers.subList(1, 3));
        String members = joinAddresses(metadataServers.subList(1, 4));

        runAdmin("set-members", members + "," + members).assertFailure("1 to 5 members");
        runAdmin("set-members", "no-port").assertFailure("no-port");
        runAdmin("set-members", members, "--timeout", "1s")
                .assertFailure(metadataServers.get(3).getAddress() + " does not answer");
        nodes.startNode(metadataServers.get(3));
        assertThat(runAdmin("set-members", members).assertSuccess().getLines())
                .contains("metadata.addresses=" + members);

        runAdmin("transfer-leadership", metadataServers.get(3).getAddress()).assertSuccess();
        cluster.waitUntilFullyReplicated();
    }

    @Test
    @Order(5)
    void growsToFiveMetadataServersThatSurviveTwoFailures() throws Exception {
        List<LocalNode> failingServers = metadataServers.subList(1, 3);
        for (LocalNode server : nodes.getNodes()) {
            setMetadataAddresses(server.getConfigFile(), metadataServers);
        }
        nodes.startNodes(metadataServers);

        runAdmin("set-members", joinAddresses(metadataServers)).assertSuccess();
        waitUntil("an old file is reported", () -> runAdmin("status").getText().contains("members_differ"));
        setMetadataAddresses(nodes.getClientConfigFile(), metadataServers);
        LocalCluster.killNodes(failingServers);

        cluster.writeFile("/after-growth", new SeededContent(0), BLOCK_BYTES);
        nodes.startNodes(failingServers);
    }

    @Test
    @Order(6)
    void restartsEveryNodeInTurn() throws Exception {
        for (LocalNode node :
                nodes.getNodes().stream().filter(LocalNode::isRunning).toList()) {
            assertThat(runAdmin("wait-until-safe").assertSuccess().getLines())
                    .singleElement()
                    .asString()
                    .startsWith("One node may be stopped");
            node.stop();
            if (node.equals(metadataServers.getLast()) || node.equals(chunkServers.getLast())) {
                nodes.waitForLeader();
                runAdmin("wait-until-safe", "--timeout", "1s")
                        .assertFailure(chunkServers.contains(node) ? node.getName() : node.getAddress());
            }
            nodes.startNode(node);
        }
        waitUntil("no alert remains", () -> runAdmin("status").getText().contains("Alerts: 0"));
    }

    private static void destroyNode(LocalNode node) throws IOException {
        node.kill();
        MoreFiles.deleteRecursively(node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static void setMetadataAddresses(Path configFile, List<LocalNode> servers) throws IOException {
        Files.writeString(
                configFile,
                Files.readString(configFile).replaceFirst("(?<=metadata\\.addresses=).*", joinAddresses(servers)));
    }

    private static String joinAddresses(List<LocalNode> servers) {
        return servers.stream().map(LocalNode::getAddress).collect(joining(","));
    }

    private static CommandResult runAdmin(String... arguments) throws Exception {
        return cluster.commands().runCommand(ObjectArrays.concat("admin", arguments));
    }
}
