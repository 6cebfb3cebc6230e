package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReplicaView;

/** Asks one pipeline member for the state of an open replica, once or continuously. */
public final class QueryStream extends PipelineStream {
    /** Receives the events of a query stream, never from inside a call to the stream or its pool. */
    public interface Listener {
        /** Delivers a view. It ends the stream, unless the query watches and the state is {@code CONTINUOUS}. */
        void onView(ReplicaView view);

        /** Ends the stream. */
        void onFailure(Failure failure);
    }

    private final boolean isWatch;
    private final Listener listener;

    QueryStream(PipelineConnection connection, long peerStorageId, boolean isWatch, Listener listener) {
        super(connection, peerStorageId);
        this.isWatch = isWatch;
        this.listener = listener;
    }

    @Override
    void handleResponse(PipelineResponse response) {
        if (!response.hasReplicaView()) {
            connection.rejectResponse(response);
            return;
        }
        ReplicaView view = response.getReplicaView();
        if (!isWatch || view.getState() != ReplicaView.State.CONTINUOUS) {
            connection.removeStream(this);
        }
        if (view.getState() == ReplicaView.State.ABSENT) {
            connection.closeAfterRefusal();
        }
        listener.onView(view);
    }

    @Override
    void handleFailure(Failure failure) {
        listener.onFailure(failure);
    }
}
