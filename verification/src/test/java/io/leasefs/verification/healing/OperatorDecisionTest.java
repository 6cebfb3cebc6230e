package io.leasefs.verification.healing;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Each case in which the cluster waits: the status names the cause and a command, and that command ends the wait. */
final class OperatorDecisionTest {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final int FILE_BYTES = 1000;

    private static HealingFixture fixture;
    private static LocalNode metadataServer;

    @BeforeAll
    static void startCluster() throws IOException {
        fixture = new HealingFixture(HealingFixture.SETTINGS.withChunkServerCount(6));
        fixture.nodes.start();
        metadataServer = fixture.nodes.getMetadataServers().getFirst();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        fixture.close();
    }

    @AfterEach
    void restoreCluster() throws Exception {
        fixture.nodes.start();
        fixture.waitUntilNoAlerts();
        fixture.cluster.waitUntilFullyReplicated();
        for (var entry : fixture.cluster.client().listDirectory("/")) {
            fixture.cluster.client().deletePathPermanently(entry.path(), true);
        }
    }

    @Test
    void declaringServersDeadEndsIncompleteViewAndSuspectedPartition() throws Exception {
        List<LocalNode> holders = putFile("/file");
        List<LocalNode> lostServers = new ArrayList<>(holders.subList(0, 2));
        lostServers.add(listOtherServers(holders).getFirst());
        LocalCluster.killNodes(lostServers);
        metadataServer.kill();
        fixture.nodes.startNode(metadataServer);

        String[] names = lostServers.stream().map(LocalNode::getName).toArray(String[]::new);
        JsonNode viewAlert = fixture.waitForAlert("view_incomplete", names);
        JsonNode partitionAlert = fixture.waitForAlert("partition_suspected", names);
        assertThat(fixture.getStatus().get("issued_copy_count").asLong()).isZero();
        assertThat(viewAlert.get("remedy")).isEqualTo(partitionAlert.get("remedy"));
        fixture.runRemedy(viewAlert, "admin", "declare-dead");

        fixture.cluster.waitUntilFullyReplicated();
        assertThat(fixture.verifyFile("/file", CONTENT)).isEqualTo(FILE_BYTES);
    }

    @Test
    void namesFilesWithMissingChunksUntilOneServerReturns() throws Exception {
        List<LocalNode> holders = putFile("/file");
        LocalCluster.killNodes(holders);
        fixture.runRemedy(fixture.waitForAlert("partition_suspected"), "admin", "declare-dead");

        assertThat(fixture.waitForAlert("chunks_missing", "/file").get("remedy").asText())
                .contains("`leasefs fsck`");
        assertThat(fixture.runCommand("fsck").getText()).contains("/file", "1 missing");

        fixture.nodes.startNode(holders.getFirst());
        fixture.cluster.waitUntilFullyReplicated();
        assertThat(fixture.verifyFile("/file", CONTENT)).isEqualTo(FILE_BYTES);
    }

    @Test
    void recoveryWaitsForServersThenForAcceptanceOfLoss() throws Exception {
        abandonRecordingOnThreeServers("/stuck");
        List<LocalNode> members = fixture.cluster.findReplicaServers("/stuck", 0);
        LocalCluster.killNodes(members);
        assertThat(fixture.cluster.client().startLeaseRecovery("/stuck")).isFalse();

        JsonNode alert = fixture.waitForAlert(
                "recovery_waits_for_servers", "/stuck", members.getFirst().getName());
        assertThat(alert.get("remedy").asText()).contains("`leasefs admin remove-server NAME`");
        for (LocalNode member : members) {
            HealingFixture.deleteDirectory(member.getDataDirectory());
            fixture.runCommand("admin", "remove-server", member.getName()).assertSuccess();
        }

        fixture.runRemedy(
                fixture.waitForAlert("recovery_data_missing", "/stuck"), "admin", "accept-data-loss", "/stuck");
        fixture.cluster.waitUntilClosed("/stuck");
        assertThat(fixture.verifyFile("/stuck", CONTENT)).isZero();
    }

    @Test
    void recoveryFromOneReplicaWaitsForItsCopy() throws Exception {
        abandonRecordingOnThreeServers("/stuck");
        LocalCluster.killNodes(fixture.cluster.findReplicaServers("/stuck", 0).subList(0, 2));
        metadataServer.kill();
        fixture.nodes.startNode(metadataServer);
        assertThat(fixture.cluster.client().startLeaseRecovery("/stuck")).isFalse();

        fixture.runRemedy(fixture.waitForAlert("recovery_waits_for_copy", "/stuck"), "admin", "declare-dead");

        fixture.cluster.waitUntilClosed("/stuck");
        assertThat(fixture.verifyFile("/stuck", CONTENT)).isEqualTo(FILE_BYTES);
    }

