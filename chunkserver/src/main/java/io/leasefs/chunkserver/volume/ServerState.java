package io.leasefs.chunkserver.volume;

import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;

/** What every disk of a server stores about the server. The term and the position only rise. */
public record ServerState(String clusterId, long storageId, LeaderTerm acceptedTerm, LogPosition seenPosition) {

    /** Returns a state with the greater of the two terms and the greater of the two positions. */
    public ServerState advanceTo(LeaderTerm term, LogPosition position) {
        return new ServerState(
                clusterId,
                storageId,
                LogOrders.TERM_ORDER.compare(term, acceptedTerm) > 0 ? term : acceptedTerm,
                LogOrders.POSITION_ORDER.compare(position, seenPosition) > 0 ? position : seenPosition);
    }
}
