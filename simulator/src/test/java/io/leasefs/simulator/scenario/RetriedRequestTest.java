package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.EDIT_RESULT;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.QuotaClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.error.NoSpaceException;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetriedRequestTest extends ScenarioFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriedAllocationAddsOneChunkAndRetriedCloseSucceeds(boolean hasFailover) throws IOException {
        Recording recording = createRecording(PATH);
        List<MetadataResponse> allocations =
                recordEdits(edit -> edit.getClientEdit().hasAddChunks());
        List<MetadataResponse> closes = recordEdits(edit -> edit.getClientEdit().hasClose());
        recording.writeBytes(1000);
        CompletableFuture<Long> close = recording.startClose();

        for (List<MetadataResponse> commits : List.of(allocations, closes)) {
            waitForElement(commits);
            waitForMatch(network.dropMessages(EDIT_RESULT.and(matchDestination(recording.getClient())))
                    .limitMatches(1));
            if (hasFailover) {
                cluster.crashLeader().startProcess();
            }
        }

        assertThat(cluster.waitForResult(close)).isEqualTo(1000);
        assertThat(allocations).hasSize(2).noneMatch(MetadataResponse::hasFailure);
        assertThat(closes).hasSize(2).noneMatch(MetadataResponse::hasFailure);
        assertThat(recording.getFile().chunkCount()).isOne();
    }

    @Test
    void retriedCreateReturnsOriginalLease() throws IOException {
        AsyncWriter writer =
                retryAtReplayingSuccessor(() -> client.getAsyncClient().createFile("/recording"));

        assertThat(cluster.listFiles()).extracting(FileInode::id).containsExactly(writer.getFileId());
        trackRecording(client, writer).flushBytes(1000);
    }

    @Test
    void retriedRenameSucceedsOnce() throws IOException {
        Recording recording = writeFile(PATH, 1000);

        retryAtReplayingSuccessor(() -> client.getAsyncClient().renamePath(PATH, "/renamed", false));

        assertThat(client.getStatus("/renamed").inodeId()).isEqualTo(recording.getFileId());
    }

    @Test
    void retriedDeleteSucceedsOnce() throws IOException {
        writeFile(PATH, 1000);

        retryAtReplayingSuccessor(() -> client.getAsyncClient().deletePathPermanently(PATH, false));

        assertThat(cluster.listFiles()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryGetsResultOfFirstAttemptAfterSpaceRunsOut(boolean isFirstAttemptPending) throws IOException {
        SimulatedMetadataServer leader = cluster.waitForLeader();
        var connection = new DirectConnection(cluster, leader);
        MetadataResponse session = cluster.waitForResult(
                connection.sendRequest(MetadataRequest.newBuilder().setOpenSession(Empty.getDefaultInstance())));
        MetadataRequest.Builder request = MetadataRequest.newBuilder();
        request.getEditBuilder()
                .setSessionId(session.getSession().getSessionId())
                .setRequestId(1)
                .setMakeDirectory(MakeDirectory.newBuilder().setPath("/created"));
        leader.getLogMember().setApplyStalled(isFirstAttemptPending);
        CompletableFuture<MetadataResponse> firstAttempt = connection.sendRequest(request);
        runForSeconds(1);
        assertThat(firstAttempt.isDone()).isEqualTo(!isFirstAttemptPending);

        leader.getLogMember().setOutOfSpace(true);
        CompletableFuture<MetadataResponse> retry = connection.sendRequest(request);
        request.getEditBuilder().setRequestId(2).getMakeDirectoryBuilder().setPath("/refused");
        MetadataResponse refusal = cluster.waitForResult(connection.sendRequest(request));
        leader.getLogMember().setApplyStalled(false);

        assertThat(refusal.getFailure().getCode()).isEqualTo(ErrorCode.NO_SPACE);
        assertThat(cluster.waitForResult(retry).hasEditResult()).isTrue();
        assertThat(client.getStatus("/created").isDirectory()).isTrue();
    }

    /** The first attempt is lost. The refusal is that of a quota, which is logged, or else that of the leader, which is not. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusalOfRetryIsFinal(boolean isQuota) throws IOException {
        cluster.waitForResult(client.getAsyncClient().createDirectory("/full", false));
        if (isQuota) {
            cluster.waitForResult(new QuotaClient(client.getAsyncClient())
                    .setQuotaAsync("/full", Quota.newBuilder().setMaxFiles(0).build()));
        } else {
            listFollowers().forEach(follower -> follower.getLogMember().setOutOfSpace(true));
        }
        MessageRule lostRequest = network.dropMessages(
                        Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasEdit))
                .limitMatches(1);
        CompletableFuture<AsyncWriter> creation = client.getAsyncClient().createFile("/full/file");
        waitForMatch(lostRequest);

        cluster.crashLeader();

        assertThatThrownBy(() -> cluster.waitForResult(creation)).isInstanceOf(NoSpaceException.class);
        assertThat(cluster.listFiles()).isEmpty();
    }

    @Test
    void delayedFirstAttemptGetsTheFinalRefusalOfItsRetry() throws IOException {
        SimulatedMetadataServer leader = cluster.waitForLeader();
        var connection = new DirectConnection(cluster, leader);
        MetadataResponse session = cluster.waitForResult(
                connection.sendRequest(MetadataRequest.newBuilder().setOpenSession(Empty.getDefaultInstance())));
        MetadataRequest.Builder request = MetadataRequest.newBuilder().setIsRetry(true);
        request.getEditBuilder()
                .setSessionId(session.getSession().getSessionId())
                .setRequestId(1)
                .setMakeDirectory(MakeDirectory.newBuilder().setPath("/refused"));
        leader.getLogMember().setOutOfSpace(true);
        assertThat(cluster.waitForResult(connection.sendRequest(request)).getIsRecordedResult())
                .isFalse();
        runForSeconds(1);
        assertThat(cluster.waitForResult(connection.sendRequest(request)).getIsRecordedResult())
                .isTrue();

        leader.getLogMember().setOutOfSpace(false);
        MetadataResponse response = cluster.waitForResult(connection.sendRequest(request.setIsRetry(false)));

        assertThat(response.getFailure().getCode()).isEqualTo(ErrorCode.NO_SPACE);
        assertThatThrownBy(() -> client.getStatus("/refused")).hasMessageContaining("does not exist");
    }

    /** Loses the reply to a committed edit, kills the leader, and lets the retry arrive before the edit is applied. */
    private <T> T retryAtReplayingSuccessor(Supplier<CompletableFuture<T>> operation) throws IOException {
        cluster.waitForResult(client.getAsyncClient().createDirectory("/session-opened", false));
        runForSeconds(1);
        listFollowers().forEach(follower -> follower.getLogMember().setApplyStalled(true));
        List<MetadataResponse> commits = recordEdits(Edit::hasClientEdit);
        MessageRule lostReply =
                network.dropMessages(EDIT_RESULT.and(matchDestination(client))).limitMatches(1);
        CompletableFuture<T> result = operation.get();
        waitForMatch(lostReply);
        long editIndex = cluster.getLogGroup().getCommitIndex();
        cluster.crashLeader();
        SimulatedMetadataServer successor = cluster.waitForLeader();
        waitForElement(recordDeliveries(Envelope.matchMessage(MetadataRequest.class, _ -> true)
                .and(matchSource(client))
                .and(matchDestination(successor))));
        runForSeconds(1);
        assertThat(successor.getLogMember().getAppliedIndex()).isLessThan(editIndex);
        assertThat(result).isNotDone();

        successor.getLogMember().setApplyStalled(false);
        T value = cluster.waitForResult(result);

        assertThat(commits).hasSize(2).containsOnly(commits.getFirst());
        return value;
    }
}