    @Test
    void restoredMetadataWaitsForAcceptanceAndKeepsUnknownReplicasUntilTheyAreDeleted() throws Exception {
        putFile("/kept");
        Token revokedToken = fixture.cluster.client().createToken("revoked", Set.of(Permission.ADMIN), List.of("/"));
        metadataServer.stop();
        Path backup = fixture.nodes.getDirectory().resolve("backup");
        PathUtils.copyDirectory(metadataServer.getDataDirectory(), backup);
        fixture.nodes.startNode(metadataServer);
        fixture.cluster.client().revokeToken("revoked");
        putFile("/lost");
        waitUntilReplicaCount(6);
        metadataServer.stop();
        HealingFixture.deleteDirectory(metadataServer.getDataDirectory());
        Files.move(backup, metadataServer.getDataDirectory());
        fixture.nodes.startNode(metadataServer);

        var alert = fixture.waitForAlert("metadata_loss", "has seen");
        fixture.runCommand("admin", "backup", backup.toString()).assertFailure("has lost entries");
        assertThat(backup).doesNotExist();
        fixture.runCommand("admin", "accept-metadata-loss", "--config=" + writeClientConfig(revokedToken))
                .assertFailure("use the root token");
        fixture.runCommand("admin", "status", "--config=" + writeClientConfig(revokedToken))
                .assertFailure("use the root token");
        fixture.runRemedy(alert, "admin", "accept-metadata-loss");

        assertThat(fixture.verifyFile("/kept", CONTENT)).isEqualTo(FILE_BYTES);
        fixture.runCommand("stat", "/lost").assertFailure("does not exist");
        putFile("/new");
        fixture.runRemedy(fixture.waitForAlert("tokens_suspended"), "admin", "token", "resume");
        fixture.runRemedy(fixture.waitForAlert("expiry_suspended"), "admin", "resume-expiry");
        fixture.runRemedy(fixture.waitForAlert("unknown_replicas", "3 replicas"), "admin", "delete-unknown-replicas");

        fixture.waitUntilNoAlerts();
        assertThat(fixture.verifyFile("/kept", CONTENT)).isEqualTo(FILE_BYTES);
        assertThat(fixture.verifyFile("/new", CONTENT)).isEqualTo(FILE_BYTES);
    }

    @Test
    void backupNeedsChunkServerThatConfirmsLog() throws Exception {
        Path backup = Files.writeString(fixture.nodes.getDirectory().resolve("earlier-backup"), "earlier");
        LocalCluster.killNodes(fixture.nodes.getChunkServers());
        metadataServer.kill();
        fixture.nodes.startNode(metadataServer);

        fixture.runCommand("admin", "backup", backup.toString()).assertFailure("no chunk server has confirmed");
        assertThat(backup).hasContent("earlier");

        fixture.nodes.startNode(fixture.nodes.getChunkServers().getFirst());
        fixture.runCommand("admin", "backup", backup.toString()).assertFailure("only 1 of 6 chunk servers");
        assertThat(backup).hasContent("earlier");

        fixture.nodes.startNodes(fixture.nodes.getChunkServers().subList(1, 4));
        fixture.runCommand("admin", "backup", backup.toString()).assertSuccess();
    }

    @Test
    void emptyLogReplacesNoBackup() throws Exception {
        try (var formatted = new HealingFixture(HealingFixture.SETTINGS)) {
            formatted.nodes.startNodes(formatted.nodes.getMetadataServers());
            Path backup = Files.writeString(formatted.nodes.getDirectory().resolve("earlier-backup"), "earlier");

            formatted.runCommand("admin", "backup", backup.toString()).assertFailure("no chunk server has confirmed");
            assertThat(backup).hasContent("earlier");
        }
    }

    /** A late flush is hedged to a second pipeline, so six servers could hold the bytes if all were in service. */
    private static void abandonRecordingOnThreeServers(String path) throws Exception {
        List<LocalNode> otherServers = fixture.nodes.getChunkServers().subList(3, 6);
        for (LocalNode server : otherServers) {
            fixture.runCommand("admin", "decommission", server.getName()).assertSuccess();
        }
        fixture.abandonRecording(path, CONTENT, FILE_BYTES);
        for (LocalNode server : otherServers) {
            fixture.runCommand("admin", "recommission", server.getName()).assertSuccess();
        }
    }

    /** Waits for the deletion of the replicas of any hedge. The restart excludes reports from before their creation. */
    private static void waitUntilReplicaCount(long expectedCount) throws Exception {
        metadataServer.stop();
        fixture.nodes.startNode(metadataServer);
        waitUntil("the chunk servers hold %d replicas".formatted(expectedCount), () -> {
            var storage = fixture.cluster.client().getClusterStatus().getStorage();
            return storage.getIsViewComplete()
                    && storage.getServersList().stream()
                                    .mapToLong(ChunkServerStatus::getReplicaCount)
                                    .sum()
                            == expectedCount;
        });
    }

    private Path writeClientConfig(Token token) throws Exception {
        Path rootConfig = fixture.nodes.getClientConfigFile();
        return Files.writeString(
                Files.createTempFile(rootConfig.getParent(), "client", ".properties"),
                Files.readString(rootConfig).replaceFirst("(?m)^token=.*", "token=" + token.revealText()));
    }

    /** Returns the servers that hold the file. */
    private static List<LocalNode> putFile(String path) throws Exception {
        fixture.cluster.writeFile(path, CONTENT, FILE_BYTES);
        fixture.cluster.waitUntilFullyReplicated();
        return fixture.cluster.findReplicaServers(path, 0);
    }

    private static List<LocalNode> listOtherServers(List<LocalNode> servers) {
        return fixture.nodes.getChunkServers().stream()
                .filter(server -> !servers.contains(server))
                .toList();
    }
}
