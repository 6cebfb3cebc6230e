package io.leasefs.verification.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.metadata.overview.Diagnosis;
import io.leasefs.testkit.Conditions;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.CommandRunner;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What the page, {@code admin status} and the metrics say while feeds and nodes of a TLS cluster fail. */
final class OutagePageTest {
    @AutoClose
    private final MonitoredCluster cluster = new MonitoredCluster(ClusterSettings.DEFAULT
            .withChunkServerCount(3)
            .withGatewayCount(1)
            .withTls(true)
            .withLeaseTimeout(Duration.ofSeconds(5)));

    private final LocalCluster nodes = cluster.nodes;

    @AutoClose
    private final CommandRunner commands = new CommandRunner(nodes.getDirectory(), nodes.getClientConfigFile());

    @AutoClose
    private final Browser browser = new Browser();

    OutagePageTest() throws Exception {}

    @Test
    void namesEachFailureWithSeverityAndRemedy() throws Exception {
        nodes.start();
        LocalNode leader = nodes.waitForLeader();
        browser.openPage(cluster, leader);
        browser.waitForText("#metadata-servers .summary", "2 follower · 1 leader");
        browser.waitForText("#gateways .summary", "1 live");
        browser.waitForText("#condition", "Healthy");
        assertThat(cluster.sendRequest(cluster.createRequest(leader, "/status.json/" + "0".repeat(64)), "none")
                        .statusCode())
                .isEqualTo(401);

        stopFeeds();
        interruptUpload();
        nodes.getGateways().getFirst().kill();
        browser.waitForText("#recordings tr", "/crashed/007.ts\\s+ended abnormally");
        leader.kill();
        browser.waitForText("#alerts", "Warning: metadata_server_unreachable.*2 of 3 do");
        browser.waitForText("#recordings tr", "/crashed/007.ts\\s+ended abnormally");
        browser.waitForText("#recordings tr", "/stopped/\\d+\\s+no successor");
        browser.waitForText("#recordings tr", "/silent.ts\\s+never started");
        browser.waitForText("#recordings .legend", "no successor\\s+The last file of a feed");
        waitForAlert("feed_ended_abnormally", "warning", "/crashed/007.ts, /upload.ts");
        waitForAlert("feed_without_successor", "warning", "/stopped/");
        waitForAlert("feed_never_started", "warning", "/silent.ts");
        waitForAlert("gateway_down", "critical", nodes.getGateways().getFirst().getAddress());
        browser.waitForText("#condition", "Critical");
        browser.saveScreenshot("stopped-feeds");
        for (String series : List.of(
                "cluster_recordings{state=\"never_started\"}",
                "cluster_gateways{state=\"down\"}",
                "alert{kind=\"feed_without_successor\"}")) {
            assertThat(cluster.sumSeries(List.of(nodes.waitForLeader()), "leasefs_" + series))
                    .as(series)
                    .isOne();
        }

        commands.runCommand("admin", "dismiss-feeds", "/crashed/007.ts").assertSuccess();
        commands.runCommand("admin", "dismiss-feeds", "/").assertSuccess();
        forgetGatewayDuringPause(leader);
        browser.waitForText("#condition-reason", "^metadata_server_unreachable, feed_never_started$");

        nodes.getCredentials().issueCertificates(List.of("127.0.0.1", "127.0.0.2"), Duration.ofDays(20));
        LocalNode chunkServer = nodes.getChunkServers().getFirst();
        chunkServer.kill();
        waitForAlert("too_few_chunk_servers", "critical", "a write needs 3");
        nodes.startNodes(List.of(leader, chunkServer));
        waitForAlert("certificate_expiring", "warning", leader.getAddress() + ", " + chunkServer.getName());

        LocalCluster.killNodes(nodes.getMetadataServers().stream()
                .filter(node -> !node.equals(leader))
                .toList());
        waitForAlert("majority_lost", "critical", "1 of 3");
        browser.saveScreenshot("lost-majority");

        LocalNode gateway = nodes.getGateways().getFirst();
        Path gatewayFile = leader.getDataDirectory().resolve("gateways");
        String earlierContent = Files.readString(gatewayFile);
        nodes.startNodes(List.of(gateway));
        browser.waitForText("#gateways .summary", "1 live");
        Conditions.waitUntil(
                "the gateway's return is stored",
                () -> !Files.readString(gatewayFile).equals(earlierContent));
        assertThat(gatewayFile).content().contains(gateway.getAddress());
        LocalCluster.killNodes(List.of(gateway, leader));
        nodes.startNodes(nodes.getMetadataServers());
        waitForAlert("gateway_down", "critical", gateway.getAddress());
    }

    @Test
    void gatewayThatStoppedWhileAMemberWasDownIsNotDown() throws Exception {
        nodes.start();
        LocalNode gateway = nodes.getGateways().getFirst();
        LocalNode absentServer = nodes.getMetadataServers().getFirst();
        for (LocalNode server : nodes.getMetadataServers()) {
            waitForStoredGateway(server, "running");
        }
        absentServer.kill();
        gateway.stop();
        for (LocalNode server : nodes.getMetadataServers().subList(1, 3)) {
            waitForStoredGateway(server, "stopped");
        }

        LocalCluster.killNodes(nodes.getMetadataServers());
        nodes.startNodes(nodes.getMetadataServers());

        commands.runCommand("admin", "wait-until-safe", "--metadata").assertSuccess();
        CommandResult status = commands.runCommand("admin", "status").assertSuccess();
        assertThat(status.getText())
                .contains("no_gateway")
                .doesNotContain("metadata_server_unreachable", "gateway_down");

        Conditions.waitUntil(
                "the server that missed the stop considers the gateway down",
                () -> nodes.fetchGroupStatus().getStatuses().stream()
                        .flatMap(member -> member.getNodesList().stream())
                        .anyMatch(Diagnosis::isDown));
        assertThat(cluster.fetchPath(absentServer, "/metrics").body())
                .contains("leasefs_metadata_term")
                .doesNotContain("gateway_down");
    }

