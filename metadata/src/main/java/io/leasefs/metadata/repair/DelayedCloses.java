package io.leasefs.metadata.repair;

import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Delays the response to a committed close while a chunk of that writer has only one responsive replica, and has the
 * chunk copied at once. Ordinary repair first waits some seconds for the silent servers, and an application
 * discards its own copy of the data when the close returns.
 *
 * <p>The file is closed and its bytes were durable on three servers, so the delay is bounded and never an error.
 */
final class DelayedCloses {
    private static final long MAX_DELAY_NANOS = 10_000_000_000L;
    private static final int MAX_DELAYED_COUNT = 1024;
    private static final int MAX_REMOVAL_COUNT = 1 << 16;

    /** Bounds the work per close. Only the last chunks of a file are checked. */
    private static final int MAX_CHECKED_CHUNKS = Protocols.MAX_OPEN_CHUNKS;

    private record DelayedClose(
            Map<ChunkId, CopyAttempts> attemptsByChunk,
            long deadlineNanos,
            MetadataResponse response,
            Consumer<MetadataResponse> callback) {}

    private final LeaderScope scope;
    private final CopyPlanner copyPlanner;
    /** The chunks of open files of which a replica was most recently reported as removed. */
    private final SequencedSet<ChunkId> reducedChunkIds = new LinkedHashSet<>();

    private List<DelayedClose> closes = new ArrayList<>();

    DelayedCloses(LeaderScope scope, CopyPlanner copyPlanner) {
        this.scope = scope;
        this.copyPlanner = copyPlanner;
    }

    void answerClose(FileLease lease, MetadataResponse response, Consumer<MetadataResponse> callback) {
        FileInode file = scope.state().getNamespace().findFile(lease.getFileId());
        Map<ChunkId, CopyAttempts> attemptsByChunk = new LinkedHashMap<>();
        int chunkCount = file == null || closes.size() >= MAX_DELAYED_COUNT
                ? 0
                : file.extents().getCount();
        for (int index = Math.max(0, chunkCount - MAX_CHECKED_CHUNKS); file != null && index < chunkCount; index++) {
            if (!file.extents().isEmpty(index) && file.extents().getVersion(index) == lease.getEpoch()) {
                attemptsByChunk.put(new ChunkId(file.id(), index), new CopyAttempts());
            }
        }
        advanceClose(new DelayedClose(attemptsByChunk, scope.getNanos() + MAX_DELAY_NANOS, response, callback));
    }

    void onReplicaRemoved(ChunkId chunkId) {
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        if (file != null
                && file.isOpen()
                && reducedChunkIds.add(chunkId)
                && reducedChunkIds.size() > MAX_REMOVAL_COUNT) {
            reducedChunkIds.removeFirst();
        }
    }

    void advanceCloses() {
        takeCloses().forEach(this::advanceClose);
    }

    /** Sends the writers to the next leader, where their retries get the recorded result. */
    void redirectCloses() {
        takeCloses().forEach(close -> close.callback().accept(Responses.NOT_LEADER));
    }

    private List<DelayedClose> takeCloses() {
        List<DelayedClose> takenCloses = closes;
        closes = new ArrayList<>();
        return takenCloses;
    }

    private void advanceClose(DelayedClose close) {
        close.attemptsByChunk()
                .entrySet()
                .removeIf(entry -> !copyPlanner.copyLastResponsiveReplica(
                        entry.getKey(), reducedChunkIds.contains(entry.getKey()), entry.getValue()));
        if (close.attemptsByChunk().isEmpty() || scope.getNanos() >= close.deadlineNanos()) {
            close.callback().accept(close.response());
        } else {
            closes.add(close);
        }
    }
}
