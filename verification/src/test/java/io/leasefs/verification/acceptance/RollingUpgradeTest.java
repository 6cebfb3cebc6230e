package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FeedClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Precondition;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The upgrade procedure of docs/guides/upgrade.md, over TLS and under recordings that are never reopened. The servers and
 * one recorder start from the unpacked release archive that {@code -Dleasefs.previous.home} names. Without that
 * property they start from this build, and the procedure is a rolling restart.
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

    @Test
    void upgradesMetadataServersAndThenEachFailureDomain() throws Exception {
        nodes = LocalCluster.createTemporary(
                Path.of(System.getProperty("java.io.tmpdir")),
                ClusterSettings.DEFAULT.withChunkSizeBytes(1 << 20).withTls(true));
        cluster = TestCluster.connectTo(nodes);
        try (var _ = cluster) {
            List<List<LocalNode>> domains = Lists.partition(nodes.getChunkServers(), SERVERS_PER_DOMAIN);
            startPreviousRelease(domains);
            cluster.writeFile("/closed", CLOSED_CONTENT, 5 << 20);
            assertConditionalDeleteFails();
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
                long streamLength = streamFeed.stopWriting();
                long recorderLength = recorderFeed.stopWriting();
                recorder.getOutputStream().close();
                assertThat(recorder.waitFor()).isZero();
                assertThat(cluster.verifyFile("/stream", STREAM_CONTENT)).isEqualTo(streamLength);
                assertThat(cluster.verifyFile("/recorder", RECORDER_CONTENT)).isEqualTo(recorderLength);
            } finally {
                recorder.destroyForcibly();
            }
            cluster.waitUntilFullyReplicated();
        }
    }

    /** The previous release has no preconditions, and must not delete the file unconditionally. */
    private void assertConditionalDeleteFails() {
        var precondition = Precondition.newBuilder().setInodeId(Long.MAX_VALUE).build();
        assertThatThrownBy(() -> cluster.client().getUploadClient().deletePath("/closed", precondition))
                .isInstanceOfSatisfying(
                        LeaseFsException.class,
                        error -> assertThat(error.getCode())
                                .isEqualTo(
                                        PREVIOUS_HOME.isEmpty()
                                                ? ErrorCode.PRECONDITION_FAILED
                                                : ErrorCode.UNAVAILABLE));
    }

    private void startPreviousRelease(List<List<LocalNode>> domains) throws IOException {
        for (int index = 0; index < domains.size(); index++) {
            for (LocalNode server : domains.get(index)) {
                Path file = server.getConfigFile();
                Files.writeString(
                        file, Files.readString(file).replaceFirst("(?<=failure\\.domain=).*", "rack-" + index));
            }
        }
        if (!PREVIOUS_HOME.isEmpty()) {
            for (LocalNode node : nodes.getNodes()) {
                Files.writeString(node.getJvmOptionsFile(), "-cp \"%s\"".formatted(listPreviousJars()));
            }
        }
        nodes.startNodes(nodes.getMetadataServers());
        nodes.startNodes(nodes.getChunkServers());
    }

    private static String listPreviousJars() throws IOException {
        return MoreFiles.listFiles(Path.of(PREVIOUS_HOME, "lib")).stream()
                .map(Path::toString)
                .filter(name -> name.endsWith(".jar"))
                .collect(joining(":"));
    }

    private Process startRecorder() throws IOException {
        ProcessBuilder builder = Launcher.createProcessBuilder(
                "--config", nodes.getClientConfigFile().toString(), "record", "/recorder");
        if (!PREVIOUS_HOME.isEmpty()) {
            builder.environment().put("LEASEFS_CLASSPATH", listPreviousJars());
        }
        return builder.redirectOutput(ProcessBuilder.Redirect.DISCARD)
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
        if (!PREVIOUS_HOME.isEmpty()
                && !server.equals(nodes.getMetadataServers().getLast())) {
            cluster.commands()
                    .runCommand("admin", "maintenance", "start", "rack-0", "--timeout", "1s")
                    .assertFailure("needs log format version");
            assertThatThrownBy(new FeedClient(cluster.client().getAsyncClient()).joinFeed("/feed", 1)::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            LeaseFsException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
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
