package io.leasefs.metadata.rpc;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Manifests;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedDefinition;
import java.util.List;

/** Refuses the edits that are invalid in every state, so that they never reach the log. */
final class EditValidator {
    /** This limit exceeds two paths of the maximum length, and also a seal for every open chunk. */
    private static final int MAX_EDIT_BYTES = 16 << 10;

    private EditValidator() {}

    static void validateEdit(EditRequest request) throws LeaseFsException {
        for (String path : listPaths(request)) {
            FilePath.parse(path);
        }
        CreateFile create = request.getCreate();
        if (create.getReplaceManifest() && !(create.getPublishOnClose() && Manifests.isManifest(create.getPath()))) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "replace_manifest requires publish_on_close and a name that ends with .m3u8 or .mpd");
        }
        if (request.getSerializedSize() > MAX_EDIT_BYTES) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "the edit has %d bytes, and the limit is %d",
                    request.getSerializedSize(),
                    MAX_EDIT_BYTES);
        }
    }

    private static List<String> listPaths(EditRequest request) throws LeaseFsException {
        return switch (request.getOperationCase()) {
            case MAKE_DIRECTORY -> List.of(request.getMakeDirectory().getPath());
            case CREATE -> List.of(request.getCreate().getPath());
            case APPEND_PATH -> List.of(request.getAppendPath());
            case FEED -> List.of(request.getFeed().getName());
            case FENCE_UPLOAD -> List.of(request.getFenceUpload().getUpload().getPath());
            case RESUME_UPLOAD -> List.of(request.getResumeUpload().getUpload().getPath());
            case DECLARE_UPLOAD_LENGTH ->
                List.of(request.getDeclareUploadLength().getUpload().getPath());
            case RENAME ->
                List.of(request.getRename().getSourcePath(), request.getRename().getTargetPath());
            case DELETE -> List.of(request.getDelete().getPath());
            case OBJECT -> List.of(request.getObject().getPath());
            case RECOVER_PATH -> List.of(request.getRecoverPath());
            case RESTORE ->
                List.of(request.getRestore().getPath(), request.getRestore().getTargetPath());
            case EMPTY_TRASH -> List.of(request.getEmptyTrash().getPath());
            case SET_QUOTA -> List.of(request.getSetQuota().getPath());
            case SET_RETENTION -> List.of(request.getSetRetention().getPath());
            case SET_HOLD -> List.of(request.getSetHold().getPath());
            case SET_MODIFICATION_TIME ->
                List.of(request.getSetModificationTime().getPath());
            case CHANGE_FEEDS ->
                request.getChangeFeeds().getFeedsList().stream()
                        .map(FeedDefinition::getDirectory)
                        .toList();
            case ADD_CHUNKS, SEAL_CHUNKS, CLOSE, ABANDON -> List.of();
            case OPERATION_NOT_SET ->
                throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "the edit has no known operation");
        };
    }
}
