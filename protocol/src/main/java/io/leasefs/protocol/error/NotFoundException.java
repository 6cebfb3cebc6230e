package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The path, or one of its ancestors, does not exist. */
public final class NotFoundException extends LeaseFsException {
    NotFoundException(Failure failure) {
        super(failure);
    }
}
