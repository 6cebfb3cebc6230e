package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.client.FeedClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.ingest.camera.CameraConnection.Defect;
import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestState;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One ingest server, and a camera whose stream is unusual or changes. */
class CameraScenarioTest {
    private static final String URL = "rtsp://camera";
    private static final String DIRECTORY = "/camera";

    /** A key frame every 100 s. */
    private static final int LONG_GROUP_FRAME_COUNT = 500;

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    private final SimulatedClient operator = cluster.createClient();
    private final FeedClient feeds = new FeedClient(operator.getAsyncClient());
    private SimulatedCamera camera;
    private SimulatedIngestServer server;

    @Test
    void recordsLongGroupsOfPicturesOnOneConnection() throws Exception {
        addFeed(LONG_GROUP_FRAME_COUNT);
        cluster.runFor(Duration.ofSeconds(110));
        FootageChecker checker = startChecker();

        for (int count = 0; count < 30; count++) {
            cluster.runFor(Duration.ofSeconds(10));
            assertThat(getFeed().getState()).isEqualTo(IngestState.RECORDING);
            assertThat(cluster.waitForResult(operator.getAsyncClient().getClusterStatus())
                            .getAlertsList())
                    .noneMatch(alert -> alert.getKind().matches("(feed|ingest)_.*"));
        }

        assertThat(getFeed().getReceivers(0).getLastError()).isEmpty();
        assertThat(camera.connectionCount).isOne();
        checkFootage(checker);
    }

    @Test
    void keepsDefectiveConnectionUntilNextOneHasKeyFrame() throws Exception {
        addFeed(LONG_GROUP_FRAME_COUNT);
        cluster.runFor(Duration.ofSeconds(110));
        FootageChecker checker = startChecker();

        RemuxOptions options = RemuxOptions.createDefault(IngestContainer.MPEG_TS, FeedSource.parseUrl(URL));
        server.getLastConnection(URL).setDefect(new Defect("a change", options));
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(getFeed().getState()).isEqualTo(IngestState.RECORDING);
        assertThat(getFeed().getReceivers(0).getLastError()).contains("a change");
        assertThat(camera.connectionCount).isEqualTo(2);
        checkFootage(checker);
    }

    @Test
    void keepsConnectionWhoseDefectPrecedesItsFirstFlush() throws Exception {
        addFeed(5);
        camera.extraSetupTime = Duration.ofSeconds(10);
        cluster.waitUntil(() -> camera.connectionCount == 1);
        SimulatedCamera.Connection connection = server.getLastConnection(URL);
        cluster.runFor(Duration.ofSeconds(9));

        RemuxOptions options = RemuxOptions.createDefault(IngestContainer.MPEG_TS, FeedSource.parseUrl(URL));
        connection.setDefect(new Defect("a change", options));
        cluster.runFor(Duration.ofSeconds(4));
        FootageChecker checker = startChecker();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(camera.connectionCount).isEqualTo(2);
        checkFootage(checker);
    }

    @Test
    void reportsCameraWithoutKeyFrames() throws Exception {
        addFeed(100 * LONG_GROUP_FRAME_COUNT);
        cluster.runFor(Duration.ofMinutes(6));

        assertThat(getFeed().getState()).isEqualTo(IngestState.BAD_STREAM);
        assertThat(getFeed().getReceivers(0).getLastError()).contains("no key frame");
    }

    @Test
    void reconnectsUntilCameraOffersItsVideoAgain() throws Exception {
        addFeed(5);
        cluster.runFor(Duration.ofSeconds(15));

        camera.tracks = new Tracks(false, true);
        server.breakConnection(URL);
        cluster.runFor(Duration.ofSeconds(70));
        assertThat(getFeed().getState()).isEqualTo(IngestState.BAD_STREAM);
        assertThat(getFeed().getReceivers(0).getLastError()).contains("only audio");
        camera.tracks = new Tracks(true, true);
        cluster.runFor(Duration.ofSeconds(40));

        assertThat(getFeed().getState()).isEqualTo(IngestState.RECORDING);
    }

    @Test
    void reconnectsOnceForMissingAudio() throws Exception {
        addFeed(5);
        camera.tracks = new Tracks(true, true);
        cluster.runFor(Duration.ofSeconds(15));

        camera.tracks = new Tracks(true, false);
        server.breakConnection(URL);
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(getFeed().getState()).isEqualTo(IngestState.RECORDING);
        assertThat(getFeed().getReceivers(0).getLastError()).contains("no longer offers audio");
        assertThat(camera.connectionCount).isEqualTo(3);
    }

    @Test
    void reconnectsAfterVideoHasStoppedBesideItsAudio() throws Exception {
        addFeed(5);
        cluster.runFor(Duration.ofSeconds(15));

        server.getLastConnection(URL).stopVideo();
        cluster.runFor(Duration.ofSeconds(40));

        assertThat(getFeed().getReceivers(0).getLastError()).contains("audio but no video");
        assertThat(camera.connectionCount).isEqualTo(2);
    }

    private void addFeed(int groupFrameCount) throws LeaseFsException {
        camera = new SimulatedCamera(cluster.getScheduler(), groupFrameCount);
        server = new SimulatedIngestServer(cluster, "first", "rack-1", Map.of(URL, camera));
        changeFeed(Operation.ADD);
    }

    private void changeFeed(Operation operation) throws LeaseFsException {
        cluster.waitForResult(feeds.changeFeeds(ChangeFeeds.newBuilder()
                .setOperation(operation)
                .addFeeds(FeedDefinition.newBuilder()
                        .setDirectory(DIRECTORY)
                        .setSource(ByteString.copyFromUtf8(URL))
                        .setSegmentMillis(60_000))
                .build()));
    }

    private FeedStatus getFeed() throws LeaseFsException {
        return cluster.waitForResult(feeds.listFeedPage(DIRECTORY, "")).getFeeds(0);
    }

    private FootageChecker startChecker() {
        var checker = new FootageChecker(cluster, DIRECTORY, camera);
        checker.markStart();
        return checker;
    }

    private void checkFootage(FootageChecker checker) throws LeaseFsException {
        checker.markEnd();
        cluster.runFor(Duration.ofSeconds(1));
        changeFeed(Operation.REMOVE);
        cluster.runFor(Duration.ofMinutes(1));
        checker.checkFootage(operator);
    }
}
