package io.leasefs.simulator.ingest;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.leasefs.client.FeedClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReceiverStatus;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Ingest servers that record cameras through a random series of faults. The promises hold for one failure at a time, so each
 * fault starts once every feed has all its receivers again. In half of the cases that does not wait for the rebalancer.
 */
public final class IngestRun {
    private static final int SERVER_COUNT = 3;
    private static final int FEED_COUNT = 4;
    private static final int FAULT_COUNT = 4;
    private static final int MAX_WRITER_CHANGES_PER_FAULT = 4;
    private static final int MAX_CONNECTIONS_PER_CAMERA = 5;
    private static final int MAX_SPOOLS_PER_FEED = 3;

    /** A feed has left a server that cannot store it within this time. */
    private static final Duration MAX_MOVE_DELAY = Duration.ofSeconds(25);

    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(3);

    /** Exceeds the uptime after which the rebalancer uses a server. */
    private static final Duration STABLE_PERIOD = Duration.ofSeconds(15);

    private enum Fault {
        DESTROY_SERVER,
        RESTART_SERVER,
        PAUSE_SERVER,
        ISOLATE_SERVER,
        /** A server is destroyed, and the first successor is cut off before it can claim the feed. */
        ISOLATE_SUCCESSOR,
        CUT_OFF_CAMERAS,
        STOP_SERVER,
        BREAK_CAMERA_CONNECTION,
        DROP_FRAMES,
        CUT_OFF_CHUNK_SERVERS,
        HANG_DISK,
        /** A server stops while another cannot reach the cameras. */
        STOP_BESIDE_CUT_OFF_SERVER,
        CHANGE_SEGMENT_TIME,
        // The following ones affect all ingest servers alike.
        CRASH_LEADER,
        PAUSE_LEADER,
        ISOLATE_LEADER,
        ISOLATE_ALL_SERVERS
    }

    private record Feed(FeedDefinition definition, SimulatedCamera camera, FootageChecker checker) {
        String getDirectory() {
            return definition.getDirectory();
        }
    }

    private final Scheduler scheduler;
    private final Consumer<String> eventCounter;
    private final SimulatedCluster cluster;
    private final List<SimulatedIngestServer> servers = new ArrayList<>();
    private final List<Feed> feeds = new ArrayList<>();
    private final SimulatedClient operator;
    private final Map<String, String> writerNamesByDirectory = new HashMap<>();
    private final Multiset<String> movedDirectories = HashMultiset.create();
    private long lastAssignmentNanos;

    public IngestRun(Scheduler scheduler, Consumer<String> eventCounter) {
        this.scheduler = scheduler;
        this.eventCounter = eventCounter;
        cluster = new SimulatedCluster(scheduler, ClusterOptions.DEFAULT.withServerCounts(3, 4));
        cluster.startServers();
        cluster.observeEdits(this::checkEdit);
        operator = cluster.createClient();
        var camerasByUrl = new HashMap<String, SimulatedCamera>();
        for (int index = 0; index < FEED_COUNT; index++) {
            String url = "rtsp://camera-" + index;
            var camera = new SimulatedCamera(scheduler);
            camerasByUrl.put(url, camera);
            FeedDefinition definition = FeedDefinition.newBuilder()
                    .setDirectory("/cameras/" + index)
                    .setSource(ByteString.copyFromUtf8(url))
                    .setSegmentMillis(drawSegmentMillis())
                    .setReceiverCount(1 + index % 2)
                    .build();
            feeds.add(new Feed(definition, camera, new FootageChecker(cluster, definition.getDirectory(), camera)));
        }
        for (int index = 0; index < SERVER_COUNT; index++) {
            servers.add(new SimulatedIngestServer(cluster, "ingest-" + index, "rack-" + index, camerasByUrl));
        }
    }

