package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.leasefs.client.FileStatus;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerHealthTest extends IngestFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void feedLeavesServerWithoutChunkServers(int receiverCount) throws Exception {
        startRecording(2, 1, receiverCount);
        SimulatedIngestServer writer = getReceiver(0);
        if (receiverCount == 1) {
            checkers.getFirst().permitLoss(1);
        }

        writer.cutOffFrom(cluster.getChunkServers());
        runSeconds(45);

        assertRecording();
        assertThat(getReceiver(0)).isNotEqualTo(writer);
        writer.node.cutPower();
        checkFootage();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void outageOfChunkServersChangesNoWriter(int receiverCount) throws Exception {
        startRecording(3, 1, receiverCount);
        String writerName = getReceiver(0).name;
        checkers.getFirst().permitRepetition(Duration.ofMinutes(2));

        cluster.getChunkServers().forEach(SimulatedNode::pauseProcess);
        runSeconds(120);
        cluster.getChunkServers().forEach(SimulatedNode::resumeProcess);
        runSeconds(60);

        assertThat(assignments).allSatisfy(names -> assertThat(names).startsWith(writerName));
        checkFootage();
    }

    @Test
    void shortOutageOfChunkServersStartsNoTrialOnServersThatShareIt() throws Exception {
        startRecording(3, 6, 1);

        cluster.getChunkServers().forEach(SimulatedNode::pauseProcess);
        runSeconds(4);

        assertThat(assignments).isEmpty();
    }

    @Test
    void outageOpensOneSpoolPerServer() throws Exception {
        startRecording(2, 1, 1);

        cluster.getChunkServers().forEach(SimulatedNode::pauseProcess);
        cluster.runFor(Duration.ofMinutes(70));

        // Beside its full spool, a server may have that of a trial.
        assertThat(servers)
                .allSatisfy(server -> assertThat(server.getSpoolCount()).isBetween(1, 2));
        cluster.getChunkServers().forEach(SimulatedNode::resumeProcess);
        runSeconds(120);
        assertRecording();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void networkOutageOfAllServersMovesNoFeed(int receiverCount) throws Exception {
        startRecording(3, 6, receiverCount);

        var partitions =
                servers.stream().map(server -> cluster.isolateNode(server.node)).toList();
        runSeconds(18);
        for (var partition : partitions) {
            partition.removePartition();
            runSeconds(2);
        }
        runSeconds(30);

        assertThat(assignments).isEmpty();
        checkFootage();
    }

    @Test
    void stopWaitsForServersThatHaveNotFoundNewLeader() throws Exception {
        startRecording(2, 1, 1);
        SimulatedIngestServer writer = getReceiver(0);
        var partition = cluster.isolateNode(servers.get(1 - servers.indexOf(writer)).node);

        cluster.crashLeader();
        var _ = cluster.waitForLeader();
        var stopResult = writer.startStop();
        runSeconds(2);
        partition.removePartition();
        cluster.waitUntil(stopResult::isDone);
        runSeconds(20);

        checkFootage();
    }

    @Test
    void stopTriesAnotherSuccessor() throws Exception {
        startRecording(2, 2, 1);
        startServer().setCutOffFromCameras(true);
        startServer().setCutOffFromCameras(true);
        runSeconds(5);

        assertThat(getReceiver(0).stopProcess()).isTrue();
        runSeconds(30);

        checkFootage();
    }

    @Test
    void failoverPrefersServerThatReachesCameras() throws Exception {
        startRecording(2, 2, 1);
        SimulatedIngestServer idleServer = startServer();
        idleServer.setCutOffFromCameras(true);
        runSeconds(5);

        getReceiver(0).node.cutPower();
        runSeconds(4);

        assertThat(assignments.getFirst()).doesNotContain(idleServer.name);
    }

    @Test
    void trialsReachEveryServer() throws Exception {
        startRecording(1, 1, 1);
        startServers(6);

        servers.subList(0, 6).forEach(server -> server.setCutOffFromCameras(true));
        runSeconds(120);

        assertRecording();
        assertThat(getReceiver(0)).isEqualTo(servers.getLast());
    }

    @Test
    void rebalancerRemovesNoTrial() throws Exception {
        startRecording(4, 4, 1);

        servers.subList(0, 3).forEach(server -> server.setCutOffFromCameras(true));
        runSeconds(15);

        assertRecording();
    }

    @Test
    void pausesOfLeaderDoNotHideDeadServer() throws Exception {
        startRecording(2, 1, 1);

        getReceiver(0).node.cutPower();
        for (int count = 0; count < 4; count++) {
            cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
            cluster.runFor(Duration.ofMillis(800));
            cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
            runSeconds(3);
        }

        assertThat(assignments).isNotEmpty();
    }

    @Test
    void sourceWithLongPausesKeepsItsWriter() throws Exception {
        getCamera(0).burstFrameCount = 35;
        startServers(3);
        startChecks();
        addFeeds(1, 1);

        runSeconds(180);

        assertThat(assignments).extracting(List::getFirst).containsOnly(getReceiver(0).name);
        assertThat(getCamera(0).connectionCount).isLessThanOrEqualTo(3);
    }

    @Test
    void sourceWithLongPausesLeavesServerThatIsCutOff() throws Exception {
        getCamera(0).burstFrameCount = 35;
        startRecording(2, 1, 1);

        getReceiver(0).setCutOffFromCameras(true);
        runSeconds(45);

        assertRecording();
    }

    @Test
    void segmentedSourceIsNeverSilent() throws Exception {
        getCamera(0).burstFrameCount = 35;
        getCamera(0).isSegmented = true;
        startServers(2);
        addFeeds(1, 1);

        runSeconds(90);

        assertRecording();
        assertThat(getCamera(0).connectionCount).isOne();
    }

    @Test
    void deadServerWithoutFeedsRaisesAlert() throws Exception {
        startRecording(2, 1, 1);

        SimulatedIngestServer idleServer = servers.get(1 - servers.indexOf(getReceiver(0)));
        idleServer.node.cutPower();
        runSeconds(5);
        assertThat(listAlertKinds()).contains("ingest_server_failed");

        idleServer.restartProcess();
        runSeconds(5);
        assertThat(listAlertKinds()).doesNotContain("ingest_server_failed");
    }

    @Test
    @ExpectedFailure("a takeover also loses the time that an overloaded successor needs to start ffmpeg")
    void takeoverBySlowServerLosesAtMostFiveSeconds() throws Exception {
        startRecording(2, 1, 1);
        getCamera(0).extraSetupTime = Duration.ofSeconds(4);

        checkers.getFirst().permitLoss(1);
        getReceiver(0).node.cutPower();
        runSeconds(20);

        assertThatCode(this::checkFootage).doesNotThrowAnyException();
    }

    @Test
    void hungDiskAttractsNoFeed() throws Exception {
        startRecording(3, 6, 1);
        servers.getFirst().hangDisk();
        runSeconds(30);
        assignments.clear();

        runSeconds(300);

        assertRecording();
        assertThat(assignments).isEmpty();
        assertThat(servers.getFirst().countOpenConnections()).isZero();
    }

    @Test
    void hungStandbyRaisesLastingAlert() throws Exception {
        startRecording(2, 1, 2);
        getReceiver(1).hangDisk();
        runSeconds(10);

        for (int count = 0; count < 30; count++) {
            assertThat(listAlertKinds()).contains("ingest_no_standby");
            runSeconds(1);
        }
    }

    @Test
    void stalledReceiverReleasesItsCamera() throws Exception {
        getCamera(0).maxConnectionCount = 1;
        startRecording(2, 1, 1);

        getReceiver(0).hangDisk();
        runSeconds(15);

        assertRecording();
    }

    @Test
    void feedsStartAfterThreadLimitIsRaised() throws Exception {
        startServers(1);
        servers.getFirst().setAtThreadLimit(true);
        addFeeds(3, 1);
        runSeconds(10);
        assertThat(listFeeds()).extracting(FeedStatus::getState).containsOnly(IngestState.RECORDER_FAILED);

        servers.getFirst().setAtThreadLimit(false);
        runSeconds(10);

        assertRecording();
    }

    @Test
    void removalOfNextFileCostsNoFrame() throws Exception {
        startRecording(1, 1, 1);
        changeFeed(Operation.UPDATE, createChange(0).setSegmentMillis(20_000));
        runSeconds(30);
        int connectionCount = getCamera(0).connectionCount;

        FileStatus nextFile = listFiles().getLast();
        assertThat(operator.readFile(nextFile.path())).isEmpty();
        cluster.waitForResult(operator.getAsyncClient().deletePath(nextFile.path(), false));
        runSeconds(30);

        assertThat(getCamera(0).connectionCount).isEqualTo(connectionCount);
        checkFootage();
    }
}
