package io.leasefs.client;

import io.leasefs.client.write.AsyncWriter;
import io.leasefs.client.write.WriterRole;
import io.leasefs.protocol.FeedAlerts;
import io.leasefs.protocol.NumberedNames;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FeedOwner;
import io.leasefs.protocol.wire.FeedPage;
import io.leasefs.protocol.wire.FeedReport;
import io.leasefs.protocol.wire.FeedResult;
import io.leasefs.protocol.wire.FindNextNameIndex;
import io.leasefs.protocol.wire.IngestHeartbeat;
import io.leasefs.protocol.wire.IngestHeartbeatResponse;
import io.leasefs.protocol.wire.ListFeeds;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.concurrent.CompletableFuture;

/**
 * The non-blocking operations on feeds. A feed is the series of files that one source records, and the cluster raises
 * an alert when it stops. {@code feed.proto} describes the requests.
 */
public final class FeedClient {
    private final AsyncClient client;

    public FeedClient(AsyncClient client) {
        this.client = client;
    }

    /** Adds a file that this client is writing to a feed. */
    public CompletableFuture<FeedResult> joinFeed(String name, long fileId) {
        return applyEdit(FeedEdit.newBuilder().setName(name).setJoinFileId(fileId));
    }

    /** Declares that the source of a file ended unexpectedly, before or just after the file's close. */
    public CompletableFuture<FeedResult> markInterrupted(String name, long fileId) {
        return applyEdit(FeedEdit.newBuilder().setName(name).setInterruptedFileId(fileId));
    }

    /** Declares that the live input of a claimed feed has ended, so that the feed raises an alert after its last file. */
    public CompletableFuture<?> markSourceEnded(FeedOwner owner) {
        return sendReport(owner.getName(), createReport(owner).setSourceEnded(true));
    }

    /** Raises an alert for a claimed feed, or replaces its message. It lasts until it is cleared or dismissed. */
    public CompletableFuture<?> raiseAlert(FeedOwner owner, FeedAlert.Kind kind, String message) {
        return sendReport(owner.getName(), createReport(owner).setRaiseAlert(FeedAlerts.createAlert(kind, message)));
    }

    public CompletableFuture<?> clearAlert(FeedOwner owner, FeedAlert.Kind kind) {
        return sendReport(owner.getName(), createReport(owner).setClearAlert(kind));
    }

    public CompletableFuture<FeedResult> claimFeed(String name, ClaimFeed claim) {
        return applyEdit(FeedEdit.newBuilder().setName(name).setClaim(claim));
    }

    /** Creates a file and its parents in a claimed feed. */
    public CompletableFuture<AsyncWriter> createFile(FeedOwner owner, String path) {
        return client.openWriter(
                path,
                EditRequest.newBuilder()
                        .setCreate(CreateFile.newBuilder()
                                .setPath(path)
                                .setCreateParents(true)
                                .setFeedOwner(owner)));
    }

    /** Creates a file and its parents. The caller is going to add it to a named feed, so no quota refuses it. */
    public CompletableFuture<AsyncWriter> createNamedFeedFile(String path) {
        return AsyncClient.callWithPath(
                path,
                validPath -> client.openWriter(
                        validPath,
                        EditRequest.newBuilder()
                                .setCreate(CreateFile.newBuilder()
                                        .setPath(validPath)
                                        .setCreateParents(true)
                                        .setIsInNamedFeed(true))));
    }

    /** Creates a file and its parents for a source that cannot retry, and that is a recording only if it has a live pace. */
    public CompletableFuture<AsyncWriter> createLiveInputFile(String path) {
        return AsyncClient.callWithPath(
                path,
                validPath -> client.openWriter(
                        validPath,
                        EditRequest.newBuilder()
                                .setCreate(CreateFile.newBuilder()
                                        .setPath(validPath)
                                        .setCreateParents(true)),
                        WriterRole.forLiveInput(validPath)));
    }

    /** Opens a closed file at its end, for a recording at any rate. */
    public CompletableFuture<AsyncWriter> appendToNamedFeed(String feedName, String path) {
        return AsyncClient.callWithPath(
                path,
                validPath -> client.openWriter(
                        validPath,
                        EditRequest.newBuilder().setAppendPath(validPath),
                        WriterRole.forNamedFeed(feedName)));
    }

    /** Returns the index after the highest one in use among the {@link NumberedNames} of {@code path}. It needs no particular permission. */
    public CompletableFuture<Integer> findNextNameIndex(String path, String suffix) {
        return client.getMetadata()
                .callLeader(MetadataRequest.newBuilder()
                        .setFindNextNameIndex(
                                FindNextNameIndex.newBuilder().setPath(path).setSuffix(suffix)))
                .thenApply(MetadataResponse::getNextNameIndex);
    }

    /** Fences the writer of one file, and does not wait for the recovery. */
    public CompletableFuture<?> revokeLease(String path) {
        return client.getMetadata().applyEdit(EditRequest.newBuilder().setRecoverPath(path));
    }

    /** Forgets the ended feeds and the recorders' alerts at or below {@code path}, and returns the number of feeds. */
    public CompletableFuture<Integer> dismissFeeds(String path) {
        return applyEdit(FeedEdit.newBuilder().setName(path).setDismiss(true)).thenApply(FeedResult::getDismissedCount);
    }

    /** See {@link IngestClient}, which also divides a long list. */
    public CompletableFuture<?> changeFeeds(ChangeFeeds change) {
        return client.getMetadata().applyEdit(EditRequest.newBuilder().setChangeFeeds(change));
    }

    public CompletableFuture<FeedPage> listFeedPage(String path, String startAfterDirectory) {
        return client.getMetadata()
                .callLeader(MetadataRequest.newBuilder()
                        .setListFeeds(ListFeeds.newBuilder().setPath(path).setStartAfterDirectory(startAfterDirectory)))
                .thenApply(MetadataResponse::getFeedPage);
    }

    public CompletableFuture<IngestHeartbeatResponse> sendHeartbeat(IngestHeartbeat heartbeat) {
        return client.getMetadata()
                .callLeader(MetadataRequest.newBuilder().setIngestHeartbeat(heartbeat))
                .thenApply(MetadataResponse::getIngestHeartbeat);
    }

    CompletableFuture<FeedResult> sendReport(String name, FeedReport.Builder report) {
        return applyEdit(FeedEdit.newBuilder().setName(name).setReport(report));
    }

    private static FeedReport.Builder createReport(FeedOwner owner) {
        return FeedReport.newBuilder().setRecorderId(owner.getRecorderId());
    }

    private CompletableFuture<FeedResult> applyEdit(FeedEdit.Builder edit) {
        return client.getMetadata()
                .applyEdit(EditRequest.newBuilder().setFeed(edit))
                .thenApply(outcome -> outcome.result().getFeed());
    }
}
