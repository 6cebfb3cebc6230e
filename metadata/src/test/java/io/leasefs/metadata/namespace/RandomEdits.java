package io.leasefs.metadata.namespace;

import com.google.common.collect.Lists;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.metadata.wire.InodeIds;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.DeleteObject;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EmptyTrash;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FenceUpload;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.ListMultipartUploads;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MultipartUploadStatus;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectCreation;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.RestoreEntry;
import io.leasefs.protocol.wire.ResumeUpload;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.SealChunks;
import io.leasefs.protocol.wire.SetObjectChecksum;
import io.leasefs.protocol.wire.SetQuota;
import io.leasefs.protocol.wire.SetRetention;
import io.leasefs.protocol.wire.UploadId;
import java.util.List;
import java.util.SplittableRandom;

/** Generates edits that mostly fit the state of a driver, with an occasional extreme value in any field. */
public final class RandomEdits {
    private static final long[] EXTREME_VALUES = {0, 1, -1, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE};
    private static final List<String> ODD_PATHS = List.of("", "/", "a", "//a//", "/a/..", "/a\0");

    private final SplittableRandom random;
    private final StateDriver driver;

    public RandomEdits(long seed, StateDriver driver) {
        this.random = new SplittableRandom(seed);
        this.driver = driver;
    }

    public Edit.Builder generateEdit() {
        List<FileInode> files =
                Lists.newArrayList(driver.getState().getNamespace().iterateFiles());
        if (files.isEmpty() || random.nextInt(4) == 0) {
            return driver.createEdit(generateNamespaceRequest());
        }
        FileInode file = files.get(random.nextInt(files.size()));
        if (random.nextInt(8) == 0) {
            return driver.createEdit(generateFeedRequest(file));
        }
        SealChunks seals = generateSeals(file);
        EditRequest.Builder request = EditRequest.newBuilder();
        return switch (random.nextInt(16)) {
            case 14 ->
                driver.createEdit(
                        request.setFenceUpload(FenceUpload.newBuilder().setUpload(generateUploadId(file))));
            case 15 ->
                driver.createEdit(request.setResumeUpload(ResumeUpload.newBuilder()
                        .setUpload(generateUploadId(file))
                        .setOffset(perturbValue(file.flushPoint()))));
            case 0 -> driver.createEdit(request.setClose(seals));
            case 1 -> driver.createEdit(request.setAbandon(seals.getLease()));
            case 2, 3 ->
                Edit.newBuilder()
                        .setFinishRecovery(FinishRecovery.newBuilder()
                                .setFileId(file.id())
                                .setEpoch(seals.getLease().getEpoch())
                                .setLength(seals.getFlushPoint())
                                .addAllSeals(seals.getSealsList()));
            case 4 ->
                Edit.newBuilder()
                        .setRegisterServer(ChunkServerRecord.newBuilder()
                                .setStorageId(random.nextInt(4))
                                .setName("chunk-" + random.nextInt(3)));
            case 8 -> Edit.newBuilder().setExpireFiles(InodeIds.newBuilder().addIds(perturbValue(file.id())));
            case 9 ->
                Edit.newBuilder()
                        .setPurgeTrashEntries(
                                InodeIds.newBuilder().addIds(perturbValue(file.id() + random.nextInt(4))));
            case 5, 6, 7 -> driver.createEdit(request.setSealChunks(seals));
            default ->
                driver.createEdit(request.setAddChunks(AddChunks.newBuilder()
                        .setLease(seals.getLease())
                        .addChunks(AddChunk.newBuilder()
                                .setChunkIndex((int) perturbValue(file.chunkCount()))
                                .setPipelineId(perturbValue(7))
                                .addAllMemberStorageIds(List.of(1L, 2L, perturbValue(3))))));
        };
    }

    private EditRequest.Builder generateFeedRequest(FileInode file) {
        FeedEdit.Builder edit = FeedEdit.newBuilder().setName(generatePath());
        long recorderId = random.nextInt(3);
        switch (random.nextInt(7)) {
            case 6 ->
                edit.getReportBuilder()
                        .setFileId(perturbValue(file.id()))
                        .getRaiseAlertBuilder()
                        .setKindValue(random.nextInt(4));
            case 0 -> edit.setJoinFileId(perturbValue(file.id()));
            case 1 -> edit.setInterruptedFileId(perturbValue(file.id()));
            case 2 -> edit.setDismiss(true);
            case 3 -> edit.getClaimBuilder().setModeValue(random.nextInt(6)).setRecorderId(recorderId);
            default -> {
                EditRequest.Builder request = driver.createFileRequest(generatePath());
                request.getCreateBuilder()
                        .setOverwrite(random.nextBoolean())
                        .getFeedOwnerBuilder()
                        .setName(edit.getName())
                        .setRecorderId(recorderId);
                return request;
            }
        }
        return EditRequest.newBuilder().setFeed(edit);
    }

