package io.leasefs.metadata.namespace;

import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static io.leasefs.protocol.wire.ErrorCode.LEASE_HELD;
import static io.leasefs.protocol.wire.ErrorCode.LEASE_LOST;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.TokenTable.TokenEntry;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FeedOwner;
import io.leasefs.protocol.wire.FeedResult;
import io.leasefs.protocol.wire.LeaseGrant;
import io.leasefs.protocol.wire.RecoveredFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the edits of feeds, and keeps each feed in step with the leases of its files. See {@code feed.proto}. */
final class FeedEditor implements StateListener {
    private static final int MAX_RECOVERED_FILE_COUNT = 8;
    private static final long NO_RECORDER_ID = 0;

    private final FeedTable feeds;
    private final Namespace namespace;
    private final PathEditor pathEditor;
    private final FileEditor fileEditor;
    private final IdAllocator idAllocator;
    private final FeedSources sources;
    private final FeedGroups groups;
    private final FeedReports reports;
    private final SessionTable sessions;
    private final TokenTable tokens;
    private Edit currentEdit = Edit.getDefaultInstance();
    private long timeMillis;

    /** A listener cannot remove a file in the middle of an edit. */
    private long emptyFileId;

    FeedEditor(
            FeedTable feeds,
            Namespace namespace,
            FileEditor fileEditor,
            IdAllocator idAllocator,
            SessionTable sessions,
            TokenTable tokens) {
        this.feeds = feeds;
        this.namespace = namespace;
        pathEditor = new PathEditor(namespace);
        this.fileEditor = fileEditor;
        this.idAllocator = idAllocator;
        this.sessions = sessions;
        this.tokens = tokens;
        this.sources = new FeedSources(feeds, namespace);
        this.groups = new FeedGroups(feeds);
        this.reports = new FeedReports(feeds, namespace);
    }

    void startEdit(Edit edit, long editTimeMillis) {
        currentEdit = edit;
        timeMillis = editTimeMillis;
    }

    void finishEdit() {
        FileInode file = emptyFileId == 0 ? null : namespace.findLiveFile(emptyFileId);
        emptyFileId = 0;
        if (file != null) {
            try {
                pathEditor.deletePath(FilePath.parse(namespace.describeInode(file)), false, null, timeMillis);
            } catch (LeaseFsException _) {
                // A file that cannot be deleted by its path remains, empty.
            }
        }
    }

    FeedResult applyEdit(long sessionId, FeedEdit edit) throws LeaseFsException {
        String name = FilePath.parse(edit.getName()).toString();
        switch (edit.getOperationCase()) {
            case CLAIM -> claimFeed(name, sessionId, edit.getClaim());
            case JOIN_FILE_ID -> joinFeed(name, sessionId, edit.getJoinFileId());
            case INTERRUPTED_FILE_ID -> markInterrupted(name, sessionId, edit.getInterruptedFileId());
            case REPORT -> reports.applyReport(name, sessionId, edit.getReport(), timeMillis);
            case DISMISS -> {
                return FeedResult.newBuilder()
                        .setDismissedCount(dismissFeeds(FilePath.parse(name)))
                        .build();
            }
            case OPERATION_NOT_SET ->
                throw LeaseFsException.create(INVALID_ARGUMENT, "the edit has no known operation");
        }
        FeedRecord feed = feeds.getFeed(name);
        return FeedResult.newBuilder()
                .addAllOpenFileIds(feed.getOpenFileIdsList())
                .addAllRecoveredFiles(feed.getRecoveredFilesList())
                .build();
    }

    /** Creates any file, and adds it to the feed that the request may name. */
    LeaseGrant createFile(long sessionId, CreateFile request) throws LeaseFsException {
        if (!request.hasFeedOwner()) {
            return fileEditor.createFile(sessionId, request, timeMillis, currentEdit);
        }
        FeedOwner owner = request.getFeedOwner();
        String name = FilePath.parse(owner.getName()).toString();
        feeds.reserveCapacity(name, timeMillis);
        if (owner.getRecorderId() == NO_RECORDER_ID || feeds.getFeed(name).getRecorderId() != owner.getRecorderId()) {
            throw createFeedLost(name);
        }
        LeaseGrant grant = fileEditor.createFile(sessionId, request, timeMillis, currentEdit);
        feeds.putFeed(feeds.getFeed(name).toBuilder()
                .addOpenFileIds(grant.getLease().getFileId())
                .setHasOwnName(isVersion8() && !name.equals(request.getPath()))
                .build());
        return grant;
    }

