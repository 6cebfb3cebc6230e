package io.leasefs.metadata.report;

import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import java.util.Comparator;

/** The orders of log positions and leader terms. */
public final class LogPositions {
    public static final Comparator<LogPosition> POSITION_ORDER =
            Comparator.comparingInt(LogPosition::getGeneration).thenComparingLong(LogPosition::getIndex);
    public static final Comparator<LeaderTerm> TERM_ORDER =
            Comparator.comparingInt(LeaderTerm::getGeneration).thenComparingLong(LeaderTerm::getTerm);

    private LogPositions() {}

    public static LogPosition getAppliedPosition(MetadataState state) {
        return LogPosition.newBuilder()
                .setGeneration(state.getIdAllocator().getGeneration())
                .setIndex(state.getAppliedIndex())
                .build();
    }
}
