package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.FENCE_RESULT;
import static io.leasefs.simulator.scenario.Messages.matchEdit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.CreateOptions;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedLogMember;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OpenFileNamespaceTest extends ScenarioFixture {
    @Test
    void leaseFollowsRenamedFileWhenAnotherTakesItsPath() throws IOException {
        Recording first = startRecording(1000);
        cluster.waitForResult(client.getAsyncClient().renamePath(PATH, "/renamed", false));
        Recording second = createRecording(PATH);

        for (int round = 0; round < 2; round++) {
            int chunkCount = first.getFile().chunkCount();
            first.flushBytes(4 * CHUNK_BYTES);
            second.flushBytes(4 * CHUNK_BYTES);
            runForSeconds(1);
            assertThat(first.getFile().chunkCount()).isGreaterThan(chunkCount);
            cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        }
        first.closeFile();
        second.closeFile();

        assertThat(client.readFile("/renamed")).isEqualTo(first.getWrittenBytes());
        assertThat(client.readFile(PATH)).isEqualTo(second.getWrittenBytes());
    }

    @ParameterizedTest
    @ValueSource(strings = {PATH, "/feeds"})
    void allocationInFlightFailsAfterDelete(String deletedPath) throws IOException {
        Recording recording = startRecording(1000);
        client.getStatus("/");
        MessageRule heldAllocation = network.holdMessages(matchEdit(EditRequest::hasAddChunks));
        recording.flushBytes(CHUNK_BYTES);
        waitForMatch(heldAllocation);
        List<MetadataResponse> lateEdits =
                recordEdits(edit -> edit.getClientEdit().hasAddChunks());

        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(deletedPath, true));
        heldAllocation.removeRule();

        waitForElement(lateEdits);
        assertThat(lateEdits).allMatch(response -> response.getFailure().getCode() == ErrorCode.LEASE_LOST);
        assertWriterFailsAndFileStaysDeleted(recording);
    }

    @ParameterizedTest
    @ValueSource(strings = {PATH, "/feeds"})
    void recoveryCommitInFlightFailsAfterDelete(String deletedPath) throws IOException {
        Recording recording = startRecording(1000);
        MessageRule heldAnswers = network.holdMessages(FENCE_RESULT);
        cluster.waitForResult(client.getAsyncClient().startLeaseRecovery(PATH));
        cluster.runFor(Duration.ofMillis(100));
        List<MetadataResponse> lateEdits = recordEdits(Edit::hasFinishRecovery);
        // The leader logs the delete, and decides the recovery before it has applied the delete.
        SimulatedLogMember leaderLog = cluster.waitForLeader().getLogMember();
        leaderLog.setApplyStalled(true);
        CompletableFuture<Void> delete = client.getAsyncClient().deletePathPermanently(deletedPath, true);
        waitForElement(recordEdits(edit -> edit.getClientEdit().hasDelete()));
        heldAnswers.removeRule();
        cluster.runFor(Duration.ofMillis(100));
        leaderLog.setApplyStalled(false);

        cluster.waitForResult(delete);
        waitForElement(lateEdits);
        assertThat(lateEdits).allMatch(MetadataResponse::hasFailure);
        assertWriterFailsAndFileStaysDeleted(recording);
    }

    @ParameterizedTest
    @CsvSource({PATH + ", true", PATH + ", false", "/feeds, true", "/feeds, false"})
    void deleteWaitsForDelayedFences(String deletedPath, boolean isPermanent) throws IOException {
        Recording recording = startRecording(1000);
        MessageRule heldFences = network.holdMessages(Messages.FENCE);

        assertDeleteWaitsForFences(recording, heldFences, deletedPath, isPermanent);
    }

    private void assertWaitForFences(Recording recording, MessageRule heldFences, CompletableFuture<?> edit) {
        runForSeconds(1);

        assertThat(edit).isNotDone();
        heldFences.removeRule();
        waitUntil(edit::isDone, 1);
        assertThat(edit).isCompleted();
        assertThatThrownBy(() -> recording.flushBytes(100)).isInstanceOf(LeaseLostException.class);
    }

    private void assertDeleteWaitsForFences(
            Recording recording, MessageRule heldFences, String deletedPath, boolean isPermanent) throws IOException {
        CompletableFuture<Void> delete = isPermanent
                ? client.getAsyncClient().deletePathPermanently(deletedPath, true)
                : client.getAsyncClient().deletePath(deletedPath, true);
        assertWaitForFences(recording, heldFences, delete);
        if (!isPermanent) {
            cluster.waitForResult(client.getAsyncClient().restorePath(deletedPath, 0, deletedPath));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {PATH, "/feeds"})
    void permanentDeleteWaitsForFencesOfRecoveryThatHasJustStarted(String deletedPath) throws IOException {
        Recording recording = startRecording(1000);
        MessageRule heldFences = network.holdMessages(Messages.FENCE);
        cluster.waitForResult(client.getAsyncClient().startLeaseRecovery(PATH));

        assertDeleteWaitsForFences(recording, heldFences, deletedPath, true);
    }

    @Test
    void deleteDoesNotSucceedWhileWriterCanFlush() throws IOException {
        Recording recording = startRecording(1000);
        MessageRule heldFences = network.holdMessages(Messages.FENCE);

        assertOutcomeUnknown(client.getAsyncClient().deletePathPermanently(PATH, false));

        heldFences.removeRule();
        assertWriterFailsAndFileStaysDeleted(recording);
    }

    /** An abandoned creation attempt leaves an empty replica of chunk 0 on a server outside the logged pipeline. */
    @Test
    void deleteIgnoresFenceOfUnloggedPipeline() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 9));
        List<Envelope> creates = recordSends(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasCreate));
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> members = recording.getPipeline();
        long pipelineId = recording.getFile().getOpenChunks().getFirst().getPipelineId();
        repeatCreateForChunkZero(creates.stream()
                .filter(envelope -> members.stream()
                        .noneMatch(member -> Messages.matchDestination(member).test(envelope)))
                .toList()
                .getLast());
        List<Envelope> otherAnswers =
                recordDeliveries(Messages.matchReport(report -> report.getFenceResults().getResultsList().stream()
                        .anyMatch(result -> result.getChunkIndex() == 0 && result.getPipelineId() != pipelineId)));
        MessageRule heldFences = network.holdMessages(Messages.FENCE.and(envelope -> members.stream()
                .anyMatch(member -> Messages.matchDestination(member).test(envelope))));

        MessageRule lostCommands = network.dropMessages(Messages.FENCE.or(Messages.DELETE));
        cluster.getLogGroup().setImageInterval(1);
        CompletableFuture<Void> delete = client.getAsyncClient().deletePathPermanently(PATH, false);
        runForSeconds(1);
        // A member skips an image at random.
        cluster.getLogGroup().getMembers().forEach(SimulatedLogMember::writeImageIfCurrent);

        // A leader that starts from an image does not know the logged pipeline, and fences every unsealed replica.
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        // A delete of the old leader that is still in transit would remove the unlogged replica.
        cluster.runFor(Duration.ofMillis(100));
        lostCommands.removeRule();
        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);

        waitForElement(otherAnswers);
        assertWaitForFences(recording, heldFences, delete);
    }

    private void repeatCreateForChunkZero(Envelope envelope) {
        PipelineRequest.Builder request = ((PipelineRequest) envelope.message()).toBuilder();
        request.getCreateBuilder().setChunkIndex(0).setPipelineId(1);
        request.getCreateBuilder().setGrant(SimulatedCredentials.signCreateGrant(request.getCreate()));
        SimulatedProcess writer = network.addHost("late-writer").startProcess();
        var connection = writer.connect(
                Protocols.PIPELINE,
                envelope.destination().getAddress(),
                writer.createLoop(),
                new ConnectionListener<PipelineResponse>() {
                    @Override
                    public void onMessage(PipelineResponse response, ByteBuf payload) {}

                    @Override
                    public void onClose(Failure cause) {}
                });
        connection.send(request.build());
        runForSeconds(1);
    }

    @Test
    void overwriteThatCannotFenceAbandonsItsLease() throws IOException {
        startRecording(1000);
        MessageRule heldFences = network.holdMessages(Messages.FENCE);

        assertOutcomeUnknown(client.getAsyncClient().createFile(PATH, CreateOptions.DEFAULT.withOverwrite(true)));

        heldFences.removeRule();
        waitUntil(() -> cluster.isFileClosed(PATH), 5);
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
        cluster.waitForResult(client.getAsyncClient().restorePath(PATH, 0, PATH));
    }

    private void assertOutcomeUnknown(CompletableFuture<?> edit) {
        assertThatThrownBy(() -> cluster.waitForResult(edit))
                .isInstanceOfSatisfying(
                        LeaseFsException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN))
                .hasMessageContaining("may still have flushes acknowledged");
    }

    @Test
    void retryAtRestartedLeaderWaitsForFences() throws IOException {
        Recording recording = startRecording(1000);
        MessageRule heldFences = network.holdMessages(Messages.FENCE);
        CompletableFuture<Void> delete = client.getAsyncClient().deletePathPermanently(PATH, false);
        runForSeconds(1);

        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        cluster.waitForLeader();

        assertWaitForFences(recording, heldFences, delete);
    }

    @Test
    void moveToTrashWaitsForFencesOfRecoveryThatHasJustStarted() throws IOException {
        Recording recording = startRecording(1000);
        MessageRule heldFences = network.holdMessages(Messages.FENCE);
        cluster.waitForResult(client.getAsyncClient().startLeaseRecovery(PATH));

        assertDeleteWaitsForFences(recording, heldFences, PATH, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {PATH, "/feeds"})
    void emptyingTheTrashWaitsForFences(String deletedPath) throws IOException {
        Recording recording = startRecording(1000);
        MessageRule heldFences = network.holdMessages(Messages.FENCE);
        var _ = client.getAsyncClient().deletePath(deletedPath, true);
        runForSeconds(1);

        assertWaitForFences(recording, heldFences, client.getAsyncClient().emptyTrash("/"));
    }

    @Test
    void deleteOfLargeTreeDoesNotWaitForUnrelatedFileInTrash() throws IOException {
        for (int index = 0; index < 100; index++) {
            cluster.waitForResult(client.getAsyncClient().createDirectory("/tree/" + index, true));
        }
        startRecording(1000);
        MessageRule heldFences = network.holdMessages(Messages.FENCE);
        CompletableFuture<Void> waitingDelete = client.getAsyncClient().deletePath(PATH, false);

        CompletableFuture<Void> delete = client.getAsyncClient().deletePathPermanently("/tree", true);
        runForSeconds(1);

        assertThat(delete).isCompleted();
        heldFences.removeRule();
        cluster.waitForResult(waitingDelete);
        cluster.waitForResult(client.getAsyncClient().restorePath(PATH, 0, PATH));
    }

    private void assertWriterFailsAndFileStaysDeleted(Recording recording) {
        runForSeconds(1);
        assertThatThrownBy(() -> recording.flushBytes(100)).isInstanceOf(LeaseLostException.class);
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        assertThatThrownBy(() -> client.getStatus(PATH)).isInstanceOf(NotFoundException.class);
        waitUntil(
                () -> cluster.getChunkServers().stream()
                        .allMatch(server -> server.getReportedReplicas().isEmpty()),
                30);
    }
}
