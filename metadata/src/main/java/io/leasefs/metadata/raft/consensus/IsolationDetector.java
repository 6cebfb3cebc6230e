package io.leasefs.metadata.raft.consensus;

import io.leasefs.metadata.wire.Contacts;
import io.leasefs.protocol.Protocols;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader that one follower would serve better, although their link is intact. Time is counted in checks, so a
 * pause of the process is no evidence. Confined to one thread.
 */
final class IsolationDetector {
    static final int MIN_CHECK_COUNT = 10;

    private @Nullable Contacts lastOwnContacts;
    private @Nullable Contacts lastPeerContacts;
    private int serverDeficitCount;

    /** The checks since the leader's last client request at which the follower had redirected another. */
    private int redirectCount;

    /**
     * Returns why the follower should lead.
     *
     * @param own null if the leader's event loop has stalled
     */
    Optional<String> checkContacts(@Nullable Contacts own, Contacts peer) {
        if (own == null) {
            return Optional.of("event loop has stalled");
        }
        serverDeficitCount = hasFarMoreServers(peer, own) ? serverDeficitCount + 1 : 0;
        if (lastOwnContacts == null || own.getClientRequestCount() != lastOwnContacts.getClientRequestCount()) {
            redirectCount = 0;
        } else if (lastPeerContacts != null
                && peer.getClientRequestCount() > lastPeerContacts.getClientRequestCount()) {
            redirectCount++;
        }
        lastOwnContacts = own;
        lastPeerContacts = peer;
        if (serverDeficitCount >= MIN_CHECK_COUNT) {
            return Optional.of("leader reaches %d chunk servers, and a follower reaches %d"
                    .formatted(own.getChunkServerCount(), peer.getChunkServerCount()));
        }
        // The successor must not be one that would hand the leadership back.
        if (redirectCount >= MIN_CHECK_COUNT && !hasFarMoreServers(own, peer)) {
            return Optional.of("clients reach a follower, but not the leader");
        }
        return Optional.empty();
    }

    private static boolean hasFarMoreServers(Contacts first, Contacts second) {
        int count = first.getChunkServerCount();
        return count >= Protocols.REPLICA_COUNT
                && (second.getChunkServerCount() < Protocols.REPLICA_COUNT || count > 2 * second.getChunkServerCount());
    }
}
