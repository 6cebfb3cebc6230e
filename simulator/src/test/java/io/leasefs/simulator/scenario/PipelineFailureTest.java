package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.ACKNOWLEDGEMENT;
import static io.leasefs.simulator.scenario.Messages.APPEND;
import static io.leasefs.simulator.scenario.Messages.STREAM_FAILURE;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchEdit;
import static io.leasefs.simulator.scenario.Messages.matchReport;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineFailureTest extends ScenarioFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void resendsBytesThatSomeReplicasAlreadyHoldWithoutGapOrDuplicate(int shortMemberIndex) throws IOException {
        Recording recording = startRecording(777);
        recording.flushBytes(1);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedChunkServer shortMember = pipeline.get(shortMemberIndex);
        MessageRule heldAppends = network.holdMessages(APPEND.and(matchDestination(shortMember)));
        byte[] resentBytes = recording.writeBytes(301);
        var _ = recording.startFlush(0);
        var _ = recording.startFlush(513);
        cluster.runFor(Duration.ofMillis(50));
        assertThat(findStoredBytes(pipeline.getFirst(), resentBytes)).isPresent();
        assertThat(findStoredBytes(shortMember, resentBytes)).isEmpty();

        shortMember.restartProcess();
        heldAppends.removeRule();
        recording.flushBytes(99);
        recording.closeFile();

        assertThat(recording.getFile().extents().getEndOffset(0)).isEqualTo(778);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAfterConnectionResetAtLastAcknowledgementOfChunk(boolean isAcknowledgementLost) throws IOException {
        Recording recording = startRecording(1000);
        SimulatedChunkServer head = recording.getPipeline().getFirst();
        Predicate<Envelope> lastAcknowledgement = matchDestination(recording.getClient())
                .and(Envelope.matchMessage(
                        PipelineResponse.class,
                        response -> response.getAcknowledged().getFlushPoint() == CHUNK_BYTES));
        List<Envelope> sentAcknowledgements = recordSends(lastAcknowledgement);
        network.dropMessages(lastAcknowledgement).limitMatches(isAcknowledgementLost ? 1 : 0);
        recording.flushBytes(CHUNK_BYTES - 1000);
        network.resetConnections(recording.getClient().getHost(), head.getHost());

        recording.flushBytes(2000);
        recording.closeFile();

        assertThat(sentAcknowledgements).hasSize(isAcknowledgementLost ? 2 : 1);
        assertThat(recording.getFile().extents().getEndOffset(0) == CHUNK_BYTES).isEqualTo(!isAcknowledgementLost);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresRedundancyBeforeCloseReturnsOnOneSurvivingMember(boolean isFirstFailureEarly) throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        if (isFirstFailureEarly) {
            CompletableFuture<Long> flush = recording.startFlush(500);
            pipeline.get(0).crashProcess();
            cluster.waitForResult(flush);
        }
        MessageRule heldClose = network.holdMessages(matchEdit(EditRequest::hasClose));
        CompletableFuture<Long> close = recording.startClose();
        waitForMatch(heldClose);
        pipeline.subList(0, 2).forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofMillis(10));
        heldClose.removeRule();

        cluster.waitForResult(close);
        pipeline.get(2).crashProcess();

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @Test
    void restoresRedundancyBeforeCloseReturnsAfterTwoMembersLostTheirDisks() throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        MessageRule heldClose = network.holdMessages(matchEdit(EditRequest::hasClose));
        CompletableFuture<Long> close = recording.startClose();
        waitForMatch(heldClose);
        List<SimulatedChunkServer> failedServers = pipeline.subList(0, 2);
        failedServers.forEach(server -> getDisk(server).setFailed(true));
        waitUntil(
                () -> failedServers.stream()
                        .allMatch(server -> server.getReportedReplicas().isEmpty()),
                60);
        cluster.runFor(Duration.ofMillis(100));
        heldClose.removeRule();

        cluster.waitForResult(close);

        assertThat(cluster.listSealedReplicaHolders(recording.getChunkId(0)))
                .anyMatch(server -> !pipeline.contains(server));
        failedServers.forEach(server -> getDisk(server).setFailed(false));
    }

    @Test
    void closeReturnsOnOneSurvivingMemberIfNoServerCanStoreCopy() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 3));
        Recording recording = startRecording(1000);
        recording.getPipeline().subList(0, 2).forEach(SimulatedNode::crashProcess);
        runForSeconds(1);

        CompletableFuture<Long> close = recording.startClose();

        waitUntil(close::isDone, 1);
        assertThat(cluster.waitForResult(close)).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesStalledHeadAndKeepsHealthyServers(boolean isForwardingStalled) throws IOException {
        Recording recording = startRecording(1000);
        SimulatedChunkServer head = recording.getPipeline().getFirst();
        getDisk(head).stallFor(Duration.ofMinutes(5));
        MessageRule heldAppends = network.holdMessages(APPEND.and(matchSource(head)))
                .limitMatches(isForwardingStalled ? Integer.MAX_VALUE : 0);
        List<Envelope> heartbeats =
                recordDeliveries(matchReport(ReportMessage::hasHeartbeat).and(matchSource(head)));

        for (int flushIndex = 0; flushIndex < 30; flushIndex++) {
            CompletableFuture<Long> flush = recording.startFlush(100);
            waitUntil(flush::isDone, 2);
            runForSeconds(1);
        }

        assertThat(heartbeats).hasSizeGreaterThan(30);
        assertThat(heldAppends.getMatchCount() > 0).isEqualTo(isForwardingStalled);
        assertThat(recording.getPipeline()).doesNotContain(head);
        recording.closeFile();
        SealedExtents extents = recording.getFile().extents();
        assertThat(IntStream.range(0, extents.getCount()).filter(index -> !extents.isEmpty(index)))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsNoPacketThatWasDamagedOnItsWayToTailThatDies(boolean isWriterKilled) throws IOException {
        Recording recording = startRecording(1000);
        SimulatedChunkServer tail = recording.getPipeline().getLast();
        MessageRule damage =
                network.corruptMessages(APPEND.and(matchDestination(tail))).limitMatches(1);
        MessageRule heldMismatch = network.holdMessages(STREAM_FAILURE.and(matchSource(tail)));
        CompletableFuture<Long> flush = recording.startFlush(500);
        waitForMatch(heldMismatch);
        assertThat(damage.getMatchCount()).isOne();
        assertThat(flush).isNotDone();
        tail.cutPower();

        if (isWriterKilled) {
            recording.getClient().crashProcess();
            tail.startProcess();
            assertThat(client.recoverLease(PATH)).isIn(1000L, 1500L);
        } else {
            assertThat(cluster.waitForResult(flush)).isEqualTo(1500);
            recording.closeFile();
            assertThat(recording.getFile().extents().getEndOffset(0)).isEqualTo(1000);
        }
    }

    @Test
    void failsStreamWhoseEveryResendIsDamaged() throws IOException {
        Recording recording = startRecording(1000);
        MessageRule damage = network.corruptMessages(APPEND);
        List<Envelope> acknowledgements = recordSends(ACKNOWLEDGEMENT);

        CompletableFuture<Long> flush = recording.startFlush(500);

        waitUntil(flush::isDone, 70);
        assertThatThrownBy(() -> cluster.waitForResult(flush)).isInstanceOf(LeaseFsException.class);
        assertThat(damage.getMatchCount()).isBetween(3, 200);
        assertThat(acknowledgements).isEmpty();
        assertThat(client.recoverLease(PATH)).isEqualTo(1000);
    }
}
