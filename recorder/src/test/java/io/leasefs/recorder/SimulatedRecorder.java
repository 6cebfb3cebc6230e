package io.leasefs.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.client.FileStatus;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.SeededContent;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Records real clips into a simulated cluster. The recorder's wall clock starts at a full hour. */
abstract class SimulatedRecorder {
    static final int CLIP_SECONDS = 8;
    static final int STEP_COUNT = 25 * CLIP_SECONDS;
    static final Duration STEP_DURATION = Duration.ofMillis(40);
    static final SeededContent CONTENT = new SeededContent(1);
    static final FileNames NAMES = FileNames.createSeries("/%M%S", Duration.ofSeconds(3));

    SimulatedCluster cluster;
    RecorderHost host;
    SimulatedClient reader;

    @TempDir
    Path directory;

    @BeforeEach
    void startRecorder() throws IOException {
        startCluster(1);
        host.restartRecorder();
    }

    /** Replaces the cluster and the recorder's host, and starts no recorder. */
    void startCluster(long seed) {
        cluster = SimulatedCluster.startCluster(seed, ClusterOptions.DEFAULT.withServerCounts(1, 3));
        reader = cluster.createClient();
        host = createHost();
    }

    RecorderHost createHost() {
        var newHost = new RecorderHost(cluster, NAMES);
        long wallClockMillis = Objects.requireNonNull(newHost.node.getHost().getProcess())
                .createLoop()
                .getWallClockMillis();
        newHost.node.getHost().shiftWallClock(Duration.ofMillis(-(wallClockMillis % 3_600_000)));
        return newHost;
    }

    /** Cuts the recorder off from the cluster, until {@link #endOutage} or {@link #finishRecording}. */
    void startOutage() {
        cluster.isolateNode(host.node);
    }

    void endOutage() {
        cluster.removePartitions();
    }

    void addBytes(ByteString bytes) {
        host.addBytes(bytes);
    }

    void addBytes(ByteBuffer bytes) {
        host.addBytes(ByteString.copyFrom(bytes));
    }

    /** Writes the share of {@code clip} that belongs to one frame time, and lets that time pass. */
    void addStep(byte[] clip, int step) {
        int startIndex = (int) ((long) clip.length * step / STEP_COUNT);
        int endIndex = (int) ((long) clip.length * (step + 1) / STEP_COUNT);
        host.pipe.writeBytes(ByteString.copyFrom(clip, startIndex, endIndex - startIndex));
        cluster.runFor(STEP_DURATION);
    }

    void addSteps(byte[] clip, int startStep, int endStep) {
        for (int step = startStep; step < endStep; step++) {
            addStep(clip, step);
        }
    }

    void restartRecorder() throws IOException {
        host.restartRecorder();
    }

    /** Restarts the recorder on the same pipe if a stop has ended it, which must have succeeded. */
    void restartIfStopped() throws IOException {
        if (host.hasExited()) {
            restartAfterExit();
        }
    }

    void restartAfterExit() throws IOException {
        assertThat(host.waitForExit()).isEmpty();
        restartRecorder();
    }

    /** Ends the input, and asserts that the recorder succeeds and leaves an empty spool. */
    void finishRecording() {
        endOutage();
        assertThat(host.endInput()).isEmpty();
        assertThat(host.storage.listFiles()).isEmpty();
    }

    /** Returns the sorted paths of the files, once all are closed. */
    List<String> listPaths() throws IOException {
        cluster.waitUntil(() -> cluster.listFiles().stream().noneMatch(FileInode::isOpen));
        return cluster.waitForResult(reader.getAsyncClient().listDirectory("/")).stream()
                .map(FileStatus::path)
                .sorted()
                .toList();
    }

    /** Returns the files that are not unparsed, in the order of their names. */
    List<ByteString> readRecordings() throws IOException {
        return readFiles(false);
    }

    ByteString readUnparsedBytes() throws IOException {
        return ByteString.copyFrom(readFiles(true));
    }

    List<FeedAlert.Kind> listAlerts() {
        return cluster.getCommittedState().getFeeds().getFeeds().stream()
                .flatMap(feed -> feed.getAlertsList().stream())
                .map(FeedAlert::getKind)
                .toList();
    }

    List<String> decodeAllFiles() throws Exception {
        var frames = new ArrayList<String>();
        for (ByteString file : readRecordings()) {
            frames.addAll(decodeFrames(file));
        }
        return frames;
    }

    List<String> decodeFrames(ByteString file) throws Exception {
        return Clips.decodeFrames("-i " + Files.write(directory.resolve("file"), file.toByteArray()));
    }

    List<String> decodeFrames(byte[] file) throws Exception {
        return decodeFrames(ByteString.copyFrom(file));
    }

    static ByteString generateBytes(long offset, int length) {
        return ByteString.copyFrom(CONTENT.generateBytes(offset, length));
    }

    private List<ByteString> readFiles(boolean isUnparsed) throws IOException {
        var files = new ArrayList<ByteString>();
        for (String path : listPaths()) {
            if (path.endsWith(FileNames.UNPARSED_SUFFIX) == isUnparsed) {
                files.add(ByteString.copyFrom(reader.readFile(path)));
            }
        }
        return files;
    }
}
