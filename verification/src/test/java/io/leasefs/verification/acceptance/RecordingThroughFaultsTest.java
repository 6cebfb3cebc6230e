package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.ChunkLocation;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RecordingThroughFaultsTest {
    private static final int FEED_COUNT = 16;
    private static final int BUSIEST_BLOCK_BYTES = 150_001;
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(20);

    private record Recording(
            String path, SeededContent content, int blockBytes, LeaseFsOutputStream output, Feed feed) {}

    @AutoClose
    private TestCluster cluster;

    private final List<Recording> recordings = new ArrayList<>();

    @AfterEach
    void stopFeeds() {
        recordings.forEach(recording -> recording.feed().close());
    }

    @Test
    void feedsSurviveLeaderKillLeaderPauseAndChunkServerKill() throws Exception {
        cluster = TestCluster.startCluster(TestCluster.ACCEPTANCE_SETTINGS);
        for (int index = 0; index < FEED_COUNT; index++) {
            startRecording(index);
        }
        Recording busiest = recordings.getFirst();
        RunningCommand follower = cluster.commands().startCommand("tail", "-f", busiest.path());
        waitUntil("a chunk is full", () -> busiest.feed().getWrittenBytes() > 4 << 20);
        assertRecordingsProceed();

        LocalNode killedLeader = cluster.nodes().waitForLeader();
        killedLeader.kill();
        assertRecordingsProceed();
        cluster.nodes().startNode(killedLeader);
        waitUntil("the restarted server has caught up", () -> hasCaughtUp(killedLeader));
        assertRecordingsProceed();

        LocalNode pausedLeader = cluster.nodes().waitForLeader();
        pausedLeader.pause();
        Thread.sleep(PAUSE_DURATION);
        assertRecordingsProceed();
        pausedLeader.resume();
        assertRecordingsProceed();

        LocalNode killedServer = cluster.listLocations(
                        busiest.path(), busiest.feed().getWrittenBytes() - 1)
                .getFirst();
        killedServer.kill();
        assertRecordingsProceed();
        waitUntil(killedServer + " is declared dead", () -> isDeclaredDead(killedServer));
        assertRecordingsProceed();

        for (Recording recording : recordings) {
            recording.feed().stopWriting();
            recording.output().close();
        }
        assertThat(busiest.content()
                        .verifyStream(
                                follower.waitForExit().assertSuccess().stdout().newInput()))
                .isEqualTo(busiest.feed().getWrittenBytes());
        cluster.waitUntilFullyReplicated();
        for (Recording recording : recordings) {
            long length = recording.feed().getWrittenBytes();
            assertThat(cluster.verifyFile(recording.path(), recording.content()))
                    .isEqualTo(length);
            for (ChunkLocation chunk : cluster.client().getChunkLocations(recording.path(), 0, length)) {
                assertThat(cluster.listLocations(recording.path(), chunk.startOffset()))
                        .hasSize(3)
                        .doesNotContain(killedServer);
            }
        }
    }

    /** Rates follow Zipf's law. */
    private void startRecording(int index) throws IOException {
        String path = "/feed-" + index;
        var content = new SeededContent(index);
        int blockBytes = BUSIEST_BLOCK_BYTES / (index + 1);
        LeaseFsOutputStream output = cluster.client().createFile(path);
        Feed feed = Feed.startFeed(content, blockBytes, block -> {
            output.write(block);
            output.flush();
        });
        recordings.add(new Recording(path, content, blockBytes, output, feed));
    }

    /** Asserts that every feed flushes again, that its flushes are visible, and that no lease is recovered. */
    private void assertRecordingsProceed() throws Exception {
        List<Long> startLengths = recordings.stream()
                .map(recording -> recording.feed().getWrittenBytes())
                .toList();
        for (int index = 0; index < FEED_COUNT; index++) {
            Recording recording = recordings.get(index);
            long flushedLength = startLengths.get(index) + 5L * recording.blockBytes();
            waitUntil(recording.path() + " flushes", () -> recording.feed().getWrittenBytes() >= flushedLength);
            FileStatus status = cluster.client().getStatus(recording.path());
            assertThat(status.isOpen() && !status.isRecovering())
                    .as("%s holds its lease", status)
                    .isTrue();
            assertThat(status.length()).isGreaterThanOrEqualTo(flushedLength);
            assertThat(status.length() % recording.blockBytes())
                    .as("offset from a flush point")
                    .isZero();
        }
        assertThat(cluster.client().getClusterStatus().getStorage().getStartedRecoveryCount())
                .isZero();
    }

    private boolean hasCaughtUp(LocalNode server) throws IOException {
        long leaderIndex = cluster.client().getClusterStatus().getServer().getAppliedIndex();
        return cluster.client().getServerStatus(server.getAddress()).getServer().getAppliedIndex() >= leaderIndex;
    }

    private boolean isDeclaredDead(LocalNode server) throws IOException {
        return cluster.client().getClusterStatus().getStorage().getServersList().stream()
                .anyMatch(status ->
                        status.getName().equals(server.getName()) && status.getState() == ChunkServerStatus.State.DEAD);
    }
}