    private ObjectEdit.Builder generateObjectEdit() {
        ObjectEdit.Builder edit = ObjectEdit.newBuilder().setPath(generatePath());
        return switch (random.nextInt(6)) {
            case 0 -> edit.setAbortUploadId(generateRecentId());
            case 1 -> edit.setSetChecksum(SetObjectChecksum.newBuilder().setFileId(generateRecentId()));
            case 2 -> edit.setDeleteObject(DeleteObject.newBuilder().setFileId(perturbValue(0)));
            case 3 -> edit.setPutDirectory(true);
            case 4 -> edit.setDeleteDirectory(true);
            default -> edit.setStartUpload(ObjectAttributes.getDefaultInstance());
        };
    }

    private CreateFile.Builder generateObjectCreation() {
        CreateFile.Builder creation = CreateFile.newBuilder()
                .setPath(generatePath())
                .setCreateParents(true)
                .setPublishOnClose(true)
                .setOverwrite(random.nextBoolean());
        ObjectCreation.Builder object = creation.getObjectBuilder();
        for (MultipartUploadStatus upload : driver.getState()
                .getNamespace()
                .getMultipartUploads()
                .listUploads(
                        ListMultipartUploads.newBuilder().setMaxUploadCount(3).build(), null)
                .getUploadsList()) {
            if (random.nextBoolean()) {
                creation.setPath(upload.getPath());
                object.setUploadId(perturbValue(upload.getUploadId()))
                        .setPartNumber((int) perturbValue(random.nextInt(3)));
            }
        }
        return creation;
    }

    private long generateRecentId() {
        return perturbValue(driver.getState().getIdAllocator().getNextInodeId() - random.nextInt(5));
    }

    private UploadId.Builder generateUploadId(FileInode file) {
        return UploadId.newBuilder().setFileId(perturbValue(file.id())).setPath(generatePath());
    }

    private SealChunks generateSeals(FileInode file) {
        SealChunks.Builder seals = SealChunks.newBuilder()
                .setLease(FileLease.newBuilder()
                        .setFileId(perturbValue(file.id()))
                        .setEpoch(perturbValue(file.epoch())));
        long offset = file.extents().getLength();
        for (AddChunk chunk : file.getOpenChunks()) {
            if (random.nextBoolean()) {
                long endOffset = offset + 10L * random.nextInt(3);
                seals.addSeals(StateDriver.createSeal(
                        (int) perturbValue(chunk.getChunkIndex()), perturbValue(offset), perturbValue(endOffset)));
                offset = endOffset;
            }
        }
        return seals.setFlushPoint(perturbValue(offset - random.nextInt(2))).build();
    }

    private EditRequest.Builder generateNamespaceRequest() {
        EditRequest.Builder request = EditRequest.newBuilder();
        return switch (random.nextInt(16)) {
            case 15 ->
                request.setSetQuota(SetQuota.newBuilder()
                        .setPath(generatePath())
                        .setQuota(
                                random.nextBoolean()
                                        ? Quota.getDefaultInstance()
                                        : Quota.newBuilder()
                                                .setMaxBytes(perturbValue(30))
                                                .setMaxFiles(perturbValue(3))
                                                .build()));
            case 13, 14 -> request.setCreate(generateObjectCreation());
            case 0 ->
                request.setMakeDirectory(
                        MakeDirectory.newBuilder().setPath(generatePath()).setCreateParents(random.nextBoolean()));
            case 1 ->
                request.setDelete(Delete.newBuilder()
                        .setPath(generatePath())
                        .setRecursive(random.nextBoolean())
                        .setPermanent(random.nextInt(3) == 0));
            case 2, 3 ->
                request.setRename(Rename.newBuilder()
                        .setSourcePath(generatePath())
                        .setTargetPath(generatePath())
                        .setOverwrite(random.nextBoolean()));
            case 4 -> request.setAppendPath(generatePath());
            case 5 -> request.setRecoverPath(generatePath());
            case 6 -> random.nextInt(8) == 0 ? request : request.setObject(generateObjectEdit());
            case 7 ->
                request.setRestore(RestoreEntry.newBuilder()
                        .setPath(generatePath())
                        .setEntryId(perturbValue(0))
                        .setTargetPath(generatePath()));
            case 8 ->
                request.setEmptyTrash(EmptyTrash.newBuilder()
                        .setPath(generatePath())
                        .setStartAfterPath(generatePath())
                        .setStartAfterEntryId(perturbValue(0)));
            case 9 ->
                request.setSetRetention(SetRetention.newBuilder()
                        .setPath(generatePath())
                        .setPolicy(RetentionPolicy.newBuilder().setPeriodMillis(perturbValue(1000))));
            default ->
                request.setCreate(CreateFile.newBuilder()
                        .setPath(generatePath())
                        .setCreateParents(random.nextBoolean())
                        .setOverwrite(random.nextBoolean())
                        .setKeepIncomplete(random.nextBoolean())
                        .setReplaceManifest(random.nextInt(4) == 0)
                        .setResumable(random.nextBoolean())
                        .setPublishOnClose(random.nextInt(4) == 0));
        };
    }

    private String generatePath() {
        if (random.nextInt(10) == 0) {
            return ODD_PATHS.get(random.nextInt(ODD_PATHS.size()));
        }
        var path = new StringBuilder();
        for (int depth = random.nextInt(3); depth >= 0; depth--) {
            path.append('/').append((char) ('a' + random.nextInt(2)));
        }
        return path.toString();
    }

    private long perturbValue(long value) {
        return random.nextInt(25) == 0 ? EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)] : value;
    }
}
