package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.ClaimFeed.Mode;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RecoveredFile;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.SetHold;
import io.leasefs.protocol.wire.UploadId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedEditorTest {
    private static final String NAME = "/gate/%H";
    private static final String CAMERAS_NAME = "/lot/camera-*.ts";
    private static final long PRIMARY_ID = 1;
    private static final long STANDBY_ID = 2;

    private StateDriver driver = new StateDriver();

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
    void version7StopsUploadsOnlyAsSeriesOrWhenInterrupted() throws IOException {
        driver = new StateDriver(LogFormat.VERSION_7);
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

    @Test
    void dismissalKeepsRecoveredLength() throws IOException {
        claimFeed(Mode.START, PRIMARY_ID);
        createFile("/gate/10");
        expireSession();
        finishRecovery("/gate/10", 100);
        applyFeedEdit(FeedEdit.newBuilder().setName("/gate").setDismiss(true));
        driver.reloadState();
        driver.getState()
                .getFeeds()
                .reserveCapacity("/other", Duration.ofDays(1).toMillis());

        assertThat(FeedTable.hasStopped(getFeed())).isFalse();
        assertThat(claimFeed(Mode.START, PRIMARY_ID).getEditResult().getFeed().getRecoveredFilesList())
                .extracting(RecoveredFile::getLength)
                .containsExactly(100L);
    }

    @Test
    void firstRecorderThatResumesAfterRestoreOwnsFeed() throws IOException {
        claimFeed(Mode.START, PRIMARY_ID);
        createFile("/gate/10");
        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(7));
        driver.openSession();

        assertThat(claimFeed(Mode.RESUME, STANDBY_ID).hasFailure()).isFalse();
        driver.reloadState();
        assertThat(claimFeed(Mode.RESUME, PRIMARY_ID).getFailure().getCode()).isEqualTo(ErrorCode.LEASE_LOST);
    }

    @Test
    void upgradeOfRestoredClusterKeepsOwner() throws IOException {
        driver = new StateDriver(LogFormat.VERSION_4);
        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(7));
        driver.openSession();
        claimFeed(Mode.START, PRIMARY_ID);
        claimFeed(Mode.TAKE_OVER, STANDBY_ID);

        driver.setFormatVersion(LogFormat.VERSION_7);

        assertThat(claimFeed(Mode.RESUME, PRIMARY_ID).getFailure().getCode()).isEqualTo(ErrorCode.LEASE_LOST);
    }

    @Test
    void appendToOpenFileReportsHoldBeforeLease() throws IOException {
        driver.createFile("/gate/10", 0);
        driver.applyRequest(EditRequest.newBuilder()
                .setSetHold(
                        SetHold.newBuilder().setPath("/gate").setIsHeld(true).setReason("case")));

        assertThat(driver.applyRequest(EditRequest.newBuilder().setAppendPath("/gate/10"))
                        .getFailure()
                        .getCode())
                .isEqualTo(ErrorCode.PERMISSION_DENIED);
    }

    @ParameterizedTest
    @CsvSource({
        "7, /lot/camera-*.ts, /lot/camera-%d.ts, 3",
        "7, /lot/*.ts, /lot/2027-01-08/%d.ts, 3",
        "7, /*.ts, /%d.ts, 70",
        "8, /lot/camera-*.ts, /lot/camera-%d.ts, 3",
        "8, /*.ts, /%d.ts, 70"
    })
    void numberedCamerasDoNotHideEachOther(int version, String name, String pathFormat, int cameraCount)
            throws IOException {
        driver = new StateDriver(version);
        var leases = new ArrayList<FileLease>();
        for (int number = 1; number <= cameraCount; number++) {
            leases.add(joinFile(name, pathFormat.formatted(number)));
        }
        for (int number : List.of(1, cameraCount)) {
            driver.applyRequest(EditRequest.newBuilder().setRecoverPath(pathFormat.formatted(number)));
            finishRecovery(pathFormat.formatted(number), 100);
        }
        driver.reloadState();
        driver.setClock(() -> Duration.ofMinutes(1).toMillis());
        for (FileLease lease : leases.subList(1, cameraCount - 1)) {
            driver.closeFile(lease, 0);
        }
        assertThat(listStoppedFeeds()).containsExactly(pathFormat.formatted(1), pathFormat.formatted(cameraCount));

        applyFeedEdit(FeedEdit.newBuilder().setName(pathFormat.formatted(1)).setDismiss(true));
        assertThat(listStoppedFeeds()).containsExactly(pathFormat.formatted(cameraCount));
    }

    @Test
    void version7FormsOneSeriesOfOverlappingParts() throws IOException {
        driver = new StateDriver(LogFormat.VERSION_7);
        FileLease first = joinFile("/part-*.ts", "/part-1.ts");
        joinFile("/part-*.ts", "/part-2.ts");
        driver.closeFile(first, 0);
        FileLease third = joinFile("/part-*.ts", "/part-3.ts");
        driver.applyRequest(EditRequest.newBuilder().setRecoverPath("/part-2.ts"));
        finishRecovery("/part-2.ts", 100);
        assertThat(listStoppedFeeds()).isEmpty();

        driver.closeFile(third, 0);
        assertThat(listStoppedFeeds()).containsExactly("/part-*.ts");
    }

    @Test
    void takeoverFencesNoFileOutsidePrefixesOfItsToken() throws IOException {
        claimFeed(Mode.START, PRIMARY_ID);
        createFile("/gate/10");
        createFile("/gate/11");
        driver.applyRequest(EditRequest.newBuilder()
                .setRename(Rename.newBuilder().setSourcePath("/gate/10").setTargetPath("/gate-evidence")));
        ByteString tokenHash = Token.generateToken().computeHash();
        driver.applyEdit(Edit.newBuilder()
                .setCreateToken(
                        Permission.createRecord("gate", tokenHash, Set.of(Permission.RECORD), List.of("/gate"))));
        long sessionId = driver.applyEdit(Edit.newBuilder()
                        .setOpenSession(Empty.getDefaultInstance())
                        .setOwnerTokenHash(tokenHash))
                .getSession()
                .getSessionId();
        Edit.Builder takeover = driver.createEdit(EditRequest.newBuilder()
                .setFeed(FeedEdit.newBuilder()
                        .setName(NAME)
                        .setClaim(ClaimFeed.newBuilder().setMode(Mode.TAKE_OVER).setRecorderId(STANDBY_ID))));
        takeover.getClientEditBuilder().setSessionId(sessionId);
        driver.applyEdit(takeover);

        assertThat(driver.getFile("/gate/11").isRecovering()).isTrue();
        assertThat(driver.getFile("/gate-evidence").isRecovering()).isFalse();
    }

    @Test
    void interruptionOfReopenedFileLeavesItInOneFeed() throws IOException {
        interruptReopenedFileAndDeleteIt();

        assertFeedsAreConsistent();
        assertThat(claimCameras().hasFailure()).isFalse();
    }

    private void interruptReopenedFileAndDeleteIt() throws IOException {
        FileLease first = joinFile(CAMERAS_NAME, "/lot/camera-1.ts");
        driver.closeFile(first, 0);
        FileLease lease = driver.applyRequest(EditRequest.newBuilder().setAppendPath("/lot/camera-1.ts"))
                .getEditResult()
                .getLease()
                .getLease();
        applyFeedEdit(FeedEdit.newBuilder().setName(CAMERAS_NAME).setJoinFileId(lease.getFileId()));
        applyFeedEdit(FeedEdit.newBuilder().setName(CAMERAS_NAME).setInterruptedFileId(lease.getFileId()));
        driver.closeFile(lease, 0);
        assertThat(listStoppedFeeds()).hasSize(1);
        driver.applyRequest(EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath("/lot/camera-1.ts").setPermanent(true)));
    }

    private MetadataResponse claimCameras() throws IOException {
        return applyFeedEdit(FeedEdit.newBuilder()
                .setName(CAMERAS_NAME)
                .setClaim(ClaimFeed.newBuilder().setMode(Mode.START).setRecorderId(PRIMARY_ID)));
    }

    @Test
    void randomEditsKeepEachFileInOneFeed() throws IOException {
        var random = new Random(1);
        for (int step = 0; step < 200_000; step++) {
            if (step % 200 == 0) {
                driver = new StateDriver(random.nextBoolean() ? LogFormat.VERSION_7 : LogFormat.VERSION_8);
            } else if (step % 200 == 100) {
                driver.setFormatVersion(LogFormat.VERSION_8);
            }
            applyRandomEdit(random);
            assertFeedsAreConsistent();
        }
    }

    private void applyRandomEdit(Random random) throws IOException {
        String path = "/lot/camera-%d.ts".formatted(random.nextInt(4));
        String otherPath = "/lot/camera-%d.ts".formatted(random.nextInt(4));
        String name =
                List.of(CAMERAS_NAME, CAMERAS_NAME, "/lot/*.ts", otherPath).get(random.nextInt(4));
        FileLease.Builder lease = FileLease.newBuilder();
        if (driver.getState().getNamespace().findPath(FilePath.parse(path)) instanceof FileInode file) {
            lease.setFileId(file.id()).setEpoch(file.epoch());
        }
        UploadId.Builder upload = UploadId.newBuilder().setPath(path).setFileId(lease.getFileId());
        EditRequest.Builder request = EditRequest.newBuilder();
        switch (random.nextInt(18)) {
            case 0, 1 ->
                request.getCreateBuilder()
                        .setPath(path)
                        .setCreateParents(true)
                        .setOverwrite(random.nextInt(4) == 0)
                        .setResumable(random.nextBoolean());
            case 2 ->
                request.getCreateBuilder()
                        .setPath(path)
                        .getFeedOwnerBuilder()
                        .setName(name)
                        .setRecorderId(PRIMARY_ID);
            case 3 -> request.setAppendPath(path);
            case 4, 5, 6 -> request.getFeedBuilder().setName(name).setJoinFileId(lease.getFileId());
            case 7 -> request.getFeedBuilder().setName(name).setInterruptedFileId(lease.getFileId());
            case 8 -> request.getFeedBuilder().setName(name).setDismiss(true);
            case 9 ->
                request.getFeedBuilder()
                        .setName(name)
                        .getClaimBuilder()
                        .setMode(Mode.TAKE_OVER)
                        .setRecorderId(PRIMARY_ID);
            case 10, 11 -> request.getCloseBuilder().setLease(lease);
            case 12 -> request.setAbandon(lease);
            case 13 -> request.getResumeUploadBuilder().setUpload(upload);
            case 14 -> request.getRenameBuilder().setSourcePath(path).setTargetPath(otherPath);
            case 15 -> {
                if (random.nextBoolean()) {
                    request.getDeleteBuilder().setPath(path).setPermanent(random.nextBoolean());
                } else {
                    request.getRestoreBuilder().setPath(path).setTargetPath(otherPath);
                }
            }
            default -> {
                driver.applyEdit(Edit.newBuilder()
                        .setFinishRecovery(FinishRecovery.newBuilder()
                                .setFileId(lease.getFileId())
                                .setEpoch(lease.getEpoch())));
                return;
            }
        }
        driver.applyRequest(request);
    }

    private void assertFeedsAreConsistent() {
        FeedTable feeds = driver.getState().getFeeds();
        for (FeedRecord feed : feeds.getFeeds()) {
            for (long fileId : feed.getOpenFileIdsList()) {
                assertThat(driver.getState().getNamespace().findFile(fileId))
                        .isNotNull()
                        .matches(FileInode::isOpen);
                assertThat(feeds.findFeed(fileId)).isSameAs(feed);
            }
            if (feed.getLastFileId() != 0) {
                assertThat(feeds.findFeed(feed.getLastFileId())).isSameAs(feed);
            }
        }
    }

    private List<String> listStoppedFeeds() {
        return driver.getState().getFeeds().getFeeds().stream()
                .filter(FeedTable::hasStopped)
                .map(FeedRecord::getName)
                .toList();
    }

    private FileLease joinFile(String name, String path) throws IOException {
        FileLease lease = driver.createFile(path, 1);
        applyFeedEdit(FeedEdit.newBuilder().setName(name).setJoinFileId(lease.getFileId()));
        return lease;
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
