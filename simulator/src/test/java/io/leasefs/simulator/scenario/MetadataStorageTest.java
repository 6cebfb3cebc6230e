package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.HELLO;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.FileStatus;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.servers.SimulatedLogMember;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients and chunk servers see of faults whose handling on disk the tests of the Raft member cover. */
class MetadataStorageTest extends ScenarioFixture {
    /** A member sets a damaged image or log aside, and so starts empty. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithEmptyOrOldStateUndoesNoEditAndDeletesNoChunk(boolean isEmpty) throws IOException {
        cluster.getLogGroup().setImageInterval(5);
        writeFile("/old", 1000);
        SimulatedMetadataServer member = getFollower();
        SimulatedLogMember.StoredState oldState = member.getLogMember().getStoredState();
        Recording recording = writeFile(PATH, 3 * CHUNK_BYTES);
        List<Envelope> repairs = recordRepairCommands();
        SimulatedMetadataServer oldLeader = cluster.crashLeader();
        member.crashProcess();
        member.getLogMember().restoreStoredState(isEmpty ? SimulatedLogMember.StoredState.EMPTY : oldState);
        List<Envelope> reports = recordDeliveries(HELLO.and(matchDestination(member)));
        member.startProcess();

        CompletableFuture<FileStatus> status = client.getAsyncClient().getStatus(PATH);
        runForSeconds(10);
        assertThat(reports)
                .hasSizeGreaterThanOrEqualTo(cluster.getChunkServers().size());
        assertThat(status).isNotDone();
        oldLeader.startProcess();
        assertThat(cluster.waitForResult(status).length()).isEqualTo(recording.getAcknowledgedLength());
        promoteServer(member);
        runForSeconds(15);

        assertThat(getLeaderStatus().getStorage().getIsViewComplete()).isTrue();
        assertThat(listLocations(0)).hasSize(Protocols.REPLICA_COUNT);
        assertThat(cluster.listFiles()).hasSize(2);
        assertThat(repairs).isEmpty();
    }

    @Test
    void followerThatAppliesNothingRedirectsClientsAndTakesPartInFailover() throws IOException {
        SimulatedMetadataServer busyFollower = cluster.getMetadataServers().getFirst();
        SimulatedMetadataServer successor = cluster.getMetadataServers().getLast();
        promoteServer(cluster.getMetadataServers().get(1));
        runForSeconds(1);
        busyFollower.getLogMember().setApplyStalled(true);

        MetadataResponse redirect = cluster.waitForResult(new DirectConnection(cluster, busyFollower)
                .sendRequest(MetadataRequest.newBuilder().setStatPath("/")));
        assertThat(redirect.getLeaderAddress())
                .isEqualTo(cluster.waitForLeader().getHost().getAddress());
        Recording recording = startRecording(1000);
        cluster.crashLeader();
        promoteServer(successor);

        CompletableFuture<Long> close = recording.startClose();
        waitUntil(close::isDone, 2);
        assertThat(cluster.waitForResult(close)).isEqualTo(1000);
    }

    @Test
    void acknowledgesNoEditButKeepsRecordingWhileLogDiskOfLeaderIsFull() throws IOException {
        Recording recording = startRecording(1000);
        SimulatedMetadataServer leader = cluster.waitForLeader();
        leader.getLogMember().setFull(true);

        CompletableFuture<Void> rename = recording.getClient().getAsyncClient().renamePath(PATH, "/renamed", false);
        for (int flushIndex = 0; flushIndex < 15; flushIndex++) {
            recording.flushBytes(CHUNK_BYTES / 10);
            runForSeconds(1);
        }
        assertThat(rename).isNotDone();
        SimulatedMetadataServer successor = getFollower();
        leader.restartProcess();
        promoteServer(successor);

        cluster.waitForResult(rename);
        recording.closeFile();
    }
}
