package io.leasefs.metadata.raft.transport;

import com.google.protobuf.Message;

/** A decoded response, with the values of its sender's {@link RestartTracker}. */
public record PeerResponse(Message body, long bootId, long restartToken) {}
