package io.leasefs.metadata.rpc;

import io.leasefs.metadata.namespace.FeedTable;
import io.leasefs.metadata.namespace.HoldTable;
import io.leasefs.metadata.namespace.IngestTable;
import io.leasefs.metadata.namespace.Lease;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.ObjectEditor;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.ObjectEdit;

/**
 * What a client's edit can add to the heap. No switch here has a default, so a new kind of edit does not compile until it states
 * its growth.
 *
 * @param byteCount the growth that the leader may refuse, without a trash entry
 */
record EditGrowth(long byteCount, boolean mayAddTrashEntry) {
    private static final EditGrowth NONE = new EditGrowth(0, false);

    static EditGrowth estimateGrowth(MetadataState state, EditRequest edit) {
        return switch (edit.getOperationCase()) {
            case CREATE -> estimateCreation(edit.getCreate());
            case OBJECT -> estimateObjectEdit(edit.getObject());
            case FEED -> ofBytes(estimateFeedBytes(state.getFeeds(), edit.getFeed()));
            case CHANGE_FEEDS -> ofBytes(estimateDefinitionBytes(state.getIngestTable(), edit.getChangeFeeds()));
            case MAKE_DIRECTORY ->
                ofBytes(Namespace.estimatePathBytes(edit.getMakeDirectory().getPath()));
            case RESTORE ->
                ofBytes(Namespace.estimatePathBytes(edit.getRestore().getTargetPath()));
            case RENAME ->
                new EditGrowth(
                        Namespace.estimateHeapBytes(
                                0, edit.getRename().getTargetPath().length()),
                        edit.getRename().getOverwrite());
            case DELETE -> new EditGrowth(0, !edit.getDelete().getPermanent());
            case APPEND_PATH, RESUME_UPLOAD -> ofBytes(Lease.HEAP_BYTES);
            case SET_HOLD -> ofBytes(edit.getSetHold().getIsHeld() ? HoldTable.HOLD_BYTES : 0);
            // Chunks have a limit of their own.
            case ADD_CHUNKS -> NONE;
            // The creation has been charged for the parents of a publication, and a lease must always be able to end.
            case SEAL_CHUNKS, CLOSE, ABANDON, RECOVER_PATH, FENCE_UPLOAD -> NONE;
            // A policy adds at most 32 bytes to each existing ancestor, once, and may be the remedy for a full
            // namespace.
            case SET_RETENTION, SET_QUOTA -> NONE;
            case EMPTY_TRASH, SET_MODIFICATION_TIME, DECLARE_UPLOAD_LENGTH, OPERATION_NOT_SET -> NONE;
        };
    }

    private static EditGrowth estimateCreation(CreateFile create) {
        return new EditGrowth(
                Namespace.estimatePathBytes(create.getPath())
                        + ObjectEditor.estimateHeapBytes(create.getObject().getAttributes()),
                create.getOverwrite());
    }

    private static EditGrowth estimateObjectEdit(ObjectEdit edit) {
        return switch (edit.getOperationCase()) {
            case START_UPLOAD, PUT_DIRECTORY ->
                ofBytes(Namespace.estimatePathBytes(edit.getPath())
                        + ObjectEditor.estimateHeapBytes(edit.getStartUpload()));
            case DELETE_OBJECT -> new EditGrowth(0, true);
            // A checksum adds at most 128 bytes to an open file, once.
            case SET_CHECKSUM, ABORT_UPLOAD_ID, DELETE_DIRECTORY, OPERATION_NOT_SET -> NONE;
        };
    }

    /** The recorder of a known feed can always claim it again. */
    private static long estimateFeedBytes(FeedTable feeds, FeedEdit edit) {
        boolean isGrowth = switch (edit.getOperationCase()) {
            case CLAIM, JOIN_FILE_ID ->
                !(edit.hasClaim() && edit.getClaim().getMode() == ClaimFeed.Mode.INSPECT)
                        && feeds.findFeed(edit.getName()) == null;
            case REPORT -> edit.getReport().hasRaiseAlert();
            case INTERRUPTED_FILE_ID, DISMISS, OPERATION_NOT_SET -> false;
        };
        return isGrowth ? FeedTable.estimateHeapBytes(edit.getSerializedSize()) : 0;
    }

    private static long estimateDefinitionBytes(IngestTable table, ChangeFeeds edit) {
        if (edit.getOperation() == ChangeFeeds.Operation.REMOVE) {
            return 0;
        }
        long byteCount = 0;
        for (FeedDefinition definition : edit.getFeedsList()) {
            // Only a source can enlarge a known feed, so pausing one is never refused.
            byteCount += definition.hasSource() ? IngestTable.estimateHeapBytes(definition) : 0;
            if (table.findFeed(definition.getDirectory()) == null) {
                byteCount += Namespace.estimatePathBytes(definition.getDirectory());
            }
        }
        return byteCount;
    }

    private static EditGrowth ofBytes(long byteCount) {
        return new EditGrowth(byteCount, false);
    }
}