    public void runFaults() throws LeaseFsException {
        changeFeeds(Operation.ADD, feeds.stream().map(Feed::definition).toList());
        waitUntilRecording(Duration.ZERO);
        feeds.forEach(feed -> feed.checker().markStart());
        for (int count = 0; count < FAULT_COUNT; count++) {
            Fault fault = scheduler.drawElement(List.of(Fault.values()));
            Duration duration = Duration.ofMillis(scheduler.drawLogUniform(200, 50_000));
            boolean isLeaderFault = fault.compareTo(Fault.CRASH_LEADER) >= 0;
            waitUntilRecording(isLeaderFault || scheduler.drawChance(0.5) ? STABLE_PERIOD : Duration.ZERO);
            cluster.runFor(Duration.ofMillis(scheduler.getRandom().nextInt(4000)));
            Feed feed = scheduler.drawElement(feeds);
            scheduler.writeTrace("FAULT %s for %s, at the writer of %s", fault, duration, feed.getDirectory());
            eventCounter.accept("ingest fault " + fault);
            movedDirectories.clear();
            feeds.forEach(each -> each.checker().permitRepetition(duration));
            if (isLeaderFault) {
                injectLeaderFault(fault, duration);
            } else {
                injectServerFault(fault, feed, duration);
            }
            checkResources();
            cluster.runFor(Duration.ofSeconds(5));
        }
        waitUntilRecording(Duration.ZERO);
        feeds.forEach(feed -> feed.checker().markEnd());
        cluster.runFor(Duration.ofSeconds(1));
        changeFeeds(Operation.REMOVE, feeds.stream().map(Feed::definition).toList());
        if (!scheduler.runUntil(
                () -> servers.stream().allMatch(server -> server.getSpoolCount() == 0), CONVERGENCE_TIMEOUT)) {
            throw new InvariantViolation("ingest-liveness", "a spool remains after the removal of all feeds");
        }
        for (int count = 0; count < 60 && cluster.listFiles().stream().anyMatch(FileInode::isOpen); count++) {
            cluster.runFor(Duration.ofSeconds(1));
        }
        for (Feed feed : feeds) {
            feed.checker().checkFootage(operator);
        }
        cluster.checkMembersAgree();
    }

    private void injectServerFault(Fault fault, Feed feed, Duration duration) throws LeaseFsException {
        SimulatedIngestServer server = getWriter(feed);
        switch (fault) {
            case DESTROY_SERVER, ISOLATE_SUCCESSOR -> {
                permitLosses(List.of(server), 1);
                server.node.cutPower();
                server.wipeDisk();
                if (fault == Fault.ISOLATE_SUCCESSOR) {
                    isolateSuccessor(feed, server, duration);
                }
                cluster.runFor(duration);
                server.restartProcess();
            }
            case RESTART_SERVER -> {
                permitLosses(List.of(server), 1);
                server.node.crashProcess();
                cluster.runFor(duration);
                server.restartProcess();
            }
            case PAUSE_SERVER -> {
                server.node.pauseProcess();
                cluster.runFor(duration);
                server.node.resumeProcess();
            }
            case ISOLATE_SERVER -> {
                // It still receives its cameras, and uploads their frames when it returns.
                cluster.isolateNode(server.node);
                cluster.runFor(duration);
                cluster.removePartitions();
            }
            case CUT_OFF_CAMERAS -> {
                permitLosses(List.of(server), 1);
                server.setCutOffFromCameras(true);
                cluster.runFor(duration);
                server.setCutOffFromCameras(false);
            }
            case STOP_SERVER -> stopServer(server, duration);
            case STOP_BESIDE_CUT_OFF_SERVER -> {
                SimulatedIngestServer cutOffServer = servers.get((servers.indexOf(server) + 1) % SERVER_COUNT);
                permitLosses(List.of(cutOffServer), 1);
                cutOffServer.setCutOffFromCameras(true);
                cluster.runFor(MAX_MOVE_DELAY);
                stopServer(server, duration);
                cutOffServer.setCutOffFromCameras(false);
            }
            case DROP_FRAMES -> {
                if (feed.definition().getReceiverCount() == 1) {
                    feed.checker().permitLoss(1);
                }
                server.getLastConnection(feed.definition().getSource().toStringUtf8())
                        .dropFrames(scheduler.getRandom().nextInt(1, 12));
            }
            case CUT_OFF_CHUNK_SERVERS -> {
                server.cutOffFrom(cluster.getChunkServers());
                runUntilFeedsHaveLeft(server, duration);
                cluster.removePartitions();
            }
            case HANG_DISK -> {
                // The detection of the stall precedes the failover.
                permitLosses(List.of(server), 2);
                server.hangDisk();
                runUntilFeedsHaveLeft(server, duration);
                server.node.crashProcess();
                server.restartProcess();
            }
            case BREAK_CAMERA_CONNECTION -> {
                if (feed.definition().getReceiverCount() == 1) {
                    feed.checker().permitLoss(1);
                }
                server.breakConnection(feed.definition().getSource().toStringUtf8());
            }
            default ->
                changeFeeds(
                        Operation.UPDATE,
                        List.of(feed.definition().toBuilder()
                                .setSegmentMillis(drawSegmentMillis())
                                .build()));
        }
    }