    @Override
    public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        if (before == null || (after != null && after.epoch() == before.epoch() && after.isOpen() == before.isOpen())) {
            return;
        }
        FeedRecord feed = feeds.findFeed(before.id());
        if (feed == null) {
            return;
        }
        FeedRecord.Builder changedFeed = feed.toBuilder();
        boolean isMember = feed.getOpenFileIdsList().contains(before.id());
        FeedRecord ownFeed = null;
        if (isMember && (after == null || !after.isOpen())) {
            endFile(changedFeed, before, after);
            ownFeed = after == null ? null : separateIfAbnormal(changedFeed, after);
        }
        boolean isLeaseTaken = isMember && !before.isRecovering() && (after == null || after.isRecovering());
        boolean isReopened = !before.isOpen() && after != null && after.isOpen() && feed.getHasEndedAbnormally();
        if ((isReopened && feed.getOpenFileIdsCount() == 0) || (isLeaseTaken && !isLossOfWriter(before))) {
            recordOwnerChange(changedFeed).setRecorderId(NO_RECORDER_ID);
        }
        if (isReopened && currentEdit.getClientEdit().hasResumeUpload()) {
            changedFeed.addOpenFileIds(before.id());
        }
        putFeeds(changedFeed, ownFeed);
        if (isMember) {
            groups.linkSuccessor(changedFeed.build(), timeMillis);
        }
    }

    private @Nullable FeedRecord separateIfAbnormal(FeedRecord.Builder feed, FileInode file) {
        return isVersion7() && !isVersion8() && feed.getHasEndedAbnormally() && !feed.getDeletesEmptyFiles()
                ? sources.separateEndedFile(feed, file, timeMillis)
                : null;
    }

    private void putFeeds(FeedRecord.Builder feed, @Nullable FeedRecord ownFeed) {
        feeds.putFeed(feed.build());
        if (ownFeed != null) {
            feeds.putFeed(ownFeed);
        }
    }

    private boolean isVersion7() {
        return namespace.getLogFormatVersion() >= LogFormat.VERSION_7;
    }

    private boolean isVersion8() {
        return namespace.getLogFormatVersion() >= LogFormat.VERSION_8;
    }

    /** Returns whether the current edit ends a lease because its writer is gone, rather than to stop the writer. */
    private boolean isLossOfWriter(FileInode file) {
        EditRequest request = currentEdit.getClientEdit();
        return (currentEdit.hasEndSessionId()
                        || currentEdit.hasRaiseGeneration()
                        || request.hasAbandon()
                        || request.hasFeed())
                && namespace.findLiveFile(file.id()) != null;
    }

    /** A lost part of the log may have added chunks to a file of an earlier generation, and a deletion takes their replicas too. */
    private boolean mayHaveLostEdits(FileInode file) {
        return namespace.getLogFormatVersion() >= LogFormat.VERSION_7
                && IdAllocator.getIdGeneration(file.id())
                        < ChunkVersion.of(file.epoch()).getGeneration();
    }

    private void endFile(FeedRecord.Builder feed, FileInode before, @Nullable FileInode after) {
        removeOpenFile(feed, before.id());
        boolean isAbnormal = before.isRecovering() || feed.getInterruptedFileId() == before.id();
        long length = after == null ? 0 : after.flushPoint();
        if (after != null && length == 0 && feed.getDeletesEmptyFiles()) {
            if (!mayHaveLostEdits(before)) {
                emptyFileId = before.id();
            }
            feed.setHasEndedAbnormally(feed.getHasEndedAbnormally() || isAbnormal);
            return;
        }
        if (isVersion7() && !isVersion8() && !isAbnormal && !feed.getDeletesEmptyFiles()) {
            feed.setIsSeries(feed.getIsSeries() || FeedSources.isRollOver(feed, before.id(), timeMillis));
        }
        feed.setLastFileId(before.id()).setHasEndedAbnormally(isAbnormal);
        if (!isVersion8() || length != feed.getJoinedLength()) {
            feed.setChangeTimeMillis(timeMillis);
        }
        if (isVersion8()) {
            feed.setRetentionEndMillis(
                    Math.max(feed.getRetentionEndMillis(), timeMillis + FeedTable.ENDED_FEED_LIFETIME_MILLIS));
        }
        // A second recovery of a file includes the bytes that another writer has appended.
        boolean isListed =
                isVersion7() && feed.getRecoveredFilesList().stream().anyMatch(file -> file.getFileId() == before.id());
        if (before.isRecovering() && length > 0 && feed.getDeletesEmptyFiles() && !isListed) {
            if (isVersion7()) {
                feed.setRetentionEndMillis(timeMillis + FeedTable.STOPPED_FEED_LIFETIME_MILLIS);
            }
            feed.addRecoveredFiles(
                    RecoveredFile.newBuilder().setFileId(before.id()).setLength(length));
            if (feed.getRecoveredFilesCount() > MAX_RECOVERED_FILE_COUNT) {
                feed.removeRecoveredFiles(0);
            }
        }
    }

    private void claimFeed(String name, long sessionId, ClaimFeed claim) throws LeaseFsException {
        if (claim.getMode() == ClaimFeed.Mode.INSPECT) {
            return;
        }
        if (claim.getRecorderId() == NO_RECORDER_ID || claim.getMode() == ClaimFeed.Mode.UNRECOGNIZED) {
            throw LeaseFsException.create(INVALID_ARGUMENT, "a claim needs a known mode and a nonzero recorder_id");
        }
        if (feeds.findFeed(name) == null) {
            feeds.reserveCapacity(name, timeMillis);
        } else if (feeds.getFeed(name).getRecorderId() != claim.getRecorderId()) {
            if (claim.getMode() == ClaimFeed.Mode.RESUME && !isOwnerUnknown(feeds.getFeed(name))) {
                throw createFeedLost(name);
            }
            if (claim.getMode() == ClaimFeed.Mode.START && hasWriter(feeds.getFeed(name))) {
                throw createFeedHeld(name);
            }
        }
        fenceFiles(name, sessionId);
        FeedRecord.Builder feed = feeds.getFeed(name).toBuilder();
        if (claim.getMode() != ClaimFeed.Mode.RESUME || feed.getChangeTimeMillis() == 0) {
            recordWriterStart(feed);
        }
        feeds.putFeed(recordOwnerChange(feed)
                .clearGroupName()
                .clearJoinedLength()
                .setRecorderId(claim.getRecorderId())
                .setIsSeries(claim.getIsSeries())
                .setDeletesEmptyFiles(true)
                .build());
    }

    /** The silence of a stopped feed continues until it gets data, so a writer that restarts in a loop hides no alert. */
    private FeedRecord.Builder recordWriterStart(FeedRecord.Builder feed) {
        if (!isVersion8() || !FeedTable.hasStopped(feed.build())) {
            feed.setChangeTimeMillis(timeMillis);
        }
        return feed.clearHasSourceEnded();
    }

    void revokeLeases(String name) {
        for (long fileId : feeds.getFeed(name).getOpenFileIdsList()) {
            if (namespace.findFile(fileId) != null) {
                fileEditor.revokeLease(fileId);
            }
        }
    }

    /** Leaves alone the files that have been moved to where the session's token cannot reach them. */
    private void fenceFiles(String name, long sessionId) throws LeaseFsException {
        // The root token has no entry.
        TokenEntry token = isVersion7() ? tokens.findToken(sessions.getOwnerTokenHash(sessionId)) : null;
        for (long fileId : feeds.getFeed(name).getOpenFileIdsList()) {
            if (namespace.findFile(fileId) == null) {
                continue;
            }
            if (token == null || token.coversAllPaths() || isCovered(token, fileId)) {
                fileEditor.revokeLease(fileId);
            } else if (!feeds.getFeed(name).getDeletesEmptyFiles()) {
                // In a claimed feed, the file would be deleted if it closed empty.
                FeedRecord.Builder feed = feeds.getFeed(name).toBuilder();
                removeOpenFile(feed, fileId);
                feeds.putFeed(feed.build());
            }
        }
    }

    private boolean isCovered(TokenEntry token, long fileId) {
        String path = namespace.describeInode(requireNonNull(namespace.findFile(fileId)));
        return token.prefixes().stream().anyMatch(prefix -> FilePath.isAtOrBelow(path, prefix.toString()));
    }

    private static void removeOpenFile(FeedRecord.Builder feed, long removedFileId) {
        List<Long> openFileIds = feed.getOpenFileIdsList().stream()
                .filter(fileId -> fileId != removedFileId)
                .toList();
        feed.clearOpenFileIds().addAllOpenFileIds(openFileIds);
    }

    /** After a restore, the feed belongs to the first recorder that claims it. */
    private boolean isOwnerUnknown(FeedRecord feed) {
        return isVersion7() && feed.getOwnerGeneration() < idAllocator.getGeneration() && !hasWriter(feed);
    }

    /** Earlier log formats record no owner's generation, so their feeds would all look as after a restore. */
    void confirmOwners() {
        List.copyOf(feeds.getFeeds())
                .forEach(feed ->
                        feeds.putFeed(recordOwnerChange(feed.toBuilder()).build()));
    }

    /** Part of applying the first entry of log version 7. */
    void removeStaleFileIds() {
        feeds.removeStaleFileIds(fileId -> namespace.findInode(fileId) instanceof FileInode file && file.isOpen());
    }

    /** Part of applying the first entry of log version 8. */
    void splitSharedFeeds() {
        groups.splitSharedFeeds(namespace);
    }

    private FeedRecord.Builder recordOwnerChange(FeedRecord.Builder feed) {
        return isVersion7() ? feed.setOwnerGeneration(idAllocator.getGeneration()) : feed;
    }

    private void joinFeed(String requestedName, long sessionId, long fileId) throws LeaseFsException {
        FileInode file = namespace.findLiveFile(fileId);
        if (file == null || file.lease() == null || file.lease().sessionId() != sessionId) {
            throw LeaseFsException.create(LEASE_LOST, "this session holds no lease of file %d", fileId);
        }
        FeedRecord previousFeed = feeds.findFeed(fileId);
        if (previousFeed != null && previousFeed.getOpenFileIdsList().contains(fileId)) {
            return;
        }
        String name = selectFeedName(requestedName, file);
        if (feeds.getFeed(name).getRecorderId() != NO_RECORDER_ID && hasWriter(feeds.getFeed(name))) {
            throw createFeedHeld(name);
        }
        feeds.reserveCapacity(name, timeMillis);
        previousFeed = feeds.findFeed(fileId);
        if (previousFeed != null && !previousFeed.getName().equals(name)) {
            // A standby continues the file of another feed, which therefore has not stopped.
            feeds.putFeed(previousFeed.toBuilder()
                    .clearLastFileId()
                    .clearHasEndedAbnormally()
                    .clearHasSourceEnded()
                    .clearIsSeries()
                    .build());
        }
        FeedRecord.Builder feed = recordWriterStart(feeds.getFeed(name).toBuilder());
        if (isVersion8()) {
            feed.clearIsSeries()
                    .setGroupName(FeedGroups.isGroupName(requestedName) ? requestedName : "")
                    .setHasOwnName(!name.equals(namespace.describeInode(file)))
                    .setJoinedLength(file.flushPoint());
        } else if (FeedSources.isSuccessor(feeds.getFeed(name), fileId, timeMillis, isVersion7())) {
            feed.clearHasSeveralSources().setIsSeries(true);
        }
        feeds.putFeed(recordOwnerChange(feed)
                .addOpenFileIds(fileId)
                .clearRecorderId()
                .clearDeletesEmptyFiles()
                .clearInterruptedFileId()
                .build());
        groups.linkPredecessor(feeds.getFeed(name), timeMillis);
    }

    private String selectFeedName(String requestedName, FileInode file) throws LeaseFsException {
        if (isVersion8()) {
            return FeedGroups.isGroupName(requestedName)
                    ? FilePath.parse(namespace.describeInode(file)).toString()
                    : requestedName;
        }
        return isVersion7() ? sources.selectFeedName(feeds.getFeed(requestedName), file) : requestedName;
    }

    private void markInterrupted(String name, long sessionId, long fileId) {
        FeedRecord feed = feeds.findFeed(fileId);
        FileInode file = namespace.findLiveFile(fileId);
        // The writer does not know that its file has a feed of its own.
        boolean isWriter = isVersion7()
                && file != null
                && file.lease() != null
                && file.lease().sessionId() == sessionId;
        if (feed != null && (feed.getName().equals(name) || feed.getGroupName().equals(name) || isWriter)) {
            // A reopened file ends at its next close, and must stay in this feed until then.
            boolean hasEnded = feed.getLastFileId() == fileId
                    && !(namespace.getLogFormatVersion() >= LogFormat.VERSION_7
                            && feed.getOpenFileIdsList().contains(fileId));
            FeedRecord.Builder changedFeed = feed.toBuilder()
                    .setInterruptedFileId(fileId)
                    .setHasEndedAbnormally(feed.getHasEndedAbnormally() || hasEnded);
            putFeeds(changedFeed, file == null || !hasEnded ? null : separateIfAbnormal(changedFeed, file));
        }
    }

    private int dismissFeeds(FilePath path) throws LeaseFsException {
        FeedRecord feedOfFile = findFeedOfFile(path);
        if (feedOfFile != null && isDismissible(feedOfFile)) {
            dismissFeed(feedOfFile);
            return 1;
        }
        int dismissedCount = 0;
        for (FeedRecord feed : feeds.listFeedsWithPrefix(path.toString())) {
            if (isDismissible(feed) && isAtOrBelow(feed.getName(), path)) {
                dismissFeed(feed);
                dismissedCount++;
            }
        }
        return dismissedCount;
    }

    private boolean isAtOrBelow(String name, FilePath path) throws LeaseFsException {
        // Renames can make the path that names a feed too long to parse.
        return isVersion8()
                ? FilePath.isAtOrBelow(name, path.toString())
                : FilePath.parse(name).startsWith(path);
    }

    private boolean isDismissible(FeedRecord feed) {
        return FeedTable.hasStopped(feed)
                || feed.getAlertsCount() > 0
                || (isVersion8() && feed.getOpenFileIdsCount() == 0 && feed.getLastFileId() != 0);
    }

    /** Keeps the claim and the recovered lengths, without which a recorder that returns would fail or repeat its input. */
    private void dismissFeed(FeedRecord feed) {
        if (feed.getOpenFileIdsCount() > 0) {
            feeds.putFeed(feed.toBuilder().clearAlerts().build());
        } else if ((isVersion7() && feed.getRecoveredFilesCount() > 0)
                || (isVersion8() && feed.getRecorderId() != NO_RECORDER_ID)) {
            feeds.putFeed(feed.toBuilder()
                    .clearAlerts()
                    .clearHasSourceEnded()
                    .clearHasEndedAbnormally()
                    .clearIsSeries()
                    .clearLastFileId()
                    .setRetentionEndMillis(timeMillis + FeedTable.STOPPED_FEED_LIFETIME_MILLIS)
                    .build());
        } else {
            feeds.removeFeed(feed.getName());
        }
    }

    private @Nullable FeedRecord findFeedOfFile(FilePath path) {
        try {
            return feeds.findFeed(namespace.resolvePath(path).id());
        } catch (LeaseFsException _) {
            return null;
        }
    }

    private boolean hasWriter(FeedRecord feed) {
        return feed.getOpenFileIdsList().stream().anyMatch(sources::hasWriter);
    }

    private static LeaseFsException createFeedHeld(String name) {
        return LeaseFsException.create(LEASE_HELD, "another recorder is writing %s", name);
    }

    private static LeaseFsException createFeedLost(String name) {
        return LeaseFsException.create(LEASE_LOST, "%s was taken over, or one of its open files was deleted", name);
    }
}
