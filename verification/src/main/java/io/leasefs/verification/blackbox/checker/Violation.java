package io.leasefs.verification.blackbox.checker;

import io.leasefs.verification.blackbox.history.Operation;
import java.util.List;

/** A reason to fail a run, with the operations that show it. */
public record Violation(Kind kind, String scope, String message, List<Operation> evidence) {
    /** The property that does not hold. */
    public enum Kind {
        NAMESPACE_NOT_LINEARIZABLE,
        OBJECT_NOT_LINEARIZABLE,
        WRONG_EVENTS,
        SEARCH_LIMIT_EXCEEDED,
        FILE_ID_REUSED,
        FILE_LOST,
        ACKNOWLEDGED_BYTES_LOST,
        CORRUPT_BYTES,
        PREFIX_MISMATCH,
        LENGTH_NOT_LINEARIZABLE,
        LENGTH_NOT_FLUSH_POINT,
        MULTIPLE_WRITERS,
        ENDED_LEASE_REPORTED_OPEN,
        WRONG_END_MARK,
        WRONG_ACCESS_DECISION,
        UNREADABLE_DURING_OUTAGE,
        NOT_RECOVERED,
        UNCHECKED_EXCEPTION,
        TOO_FEW_SUCCESSES
    }
}
