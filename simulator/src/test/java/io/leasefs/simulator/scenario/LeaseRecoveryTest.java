package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.ACKNOWLEDGEMENT;
import static io.leasefs.simulator.scenario.Messages.APPEND;
import static io.leasefs.simulator.scenario.Messages.COPY;
import static io.leasefs.simulator.scenario.Messages.DELETE;
import static io.leasefs.simulator.scenario.Messages.FENCE;
import static io.leasefs.simulator.scenario.Messages.FENCE_RESULT;
import static io.leasefs.simulator.scenario.Messages.REPORT;
import static io.leasefs.simulator.scenario.Messages.SEAL;
import static io.leasefs.simulator.scenario.Messages.STREAM_FAILURE;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchEdit;
import static io.leasefs.simulator.scenario.Messages.matchReplica;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.metadata.namespace.Lease;
import io.leasefs.metadata.namespace.OpenFileIndex;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseRecoveryTest extends ScenarioFixture {
    enum DiskFault {
        FAILS_AT_FENCE,
        FAILS_AFTER_FENCE,
        FILLS_AFTER_FENCE
    }

    enum LostCompletion {
        NONE,
        FENCE_RESULTS,
        FINISH_EDIT
    }

    @ParameterizedTest
    @EnumSource
    void closesFileAlthoughOneMemberAnswersAndThenCannotUpdateItsReplica(DiskFault fault) throws IOException {
        Recording recording = startRecording(1000);
        SimulatedChunkServer badServer = recording.getPipeline().get(1);
        recording.getClient().crashProcess();
        List<Envelope> answers = recordDeliveries(FENCE_RESULT.and(matchSource(badServer)));
        MessageRule heldCommand = network.holdMessages(
                (fault == DiskFault.FAILS_AT_FENCE ? FENCE : SEAL).and(matchDestination(badServer)));
        CompletableFuture<Long> recovery = startRecovery();
        waitForMatch(heldCommand);
        getDisk(badServer).setFull(true);
        getDisk(badServer).setFailed(fault != DiskFault.FILLS_AFTER_FENCE);
        heldCommand.removeRule();

        assertThat(cluster.waitForResult(recovery)).isEqualTo(1000);
        assertThat(answers).isNotEmpty();
        waitForReplication(PATH);
        runForSeconds(30);
        List<Envelope> retries = recordSends(FENCE.or(SEAL).or(DELETE).or(COPY));
        runForSeconds(30);
        assertThat(retries).isEmpty();
        badServer.replaceDisks(List.of());
    }

    @ParameterizedTest
    @EnumSource
    void repeatedRequestsDoNotRestartSlowRecovery(LostCompletion loss) throws IOException {
        Recording recording = startRecording(1000);
        long writerEpoch = recording.getFile().epoch();
        recording.getClient().crashProcess();
        cluster.getChunkServers().forEach(server -> getDisk(server).stallFor(Duration.ofSeconds(4)));
        List<MetadataResponse> finishes = recordEdits(Edit::hasFinishRecovery);
        List<MessageRule> lostResults = recording.getPipeline().stream()
                .map(member -> network.dropMessages(FENCE_RESULT.and(matchSource(member)))
                        .limitMatches(loss == LostCompletion.FENCE_RESULTS ? 1 : 0))
                .toList();

        int requestCount = 0;
        while (!cluster.waitForResult(client.getAsyncClient().startLeaseRecovery(PATH))) {
            assertThat(++requestCount).isLessThan(100);
            if (loss == LostCompletion.FINISH_EDIT && requestCount == 15) {
                cluster.getLogGroup().setProposalLossProbability(1);
                runForSeconds(3);
                assertThat(recording.getFile().isRecovering()).isTrue();
                cluster.getLogGroup().setProposalLossProbability(0);
            }
            cluster.runFor(Duration.ofMillis(200));
        }

        assertThat(requestCount).isGreaterThanOrEqualTo(15);
        assertThat(lostResults)
                .allMatch(rule -> rule.getMatchCount() == (loss == LostCompletion.FENCE_RESULTS ? 1 : 0));
        assertThat(recording.getFile().epoch()).isEqualTo(writerEpoch + 1);
        assertThat(finishes).singleElement().matches(response -> !response.hasFailure());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishesReplicasWhoseWriterDiedAfterLoggingTheirLength(boolean isClosing) throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        network.holdMessages(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasClose));
        MessageRule lostSeals = network.dropMessages(SEAL.and(matchSource(cluster.waitForLeader())));
        var _ = isClosing ? recording.startClose() : recording.startFlush(CHUNK_BYTES);
        waitUntil(() -> recording.getFile().extents().getCount() > 0, 10);
        recording.getClient().cutPower();
        waitForMatch(lostSeals);
        cluster.crashLeader();
        assertThat(cluster.listSealedReplicaHolders(recording.getChunkId(0))).isEmpty();

        waitUntil(() -> cluster.isFileClosed(PATH), 20);
        waitForReplication(PATH);
        assertThat(cluster.listSealedReplicaHolders(recording.getChunkId(0))).hasSameElementsAs(pipeline);
    }

    @Test
    void dropsUnwrittenChunksOnlyOnAnswersOfTheirServers() throws IOException {
        Recording recording = startRecording(2 * CHUNK_BYTES + 1000);
        MessageRule heldCreate =
                network.holdMessages(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasCreate));
        var _ = recording.startFlush(CHUNK_BYTES);
        waitForMatch(heldCreate);
        recording.getClient().cutPower();
        int lastChunkIndex = recording.getFile().chunkCount() - 1;
        MessageRule heldReports = network.holdMessages(REPORT);
        cluster.crashLeader();

        assertThat(client.readFile(PATH)).hasSizeGreaterThanOrEqualTo(2 * CHUNK_BYTES + 1000);
        CompletableFuture<Long> recovery = startRecovery();
        runForSeconds(8);
        assertThat(recording.getFile().isRecovering()).isTrue();

        heldReports.removeRule();
        assertThat(cluster.waitForResult(recovery)).isGreaterThanOrEqualTo(2 * CHUNK_BYTES + 1000);
        assertThat(recording.getFile().chunkCount()).isEqualTo(lastChunkIndex + 1);
        assertThat(recording.getFile().extents().isEmpty(lastChunkIndex)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherCloseOrRecoveryWinsWhileReportsAreDelayed(boolean isRecoveryFirst) throws IOException {
        Recording recording = startRecording(1000);
        long writerEpoch = recording.getFile().epoch();
        List<Envelope> repairs = recordRepairCommands();
        List<MetadataResponse> finishes = recordEdits(Edit::hasFinishRecovery);
        List<MetadataResponse> closes = recordEdits(edit -> edit.getClientEdit().hasClose());
        network.holdMessages(REPORT);
        MessageRule heldClose = network.holdMessages(matchEdit(EditRequest::hasClose));
        MessageRule heldRecovery = network.holdMessages(matchEdit(EditRequest::hasRecoverPath));
        recording.writeBytes(500);
        CompletableFuture<Long> recovery = startRecovery();
        CompletableFuture<Long> close = recording.startClose();
        waitForMatch(heldClose);
        waitForMatch(heldRecovery);

        (isRecoveryFirst ? heldRecovery : heldClose).removeRule();
        waitUntil(
                () -> recording.getFile().isRecovering() || !recording.getFile().isOpen(), 10);
        (isRecoveryFirst ? heldClose : heldRecovery).removeRule();
        waitUntil(close::isDone, 10);
        network.removeRules();

        assertThat(cluster.waitForResult(recovery)).isEqualTo(1500);
        assertThat(close.isCompletedExceptionally()).isEqualTo(isRecoveryFirst);
        assertThat(closes).isNotEmpty().allMatch(response -> response.hasFailure() == isRecoveryFirst);
        assertThat(finishes).hasSize(isRecoveryFirst ? 1 : 0);
        assertThat(recording.getFile().extents().getVersion(0)).isEqualTo(writerEpoch + (isRecoveryFirst ? 1 : 0));
        runForSeconds(15);
        assertThat(repairs).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void delayedAppendToUnfencedMemberExtendsNoRecoveredFile(int memberIndex) throws IOException {
        Recording recording = startRecording(1000);
        SimulatedChunkServer member = recording.getPipeline().get(memberIndex);
        MessageRule heldAppend = network.holdMessages(APPEND.and(matchDestination(member)));
        MessageRule heldFailures = network.holdMessages(STREAM_FAILURE);
        MessageRule lostFences = network.dropMessages(FENCE.or(SEAL).or(DELETE).and(matchDestination(member)));
        List<Envelope> lateAppends = recordDeliveries(APPEND.and(matchDestination(member)));
        CompletableFuture<Long> flush = recording.startFlush(500);
        waitForMatch(heldAppend);

        long closedLength = cluster.waitForResult(startRecovery());
        assertThat(lostFences.getMatchCount()).isPositive();
        assertThat(lateAppends).isEmpty();
        heldAppend.removeRule();
        waitForElement(lateAppends);
        cluster.runFor(Duration.ofMillis(100));
        heldFailures.removeRule();

        assertThatThrownBy(() -> cluster.waitForResult(flush)).isInstanceOf(LeaseLostException.class);
        assertThat(client.getStatus(PATH).length()).isEqualTo(closedLength);
    }

    @Test
    void fenceSurvivesRestartOfEveryChunkServer() throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        recording.getClient().pauseProcess();
        network.holdMessages(SEAL);
        assertThat(client.recoverLease(PATH)).isEqualTo(1000);
        long recoveryEpoch = recording.getFile().epoch();
        List<Envelope> fencedReports = recordSends(matchReplica(
                recording.getChunkId(0),
                replica -> replica.getState() == ReplicaState.UNSEALED && replica.getVersion() == recoveryEpoch));
        cluster.getChunkServers().forEach(SimulatedNode::cutPower);
        cluster.getChunkServers().forEach(SimulatedNode::startProcess);
        runForSeconds(1);
        assertThat(pipeline).allMatch(member -> fencedReports.stream().anyMatch(matchSource(member)));

        List<Envelope> acknowledgements = recordSends(ACKNOWLEDGEMENT);
        CompletableFuture<Long> flush = recording.startFlush(500);
        recording.getClient().resumeProcess();

        assertThatThrownBy(() -> cluster.waitForResult(flush)).isInstanceOf(LeaseLostException.class);
        assertThat(acknowledgements).isEmpty();
        assertThat(client.readFile(PATH)).hasSize(1000);
    }

    @Test
    void recoversThousandsOfLeasesThatExpireTogetherInBoundedBatches() throws IOException {
        int hostCount = 30;
        int writerCount = 9000;
        cluster.getLogGroup().setImageInterval(Integer.MAX_VALUE);
        List<SimulatedClient> hosts =
                Stream.generate(cluster::createClient).limit(hostCount).toList();
        for (int index = 0; index < writerCount; index++) {
            SimulatedClient host = hosts.get(index % hostCount);
            var _ = trackRecording(host, host.createFile("/feed-" + index).getAsyncWriter())
                    .startFlush(10);
        }
        runForSeconds(1);
        hosts.forEach(SimulatedNode::crashProcess);
        // A new leader gives every session the same deadline.
        promoteServer(getFollower());
        long term = cluster.getLogGroup().getTerm();
        Map<Long, Integer> fenceCountsByEvent = new HashMap<>();
        network.observeSends(envelope -> {
            if (envelope.message() instanceof ReportCommand command) {
                fenceCountsByEvent.merge(
                        cluster.getScheduler().getEventCount(), command.getFencesCount(), Integer::sum);
            }
        });
        OpenFileIndex openFiles = cluster.getCommittedState().getOpenFiles();
        List<MetadataResponse> expiries = recordEdits(Edit::hasEndSessionId);
        client.getStatus("/");
        waitUntil(() -> expiries.size() == hostCount, 15);
        assertThat(openFiles.listFileIds(Lease.NO_SESSION_ID)).hasSize(writerCount);

        int editCount = 0;
        while (openFiles.getOpenFileCount() > 0) {
            CompletableFuture<Void> edit = client.getAsyncClient().createDirectory("/directory-" + editCount, false);
            waitUntil(edit::isDone, 1);
            cluster.waitForResult(edit);
            assertThat(++editCount).isLessThan(10_000);
        }

        int fenceCount =
                fenceCountsByEvent.values().stream().mapToInt(Integer::intValue).sum();
        assertThat(fenceCount).isGreaterThanOrEqualTo(writerCount * Protocols.REPLICA_COUNT);
        assertThat(Collections.max(fenceCountsByEvent.values())).isLessThan(fenceCount / 10);
        assertThat(editCount).isGreaterThan(1);
        assertThat(cluster.getLogGroup().getTerm()).isEqualTo(term);
    }
}
