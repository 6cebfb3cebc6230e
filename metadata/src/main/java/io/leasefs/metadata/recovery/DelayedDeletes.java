package io.leasefs.metadata.recovery;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.UnfencedChunk;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Delays the response to an edit that has deleted or replaced an open file, until one member of each open chunk
 * is fenced. A flush needs no leader, so it would otherwise be acknowledged after the delete has returned.
 *
 * <p>The delay is bounded, because a pending edit holds its session's window of request ids. A response that still names
 * an unfenced chunk is no success for the client.
 */
public final class DelayedDeletes {
    private static final long MAX_DELAY_NANOS = 10_000_000_000L;
    private static final long FENCE_RETRY_NANOS = 500_000_000L;

    /** Such a fence ends the stream and writes nothing, and no recovery takes its result for one of its own. */
    private static final long FENCE_VERSION = 0;

    private final LeaderScope scope;
    private final Set<DelayedEdit> edits = new LinkedHashSet<>();

    public DelayedDeletes(LeaderScope scope) {
        this.scope = scope;
    }

    /** Passes on {@code response} without the {@code unfenced_chunks} that have been fenced. */
    public void answerEdit(MetadataResponse response, Consumer<MetadataResponse> callback) {
        if (scope.commands().isClosed()) {
            callback.accept(Responses.NOT_LEADER);
            return;
        }
        var edit = new DelayedEdit(response, callback, scope.getNanos() + MAX_DELAY_NANOS);
        edits.add(edit);
        advanceEdit(edit);
    }

    /** One answer suffices: a commit needs all three members, and one without the replica acknowledges nothing either. */
    public void onFenceResults(FenceResults results) {
        for (DelayedEdit edit : List.copyOf(edits)) {
            for (FenceResult result : results.getResultsList()) {
                var chunkId = new ChunkId(result.getFileId(), result.getChunkIndex());
                UnfencedChunk chunk = edit.chunks.get(chunkId);
                // The fence of another creation attempt's replica stops no writer.
                if (chunk != null && result.getPipelineId() == chunk.getChunk().getPipelineId()) {
                    edit.chunks.remove(chunkId);
                }
            }
            advanceEdit(edit);
        }
    }

    public void runPeriodicWork() {
        List.copyOf(edits).forEach(this::advanceEdit);
    }

    /** Sends the callers to the next leader, where their retries get the recorded result. */
    public void close() {
        List<DelayedEdit> closedEdits = List.copyOf(edits);
        edits.clear();
        closedEdits.forEach(edit -> edit.callback.accept(Responses.NOT_LEADER));
    }

    private void advanceEdit(DelayedEdit edit) {
        if (scope.getNanos() >= edit.nextFenceNanos) {
            edit.nextFenceNanos = scope.getNanos() + FENCE_RETRY_NANOS;
            edit.chunks.values().removeIf(chunk -> isPipelineDestroyed(chunk.getChunk()));
            edit.chunks.forEach((chunkId, chunk) -> fenceChunk(chunkId, chunk.getChunk()));
        }
        if ((edit.chunks.isEmpty() || scope.getNanos() >= edit.deadlineNanos) && edits.remove(edit)) {
            MetadataResponse.Builder response = edit.response.toBuilder();
            response.getEditResultBuilder()
                    .clearUnfencedChunks()
                    .addAllUnfencedChunks(Iterables.limit(edit.chunks.values(), 1));
            edit.callback.accept(response.build());
        }
    }

    /** A server that is declared dead may only be cut off from the leader, but one without a registration is gone. */
    private boolean isPipelineDestroyed(AddChunk chunk) {
        return chunk.getMemberStorageIdsCount() > 0
                && chunk.getMemberStorageIdsList().stream()
                        .allMatch(storageId -> scope.state().getChunkServers().findServer(storageId) == null);
    }

    private void fenceChunk(ChunkId chunkId, AddChunk chunk) {
        for (long storageId : chunk.getMemberStorageIdsList()) {
            ReportStream stream = scope.directory().findResponsiveStream(storageId);
            if (stream != null) {
                scope.commands().addFence(stream, chunkId, chunk.getPipelineId(), FENCE_VERSION);
            }
        }
    }

    private static final class DelayedEdit {
        final MetadataResponse response;
        final Consumer<MetadataResponse> callback;
        final long deadlineNanos;
        final Map<ChunkId, UnfencedChunk> chunks = new LinkedHashMap<>();
        long nextFenceNanos;

        DelayedEdit(MetadataResponse response, Consumer<MetadataResponse> callback, long deadlineNanos) {
            this.response = response;
            this.callback = callback;
            this.deadlineNanos = deadlineNanos;
            for (UnfencedChunk chunk : response.getEditResult().getUnfencedChunksList()) {
                chunks.put(new ChunkId(chunk.getFileId(), chunk.getChunk().getChunkIndex()), chunk);
            }
        }
    }
}
