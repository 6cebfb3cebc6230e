package io.leasefs.metadata.access;

import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.function.Consumer;

/** Serves the requests that an {@link AccessFilter} has authorized. */
public interface AuthorizedRequestHandler {
    /** Answers a request that arrived on {@code connection} exactly once, inline or later. */
    void handleRequest(Connection<?> connection, MetadataRequest request, Consumer<MetadataResponse> callback);
}
