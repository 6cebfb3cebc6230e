package io.leasefs.metadata.raft.transport;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.Message;
import io.leasefs.metadata.wire.MemberMessage;
import java.security.SecureRandom;
import java.util.Queue;

/**
 * Marks a member's messages with what {@link QuorumFilter} needs: the member's boot id, and a restart token that
 * changes whenever the member starts or hears from a newly started one. Any thread may call it.
 */
public final class RestartTracker {
    // An evicted boot id that is still in use only causes one more change of the token.
    private static final int MAX_BOOT_ID_COUNT = 32;

    private final long bootId = new SecureRandom().nextLong();
    private final Queue<Long> peerBootIds = EvictingQueue.create(MAX_BOOT_ID_COUNT);
    private long restartToken = bootId;

    /** Must precede the handling of {@code request}, so that every later response carries the new token. */
    public synchronized void recordRequest(MemberMessage request) {
        if (!peerBootIds.contains(request.getBootId())) {
            peerBootIds.add(request.getBootId());
            restartToken++;
        }
    }

    /** Encodes a request for the member at {@code memberAddress}, or a response of that member. */
    public MemberMessage encodeMessage(Message body, String memberAddress) {
        return MemberMessages.encodeMessage(body).toBuilder()
                .setMemberAddress(memberAddress)
                .setBootId(bootId)
                .setRestartToken(getRestartToken())
                .build();
    }

    private synchronized long getRestartToken() {
        return restartToken;
    }
}
