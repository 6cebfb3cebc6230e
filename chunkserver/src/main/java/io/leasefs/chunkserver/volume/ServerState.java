package io.leasefs.chunkserver.volume;

import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import java.util.Comparator;

/** What every disk of a server stores about the server. The term and the position only rise. */
public record ServerState(String clusterId, long storageId, LeaderTerm acceptedTerm, LogPosition seenPosition) {
    public static final Comparator<LeaderTerm> TERM_ORDER =
            Comparator.comparingInt(LeaderTerm::getGeneration).thenComparingLong(LeaderTerm::getTerm);
    public static final Comparator<LogPosition> POSITION_ORDER =
            Comparator.comparingInt(LogPosition::getGeneration).thenComparingLong(LogPosition::getIndex);

    /** Returns a state with the greater of the two terms and the greater of the two positions. */
    public ServerState advanceTo(LeaderTerm term, LogPosition position) {
        return new ServerState(
                clusterId,
                storageId,
                TERM_ORDER.compare(term, acceptedTerm) > 0 ? term : acceptedTerm,
                POSITION_ORDER.compare(position, seenPosition) > 0 ? position : seenPosition);
    }
}
