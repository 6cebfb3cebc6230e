package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The operation may or may not have taken effect. */
public final class OutcomeUnknownException extends LeaseFsException {
    OutcomeUnknownException(Failure failure) {
        super(failure);
    }
}
