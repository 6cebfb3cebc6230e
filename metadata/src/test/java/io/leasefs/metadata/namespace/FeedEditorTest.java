package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.ClaimFeed.Mode;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RecoveredFile;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedEditorTest {
    private static final String NAME = "/gate/%H";
    private static final long PRIMARY_ID = 1;
    private static final long STANDBY_ID = 2;

    private final StateDriver driver = new StateDriver();

    FeedEditorTest() throws IOException {}

    @Test
    void recorderResumesAfterExpiryAndLearnsRecoveredLength() throws IOException {
        claimFeed(Mode.START, PRIMARY_ID);
        FileLease current = createFile("/gate/10");
        createFile("/gate/11");
        expireSession();
        finishRecovery("/gate/10", 100);
        finishRecovery("/gate/11", 0);
        driver.reloadState();

        assertThat(FeedTable.hasStopped(getFeed())).isTrue();
        assertThat(driver.getState().getNamespace().getFileCount()).isOne();
        assertThat(claimFeed(Mode.RESUME, PRIMARY_ID).getEditResult().getFeed().getRecoveredFilesList())
                .containsExactly(RecoveredFile.newBuilder()
                        .setFileId(current.getFileId())
                        .setLength(100)
                        .build());
    }

    @Test
    void keepsFileThatARestoreClosesEmpty() throws IOException {
        claimFeed(Mode.START, PRIMARY_ID);
        createFile("/gate/10");
        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(1));

        finishRecovery("/gate/10", 0);

        assertThat(driver.getState().getNamespace().getFileCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"takeover", "recovery", "deletion", "permanent deletion", "append after expiry"})
    void recorderCannotResumeAfter(String cause) throws IOException {
        claimFeed(Mode.START, PRIMARY_ID);
        createFile("/gate/10");
        switch (cause) {
            case "takeover" -> claimFeed(Mode.TAKE_OVER, STANDBY_ID);
            case "recovery" -> driver.applyRequest(EditRequest.newBuilder().setRecoverPath("/gate/10"));
            case "append after expiry" -> {
                expireSession();
                finishRecovery("/gate/10", 100);
                driver.applyRequest(EditRequest.newBuilder().setAppendPath("/gate/10"));
            }
            default ->
                driver.applyRequest(EditRequest.newBuilder()
                        .setDelete(Delete.newBuilder()
                                .setPath("/gate")
                                .setRecursive(true)
                                .setPermanent(cause.startsWith("permanent"))));
        }
        driver.reloadState();

        assertThat(claimFeed(Mode.RESUME, PRIMARY_ID).getFailure().getCode()).isEqualTo(ErrorCode.LEASE_LOST);
        assertThat(driver.applyRequest(createFileRequest("/gate/11"))
                        .getFailure()
                        .getCode())
                .isEqualTo(ErrorCode.LEASE_LOST);
    }

    @Test
    void startIsRefusedOnlyWhileAnotherRecorderHoldsLease() throws IOException {
        claimFeed(Mode.START, PRIMARY_ID);
        createFile("/gate/10");
        assertThat(claimFeed(Mode.START, STANDBY_ID).getFailure().getCode()).isEqualTo(ErrorCode.LEASE_HELD);
        assertThat(driver.getFile("/gate/10").isRecovering()).isFalse();

        expireSession();
        assertThat(claimFeed(Mode.START, STANDBY_ID).hasFailure()).isFalse();
    }

    @Test
    void uploadsStopOnlyAsSeriesOrWhenInterrupted() throws IOException {
        closeJoinedFile("/gate/1");
        assertThat(FeedTable.hasStopped(getFeed())).isFalse();

        long fileId = closeJoinedFile("/gate/2");
        assertThat(FeedTable.hasStopped(getFeed())).isTrue();
        assertThat(getFeed().getHasEndedAbnormally()).isFalse();

        applyFeedEdit(FeedEdit.newBuilder().setName(NAME).setInterruptedFileId(fileId));
        assertThat(getFeed().getHasEndedAbnormally()).isTrue();

        applyFeedEdit(FeedEdit.newBuilder().setName("/gat").setDismiss(true));
        assertThat(driver.getState().getFeeds().getFeeds()).hasSize(1);
        applyFeedEdit(FeedEdit.newBuilder().setName("/gate").setDismiss(true));
        assertThat(driver.getState().getFeeds().getFeeds()).isEmpty();
    }

    private long closeJoinedFile(String path) throws IOException {
        FileLease lease = driver.createFile(path, 0);
        applyFeedEdit(FeedEdit.newBuilder().setName(NAME).setJoinFileId(lease.getFileId()));
        driver.closeFile(lease, 0);
        return lease.getFileId();
    }

    private MetadataResponse claimFeed(Mode mode, long recorderId) throws IOException {
        return applyFeedEdit(FeedEdit.newBuilder()
                .setName(NAME)
                .setClaim(ClaimFeed.newBuilder().setMode(mode).setRecorderId(recorderId)));
    }

    private MetadataResponse applyFeedEdit(FeedEdit.Builder edit) throws IOException {
        return driver.applyRequest(EditRequest.newBuilder().setFeed(edit));
    }

    private EditRequest.Builder createFileRequest(String path) {
        EditRequest.Builder request = driver.createFileRequest(path);
        request.getCreateBuilder().getFeedOwnerBuilder().setName(NAME).setRecorderId(PRIMARY_ID);
        return request;
    }

    private FileLease createFile(String path) throws IOException {
        FileLease lease = driver.applyRequest(createFileRequest(path))
                .getEditResult()
                .getLease()
                .getLease();
        driver.addChunk(lease, 0);
        return lease;
    }

    private void expireSession() throws IOException {
        driver.applyEdit(Edit.newBuilder().setEndSessionId(driver.getSessionId()));
        driver.openSession();
    }

    private void finishRecovery(String path, long length) throws IOException {
        FileInode file = driver.getFile(path);
        driver.applyEdit(Edit.newBuilder()
                .setFinishRecovery(FinishRecovery.newBuilder()
                        .setFileId(file.id())
                        .setEpoch(file.epoch())
                        .setLength(length)
                        .addSeals(StateDriver.createSeal(0, 0, length))));
    }

    private FeedRecord getFeed() {
        return requireNonNull(driver.getState().getFeeds().findFeed(NAME));
    }
}
