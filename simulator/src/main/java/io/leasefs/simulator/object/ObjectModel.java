package io.leasefs.simulator.object;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.ChangeEvent;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ObjectCreation;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The specification of objects, multipart uploads and change events, run over the committed edits. No key is a prefix of another. */
final class ObjectModel {
    static final String ATOMICITY = "object-atomicity";
    static final String PROTECTION = "object-protection";
    static final String UPLOADS = "object-uploads";
    static final String QUOTA = "object-quota";

    /** {@code length} is 0 while the file is open. */
    record ModelFile(long id, long length, boolean isOpen) {}

    static final class Upload {
        final Map<Integer, Long> fileIdsByPart = new TreeMap<>();
        long activityNanos;
    }

    final Map<String, ModelFile> filesByPath = new TreeMap<>();
    final Map<Long, Upload> uploadsById = new TreeMap<>();
    final List<String> events = new ArrayList<>();
    final List<Long> trashedFileIds = new ArrayList<>();

    private final Scheduler scheduler;
    private final Quota quota;
    private final Map<Long, CreateFile> creationsByFileId = new HashMap<>();
    private final Set<List<Long>> appliedRequests = new HashSet<>();

    ObjectModel(Scheduler scheduler, Quota quota) {
        this.scheduler = scheduler;
        this.quota = quota;
    }

    static String formatEvent(ChangeEvent.Kind kind, String path, long closedLength) {
        return kind + " " + path + " " + closedLength;
    }

    void applyEdit(Edit edit, MetadataResponse response) {
        EditRequest request = edit.getClientEdit();
        if (edit.hasFinishRecovery() && !response.hasFailure()) {
            closeRecording(
                    edit.getFinishRecovery().getFileId(),
                    edit.getFinishRecovery().getLength());
        }
        if (!edit.hasClientEdit() || !appliedRequests.add(List.of(request.getSessionId(), request.getRequestId()))) {
            return;
        }
        if (response.hasFailure()) {
            checkInvariant(
                    !request.getCreate().getIsInNamedFeed()
                            || response.getFailure().getCode() != ErrorCode.NO_SPACE,
                    QUOTA,
                    "a quota has refused the recording %s",
                    request.getCreate().getPath());
        } else if (request.hasCreate()) {
            createFile(response.getEditResult().getLease().getLease().getFileId(), request.getCreate());
        } else if (request.hasClose()) {
            closeFile(
                    request.getClose().getLease().getFileId(),
                    request.getClose().getFlushPoint());
        } else if (request.hasRename()) {
            renameFile(request.getRename());
        } else if (request.hasObject()) {
            applyObjectEdit(request.getObject(), response.getEditResult());
        }
    }

    private void applyObjectEdit(ObjectEdit edit, EditResult result) {
        if (edit.hasStartUpload()) {
            uploadsById.put(result.getUploadId(), new Upload());
            getUpload(result.getUploadId());
        } else if (edit.hasAbortUploadId()) {
            getUpload(edit.getAbortUploadId());
            uploadsById.remove(edit.getAbortUploadId());
        } else if (edit.hasDeleteObject()) {
            removeObject(edit.getPath());
        }
    }

    private void createFile(long fileId, CreateFile request) {
        if (!request.hasObject()) {
            addFile(request.getPath(), new ModelFile(fileId, 0, true));
            return;
        }
        creationsByFileId.put(fileId, request);
        if (request.getObject().getUploadId() != 0) {
            getUpload(request.getObject().getUploadId());
        }
    }

    private void closeFile(long fileId, long length) {
        CreateFile creation = creationsByFileId.remove(fileId);
        if (creation == null) {
            closeRecording(fileId, length);
            return;
        }
        ObjectCreation object = creation.getObject();
        if (object.getPartNumber() != 0) {
            getUpload(object.getUploadId()).fileIdsByPart.put(object.getPartNumber(), fileId);
            return;
        }
        if (object.getUploadId() != 0) {
            getUpload(object.getUploadId());
            uploadsById.remove(object.getUploadId());
        }
        String path = creation.getPath();
        boolean isNew = !filesByPath.containsKey(path);
        checkInvariant(isNew || creation.getOverwrite(), ATOMICITY, "%s was replaced despite If-None-Match", path);
        boolean isLarger = isNew || length > requireNonNull(filesByPath.get(path)).length;
        removeObject(path);
        addFile(path, new ModelFile(fileId, length, false));
        checkQuota(path, isNew, isLarger && object.getUploadId() == 0);
    }

    private void renameFile(Rename request) {
        ModelFile file = requireNonNull(filesByPath.remove(request.getSourcePath()));
        filesByPath.put(request.getTargetPath(), file);
        if (!request.getSourcePath().equals(request.getTargetPath())) {
            events.add(formatEvent(ChangeEvent.Kind.RENAMED, request.getTargetPath(), file.length));
        }
        if (!request.getSourcePath().startsWith(ObjectRun.LIMITED_DIRECTORY)) {
            checkQuota(request.getTargetPath(), true, file.length > 0);
        }
    }

    private void checkQuota(String path, boolean addsFile, boolean addsBytes) {
        Collection<ModelFile> files = Maps.filterKeys(filesByPath, key -> key.startsWith(ObjectRun.LIMITED_DIRECTORY))
                .values();
        checkInvariant(
                !path.startsWith(ObjectRun.LIMITED_DIRECTORY)
                        || ((!addsFile || files.size() <= quota.getMaxFiles())
                                && (!addsBytes
                                        || files.stream()
                                                        .mapToLong(ModelFile::length)
                                                        .sum()
                                                <= quota.getMaxBytes())),
                QUOTA,
                "%s exceeds the quota, with the files %s",
                path,
                files);
    }

    private void closeRecording(long fileId, long length) {
        for (Map.Entry<String, ModelFile> entry : filesByPath.entrySet()) {
            if (entry.getValue().id == fileId) {
                entry.setValue(new ModelFile(fileId, length, false));
                events.add(formatEvent(ChangeEvent.Kind.CLOSED, entry.getKey(), length));
            }
        }
    }

    private void addFile(String path, ModelFile file) {
        filesByPath.put(path, file);
        events.add(formatEvent(ChangeEvent.Kind.CREATED, path, file.length));
        if (!file.isOpen) {
            events.add(formatEvent(ChangeEvent.Kind.CLOSED, path, file.length));
        }
    }

    private void removeObject(String path) {
        ModelFile file = filesByPath.remove(path);
        if (file != null) {
            checkInvariant(!file.isOpen, PROTECTION, "S3 has replaced or deleted the open file %s", path);
            trashedFileIds.add(file.id);
            events.add(formatEvent(ChangeEvent.Kind.DELETED, path, file.length));
        }
    }

    /** Records the use of an upload, which must exist. */
    @CanIgnoreReturnValue
    private Upload getUpload(long uploadId) {
        Upload upload = uploadsById.get(uploadId);
        if (upload == null) {
            throw new InvariantViolation(
                    UPLOADS, "an edit has succeeded with upload " + uploadId + ", which had ended");
        }
        upload.activityNanos = scheduler.getNanoTime();
        return upload;
    }
}