    private void stopServer(SimulatedIngestServer server, Duration duration) {
        if (!server.stopProcess()) {
            throw new InvariantViolation("ingest-liveness", server.name + " has stopped with a backlog");
        }
        server.wipeDisk();
        cluster.runFor(duration);
        server.restartProcess();
    }

    private void runUntilFeedsHaveLeft(SimulatedIngestServer server, Duration duration) {
        cluster.runFor(duration);
        if (duration.compareTo(MAX_MOVE_DELAY) > 0
                && feeds.stream().anyMatch(feed -> getWriter(feed).equals(server))) {
            throw new InvariantViolation("ingest-liveness", server.name + " keeps a feed that it cannot store");
        }
    }

    private void checkResources() {
        for (SimulatedIngestServer server : servers) {
            int count = Math.max(server.getThreadCount(), server.getSpoolCount());
            if (count > MAX_SPOOLS_PER_FEED * FEED_COUNT) {
                throw new InvariantViolation(
                        "ingest-resources", "%s has %d threads or spools".formatted(server.name, count));
            }
        }
        for (Feed feed : feeds) {
            int count = feed.camera().countOpenConnections();
            if (count > MAX_CONNECTIONS_PER_CAMERA) {
                throw new InvariantViolation(
                        "ingest-resources", "%s has %d connections".formatted(feed.getDirectory(), count));
            }
        }
    }

    private void countMove(String directory, List<String> receiverNames) {
        String writerName = receiverNames.isEmpty() ? "" : receiverNames.getFirst();
        if (!writerName.equals(writerNamesByDirectory.put(directory, writerName))
                && movedDirectories.add(directory, 1) >= MAX_WRITER_CHANGES_PER_FAULT) {
            throw new InvariantViolation(
                    "ingest-stable-assignment",
                    "%s has changed its writer over %d times for one fault"
                            .formatted(directory, MAX_WRITER_CHANGES_PER_FAULT));
        }
    }

    private void isolateSuccessor(Feed feed, SimulatedIngestServer destroyedServer, Duration duration) {
        cluster.waitUntil(() -> !getWriter(feed).equals(destroyedServer));
        SimulatedIngestServer successor = getWriter(feed);
        permitLosses(List.of(destroyedServer, successor), 2);
        cluster.runFor(Duration.ofMillis(scheduler.getRandom().nextInt(1000)));
        cluster.isolateNode(successor.node);
        cluster.runFor(duration);
        cluster.removePartitions();
    }

    private void injectLeaderFault(Fault fault, Duration duration) throws LeaseFsException {
        waitUntilRecording(STABLE_PERIOD);
        long previousAssignmentNanos = lastAssignmentNanos;
        SimulatedMetadataServer leader = cluster.waitForLeader();
        switch (fault) {
            case CRASH_LEADER -> {
                leader.cutPower();
                cluster.runFor(duration);
                leader.startProcess();
            }
            case PAUSE_LEADER -> {
                leader.pauseProcess();
                cluster.runFor(duration);
                leader.resumeProcess();
            }
            case ISOLATE_ALL_SERVERS -> {
                var partitions = servers.stream()
                        .map(server -> cluster.isolateNode(server.node))
                        .toList();
                cluster.runFor(duration);
                for (var partition : partitions) {
                    partition.removePartition();
                    cluster.runFor(Duration.ofMillis(Math.min(duration.toMillis() / 4, 2000)));
                }
            }
            default -> {
                cluster.isolateNode(leader);
                cluster.runFor(duration);
                cluster.removePartitions();
            }
        }
        cluster.runFor(STABLE_PERIOD);
        if (lastAssignmentNanos != previousAssignmentNanos) {
            throw new InvariantViolation("ingest-stable-assignment", "a feed has moved after " + fault);
        }
    }

