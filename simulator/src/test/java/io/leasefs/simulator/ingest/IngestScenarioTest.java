package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.FeedClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedPage;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestHeartbeat;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import io.leasefs.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IngestScenarioTest {
    private static final String URL = "rtsp://camera";

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    private final SimulatedClient operator = cluster.createClient();
    private final AsyncClient client = operator.getAsyncClient();
    private final SimulatedCamera camera = new SimulatedCamera(cluster.getScheduler());

    @Test
    void hungSpoolMovesOnlyItsOwnFeed() throws Exception {
        SimulatedIngestServer first = startServer("first", "rack-1");
        addFeeds(1, "/hung", "/other");
        var checker = new FootageChecker(cluster, "/other", camera);
        checker.markStart();

        first.hangOldestLoop();
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(listFeeds())
                .extracting(FeedStatus::getState)
                .containsExactly(IngestState.RECORDER_STALLED, IngestState.RECORDING);
        assertThat(listAlertKinds()).contains("ingest_recorder_failed");
        startServer("second", "rack-2");
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(listFeeds()).extracting(FeedStatus::getState).containsOnly(IngestState.RECORDING);
        assertThat(listFeeds())
                .extracting(IngestScenarioTest::listServerNames)
                .containsExactly(List.of("second"), List.of("first"));
        checkFootage(checker);
    }

    @Test
    void spoolsWhileClusterIsDownOrRefusesTheFiles() throws Exception {
        startServer("first", "rack-1");
        changeFeeds(
                Operation.ADD,
                List.of(createDefinition("/a", 1).setSegmentMillis(5000).build()));
        cluster.runFor(Duration.ofSeconds(15));
        var checker = new FootageChecker(cluster, "/a", camera);
        checker.markStart();

        cluster.getChunkServers().forEach(SimulatedNode::pauseProcess);
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(listFeeds().getFirst().getState()).isEqualTo(IngestState.CLUSTER_SLOW);
        assertThat(listFeeds().getFirst().getReceivers(0).getBacklogBytes()).isPositive();
        assertThat(listFeeds().getFirst().getReceivers(0).getFlushWaitMillis()).isGreaterThan(5000);
        cluster.getChunkServers().forEach(SimulatedNode::resumeProcess);
        cluster.runFor(Duration.ofSeconds(30));

        cluster.waitForResult(client.renamePath("/a", "/moved", false));
        operator.writeFile("/a", new byte[1]);
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(listFeeds().getFirst().getState()).isEqualTo(IngestState.RECORDER_FAILED);
        assertThat(listFeeds().getFirst().getReceivers(0).getLastError()).contains("directory");
        cluster.waitForResult(
                client.renamePath("/a", "/file", false).thenCompose(_ -> client.renamePath("/moved", "/a", false)));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(listFeeds().getFirst().getState()).isEqualTo(IngestState.RECORDING);
        checkFootage(checker);
    }

    @Test
    void fullSpoolHarmsNoOtherFeed() throws Exception {
        startServer("first", "rack-1");
        changeFeeds(
                Operation.ADD,
                List.of(createDefinition("/full", 1).setSegmentMillis(5000).build()));
        addFeeds(1, "/other");
        var otherChecker = new FootageChecker(cluster, "/other", camera);
        otherChecker.markStart();

        cluster.waitForResult(client.renamePath("/full", "/moved", false));
        operator.writeFile("/full", new byte[1]);
        cluster.runFor(Duration.ofMinutes(15));
        assertThat(listFeeds())
                .extracting(FeedStatus::getState)
                .containsExactly(IngestState.SPOOL_FULL, IngestState.RECORDING);
        assertThat(listAlertKinds()).contains("ingest_recorder_failed");
        cluster.waitForResult(client.renamePath("/full", "/file", false)
                .thenCompose(_ -> client.renamePath("/moved", "/full", false)));
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(listFeeds()).extracting(FeedStatus::getState).containsOnly(IngestState.RECORDING);
        assertThat(listFeeds().getFirst().getReceivers(0).getBacklogBytes()).isLessThan(100_000);
        checkFootage(otherChecker);
    }

    @Test
    void spreadsFeedsOverNewServerWithoutLoss() throws Exception {
        startServer("first", "rack-1");
        addFeeds(1, IntStream.range(0, 8).mapToObj(index -> "/" + index).toArray(String[]::new));
        var checker = new FootageChecker(cluster, "/0", camera);
        checker.markStart();

        startServer("second", "rack-2");
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(listFeeds())
                .filteredOn(feed -> listServerNames(feed).equals(List.of("second")))
                .hasSize(4)
                .first()
                .satisfies(
                        feed -> assertThat(feed.getDefinition().getDirectory()).isEqualTo("/0"));
        checkFootage(checker);
    }

    @Test
    void movesSecondReceiverToAnotherFailureDomain() throws Exception {
        startServer("first", "rack-1");
        startServer("second", "rack-1");
        addFeeds(2, "/a");
        assertThat(listAlertKinds()).contains("ingest_no_standby");

        startServer("third", "rack-2");
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(listServerNames(listFeeds().getFirst())).hasSize(2).last().isEqualTo("third");
        assertThat(listAlertKinds()).doesNotContain("ingest_no_standby");
    }

    @Test
    void triesDeadCameraOnOtherServersAtGrowingIntervals() throws Exception {
        List<SimulatedIngestServer> servers = List.of(
                startServer("first", "rack-1"), startServer("second", "rack-2"), startServer("third", "rack-3"));
        addFeeds(1, "/a");
        var assignments = new ArrayList<List<String>>();
        cluster.observeEdits((edit, _) -> {
            if (edit.hasAssignFeed()) {
                assignments.add(edit.getAssignFeed().getAssignment().getReceiversList());
            }
        });

        servers.forEach(server -> server.setCutOffFromCameras(true));
        cluster.runFor(Duration.ofMinutes(10));

        assertThat(assignments)
                .hasSizeBetween(6, 14)
                .extracting(List::getFirst)
                .containsOnly(listServerNames(listFeeds().getFirst()).getFirst());
        assertThat(assignments.stream().flatMap(List::stream)).contains("first", "second", "third");
        assertThat(listFeeds().getFirst().getState()).isEqualTo(IngestState.CAMERA_UNREACHABLE);
    }

    @Test
    void refusesSecondServerOfTheSameName() throws Exception {
        startServer("first", "rack-1");
        addFeeds(1, "/a");

        SimulatedIngestServer twin = startServer("first", "rack-1");
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(twin.getSpoolCount()).isZero();
        assertThat(listFeeds().getFirst().getState()).isEqualTo(IngestState.RECORDING);
    }

    @Test
    void onlyIngestPermissionObtainsSources() throws Exception {
        var token = cluster.waitForResult(
                client.createToken("editor", Set.of(Permission.READ, Permission.WRITE), List.of("/")));
        var feeds = new FeedClient(client.withToken(token));

        assertThatThrownBy(() -> cluster.waitForResult(feeds.sendHeartbeat(IngestHeartbeat.getDefaultInstance())))
                .isInstanceOf(PermissionDeniedException.class);
        assertThatThrownBy(() -> cluster.waitForResult(feeds.changeFeeds(ChangeFeeds.getDefaultInstance())))
                .isInstanceOf(PermissionDeniedException.class);
        assertThatThrownBy(() ->
                        cluster.waitForResult(client.createToken("narrow", Set.of(Permission.INGEST), List.of("/a"))))
                .hasMessageContaining("prefix");
    }

    @Test
    void onlyAdminSeesPathOfSource() throws Exception {
        changeFeeds(
                Operation.ADD,
                List.of(createDefinition("/a", 1)
                        .setSource(ByteString.copyFromUtf8(URL + "/secret"))
                        .build()));
        var token = cluster.waitForResult(client.createToken("reader", Set.of(Permission.READ), List.of("/")));

        FeedPage page = cluster.waitForResult(new FeedClient(client.withToken(token)).listFeedPage("/", ""));

        assertThat(page.getFeeds(0).getRedactedSource()).isEqualTo(URL + "/***");
        assertThat(listFeeds().getFirst().getRedactedSource()).isEqualTo(URL + "/secret");
    }

    @Test
    void invalidDefinitionChangesNoFeedOfItsEdit() throws Exception {
        operator.writeFile("/file", new byte[1]);

        for (String directory : List.of("/a", "/a/b", "/file/b", "/")) {
            assertThatThrownBy(() -> changeFeeds(
                            Operation.IMPORT,
                            List.of(
                                    createDefinition("/a", 1).build(),
                                    createDefinition(directory, 1).build())))
                    .isInstanceOf(LeaseFsException.class);
        }

        assertThat(listFeeds()).isEmpty();
        assertThat(cluster.waitForResult(client.listDirectory("/"))).hasSize(1);
    }

    @Test
    void definitionsSurviveRestoreAndAreListedInPages() throws Exception {
        for (int batch = 0; batch < 6; batch++) {
            changeFeeds(
                    Operation.IMPORT,
                    IntStream.range(200 * batch, 200 * batch + 200)
                            .mapToObj(index ->
                                    createDefinition("/lot/" + index, 1).build())
                            .toList());
        }
        changeFeeds(Operation.ADD, List.of(createDefinition("/lot-2", 1).build()));

        cluster.restoreBackup(cluster.takeBackup());

        assertThat(listFeeds("/lot"))
                .hasSize(1200)
                .doesNotHaveDuplicates()
                .extracting(FeedStatus::getState)
                .containsOnly(IngestState.UNASSIGNED);
        assertThat(listFeeds("/lot/7"))
                .singleElement()
                .satisfies(feed -> assertThat(feed.getDefinition().hasSource()).isFalse());
        cluster.checkMembersAgree();
    }

    @CanIgnoreReturnValue
    private SimulatedIngestServer startServer(String name, String failureDomain) {
        return new SimulatedIngestServer(cluster, name, failureDomain, Map.of(URL, camera));
    }

    private void addFeeds(int receiverCount, String... directories) throws LeaseFsException {
        for (String directory : directories) {
            changeFeeds(
                    Operation.ADD,
                    List.of(createDefinition(directory, receiverCount).build()));
        }
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(listFeeds()).extracting(FeedStatus::getState).containsOnly(IngestState.RECORDING);
    }

    private void checkFootage(FootageChecker checker) throws LeaseFsException {
        checker.markEnd();
        cluster.runFor(Duration.ofSeconds(1));
        changeFeeds(
                Operation.REMOVE,
                listFeeds().stream().map(FeedStatus::getDefinition).toList());
        cluster.runFor(Duration.ofMinutes(1));
        checker.checkFootage(operator);
    }

    private static FeedDefinition.Builder createDefinition(String directory, int receiverCount) {
        return FeedDefinition.newBuilder()
                .setDirectory(directory)
                .setSource(ByteString.copyFromUtf8(URL))
                .setReceiverCount(receiverCount);
    }

    private void changeFeeds(Operation operation, List<FeedDefinition> definitions) throws LeaseFsException {
        cluster.waitForResult(new FeedClient(client)
                .changeFeeds(ChangeFeeds.newBuilder()
                        .setOperation(operation)
                        .addAllFeeds(definitions)
                        .build()));
    }

    private List<FeedStatus> listFeeds() throws LeaseFsException {
        return listFeeds("/");
    }

    private List<FeedStatus> listFeeds(String path) throws LeaseFsException {
        var feeds = new ArrayList<FeedStatus>();
        FeedPage page;
        do {
            String lastDirectory =
                    feeds.isEmpty() ? "" : feeds.getLast().getDefinition().getDirectory();
            page = cluster.waitForResult(new FeedClient(client).listFeedPage(path, lastDirectory));
            feeds.addAll(page.getFeedsList());
        } while (page.getHasMore());
        return feeds;
    }

    private List<String> listAlertKinds() throws LeaseFsException {
        return cluster.waitForResult(client.getClusterStatus()).getAlertsList().stream()
                .map(Alert::getKind)
                .toList();
    }

    private static List<String> listServerNames(FeedStatus feed) {
        return feed.getReceiversList().stream()
                .map(ReceiverStatus::getServerName)
                .toList();
    }
}
