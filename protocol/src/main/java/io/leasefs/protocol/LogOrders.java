package io.leasefs.protocol;

import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import java.util.Comparator;

/** The orders of log positions and leader terms. Both compare the generation first. */
public final class LogOrders {
    public static final Comparator<LogPosition> POSITION_ORDER =
            Comparator.comparingInt(LogPosition::getGeneration).thenComparingLong(LogPosition::getIndex);
    public static final Comparator<LeaderTerm> TERM_ORDER =
            Comparator.comparingInt(LeaderTerm::getGeneration).thenComparingLong(LeaderTerm::getTerm);

    private LogOrders() {}
}
