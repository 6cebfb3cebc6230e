package io.leasefs.metadata.raft;

import com.google.protobuf.Message;

/** A decoded response, with the values of its sender's {@link RestartTracker}. */
record PeerResponse(Message body, long bootId, long restartToken) {}
