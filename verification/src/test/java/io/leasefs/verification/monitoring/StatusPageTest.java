package io.leasefs.verification.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.emulation.CommandObserver;
import io.leasefs.benchmarks.emulation.EmulatedChunkServers;
import io.leasefs.benchmarks.emulation.SyntheticImage;
import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.Conditions;
import io.leasefs.verification.acceptance.CommandRunner;
import io.leasefs.verification.acceptance.RunningCommand;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The status page in Chromium, on clusters of processes. Screenshots are saved in {@code target}. */
final class StatusPageTest {
    private static final List<String> HOSTILE_PATHS = List.of(
            "/<img src=x onerror=document.body.id='injected'>",
            "/</td></script><script>document.body.id='injected'</script>",
            "/\"'`&amp;${1}{{2}}\\n%s   spaces",
            "/\u05d0\u05d1 \ud83c\udfa5 e" + "\u0301".repeat(100),
            ("/" + "W".repeat(255)).repeat(16));

    @Test
    void followsRecordingsThroughFailures() throws Exception {
        try (var cluster = new MonitoredCluster(
                        ClusterSettings.DEFAULT.withChunkServerCount(3).withLeaseTimeout(Duration.ofHours(1)));
                var browser = new Browser()) {
            LocalCluster nodes = cluster.nodes;
            nodes.start();
            LocalNode leader = nodes.waitForLeader();
            List<LocalNode> followers = nodes.getMetadataServers().stream()
                    .filter(node -> !node.equals(leader))
                    .toList();
            cluster.waitForStatusCode(followers.getFirst(), "/health/live", 200);
            browser.openPage(cluster, followers.getFirst());
            browser.waitForText("#condition", "Healthy");
            browser.waitForText("#view", "Complete.*3 of 3");
            browser.waitForText("#capacity", "iB free");

            verifyPathsWithMarkup(cluster, browser);
            verifyFlushAge(cluster, browser);
            assertThat(browser.drainConsole()).isEmpty();

            browser.waitForText("#recordings tr", "/stalled.ts\\s+stalled");
            leader.kill();
            browser.waitForText("#metadata-servers tr", leader.getAddress() + "\\s+unreachable");
            browser.waitForText(
                    "#leader",
                    followers.getFirst().getAddress() + "|"
                            + followers.getLast().getAddress());
            assertThat(browser.getTexts("#recordings tr"))
                    .anyMatch(row -> row.matches("(?s)/stalled.ts\\s+stalled.*[^≥]\\s\\d\\d+ s ago"));

            verifyLostChunkServers(cluster, browser);

            followers.getLast().kill();
            browser.waitForText("#leader", "None");
            browser.waitForText("#chunks", "Unknown");
            browser.waitForText("#alerts", "Critical: majority_lost.*1 of 3 metadata servers answer.*Start ");
            followers.getFirst().kill();
            browser.waitForText("#condition", "Disconnected");
        }
    }

    @Test
    void showsThousandsOfServersAndRecordings() throws Exception {
        var namespace = new SyntheticNamespace(new ClusterSize(60_000, 2500, 9000));
        ClusterSettings settings = ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withLeaseTimeout(Duration.ofHours(1))
                .withDeadServerTimeout(Duration.ofHours(1));
        try (var cluster = new MonitoredCluster(settings);
                var browser = new Browser()) {
            LocalNode leader = cluster.nodes.getMetadataServers().getFirst();
            MetadataNodeConfig config = NodeConfigFiles.loadMetadataServerConfig(leader.getConfigFile());
            SyntheticImage.installImage(namespace, config);
            cluster.nodes.startNodes(List.of(leader));
            cluster.waitForStatusCode(leader, "/health/ready", 200);
            try (var servers = new EmulatedChunkServers(
                    namespace,
                    config.clusterId(),
                    config.memberAddresses(),
                    cluster.nodes.getCredentials().loadNodeCredentials(NodeRole.CHUNK_SERVER),
                    CommandObserver.NONE)) {
                browser.openPage(cluster, leader);
                browser.waitForText("#view", "Incomplete.*0 of 2,500");
                servers.startServers(0, 2500);
                browser.waitForText("#view", "Complete.*2,500 of 2,500");
                // For its first 10 s a leader shows every open file as flushing, with lower bounds.
                browser.waitForText("#recordings tbody tr:first-child", "^[^≥]*flushing[^≥]*$");
                browser.waitForText("#recordings .summary", "^9,000 flushing$");

                servers.stopServers(2000, 2002);
                browser.waitForText("#chunk-servers .summary", "^2,498 live · 2 silent$");
                browser.waitForText("#chunk-servers tbody tr:nth-child(2)", "silent");
                browser.waitForText("#recordings tbody tr:first-child", "stalled");
                browser.saveScreenshot("status-page");
                verifyTableControls(browser);
            }
        }
    }

