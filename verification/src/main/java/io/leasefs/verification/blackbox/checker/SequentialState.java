package io.leasefs.verification.blackbox.checker;

import io.leasefs.verification.blackbox.history.Operation;
import org.jspecify.annotations.Nullable;

/** An immutable state of one scope's sequential specification. Equal states must accept the same operations. */
interface SequentialState {
    /** Returns the state after {@code operation}, or null if its response is impossible in this state. */
    @Nullable
    SequentialState applyOperation(Operation operation);
}
