package io.leasefs.verification.healing;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.testkit.SeededContent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The manual's procedures for the loss of one metadata server, of all but one, and of all. */
final class MetadataServerLossTest {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final int LENGTH = 1000;

    @AutoClose
    private HealingFixture fixture;

    private List<LocalNode> servers;

    @Test
    void commandInTheStatusMakesRestartSafeWhileMemberIsDown() throws Exception {
        createCluster(3);
        startCluster();
        LocalNode stoppedServer = servers.getLast();
        List<LocalNode> remainingServers = servers.subList(0, 2);
        LocalCluster.killNodes(List.of(stoppedServer));

        runCommandOfAlert("metadata_server_unreachable", "A restart is unsafe: if one more restarts");
        fixture.putFile("/second", CONTENT, LENGTH).assertSuccess();
        for (List<LocalNode> restartedServers : List.of(servers.subList(0, 1), remainingServers)) {
            LocalCluster.killNodes(restartedServers);
            fixture.nodes.startNodes(restartedServers);
            assertThat(fixture.verifyFile("/second", CONTENT)).isEqualTo(LENGTH);
        }

        fixture.nodes.startNode(stoppedServer);
        runCommandOfAlert("members_differ", "and the members are");
        fixture.waitUntilNoAlerts();
        LocalCluster.killNodes(servers.subList(0, 1));
        assertThat(fixture.verifyFile("/second", CONTENT)).isEqualTo(LENGTH);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "5, true"})
    void onlySurvivorKeepsItsLog(int serverCount, boolean restartsSurvivor) throws Exception {
        createCluster(serverCount);
        startCluster();
        waitUntilAllHaveTheLog();
        if (restartsSurvivor) {
            LocalCluster.killNodes(servers);
        }

        replaceAllButFirstServer();

        assertThat(fixture.verifyFile("/first", CONTENT)).isEqualTo(LENGTH);
        fixture.putFile("/second", CONTENT, LENGTH).assertSuccess();
        fixture.waitUntilNoAlerts();
    }

    @Test
    void onlySurvivorThatLacksEditsKeepsItsLogAndReportsTheLoss() throws Exception {
        createCluster(3);
        startCluster();
        waitUntilAllHaveTheLog();
        LocalCluster.killNodes(servers.subList(0, 1));
        fixture.putFile("/lost", CONTENT, LENGTH).assertSuccess();

        replaceAllButFirstServer();

        fixture.runRemedy(fixture.waitForAlert("metadata_loss"), "admin", "accept-metadata-loss");
        assertThat(fixture.verifyFile("/first", CONTENT)).isEqualTo(LENGTH);
    }

    @Test
    void scheduledBackupRestoresTheOnlyServer() throws Exception {
        createCluster(1);
        Path directory = fixture.nodes.getDirectory().resolve("backups");
        HealingFixture.addSetting(servers, "backup.directory=" + directory + "\nbackup.interval=1s");
        startCluster();
        fixture.waitForAlert("backup_overdue", directory.toString(), "No such file");

        Files.createDirectory(directory);
        fixture.waitUntilNoAlerts();
        waitUntil("a backup exists", () -> !listBackups(directory).isEmpty());
        LocalCluster.killNodes(servers);
        HealingFixture.deleteDirectory(servers.getFirst().getDataDirectory());

        String backup = listBackups(directory).getLast().toString();
        fixture.runCommand(
                        "admin",
                        "restore",
                        backup,
                        "--config=" + servers.getFirst().getConfigFile())
                .assertSuccess();
        fixture.nodes.startNodes(servers);

        assertThat(fixture.verifyFile("/first", CONTENT)).isEqualTo(LENGTH);
        waitUntil(
                "the new generation has a backup",
                () -> listBackups(directory).stream()
                        .anyMatch(file -> file.toString().contains("Z-1.")));
        assertThat(Path.of(backup)).exists();
    }

    private static List<Path> listBackups(Path directory) throws Exception {
        return DurableFiles.listDirectory(directory).stream()
                .filter(file -> file.toString().endsWith(".backup"))
                .toList();
    }

    private void createCluster(int serverCount) throws Exception {
        fixture = new HealingFixture(
                HealingFixture.SETTINGS.withMetadataServerCount(serverCount).withChunkServerCount(3));
        servers = fixture.nodes.getMetadataServers();
    }

    private void startCluster() throws Exception {
        fixture.nodes.start();
        fixture.putFile("/first", CONTENT, LENGTH).assertSuccess();
    }

    private void waitUntilAllHaveTheLog() throws Exception {
        fixture.runCommand("admin", "wait-until-safe", "--metadata").assertSuccess();
    }

    /** Each override lets one more empty server vote, until they and the survivor are a majority. */
    private void replaceAllButFirstServer() throws Exception {
        List<LocalNode> lostServers = servers.subList(1, servers.size());
        LocalCluster.killNodes(lostServers);
        for (LocalNode server : lostServers) {
            HealingFixture.deleteDirectory(server.getDataDirectory());
        }
        fixture.nodes.startNodes(
                servers.stream().filter(server -> !server.isRunning()).toList());
        for (LocalNode server : lostServers.subList(0, servers.size() / 2)) {
            String prefix = "metadata server " + server.getAddress() + " does not vote";
            waitUntil(
                    server + " has heard from all servers",
                    () -> fixture.nodes.fetchGroupStatus().getAlerts().stream()
                            .map(entry -> entry.alert().getCause())
                            .anyMatch(cause -> cause.startsWith(prefix) && !cause.contains("no response")));
            fixture.runRemedy(
                    fixture.waitForAlert("vote_gate_closed", prefix),
                    "admin",
                    "override-vote-gate",
                    server.getAddress());
        }
    }

    /** Runs the {@code set-members} command that {@code admin status} prints in an alert's remedy. */
    private void runCommandOfAlert(String kind, String causeFragment) throws Exception {
        var match = new AtomicReference<JsonNode>();
        waitUntil("admin status prints " + kind, () -> {
            fixture.getStatus()
                    .get("alerts")
                    .valueStream()
                    .filter(alert -> alert.get("kind").asText().equals(kind))
                    .forEach(match::set);
            return match.get() != null;
        });
        assertThat(match.get().get("cause").asText()).contains(causeFragment);
        Matcher command = Pattern.compile("`leasefs (admin set-members [^`]+)`")
                .matcher(match.get().get("remedy").asText());
        assertThat(command.find()).isTrue();
        fixture.runCommand(command.group(1).split(" ")).assertSuccess();
    }
}
