package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Rename;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamespaceTest {
    private StateDriver driver;

    @BeforeEach
    void createTree() throws IOException {
        driver = new StateDriver();
        driver.createFile("/full/file", 0);
        driver.createFile("/file", 0);
        makeDirectory("/empty", false);
    }

    @ParameterizedTest
    @CsvSource({
        "/file, /new, false, ERROR_CODE_UNSPECIFIED",
        "/file, /file, false, ERROR_CODE_UNSPECIFIED",
        "/file, /full/file, false, ALREADY_EXISTS",
        "/file, /full/file, true, ERROR_CODE_UNSPECIFIED",
        "/file, /empty, true, IS_DIRECTORY",
        "/file, /absent/new, true, NOT_FOUND",
        "/file, /file/new, true, NOT_DIRECTORY",
        "/absent, /absent, true, NOT_FOUND",
        "/full, /empty, true, ERROR_CODE_UNSPECIFIED",
        "/empty, /full, true, DIRECTORY_NOT_EMPTY",
        "/empty, /file, true, NOT_DIRECTORY",
        "/empty, /, true, DIRECTORY_NOT_EMPTY",
        "/full, /full/new, true, INVALID_ARGUMENT",
        "/, /new, true, INVALID_ARGUMENT",
    })
    void checksRenamePreconditions(String source, String target, boolean overwrite, ErrorCode expectedCode)
            throws IOException {
        var inodesBefore = driver.getState().takeSnapshot().encodeInodes().toList();

        assertThat(renamePath(source, target, overwrite).getFailure().getCode()).isEqualTo(expectedCode);

        boolean isUnchanged = inodesBefore.equals(
                driver.getState().takeSnapshot().encodeInodes().toList());
        assertThat(isUnchanged).isEqualTo(expectedCode != ErrorCode.ERROR_CODE_UNSPECIFIED || source.equals(target));
    }

    @ParameterizedTest
    @CsvSource({
        "/empty, false, ALREADY_EXISTS",
        "/empty, true, ERROR_CODE_UNSPECIFIED",
        "/file, true, ALREADY_EXISTS",
        "/file/new, true, NOT_DIRECTORY",
        "/a/b, false, NOT_FOUND",
        "/a/b, true, ERROR_CODE_UNSPECIFIED",
        "/a/../b, true, INVALID_ARGUMENT",
    })
    void checksMakeDirectoryPreconditions(String path, boolean createParents, ErrorCode expectedCode)
            throws IOException {
        assertThat(makeDirectory(path, createParents).getFailure().getCode()).isEqualTo(expectedCode);
    }

    @Test
    void encodesSnapshotRecordsOnlyAsTheyAreConsumed() throws IOException {
        for (int index = 0; index < 1000; index++) {
            driver.createFile("/" + index, 0);
        }
        var encodedCount = new AtomicInteger();

        var records = driver.getState()
                .takeSnapshot()
                .encodeInodes()
                .peek(_ -> encodedCount.incrementAndGet())
                .iterator();

        assertThat(records.next().getId()).isEqualTo(Inode.ROOT_ID);
        assertThat(encodedCount).hasValueLessThan(100);
    }

    @Test
    void leaseFollowsRenamedFileAndOverwriteRevokesTarget() throws IOException {
        FileLease movedLease = driver.createFile("/moved", 0);
        FileLease replacedLease = driver.createFile("/replaced", 0);

        renamePath("/moved", "/replaced", true);

        assertThat(driver.getFile("/replaced").id()).isEqualTo(movedLease.getFileId());
        assertThat(driver.addChunk(movedLease, 0).hasFailure()).isFalse();
        assertThat(driver.addChunk(replacedLease, 0).getFailure().getCode()).isEqualTo(ErrorCode.LEASE_LOST);
    }

    @Test
    void reclaimsLargeDeletedTreeInStepsAndRefusesItsWritersAtOnce() throws IOException {
        FileLease lastLease = null;
        for (int index = 0; index < 1000; index++) {
            lastLease = driver.createFile("/tree/%03d/file".formatted(index), 0);
        }

        driver.applyRequest(EditRequest.newBuilder()
                .setDelete(
                        Delete.newBuilder().setPath("/tree").setRecursive(true).setPermanent(true)));
        driver.reloadState();

        Namespace namespace = driver.getState().getNamespace();
        assertThat(namespace.findFile(lastLease.getFileId())).isNotNull();
        assertThat(driver.addChunk(lastLease, 0).getFailure().getCode()).isEqualTo(ErrorCode.LEASE_LOST);
        assertThatThrownBy(() -> driver.getFile("/tree/999/file")).isInstanceOf(NotFoundException.class);
        while (namespace.hasUnreclaimedInodes()) {
            driver.applyEdit(Edit.newBuilder().setReclaimInodeCount(100));
        }
        assertThat(namespace.getFileCount()).isEqualTo(2);
        assertThat(driver.getState().getOpenFiles().getOpenFileCount()).isEqualTo(2);
        assertThat(driver.getState().takeSnapshot().encodeInodes()).hasSize(5);
    }

    @Test
    void publishesFileOnlyAtCloseAndDeletesItIfThePathIsTaken() throws IOException {
        FileLease firstLease = createUnpublishedFile("/a/published");
        FileLease secondLease = createUnpublishedFile("/a/published");
        assertThatThrownBy(() -> driver.getFile("/a/published")).isInstanceOf(NotFoundException.class);

        assertThat(driver.closeFile(firstLease, 0).hasFailure()).isFalse();
        assertThat(driver.closeFile(secondLease, 0).getFailure().getCode()).isEqualTo(ErrorCode.ALREADY_EXISTS);

        assertThat(driver.getFile("/a/published").id()).isEqualTo(firstLease.getFileId());
        assertThat(driver.getState().getNamespace().findFile(secondLease.getFileId()))
                .isNull();
    }

    @Test
    void movesUnpublishedFileToTheTrashWhenItsSessionEnds() throws IOException {
        FileLease lease = createUnpublishedFile("/published");

        driver.applyEdit(Edit.newBuilder().setEndSessionId(driver.getSessionId()));
        driver.reloadState();

        TrashEntry entry = driver.getState().getNamespace().getTrash().findEntryOfPath("/published", 0);
        assertThat(entry.contentId()).isEqualTo(lease.getFileId());
        assertThat(entry.cause()).isEqualTo(DeletionCause.INCOMPLETE);
        assertThat(driver.getState().getNamespace().findFile(lease.getFileId()).isRecovering())
                .isTrue();
        assertThat(driver.getFile("/file").isRecovering()).isTrue();
    }

    @Test
    void version7DeletesUnpublishedFileWhenItsSessionEnds() throws IOException {
        driver = new StateDriver(LogFormat.VERSION_7);
        driver.createFile("/file", 0);
        FileLease lease = createUnpublishedFile("/published");

        driver.applyEdit(Edit.newBuilder().setEndSessionId(driver.getSessionId()));

        assertThat(driver.getState().getNamespace().findFile(lease.getFileId())).isNull();
        assertThat(driver.getFile("/file").isRecovering()).isTrue();
    }

    @Test
    void answersRetryWithRecordedResultAlsoFromAnImage() throws IOException {
        Edit.Builder create = driver.createEdit(driver.createFileRequest("/once"));
        MetadataResponse firstResponse = driver.applyEdit(create);
        driver.reloadState();

        assertThat(firstResponse.getEditResult().hasLease()).isTrue();
        assertThat(driver.applyEdit(create)).isEqualTo(firstResponse);

        makeDirectory("/acknowledges-the-create", false);
        assertThat(driver.applyEdit(create).getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

        driver.applyEdit(Edit.newBuilder().setEndSessionId(driver.getSessionId()));
        assertThat(driver.applyEdit(create).getFailure().getCode()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    }

    @Test
    void issuesNoEarlierIdOrEpochAfterGenerationIsRaised() throws IOException {
        long lastId = driver.createFile("/last", 0).getFileId();

        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(1));
        driver.reloadState();
        driver.openSession();
        FileLease lease = driver.createFile("/next", 0);

        IdAllocator ids = driver.getState().getIdAllocator();
        assertThat(ids.isInodeIdIssued(lastId)).isTrue();
        assertThat(ids.isInodeIdIssued(lastId + 1)).isFalse();
        assertThat(ids.isInodeIdIssued(lease.getFileId())).isTrue();
        assertThat(ids.isInodeIdIssued(lease.getFileId() + 1)).isFalse();
        assertThat(ChunkVersion.of(lease.getEpoch()).getGeneration()).isEqualTo(1);
        assertThat(ChunkVersion.of(driver.getFile("/last").epoch()).getGeneration())
                .isEqualTo(1);
    }

    private FileLease createUnpublishedFile(String path) throws IOException {
        CreateFile.Builder create =
                CreateFile.newBuilder().setPath(path).setCreateParents(true).setPublishOnClose(true);
        return driver.applyRequest(EditRequest.newBuilder().setCreate(create))
                .getEditResult()
                .getLease()
                .getLease();
    }

    private MetadataResponse makeDirectory(String path, boolean createParents) throws IOException {
        return driver.applyRequest(EditRequest.newBuilder()
                .setMakeDirectory(MakeDirectory.newBuilder().setPath(path).setCreateParents(createParents)));
    }

    private MetadataResponse renamePath(String source, String target, boolean overwrite) throws IOException {
        return driver.applyRequest(EditRequest.newBuilder()
                .setRename(Rename.newBuilder()
                        .setSourcePath(source)
                        .setTargetPath(target)
                        .setOverwrite(overwrite)));
    }
}
