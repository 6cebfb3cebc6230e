package io.leasefs.metadata.namespace;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FenceUpload;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Precondition;
import io.leasefs.protocol.wire.RestoreEntry;
import io.leasefs.protocol.wire.ResumeUpload;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.SetRetention;
import io.leasefs.protocol.wire.UploadId;
import io.leasefs.protocol.wire.UploadStatus.State;
import java.io.IOException;
import java.util.Collection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The edits behind HTTP uploads: resumption, manifests and preconditions. */
class UploadEditorTest {
    private static final String PATH = "/camera/live.m3u8";

    private StateDriver driver;

    @BeforeEach
    void createState() throws IOException {
        driver = new StateDriver();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAtRecoveredLengthAndFencesEarlierWriter(boolean isPublishedOnClose) throws IOException {
        FileLease first = createFile(CreateFile.newBuilder()
                .setResumable(true)
                .setPublishOnClose(isPublishedOnClose)
                .setKeepIncomplete(isPublishedOnClose));
        assertFailure(resumeUpload(first, 0), ErrorCode.LEASE_HELD);
        assertThat(fenceUpload(first).getEditResult().getUpload().getState()).isEqualTo(State.RECOVERING);
        assertFailure(driver.addChunk(first, 1), ErrorCode.LEASE_LOST);
        finishRecovery(first, 10);
        driver.reloadState();

        assertThat(listTrash()).hasSize(isPublishedOnClose ? 1 : 0);
        assertFailure(resumeUpload(first, 9), ErrorCode.LEASE_HELD);
        FileLease second = resumeUpload(first, 10).getEditResult().getLease().getLease();
        driver.reloadState();
        driver.addChunk(second, 1);
        driver.closeFile(second, 30, createSeal(1, 10, 30));

        assertThat(driver.getFile(PATH).flushPoint()).isEqualTo(30);
        assertThat(listTrash()).isEmpty();
        assertThat(fenceUpload(first).getEditResult().getUpload().getState()).isEqualTo(State.COMPLETE);
        assertFailure(resumeUpload(first, 30), ErrorCode.LEASE_HELD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverEndsUpload(boolean isByAppend) throws IOException {
        FileLease lease = createFile(CreateFile.newBuilder().setResumable(true));
        fenceUpload(lease);
        finishRecovery(lease, 10);

        driver.applyRequest(
                isByAppend
                        ? EditRequest.newBuilder().setAppendPath(PATH)
                        : EditRequest.newBuilder().setRecoverPath(PATH));

        assertFailure(fenceUpload(lease), ErrorCode.LEASE_LOST);
        assertFailure(resumeUpload(lease, 10), ErrorCode.LEASE_LOST);
        assertThat(driver.getFile(PATH).isRecovering()).isFalse();
    }

    @Test
    void uploadIdMatchesNeitherDeletedFileNorItsSuccessor() throws IOException {
        FileLease deleted = createFile(CreateFile.newBuilder().setResumable(true));
        driver.applyRequest(
                EditRequest.newBuilder().setDelete(Delete.newBuilder().setPath(PATH)));
        createFile(CreateFile.newBuilder().setResumable(true));

        assertFailure(fenceUpload(deleted), ErrorCode.NOT_FOUND);
        assertThat(driver.getFile(PATH).isRecovering()).isFalse();
    }

    @Test
    void unpublishedFileGoesToTrashIfAbandonedOrIfItsPathIsTaken() throws IOException {
        var request = CreateFile.newBuilder().setPublishOnClose(true).setKeepIncomplete(true);
        FileLease abandoned = createFile(request);
        FileLease late = createFile(request);
        FileLease published = createFile(request);
        driver.applyRequest(EditRequest.newBuilder().setAbandon(abandoned));
        assertThatThrownBy(() -> driver.getFile(PATH)).isInstanceOf(NotFoundException.class);

        driver.closeFile(published, 10, createSeal(0, 0, 10));
        assertFailure(driver.closeFile(late, 20, createSeal(0, 0, 20)), ErrorCode.ALREADY_EXISTS);
        driver.reloadState();

        assertThat(listTrash())
                .allMatch(entry -> entry.cause() == DeletionCause.INCOMPLETE)
                .extracting(TrashEntry::contentId)
                .containsExactly(abandoned.getFileId(), late.getFileId());
        assertThat(driver.getFile(PATH).id()).isEqualTo(published.getFileId());
    }

    @Test
    void restoreByPathPrefersCompleteFileToLaterPartOfUpload() throws IOException {
        var request = CreateFile.newBuilder().setPublishOnClose(true).setKeepIncomplete(true);
        FileLease interrupted = createFile(request);
        FileLease complete = createFile(request);
        driver.closeFile(complete, 10, createSeal(0, 0, 10));
        driver.applyRequest(
                EditRequest.newBuilder().setDelete(Delete.newBuilder().setPath(PATH)));
        driver.applyRequest(EditRequest.newBuilder().setAbandon(interrupted));

        driver.applyRequest(EditRequest.newBuilder()
                .setRestore(RestoreEntry.newBuilder().setPath(PATH).setTargetPath(PATH)));

        assertThat(driver.getFile(PATH).id()).isEqualTo(complete.getFileId());
    }

    @Test
    void retentionGuardChecksTheEntryThatARestoreByPathTakes() throws IOException {
        FileLease interrupted =
                createFile(CreateFile.newBuilder().setPublishOnClose(true).setKeepIncomplete(true));
        driver.applyRequest(EditRequest.newBuilder()
                .setMakeDirectory(
                        MakeDirectory.newBuilder().setPath(PATH + "/child").setCreateParents(true)));
        driver.applyRequest(EditRequest.newBuilder()
                .setSetRetention(SetRetention.newBuilder()
                        .setPath(PATH)
                        .setPolicy(RetentionPolicy.newBuilder().setPeriodMillis(60_000))));
        driver.applyRequest(EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath(PATH).setRecursive(true)));
        driver.applyRequest(EditRequest.newBuilder().setAbandon(interrupted));
        EditRequest restore = EditRequest.newBuilder()
                .setRestore(RestoreEntry.newBuilder().setPath(PATH).setTargetPath("/other"))
                .build();

        assertThatThrownBy(() -> driver.getState().getRetentionGuard().checkEdit(restore))
                .hasMessageContaining("retention policy");
    }

    @Test
    void suspendedUploadCannotBeEvicted() throws IOException {
        FileLease lease = createFile(CreateFile.newBuilder()
                .setResumable(true)
                .setPublishOnClose(true)
                .setKeepIncomplete(true));
        fenceUpload(lease);
        finishRecovery(lease, 10);

        for (int round = 0; round < 2; round++) {
            TrashIndex trash = driver.getState().getNamespace().getTrash();
            assertThat(trash.getEntries()).hasSize(1);
            assertThat(trash.getBytes().findEntryIdToEvict()).isZero();
            assertThat(trash.getDeletedInodes().findEntryIdToEvict()).isZero();
            driver.reloadState();
        }
    }

    @Test
    void uploadThatWasResumedByAnUnnormalizedPathCanBeResumedAgain() throws IOException {
        FileLease first = createFile(CreateFile.newBuilder()
                .setResumable(true)
                .setPublishOnClose(true)
                .setKeepIncomplete(true));
        fenceUpload(first);
        finishRecovery(first, 10);
        var request = ResumeUpload.newBuilder()
                .setUpload(createId(first).toBuilder().setPath("/" + PATH))
                .setOffset(10);
        FileLease second = driver.applyRequest(EditRequest.newBuilder().setResumeUpload(request))
                .getEditResult()
                .getLease()
                .getLease();
        driver.addChunk(second, 1);
        fenceUpload(second);
        driver.applyEdit(Edit.newBuilder()
                .setFinishRecovery(FinishRecovery.newBuilder()
                        .setFileId(second.getFileId())
                        .setEpoch(second.getEpoch() + 1)
                        .setLength(30)
                        .addSeals(createSeal(1, 10, 30))));

        assertThat(listTrash()).extracting(TrashEntry::name).containsExactly(PATH);
        assertThat(resumeUpload(first, 30).hasFailure()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {LogFormat.VERSION_4, LogFormat.VERSION_7})
    void creationReplacesSuspendedEmptyUploadSinceVersion7(int version) throws IOException {
        driver = new StateDriver(version);
        FileLease lease = createFile(CreateFile.newBuilder().setResumable(true));
        fenceUpload(lease);
        finishRecovery(lease, 0);

        MetadataResponse response = driver.applyRequest(EditRequest.newBuilder()
                .setCreate(CreateFile.newBuilder().setPath(PATH).setResumable(true)));
        driver.reloadState();

        assertThat(response.hasFailure()).isEqualTo(version == LogFormat.VERSION_4);
        assertThat(driver.getFile(PATH).id() == lease.getFileId()).isEqualTo(version == LogFormat.VERSION_4);
        // The replaced upload is in the trash.
        assertThat(driver.getState().getNamespace().getFileCount()).isEqualTo(version == LogFormat.VERSION_4 ? 1 : 2);
    }

    /** After a restore, the upload can have bytes that only a newer backup lists, and a removal would delete them. */
    @Test
    void replacedEmptyUploadStaysInTrashSinceVersion7() throws IOException {
        FileLease lease = createFile(CreateFile.newBuilder().setResumable(true));
        fenceUpload(lease);
        finishRecovery(lease, 0);

        FileLease replacement = createFile(CreateFile.newBuilder().setResumable(true));
        driver.reloadState();

        assertThat(driver.getFile(PATH).id()).isEqualTo(replacement.getFileId());
        assertThat(listTrash()).singleElement().satisfies(entry -> {
            assertThat(entry.contentId()).isEqualTo(lease.getFileId());
            assertThat(entry.name()).isEqualTo(PATH);
            assertThat(entry.cause()).isEqualTo(DeletionCause.INCOMPLETE);
        });
        assertFailure(resumeUpload(lease, 0), ErrorCode.NOT_FOUND);
    }

    @Test
    void replacedEmptyUploadDoesNotHideEarlierDeletion() throws IOException {
        FileLease deleted = createFile(CreateFile.newBuilder());
        driver.closeFile(deleted, 10, createSeal(0, 0, 10));
        driver.applyRequest(
                EditRequest.newBuilder().setDelete(Delete.newBuilder().setPath(PATH)));
        FileLease lease = createFile(CreateFile.newBuilder().setResumable(true));
        fenceUpload(lease);
        finishRecovery(lease, 0);
        createFile(CreateFile.newBuilder().setResumable(true));

        driver.applyRequest(EditRequest.newBuilder()
                .setRestore(RestoreEntry.newBuilder().setPath(PATH).setTargetPath("/restored")));

        assertThat(driver.getFile("/restored").id()).isEqualTo(deleted.getFileId());
    }

    @Test
    void latestManifestWinsWithoutTrash() throws IOException {
        var request = CreateFile.newBuilder().setPublishOnClose(true).setReplaceManifest(true);
        FileLease first = createFile(request);
        FileLease second = createFile(request);
        FileLease third = createFile(request);

        for (FileLease lease : new FileLease[] {first, third, second}) {
            assertThat(driver.closeFile(lease, 10, createSeal(0, 0, 10)).hasFailure())
                    .isFalse();
        }

        assertThat(driver.getFile(PATH).id()).isEqualTo(third.getFileId());
        assertThat(driver.getState().getNamespace().getFileCount()).isOne();
        assertThat(listTrash()).isEmpty();
    }

    @Test
    void checksPreconditionWhenEditIsApplied() throws IOException {
        var request = CreateFile.newBuilder().setPublishOnClose(true).setReplaceManifest(true);
        driver.closeFile(createFile(request), 10, createSeal(0, 0, 10));
        FileInode file = driver.getFile(PATH);
        var unmodified = Precondition.newBuilder()
                .setInodeId(file.id())
                .setLength(10)
                .setModificationTimeMillis(file.modificationTimeMillis());
        FileLease replacement = createFile(request.setPrecondition(unmodified));
        driver.applyRequest(EditRequest.newBuilder().setAppendPath(PATH));

        assertFailure(driver.closeFile(replacement, 5, createSeal(0, 0, 5)), ErrorCode.PRECONDITION_FAILED);
        assertFailure(deleteFile(unmodified), ErrorCode.PRECONDITION_FAILED);
        assertFailure(deleteFile(Precondition.newBuilder().setInodeId(file.id() + 1)), ErrorCode.PRECONDITION_FAILED);
        assertThat(deleteFile(Precondition.newBuilder().setInodeId(file.id())).hasFailure())
                .isFalse();
    }

    private FileLease createFile(CreateFile.Builder request) throws IOException {
        FileLease lease = driver.applyRequest(
                        EditRequest.newBuilder().setCreate(request.setPath(PATH).setCreateParents(true)))
                .getEditResult()
                .getLease()
                .getLease();
        driver.addChunk(lease, 0);
        return lease;
    }

    private MetadataResponse deleteFile(Precondition.Builder precondition) throws IOException {
        return driver.applyRequest(EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath(PATH).setPrecondition(precondition)));
    }

    private MetadataResponse fenceUpload(FileLease lease) throws IOException {
        return driver.applyRequest(
                EditRequest.newBuilder().setFenceUpload(FenceUpload.newBuilder().setUpload(createId(lease))));
    }

    private MetadataResponse resumeUpload(FileLease lease, long offset) throws IOException {
        return driver.applyRequest(EditRequest.newBuilder()
                .setResumeUpload(
                        ResumeUpload.newBuilder().setUpload(createId(lease)).setOffset(offset)));
    }

    private void finishRecovery(FileLease lease, long length) throws IOException {
        driver.applyEdit(Edit.newBuilder()
                .setFinishRecovery(FinishRecovery.newBuilder()
                        .setFileId(lease.getFileId())
                        .setEpoch(lease.getEpoch() + 1)
                        .setLength(length)
                        .addSeals(createSeal(0, 0, length))));
    }

    private Collection<TrashEntry> listTrash() {
        return driver.getState().getNamespace().getTrash().getEntries();
    }

    private static UploadId createId(FileLease lease) {
        return UploadId.newBuilder().setPath(PATH).setFileId(lease.getFileId()).build();
    }

    private static void assertFailure(MetadataResponse response, ErrorCode expectedCode) {
        assertThat(response.getFailure().getCode()).isEqualTo(expectedCode);
    }
}
