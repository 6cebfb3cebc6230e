package io.leasefs.verification.healing;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.error.UnauthenticatedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Restores an older backup, uses the cluster, and then restores a newer one. Every byte that the newer one knows must
 * still be there. With three chunk servers, each new chunk meets any old replica that has its id.
 */
final class BackupRestoreTest {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final int PART_BYTES = 700_000;

    private long highestFileId;

    @AutoClose
    private HealingFixture fixture;

    private LeaseFsClient client;
    private List<LocalNode> metadataServers;

    @Test
    void restoreReusesNoFileIdAndKeepsNewerReplicas() throws Exception {
        fixture = new HealingFixture(HealingFixture.SETTINGS
                .withMetadataServerCount(3)
                .withChunkServerCount(3)
                .withTls(true));
        fixture.nodes.start();
        client = fixture.cluster.client();
        metadataServers = fixture.nodes.getMetadataServers();

        createFile("/expiring/file");
        createFile("/undeleted");
        client.deletePath("/undeleted", false);
        createFile("/appended");
        fixture.abandonRecording("/recovered", CONTENT, PART_BYTES);
        RunningCommand recorder = fixture.startRecording("/live", CONTENT, PART_BYTES);
        LeaseFsOutputStream upload = client.createFile("/upload", CreateOptions.DEFAULT.withPublishOnClose(true));
        upload.write(CONTENT.generateBytes(0, PART_BYTES));
        upload.flush();
        Token keptToken = client.createToken("kept", Set.of(Permission.READ), List.of("/"));
        Token revokedToken = client.createToken("revoked", Set.of(Permission.ADMIN), List.of("/"));
        Path olderBackup = createBackup("older");

        recorder.writeInput(CONTENT.generateBytes(PART_BYTES, PART_BYTES));
        recorder.waitForAcknowledgement(2 * PART_BYTES);
        upload.close();
        client.revokeToken("revoked");
        fixture.runCommand("trash", "restore", "/undeleted").assertSuccess();
        appendPart("/appended");
        client.recoverLease("/recovered");
        appendPart("/recovered");
        createFile("/newer");
        Path newerBackup = createBackup("newer");
        assertRefusals(olderBackup);

        for (LocalNode server : metadataServers) {
            Files.writeString(
                    server.getConfigFile(),
                    Files.readString(server.getConfigFile()).replaceFirst("trash.period=.*", ""));
        }
        HealingFixture.addSetting(metadataServers, "trash.period=1s");
        restoreBackup(olderBackup, metadataServers.getFirst());
        addOtherMembers();
        fixture.runCommand("retention", "set", "/expiring", "1s").assertSuccess();
        assertLength("/appended", PART_BYTES);
        assertLength("/recovered", PART_BYTES);
        assertLength("/live", 2 * PART_BYTES);
        assertLength(client.listDirectory("/unpublished-1").getFirst().path(), PART_BYTES);
        fixture.runCommand("stat", "/newer").assertFailure("does not exist");
        appendPart("/appended");
        assertLength("/appended", 2 * PART_BYTES);
        createFile("/first-generation");
        assertTokensAreSuspendedUntilResumed(keptToken, revokedToken);
        fixture.waitForAlert("unknown_replicas");
        fixture.runCommand("admin", "wait-until-safe").assertSuccess();
        assertLength("/expiring/file", PART_BYTES);

        LocalNode absentServer = fixture.nodes.getChunkServers().getFirst();
        absentServer.kill();
        restoreBackup(newerBackup, metadataServers.getLast());
        fixture.waitForAlert("restore_waits_for_servers", absentServer.getName());
        fixture.nodes.startNode(absentServer);
        assertLength("/appended", 2 * PART_BYTES);
        assertLength("/recovered", 2 * PART_BYTES);
        assertLength("/live", 2 * PART_BYTES);
        assertLength("/upload", PART_BYTES);
        assertLength("/undeleted", PART_BYTES);
        assertLength("/newer", PART_BYTES);
        createFile("/second-generation");

        fixture.runRemedy(fixture.waitForAlert("expiry_suspended"), "admin", "resume-expiry");
        fixture.runCommand("retention", "set", "/expiring", "1s").assertSuccess();
        waitUntil("the file expires", () -> client.listDirectory("/expiring").isEmpty());
        fixture.runRemedy(fixture.waitForAlert("unknown_replicas"), "admin", "delete-unknown-replicas");
        waitUntil(
                "the unknown replicas are deleted",
                () -> client.getClusterStatus().getStorage().getUnknownReplicaCount() == 0);
        assertLength("/live", 2 * PART_BYTES);
        fixture.cluster.waitUntilFullyReplicated();
    }

