package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The path exists. */
public final class AlreadyExistsException extends LeaseFsException {
    AlreadyExistsException(Failure failure) {
        super(failure);
    }
}
