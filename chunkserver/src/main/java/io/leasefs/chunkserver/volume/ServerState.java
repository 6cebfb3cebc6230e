package io.leasefs.chunkserver.volume;

import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;

/** What every disk of a server stores about the server. The term, the position and the cluster version only rise. */
public record ServerState(
        String clusterId, long storageId, LeaderTerm acceptedTerm, LogPosition seenPosition, int clusterVersion) {
    ServerState advanceTo(ServerState other) {
        return advanceTo(other.acceptedTerm, other.seenPosition, other.clusterVersion);
    }

    /** Returns a state with the greater term, position and cluster version. */
    public ServerState advanceTo(LeaderTerm term, LogPosition position, int version) {
        return new ServerState(
                clusterId,
                storageId,
                LogOrders.TERM_ORDER.compare(term, acceptedTerm) > 0 ? term : acceptedTerm,
                LogOrders.POSITION_ORDER.compare(position, seenPosition) > 0 ? position : seenPosition,
                Math.max(version, clusterVersion));
    }
}
