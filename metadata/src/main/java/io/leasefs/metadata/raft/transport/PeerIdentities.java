package io.leasefs.metadata.raft.transport;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.leasefs.metadata.wire.MemberMessage;

/**
 * Checks who has answered a request, so that no server is counted as two members. A host name can resolve to an IP address
 * that has moved to another member, and all members have the same certificate name. Any thread may call it.
 */
public final class PeerIdentities {
    private final BiMap<String, Long> bootIdsByAddress = HashBiMap.create();

    /** A release before 0.3.0 does not name itself, so its process counts only for the first address that reached it. */
    synchronized void checkResponder(String address, MemberMessage response) throws WrongMemberException {
        String responder = response.getMemberAddress().isEmpty()
                ? bootIdsByAddress.inverse().getOrDefault(response.getBootId(), address)
                : response.getMemberAddress();
        if (!responder.equals(address)) {
            throw new WrongMemberException(address, responder);
        }
        bootIdsByAddress.forcePut(address, response.getBootId());
    }
}
