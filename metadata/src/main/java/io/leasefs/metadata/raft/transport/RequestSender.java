package io.leasefs.metadata.raft.transport;

import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;

/** Sends a member's requests to other members. Any thread may call it. */
public interface RequestSender {
    CompletableFuture<Message> sendRequest(String address, Message request, long timeoutMillis);
}
