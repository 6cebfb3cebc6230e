package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * The upgrade procedure of docs/guides/upgrade.md, over TLS and under recordings that are never reopened. The servers and
 * one recorder start from the unpacked release archive that {@code -Dleasefs.previous.home} names. Without that
 * property they start from this build, and the procedure is a rolling restart. A release that supports the current cluster
 * version needs no finalization, and its clients keep working.
 */
class RollingUpgradeTest {
    private static final String PREVIOUS_HOME = System.getProperty("leasefs.previous.home", "");
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int SERVERS_PER_DOMAIN = 2;
    private static final SeededContent CLOSED_CONTENT = new SeededContent(1);
    private static final SeededContent STREAM_CONTENT = new SeededContent(2);
    private static final SeededContent RECORDER_CONTENT = new SeededContent(3);

    private TestCluster cluster;
    private LocalCluster nodes;
    private List<Feed> feeds;
    private boolean needsFinalization;

    @Test
    void upgradesMetadataServersAndThenEachFailureDomain() throws Exception {
        needsFinalization = !PREVIOUS_HOME.isEmpty()
                && readPreviousVersion().compareTo(Version.parse(ClusterVersions.CURRENT_RELEASE)) < 0;
        nodes = LocalCluster.createTemporary(
                Path.of(System.getProperty("java.io.tmpdir")),
                ClusterSettings.DEFAULT.withChunkSizeBytes(1 << 20).withTls(true));
        cluster = TestCluster.connectTo(nodes);
        try (var _ = cluster) {
            List<List<LocalNode>> domains = Lists.partition(nodes.getChunkServers(), SERVERS_PER_DOMAIN);
            startPreviousRelease(domains);
            cluster.writeFile("/closed", CLOSED_CONTENT, 5 << 20);
            Process recorder = startRecorder();
            try (LeaseFsOutputStream stream = cluster.client().createFile("/stream", CreateOptions.DEFAULT);
                    Feed streamFeed = startFeed(STREAM_CONTENT, stream);
                    Feed recorderFeed = startFeed(RECORDER_CONTENT, recorder.getOutputStream())) {
                feeds = List.of(streamFeed, recorderFeed);
                waitUntil(
                        "the recorder has started",
                        () -> cluster.commands().runCommand("ls", "/").getText().contains("recorder"));

                for (LocalNode server : nodes.getMetadataServers()) {
                    upgradeMetadataServer(server);
                }
                for (int index = 0; index < domains.size(); index++) {
                    assertThat(runAdmin("maintenance", "start", "rack-" + index).getText())
                            .contains("may be stopped");
                    upgradeNodes(domains.get(index));
                    assertThat(runAdmin("maintenance", "end").getText()).contains("is in service");
                }

                assertThat(nodes.getLeaderStatus().getStorage().getStartedRecoveryCount())
                        .isZero();
                downgradeAndUpgradeChunkServer();
                assertFinalizationIsRefused("a session of an earlier release");
                long recorderLength = recorderFeed.stopWriting();
                recorder.getOutputStream().close();
                assertThat(recorder.waitFor()).isZero();
                finalizeUpgrade();
                long streamLength = streamFeed.stopWriting();
                assertThat(cluster.verifyFile("/stream", STREAM_CONTENT)).isEqualTo(streamLength);
                assertThat(cluster.verifyFile("/recorder", RECORDER_CONTENT)).isEqualTo(recorderLength);
            } finally {
                recorder.destroyForcibly();
            }
            cluster.waitUntilFullyReplicated();
        }
    }

    /** The first chunk server runs the previous release again, on the directory that this one has used. */
    private void downgradeAndUpgradeChunkServer() throws Exception {
        List<LocalNode> servers = nodes.getChunkServers().subList(0, 1);
        LocalCluster.stopNodes(servers);
        selectPreviousRelease(servers.getFirst());
        nodes.startNodes(servers);
        runAdmin("wait-until-safe");
        assertFinalizationIsRefused(
                "run an earlier release: " + servers.getFirst().getName());
        upgradeNodes(servers);
        runAdmin("wait-until-safe");
    }

    private void assertFinalizationIsRefused(String reason) throws Exception {
        if (needsFinalization) {
            cluster.commands().runCommand("admin", "finalize-upgrade").assertFailure(reason);
        }
    }

