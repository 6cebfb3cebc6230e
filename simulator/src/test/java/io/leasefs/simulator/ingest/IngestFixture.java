package io.leasefs.simulator.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.client.FeedClient;
import io.leasefs.client.FileStatus;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Ingest servers in racks of their own, and the feeds {@code /0}, {@code /1} and so on, each with its own camera. */
abstract class IngestFixture {
    static final int GROUP_FRAME_COUNT = 5;

    final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    final SimulatedClient operator = cluster.createClient();
    final List<SimulatedIngestServer> servers = new ArrayList<>();
    final List<FootageChecker> checkers = new ArrayList<>();

    /** The receivers of each assignment since {@link #startChecks}. */
    final List<List<String>> assignments = new ArrayList<>();

    private final Map<String, SimulatedCamera> camerasByUrl = new LinkedHashMap<>();
    private final FeedClient feeds = new FeedClient(operator.getAsyncClient());

    @CanIgnoreReturnValue
    SimulatedIngestServer startServer() {
        int index = servers.size();
        servers.add(new SimulatedIngestServer(cluster, "ingest-" + index, "rack-" + index, camerasByUrl));
        return servers.getLast();
    }

    void startServers(int serverCount) {
        IntStream.range(0, serverCount).forEach(_ -> startServer());
        runSeconds(2);
    }

    SimulatedCamera getCamera(int index) {
        return camerasByUrl.computeIfAbsent(
                formatUrl(index), _ -> new SimulatedCamera(cluster.getScheduler(), GROUP_FRAME_COUNT));
    }

    static String formatUrl(int index) {
        return "rtsp://camera-" + index;
    }

    void addFeeds(int feedCount, int receiverCount) throws LeaseFsException {
        for (int index = 0; index < feedCount; index++) {
            var _ = getCamera(index);
            changeFeed(
                    Operation.ADD,
                    createChange(index)
                            .setSource(ByteString.copyFromUtf8(formatUrl(index)))
                            .setReceiverCount(receiverCount));
        }
    }

    /** Returns when the feeds record, and the leader no longer counts as new. */
    void startRecording(int serverCount, int feedCount, int receiverCount) throws LeaseFsException {
        startServers(serverCount);
        addFeeds(feedCount, receiverCount);
        runSeconds(25);
        assertRecording();
        startChecks();
    }

    void startChecks() {
        for (int index = 0; index < camerasByUrl.size(); index++) {
            checkers.add(new FootageChecker(cluster, "/" + index, getCamera(index)));
        }
        checkers.forEach(FootageChecker::markStart);
        cluster.observeEdits((edit, _) -> {
            if (edit.hasAssignFeed()) {
                assignments.add(edit.getAssignFeed().getAssignment().getReceiversList());
            }
        });
    }

    static FeedDefinition.Builder createChange(int index) {
        return FeedDefinition.newBuilder().setDirectory("/" + index);
    }

    void changeFeed(Operation operation, FeedDefinition.Builder definition) throws LeaseFsException {
        cluster.waitForResult(feeds.changeFeeds(ChangeFeeds.newBuilder()
                .setOperation(operation)
                .addFeeds(definition)
                .build()));
    }

    void runSeconds(int seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
    }

    List<FeedStatus> listFeeds() throws LeaseFsException {
        return cluster.waitForResult(feeds.listFeedPage("/", "")).getFeedsList();
    }

    void assertRecording() throws LeaseFsException {
        assertThat(listFeeds()).extracting(FeedStatus::getState).containsOnly(IngestState.RECORDING);
    }

    /** Returns a receiver of the feed {@code /0}. */
    SimulatedIngestServer getReceiver(int index) throws LeaseFsException {
        String name = listFeeds().getFirst().getReceivers(index).getServerName();
        return servers.stream()
                .filter(server -> server.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    List<String> listAlertKinds() throws LeaseFsException {
        return cluster.waitForResult(operator.getAsyncClient().getClusterStatus()).getAlertsList().stream()
                .map(Alert::getKind)
                .toList();
    }

    /** Returns the files of the feed {@code /0}. */
    List<FileStatus> listFiles() throws LeaseFsException {
        var files = new ArrayList<FileStatus>();
        for (FileStatus day : cluster.waitForResult(operator.getAsyncClient().listDirectory("/0"))) {
            files.addAll(cluster.waitForResult(operator.getAsyncClient().listDirectory(day.path())));
        }
        return files;
    }

    /** Returns the numbers of the stored frames of the feed {@code /0}. */
    List<Integer> listFrames() throws LeaseFsException {
        var frames = new ArrayList<Integer>();
        for (FileStatus file : listFiles()) {
            frames.addAll(SimulatedCamera.listFrameNumbers(operator.readFile(file.path())));
        }
        return frames;
    }

    List<Integer> listMissingAudioFrames(int firstNumber, int endNumber) throws LeaseFsException {
        var content = new StringBuilder();
        for (FileStatus file : listFiles()) {
            content.append(new String(operator.readFile(file.path()), ISO_8859_1));
        }
        return IntStream.range(firstNumber, endNumber)
                .filter(number -> content.indexOf(SimulatedCamera.formatAudioLabel(number)) < 0)
                .boxed()
                .toList();
    }

    void checkFootage() throws LeaseFsException {
        checkers.forEach(FootageChecker::markEnd);
        runSeconds(1);
        for (int index = 0; index < checkers.size(); index++) {
            changeFeed(Operation.REMOVE, createChange(index));
        }
        runSeconds(90);
        for (FootageChecker checker : checkers) {
            checker.checkFootage(operator);
        }
    }
}
