package io.leasefs.testkit;

import com.google.protobuf.Message;
import java.util.List;

/** Models a peer that violates its protocol. */
public interface MessageRewriter {
    /** A message and its payload. */
    @SuppressWarnings("ArrayRecordComponent")
    record Delivery(Message message, byte[] payload) {}

    /** Returns what the receiver gets instead of {@code original}: messages of the same class, in order. */
    List<Delivery> rewriteMessage(Delivery original);
}