    /** A feed may lose frames if it has one receiver, and that or its successor in a move is among {@code failedServers}. */
    private void permitLosses(List<SimulatedIngestServer> failedServers, int failoverCount) {
        for (Feed feed : feeds) {
            if (feed.definition().getReceiverCount() == 1
                    && failedServers.stream()
                            .anyMatch(
                                    server -> listReceivers(feed.getDirectory()).contains(server.name))) {
                feed.checker().permitLoss(failoverCount);
            }
        }
    }

    private void checkEdit(Edit edit, MetadataResponse response) {
        if (edit.hasAssignFeed()) {
            scheduler.writeTrace(
                    "ASSIGN %s to %s",
                    edit.getAssignFeed().getDirectory(),
                    edit.getAssignFeed().getAssignment().getReceiversList());
            eventCounter.accept("ingest assignments");
            lastAssignmentNanos = scheduler.getNanoTime();
            countMove(
                    edit.getAssignFeed().getDirectory(),
                    edit.getAssignFeed().getAssignment().getReceiversList());
        }
        FeedEdit feedEdit = edit.getClientEdit().getFeed();
        String claimant = feedEdit.getClaim().getIngestServerName();
        if (claimant.isEmpty()) {
            return;
        }
        eventCounter.accept(response.hasFailure() ? "ingest claims refused" : "ingest claims");
        if (!response.hasFailure() && listReceivers(feedEdit.getName()).indexOf(claimant) != 0) {
            throw new InvariantViolation(
                    "ingest-single-writer",
                    "%s has claimed %s, whose receivers are %s"
                            .formatted(claimant, feedEdit.getName(), listReceivers(feedEdit.getName())));
        }
    }

    /** Waits until every feed has its receivers, and none has been assigned for {@code stablePeriod}. */
    private void waitUntilRecording(Duration stablePeriod) throws LeaseFsException {
        long startNanos = scheduler.getNanoTime();
        while (true) {
            List<FeedStatus> statuses = cluster.waitForResult(
                            new FeedClient(operator.getAsyncClient()).listFeedPage("/", ""))
                    .getFeedsList();
            if (statuses.stream().allMatch(IngestRun::hasAllReceivers)
                    && scheduler.getNanoTime() - Math.max(startNanos, lastAssignmentNanos) >= stablePeriod.toNanos()) {
                return;
            }
            if (scheduler.getNanoTime() - startNanos > CONVERGENCE_TIMEOUT.toNanos()) {
                throw new InvariantViolation(
                        "ingest-liveness",
                        "the feeds do not converge: " + statuses.toString().replaceAll("\\s+", " "));
            }
            cluster.runFor(Duration.ofMillis(500));
        }
    }

    private static boolean hasAllReceivers(FeedStatus feed) {
        return feed.getState() == IngestState.RECORDING
                && feed.getReceiversCount() == feed.getDefinition().getReceiverCount()
                && feed.getReceiversList().stream().skip(1).allMatch(ReceiverStatus::getHasOverlap);
    }

    private void changeFeeds(Operation operation, List<FeedDefinition> definitions) throws LeaseFsException {
        cluster.waitForResult(new FeedClient(operator.getAsyncClient())
                .changeFeeds(ChangeFeeds.newBuilder()
                        .setOperation(operation)
                        .addAllFeeds(definitions)
                        .build()));
    }

    private List<String> listReceivers(String directory) {
        IngestFeed feed = cluster.getCommittedState().getIngestTable().findFeed(directory);
        return feed == null ? List.of() : feed.getAssignment().getReceiversList();
    }

    private SimulatedIngestServer getWriter(Feed feed) {
        String name = listReceivers(feed.getDirectory()).getFirst();
        return servers.stream()
                .filter(server -> server.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    private long drawSegmentMillis() {
        return scheduler.drawElement(List.of(10_000L, 30_000L, 3_600_000L));
    }
}
