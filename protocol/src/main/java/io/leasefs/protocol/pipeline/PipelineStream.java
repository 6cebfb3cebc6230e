package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.PipelineResponse;

/** One stream on a pooled pipeline connection. Confined to the pool's loop. */
public abstract class PipelineStream {
    final PipelineConnection connection;
    final long streamId;
    final long peerStorageId;

    PipelineStream(PipelineConnection connection, long peerStorageId) {
        this.connection = connection;
        this.streamId = connection.allocateStreamId();
        this.peerStorageId = peerStorageId;
    }

    /** Ends the stream. Its listener gets no further calls. Idempotent, and harmless after a failure. */
    public final void close() {
        connection.closeStream(this);
        releaseResources();
    }

    void releaseResources() {}

    abstract void handleResponse(PipelineResponse response);

    abstract void handleFailure(Failure failure);
}
