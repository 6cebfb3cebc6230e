package io.leasefs.client.read;

import io.leasefs.client.runtime.ReadClass;
import io.leasefs.protocol.pipeline.QueryStream;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.OpenChunk;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ReplicaView;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Watches the head of one open chunk, and the other members too if the head is late or cannot answer. */
final class OpenChunkWatch {
    interface Listener {
        /** Reports a new view. {@code hasStopped} means that a replica ceased to receive packets. */
        void onViewChanged(ReplicaView view, boolean hasStopped);
    }

    private final ReaderGroup group;
    private final Supplier<AccessGrant> grants;
    private final OpenChunk chunk;
    private final QueryReplica query;
    private final Listener listener;
    private final List<ReplicaView> views;
    private final @Nullable QueryStream[] streams;
    private EventLoop.@Nullable Timer hedgeTimer;

    OpenChunkWatch(ReaderGroup group, long fileId, Supplier<AccessGrant> grants, OpenChunk chunk, Listener listener) {
        this.group = group;
        this.grants = grants;
        this.chunk = chunk;
        this.listener = listener;
        this.query = QueryReplica.newBuilder()
                .setFileId(fileId)
                .setChunkIndex(chunk.getChunkIndex())
                .setPipelineId(chunk.getPipelineId())
                .setWatch(true)
                .build();
        this.views = new ArrayList<>(Collections.nCopies(chunk.getMembersCount(), ReplicaView.getDefaultInstance()));
        this.streams = new QueryStream[chunk.getMembersCount()];
    }

    OpenChunk getChunk() {
        return chunk;
    }

    /** Returns the latest view of each member, head first. */
    List<ReplicaView> getViews() {
        return views;
    }

    /** Returns whether the head is connected and will push the flush points that this chunk commits. */
    boolean isReceiving() {
        return streams[0] != null
                && views.get(0).getIsReceiving()
                && views.get(0).hasCommitted();
    }

    String describeChunk() {
        return "chunk %d on %s"
                .formatted(
                        chunk.getChunkIndex(),
                        chunk.getMembersList().stream()
                                .map(ServerEndpoint::getAddress)
                                .toList());
    }

    /** Opens the queries that are needed and not open. */
    void startQueries() {
        queryMember(0);
        if (streams[0] == null) {
            queryOtherMembers();
        } else if (hedgeTimer == null && views.get(0).getState() != ReplicaView.State.CONTINUOUS) {
            hedgeTimer = group.getLoop()
                    .getEventLoop()
                    .schedule(group.getHedgeTimeout(ReadClass.DEMAND).getTimeoutNanos(0), this::queryOtherMembers);
        }
    }

    /**
     * Returns the bytes below {@code visibleLength} that some member holds. Within one epoch the byte at an offset
     * never changes, so a durable extent locates visible bytes even though it makes none visible.
     */
    @Nullable
    Extent findExtent(long visibleLength) {
        Progress longest = Progress.getDefaultInstance();
        for (ReplicaView view : views) {
            if (view.getState() == ReplicaView.State.CONTINUOUS || view.getState() == ReplicaView.State.RESTARTED) {
                Progress progress = view.hasCommitted() ? view.getCommitted() : view.getDurable();
                longest = progress.getEndOffset() > longest.getEndOffset() ? progress : longest;
            }
        }
        long endOffset = Math.min(longest.getEndOffset(), visibleLength);
        return longest.getStartOffset() < endOffset
                ? new Extent(
                        chunk.getChunkIndex(),
                        longest.getStartOffset(),
                        endOffset,
                        chunk.getPipelineId(),
                        chunk.getVersion(),
                        chunk.getMembersList(),
                        List.of())
                : null;
    }

    void close() {
        cancelHedge();
        for (QueryStream stream : streams) {
            if (stream != null) {
                stream.close();
            }
        }
    }

    private void cancelHedge() {
        if (hedgeTimer != null) {
            hedgeTimer.cancel();
            hedgeTimer = null;
        }
    }

    private void queryOtherMembers() {
        cancelHedge();
        for (int memberIndex = 1; memberIndex < streams.length; memberIndex++) {
            queryMember(memberIndex);
        }
    }

    private void queryMember(int memberIndex) {
        ServerEndpoint member = chunk.getMembers(memberIndex);
        if (streams[memberIndex] != null || member.getAddress().isEmpty()) {
            return;
        }
        AccessGrant grant = grants.get();
        streams[memberIndex] = group.getLoop()
                .getPipelinePool()
                .openQueryStream(member, query.toBuilder().setGrant(grant).build(), new QueryStream.Listener() {
                    @Override
                    public void onView(ReplicaView view) {
                        boolean hasStopped = views.set(memberIndex, view).getIsReceiving() && !view.getIsReceiving();
                        if (view.getState() != ReplicaView.State.CONTINUOUS) {
                            handleStreamEnd(memberIndex);
                        } else if (memberIndex == 0) {
                            cancelHedge();
                        }
                        listener.onViewChanged(view, hasStopped);
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        // A watch outlasts its grant, which each later list has renewed.
                        if (failure.getCode() == ErrorCode.GRANT_EXPIRED && !grant.equals(grants.get())) {
                            streams[memberIndex] = null;
                            queryMember(memberIndex);
                        } else {
                            handleStreamEnd(memberIndex);
                        }
                    }
                });
    }

    private void handleStreamEnd(int memberIndex) {
        streams[memberIndex] = null;
        if (memberIndex == 0 && views.get(0).getState() != ReplicaView.State.SEALED) {
            queryOtherMembers();
        }
    }
}
