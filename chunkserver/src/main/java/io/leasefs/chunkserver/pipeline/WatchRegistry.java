package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ReplicaView;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Pushes the views of continuous replicas to the readers that follow them. */
final class WatchRegistry {
    private final ReplicaTable table;
    private final GrantVerifier grants;
    private final Map<ChunkId, Set<Watch>> watchesByChunk = new HashMap<>();

    WatchRegistry(ReplicaTable table, GrantVerifier grants) {
        this.grants = grants;
        this.table = table;
    }

    /** Returns a stream for a reader that is being sent {@code firstView}, which is continuous. */
    SessionStream addWatch(PipelineSession session, long streamId, QueryReplica query, ReplicaView firstView) {
        var watch = new Watch(session, streamId, query, firstView);
        watchesByChunk
                .computeIfAbsent(watch.chunkId, _ -> new LinkedHashSet<>())
                .add(watch);
        return watch;
    }

    /** Sends a view to each watch of the chunk for which it has changed. */
    void notifyWatches(ChunkId chunkId) {
        Set<Watch> watches = watchesByChunk.get(chunkId);
        if (watches != null) {
            List.copyOf(watches).forEach(Watch::sendViewIfChanged);
        }
    }

    private final class Watch implements SessionStream {
        private final PipelineSession session;
        private final long streamId;
        private final ChunkId chunkId;
        private final QueryReplica query;
        private ReplicaView sentView;

        Watch(PipelineSession session, long streamId, QueryReplica query, ReplicaView sentView) {
            this.session = session;
            this.streamId = streamId;
            this.chunkId = new ChunkId(query.getFileId(), query.getChunkIndex());
            this.query = query;
            this.sentView = sentView;
        }

        @Override
        public void close() {
            session.removeStream(streamId);
            Set<Watch> watches = watchesByChunk.get(chunkId);
            if (watches != null && watches.remove(this) && watches.isEmpty()) {
                watchesByChunk.remove(chunkId);
            }
        }

        void sendViewIfChanged() {
            ReplicaView view = table.describeView(chunkId, query.getPipelineId());
            boolean hasSameLaterChunks = view.getLaterChunksList().equals(sentView.getLaterChunksList());
            if (view.getState() == sentView.getState()
                    && hasSameLaterChunks
                    && view.getIsReceiving() == sentView.getIsReceiving()
                    && view.getCommitted().getFlushPoint()
                            == sentView.getCommitted().getFlushPoint()) {
                return;
            }
            Failure expiry = grants.findExpiry(query.getGrant(), query.getFileId());
            if (expiry != null) {
                session.sendResponse(streamId, PipelineResponse.newBuilder().setFailure(expiry));
                close();
                return;
            }
            sentView = view;
            session.sendResponse(
                    streamId,
                    PipelineResponse.newBuilder()
                            .setReplicaView(
                                    hasSameLaterChunks
                                            ? view.toBuilder()
                                                    .clearLaterChunks()
                                                    .build()
                                            : view));
            if (view.getState() != ReplicaView.State.CONTINUOUS) {
                close();
            }
        }
    }
}