    /** The gateway listens before it has started its heartbeats and its monitoring server. */
    @Test
    void gatewayThatStopsDuringItsStartIsNotListed() throws Exception {
        nodes.startNodes(nodes.getMetadataServers());
        LocalNode gateway = nodes.getGateways().getFirst();

        nodes.startNode(gateway);
        gateway.stop();

        String log = Files.readString(gateway.getLogFile());
        assertThat(log).contains("Stopping");
        // On a stalled machine the gateway gives up after 5 s, and must then say so.
        if (!log.contains("has not confirmed this node's stop")) {
            for (LocalNode server : nodes.getMetadataServers()) {
                waitForStoredGateway(server, "stopped");
            }
        }
    }

    private static void waitForStoredGateway(LocalNode server, String state) throws Exception {
        Conditions.waitUntil("a %s gateway is stored".formatted(state), () -> hasStoredGateway(server, state));
    }

    private static boolean hasStoredGateway(LocalNode server, String state) throws IOException {
        Path file = server.getDataDirectory().resolve("gateways");
        return Files.exists(file) && Files.readString(file).startsWith(state);
    }

    @Test
    void numberedCamerasNeitherHideNorFenceEachOther() throws Exception {
        nodes.start();
        browser.openPage(cluster, nodes.waitForLeader());
        RunningCommand crashed = startCamera("/lot/camera-1.ts");
        RunningCommand replaced = startCamera("/lot/camera-2.ts");
        RunningCommand healthy = startCamera("/lot/camera-3.ts");

        crashed.sendSignal("KILL");
        browser.waitForText("#recordings tr", "/lot/camera-1.ts\\s+ended abnormally");
        commands.runWithInput(new byte[1000], "record", "/lot/camera-2.ts", "--take-over", "--format=raw")
                .assertSuccess();
        replaced.closeInput();
        assertThat(replaced.waitForExit().exitCode()).isOne();
        waitForAlert("feed_ended_abnormally", "warning", "/lot/camera-1.ts");

        commands.runCommand("admin", "dismiss-feeds", "/lot/camera-1.ts").assertSuccess();
        healthy.writeInput(new byte[1000]);
        healthy.waitForAcknowledgement(2000);
        healthy.sendSignal("KILL");
        browser.waitForText("#recordings tr", "/lot/camera-3.ts\\s+ended abnormally");
        assertThat(browser.getTexts("#recordings tr")).noneMatch(row -> row.contains("/lot/camera-1.ts"));
    }

    /** The pause outlasts the command's first request. */
    private void forgetGatewayDuringPause(LocalNode stoppedServer) throws Exception {
        List<LocalNode> servers = nodes.getMetadataServers().stream()
                .filter(node -> !node.equals(stoppedServer))
                .toList();
        for (LocalNode server : servers) {
            server.pause();
        }
        RunningCommand command = commands.startCommand(
                "admin", "forget-gateway", nodes.getGateways().getFirst().getAddress());
        Thread.sleep(Duration.ofSeconds(7));
        for (LocalNode server : servers) {
            server.resume();
        }
        command.waitForExit().assertSuccess();
    }

    private RunningCommand startCamera(String path) throws Exception {
        RunningCommand recorder = commands.startCommand("record", path);
        recorder.writeInput(new byte[1000]);
        recorder.waitForAcknowledgement(1000);
        return recorder;
    }

    private void stopFeeds() throws Exception {
        commands.startCommand("record", "/silent.ts");
        RunningCommand crashed = commands.startCommand("record", "/crashed/007.ts");
        RunningCommand stopped = commands.startCommand("record", "/stopped/%s", "--segment-time=1h", "--format=raw");
        Conditions.waitUntil("the page shows both rates", () -> {
            crashed.writeInput(new byte[1000]);
            stopped.writeInput(new byte[1000]);
            return browser.getTexts("#recordings tr").stream()
                            .filter(row -> row.matches("(?s).*flushing\\s+[1-9][0-9.]* [kM]bit/s.*"))
                            .count()
                    == 2;
        });
        crashed.sendSignal("KILL");
        stopped.closeInput();
        stopped.waitForExit().assertSuccess();
    }

    private void interruptUpload() throws Exception {
        var upload = new RunningCommand(commands.startProcess(new ProcessBuilder(
                "curl",
                "--upload-file",
                "-",
                "--cacert",
                nodes.getCredentials().getAuthorityFile().toString(),
                "--oauth2-bearer",
                Files.readString(nodes.getTokenFile()).strip(),
                nodes.findGatewayUrl().orElseThrow() + "/files/upload.ts")));
        upload.writeInput(new byte[200_000]);
        browser.waitForText("#recordings tr", "/upload.ts\\s+flushing");
        upload.sendSignal("KILL");
        browser.waitForText("#recordings tr", "/upload.ts\\s+ended abnormally");
    }

    private void waitForAlert(String kind, String severity, String causeFragment) throws Exception {
        browser.waitForText("#alerts .alert", "(?i)" + severity + ": " + kind + ".*\\Q" + causeFragment + "\\E");
        JsonNode status = commands.runCommand("admin", "status", "--json").parseJson();
        assertThat(status.get("alerts")).anySatisfy(alert -> {
            assertThat(alert.get("kind").asText()).isEqualTo(kind);
            assertThat(alert.get("severity").asText()).isEqualTo(severity);
            assertThat(alert.get("cause").asText()).contains(causeFragment);
            assertThat(alert.get("remedy").asText()).isNotBlank();
        });
    }
}