    /** The restored server serves only in a new generation, so the returning servers see that one in their first probe. */
    @Test
    void serverWithOldDirectoryJoinsAfterTheRestoredServerServes() throws Exception {
        fixture = new HealingFixture(
                HealingFixture.SETTINGS.withMetadataServerCount(3).withChunkServerCount(3));
        fixture.nodes.start();
        client = fixture.cluster.client();
        metadataServers = fixture.nodes.getMetadataServers();
        createFile("/older");
        Path backup = createBackup("older");
        createFile("/lost");
        fixture.runCommand("admin", "wait-until-safe", "--metadata").assertSuccess();
        restoreBackup(backup, metadataServers.getFirst());
        waitUntil(
                "the restored server serves",
                () -> fixture.nodes.getLeaderStatus().getAlertsList().stream()
                        .noneMatch(alert -> alert.getKind().equals("restore_waits_for_servers")));
        createFile("/restored");

        addOtherMembers();

        assertLength("/older", PART_BYTES);
        assertLength("/restored", PART_BYTES);
        fixture.runCommand("stat", "/lost").assertFailure("does not exist");
    }

    private void assertTokensAreSuspendedUntilResumed(Token keptToken, Token revokedToken) throws Exception {
        for (Token token : List.of(keptToken, revokedToken)) {
            assertThatThrownBy(() -> client.withToken(token).getStatus("/appended"))
                    .isInstanceOf(UnauthenticatedException.class)
                    .hasMessageContaining("admin token resume");
        }
        client.revokeToken("revoked");
        fixture.runRemedy(fixture.waitForAlert("tokens_suspended"), "admin", "token", "resume");
        assertThat(client.withToken(keptToken).getStatus("/appended").isOpen()).isFalse();
        assertThatThrownBy(() -> client.withToken(revokedToken).getStatus("/appended"))
                .hasMessageContaining("unknown or revoked");
    }

    private void assertRefusals(Path backup) throws Exception {
        LocalNode server = metadataServers.getFirst();
        byte[] bytes = Files.readAllBytes(backup);
        Path truncatedBackup = Files.write(backup.resolveSibling("truncated"), Arrays.copyOf(bytes, bytes.length - 1));
        runRestore(truncatedBackup, server).assertFailure("is not a usable backup");
        runRestore(server.getConfigFile(), server).assertFailure("is not a usable backup");
        server.kill();
        runRestore(backup, server).assertFailure("is running and holds metadata");
        Path foreignCredentials = backup.resolveSibling("foreign-credentials");
        fixture.runCommand("credentials", "create", foreignCredentials.toString())
                .assertSuccess();
        String settings = Files.readString(server.getConfigFile());
        Files.writeString(
                server.getConfigFile(),
                settings.replaceFirst("(?<=credentials.directory=).*", foreignCredentials + "/metadata-server"));
        runRestore(backup, server).assertFailure("does not say whether it holds metadata");
        Files.writeString(server.getConfigFile(), settings);
        LocalCluster.killNodes(metadataServers);
        runRestore(backup, server).assertFailure("already holds metadata");
    }

    /** One server returns with its directory from before the restore, which must be replaced like an empty one. */
    private void addOtherMembers() throws Exception {
        HealingFixture.deleteDirectory(metadataServers.get(1).getDataDirectory());
        fixture.nodes.startNodes(metadataServers);
        String members = metadataServers.stream().map(LocalNode::getAddress).collect(joining(","));
        fixture.runCommand("admin", "set-members", members).assertSuccess();
        fixture.runCommand(
                        "admin",
                        "transfer-leadership",
                        metadataServers.getLast().getAddress())
                .assertSuccess();
        fixture.waitForAlert("members_differ");
        metadataServers.getFirst().stop();
        fixture.nodes.startNodes(metadataServers);
    }

    private Path createBackup(String name) throws Exception {
        Path file = fixture.nodes.getDirectory().resolve(name + ".backup");
        fixture.runCommand("admin", "backup", file.toString()).assertSuccess();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        return file;
    }

    private void restoreBackup(Path backup, LocalNode server) throws Exception {
        LocalCluster.killNodes(metadataServers);
        HealingFixture.deleteDirectory(server.getDataDirectory());
        runRestore(backup, server).assertSuccess();
        // A copy of this directory must not elect itself after the group has grown again.
        fixture.runCommand("metadata-server", "--config", server.getConfigFile().toString())
                .assertFailure("belongs to the group");
        String settings = Files.readString(server.getConfigFile());
        Files.writeString(
                server.getConfigFile(),
                settings.replaceFirst("metadata.addresses=.*", "metadata.addresses=" + server.getAddress()));
        fixture.nodes.startNode(server);
        Files.writeString(server.getConfigFile(), settings);
    }

    private CommandResult runRestore(Path backup, LocalNode server) throws Exception {
        return fixture.runCommand(
                "admin",
                "restore",
                backup.toString(),
                "--config",
                server.getConfigFile().toString());
    }

    private void createFile(String path) throws IOException {
        fixture.cluster.writeFile(path, CONTENT, PART_BYTES);
        long fileId = client.getStatus(path).inodeId();
        assertThat(fileId).isGreaterThan(highestFileId);
        highestFileId = fileId;
    }

    private void appendPart(String path) throws IOException {
        try (OutputStream output = client.appendFile(path)) {
            output.write(CONTENT.generateBytes(PART_BYTES, PART_BYTES));
        }
    }

    private void assertLength(String path, long expectedLength) throws Exception {
        fixture.cluster.waitUntilClosed(path);
        assertThat(fixture.cluster.verifyFile(path, CONTENT)).as(path).isEqualTo(expectedLength);
    }
}