    /** The stream keeps its packet version, and the appended bytes have the new one. */
    private void finalizeUpgrade() throws Exception {
        assertThat(listAlertKinds().contains("upgrade_not_finalized")).isEqualTo(needsFinalization);
        waitUntil(
                "every session has renewed or ended",
                () -> cluster.commands().runCommand("admin", "finalize-upgrade").exitCode() == 0);
        assertThat(listAlertKinds()).doesNotContain("upgrade_not_finalized");

        try (LeaseFsOutputStream stream = cluster.client().appendFile("/closed")) {
            stream.write(CLOSED_CONTENT.generateBytes(5 << 20, BLOCK_BYTES));
        }
        assertThat(cluster.verifyFile("/closed", CLOSED_CONTENT)).isEqualTo((5 << 20) + BLOCK_BYTES);
        if (needsFinalization) {
            for (String command : List.of("cat", "record")) {
                Process client = createPreviousClient(command, "/closed")
                        .redirectErrorStream(true)
                        .start();
                client.getOutputStream().close();
                assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
                        .contains("this client is too old");
                assertThat(client.waitFor()).isOne();
            }
        } else {
            Process client = createPreviousClient("cat", "/closed")
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            assertThat(client.getInputStream().readAllBytes())
                    .isEqualTo(CLOSED_CONTENT.generateBytes(0, (5 << 20) + BLOCK_BYTES));
            assertThat(client.waitFor()).isZero();
        }
    }

    private List<String> listAlertKinds() throws IOException {
        return nodes.getLeaderStatus().getAlertsList().stream()
                .map(Alert::getKind)
                .toList();
    }

    private static void selectPreviousRelease(LocalNode node) throws IOException {
        if (!PREVIOUS_HOME.isEmpty()) {
            Files.writeString(node.getJvmOptionsFile(), "-cp \"%s\"".formatted(listPreviousJars()));
        }
    }

    private void startPreviousRelease(List<List<LocalNode>> domains) throws IOException {
        for (int index = 0; index < domains.size(); index++) {
            for (LocalNode server : domains.get(index)) {
                Path file = server.getConfigFile();
                Files.writeString(
                        file, Files.readString(file).replaceFirst("(?<=failure\\.domain=).*", "rack-" + index));
            }
        }
        for (LocalNode node : nodes.getNodes()) {
            selectPreviousRelease(node);
        }
        nodes.startNodes(nodes.getMetadataServers());
        nodes.startNodes(nodes.getChunkServers());
    }

    private static Version readPreviousVersion() throws IOException {
        Matcher matcher = Pattern.compile("leasefs-protocol-([^/]+)\\.jar").matcher(listPreviousJars());
        assertThat(matcher.find()).as("%s has a protocol jar", PREVIOUS_HOME).isTrue();
        return Version.parse(matcher.group(1));
    }

    private static String listPreviousJars() throws IOException {
        return MoreFiles.listFiles(Path.of(PREVIOUS_HOME, "lib")).stream()
                .map(Path::toString)
                .filter(name -> name.endsWith(".jar"))
                .collect(joining(":"));
    }

    private ProcessBuilder createPreviousClient(String command, String path) throws IOException {
        ProcessBuilder builder = Launcher.createProcessBuilder(
                "--config", nodes.getClientConfigFile().toString(), command, path);
        if (!PREVIOUS_HOME.isEmpty()) {
            builder.environment().put("LEASEFS_CLASSPATH", listPreviousJars());
        }
        return builder;
    }

    private Process startRecorder() throws IOException {
        return createPreviousClient("record", "/recorder")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static Feed startFeed(SeededContent content, OutputStream output) {
        return Feed.startFeed(content, BLOCK_BYTES, block -> {
            output.write(block);
            output.flush();
        });
    }

    private void upgradeMetadataServer(LocalNode server) throws Exception {
        runAdmin("wait-until-safe", "--metadata");
        if (nodes.waitForLeader().equals(server)) {
            runAdmin("transfer-leadership");
        }
        upgradeNodes(List.of(server));
        // Each mix of releases must work under a leader of the new one too.
        runAdmin("transfer-leadership", server.getAddress());
        cluster.writeFile("/after-" + server.getName(), CLOSED_CONTENT, BLOCK_BYTES);
        if (!server.equals(nodes.getMetadataServers().getLast())) {
            assertFinalizationIsRefused("A metadata server runs an earlier release");
        }
    }

    /** The recordings go on and every chunk stays readable while the nodes are down. */
    private void upgradeNodes(List<LocalNode> upgradedNodes) throws Exception {
        LocalCluster.stopNodes(upgradedNodes);
        for (Feed feed : feeds) {
            long writtenBytes = feed.getWrittenBytes();
            waitUntil("the recording goes on", () -> feed.getWrittenBytes() > writtenBytes + BLOCK_BYTES);
        }
        assertThat(cluster.verifyFile("/closed", CLOSED_CONTENT)).isEqualTo(5 << 20);
        for (LocalNode node : upgradedNodes) {
            Files.deleteIfExists(node.getJvmOptionsFile());
        }
        nodes.startNodes(upgradedNodes);
    }

    private CommandResult runAdmin(String... arguments) throws Exception {
        return cluster.commands()
                .runCommand(ObjectArrays.concat("admin", arguments))
                .assertSuccess();
    }
}