    private static void verifyTableControls(Browser browser) {
        browser.clickElement("#chunk-servers .next");
        assertThat(browser.getTexts("#chunk-servers nav span")).containsExactly("11–20 of 2,500");

        browser.clickElement("#chunk-servers th button");
        browser.clickElement("#chunk-servers th button");
        assertThat(browser.getTexts("#chunk-servers td:first-child"))
                .hasSize(10)
                .isSortedAccordingTo(Comparator.reverseOrder());

        browser.replaceText("#chunk-servers input", "Silent");
        assertThat(browser.getTexts("#chunk-servers td:nth-child(2)")).containsExactly("silent", "silent");
    }

    private static void verifyPathsWithMarkup(MonitoredCluster cluster, Browser browser) throws Exception {
        try (Closer outputs = Closer.create()) {
            for (String path : HOSTILE_PATHS) {
                outputs.register(cluster.createFile(path));
            }
            outputs.register(cluster.createFile("/door" + Character.toString(0x202E) + "st.exe"));
            browser.waitForText("#recordings .summary", "^6 opened$");

            assertThat(browser.getTexts("#recordings td:first-child"))
                    .containsAll(HOSTILE_PATHS)
                    .contains("/door\\u{202E}st.exe");
            assertThat(browser.getTexts("#injected, td div *")).isEmpty();
            for (int width : List.of(500, 1280)) {
                browser.setWindowWidth(width);
                browser.saveScreenshot("hostile-paths-" + width);
                assertThat(browser.evaluateCondition("document.documentElement.scrollWidth <= innerWidth"))
                        .isTrue();
            }
        }
    }

    private static void verifyFlushAge(MonitoredCluster cluster, Browser browser) throws Exception {
        LeaseFsOutputStream output = cluster.createFile("/live.ts");
        for (LeaseFsOutputStream stream : List.of(cluster.createFile("/stalled.ts"), output)) {
            stream.write(new byte[700]);
            stream.flush();
        }
        browser.waitForText("#recordings tr", "/live.ts\\s+stalled\\s+0 kbit/s\\s+700 B\\s+\\d\\d+ s ago");
        Conditions.waitUntil("the page shows a recent flush", () -> {
            output.write(1);
            output.flush();
            return browser.getTexts("#recordings td").contains("flushing");
        });
    }

    private static void verifyLostChunkServers(MonitoredCluster cluster, Browser browser) throws Exception {
        try (LeaseFsOutputStream output = cluster.createFile(HOSTILE_PATHS.getFirst() + ".ts")) {
            output.write(1);
        }
        // A live writer would seal its chunks, and leave the recovery nothing to wait for. The runner's close kills it.
        try (var commands = new CommandRunner(cluster.nodes.getDirectory(), cluster.nodes.getClientConfigFile())) {
            RunningCommand recorder = commands.startCommand("record", "--flush-bytes=100", "/it's $(crashed)");
            recorder.writeInput(new byte[100]);
            recorder.waitForAcknowledgement(100);
        }
        for (LocalNode server : cluster.nodes.getChunkServers()) {
            server.kill();
        }
        browser.waitForText("#alerts", "Critical: too_few_chunk_servers.*Start chunk-");
        cluster.client.startLeaseRecovery("/it's $(crashed)");
        browser.waitForText("#recoveries strong", "^1$");
        browser.waitForText("#alerts", "waits for chunk-.*" + Pattern.quote("accept-data-loss '/it'\\''s $(crashed)'"));
        cluster.client.runAdminCommand(AdminRequest.newBuilder()
                .setDeclareSilentServersDead(Empty.getDefaultInstance())
                .build());
        browser.waitForText("#chunks", "[1-9] missing");
        browser.waitForText("#alerts", Pattern.quote(HOSTILE_PATHS.getFirst()));
        browser.waitForText("#condition", "Critical");
        browser.saveScreenshot("lost-chunk-servers");
        assertThat(browser.getTexts("#injected, img")).isEmpty();
    }
}
