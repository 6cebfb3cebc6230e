package io.leasefs.metadata.recovery;

import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays the response to an edit that has deleted or replaced an open file, until one member of each open chunk
 * is fenced. A flush needs no leader, so it would otherwise be acknowledged after the delete has returned.
 *
 * <p>The edit is committed, so the delay is bounded and never an error. Such edits in one log entry wait together.
 */
public final class DelayedDeletes {
    private static final long MAX_DELAY_NANOS = 10_000_000_000L;

    private final LeaderScope scope;
    private final Namespace namespace;
    private final List<EntryFences> waitingEntries = new ArrayList<>();
    private EntryFences lastEntry = new EntryFences(-1, 0);

    public DelayedDeletes(LeaderScope scope) {
        this.scope = scope;
        namespace = scope.state().getNamespace();
    }

    /** Returns whether {@code request} can delete or replace a file. A close does so if it publishes its own. */
    public static boolean mayDeleteFile(EditRequest request) {
        return request.hasDelete()
                || request.hasClose()
                || request.getRename().getOverwrite()
                || request.getCreate().getOverwrite();
    }

    /** Follows a committed change. {@code after} is null if the file is deleted permanently. */
    public void onFileChanged(FileInode before, @Nullable FileInode after) {
        if (before.isOpen() && (after == null || (after.isRecovering() && !namespace.isLive(after)))) {
            getCurrentEntry().deletedFiles.add(before);
        }
    }

    /** Passes on the response to {@code request}, which has succeeded in the last applied entry. */
    public void answerEdit(EditRequest request, MetadataResponse response, Consumer<MetadataResponse> callback) {
        EntryFences entry = getCurrentEntry();
        if (request.getDelete().getPermanent()
                && request.getDelete().getRecursive()
                && namespace.hasUnreclaimedInodes()
                && !entry.hasDetachedFiles) {
            addDetachedFiles(entry);
        }
        entry.deletedFiles.forEach(file -> fenceChunks(file, entry.unfencedChunkIds));
        entry.deletedFiles.clear();
        if (entry.unfencedChunkIds.isEmpty()) {
            callback.accept(response);
            return;
        }
        if (entry.answers.isEmpty()) {
            waitingEntries.add(entry);
        }
        entry.answers.add(new Answer(response, callback));
    }

    /** Any answer suffices: a commit needs all three members, and one without the replica acknowledges nothing either. */
    public void onFenceResults(FenceResults results) {
        for (EntryFences entry : waitingEntries) {
            results.getResultsList()
                    .forEach(result ->
                            entry.unfencedChunkIds.remove(new ChunkId(result.getFileId(), result.getChunkIndex())));
        }
        sendDueAnswers();
    }

    public void sendDueAnswers() {
        for (EntryFences entry : List.copyOf(waitingEntries)) {
            if (entry.unfencedChunkIds.isEmpty() || scope.getNanos() >= entry.deadlineNanos) {
                waitingEntries.remove(entry);
                entry.answers.forEach(answer -> answer.callback().accept(answer.response()));
            }
        }
    }

    /** Sends the callers to the next leader, where their retries get the recorded result. */
    public void close() {
        List<EntryFences> entries = List.copyOf(waitingEntries);
        waitingEntries.clear();
        entries.forEach(
                entry -> entry.answers.forEach(answer -> answer.callback().accept(Responses.NOT_LEADER)));
    }

    private EntryFences getCurrentEntry() {
        if (lastEntry.logIndex != scope.state().getAppliedIndex()) {
            lastEntry = new EntryFences(scope.state().getAppliedIndex(), scope.getNanos() + MAX_DELAY_NANOS);
        }
        return lastEntry;
    }

    /** The files of a large tree are removed by later entries. */
    private void addDetachedFiles(EntryFences entry) {
        entry.hasDetachedFiles = true;
        for (long fileId : scope.state().getOpenFiles().listAllFileIds()) {
            if (namespace.getInode(fileId) instanceof FileInode file && file.isOpen() && !namespace.isLive(file)) {
                entry.deletedFiles.add(file);
            }
        }
    }

    /** A fence at the writer's own epoch ends the stream and writes nothing, and one at a recovery's repeats its own. Silent members are not awaited. */
    private void fenceChunks(FileInode file, Set<ChunkId> unfencedChunkIds) {
        for (AddChunk chunk : file.getOpenChunks()) {
            var chunkId = new ChunkId(file.id(), chunk.getChunkIndex());
            for (long storageId : chunk.getMemberStorageIdsList()) {
                ReportStream stream = scope.directory().findResponsiveStream(storageId);
                if (stream != null && scope.commands().addFence(stream, chunkId, chunk.getPipelineId(), file.epoch())) {
                    unfencedChunkIds.add(chunkId);
                }
            }
        }
    }

    private record Answer(MetadataResponse response, Consumer<MetadataResponse> callback) {}

    private static final class EntryFences {
        final long logIndex;
        final long deadlineNanos;
        /** The files whose fences are not sent yet. */
        final List<FileInode> deletedFiles = new ArrayList<>();

        final Set<ChunkId> unfencedChunkIds = new HashSet<>();
        final List<Answer> answers = new ArrayList<>();
        boolean hasDetachedFiles;

        EntryFences(long logIndex, long deadlineNanos) {
            this.logIndex = logIndex;
            this.deadlineNanos = deadlineNanos;
        }
    }
}
