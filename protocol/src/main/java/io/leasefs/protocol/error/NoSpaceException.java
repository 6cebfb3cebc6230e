package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The cluster has no space for a new chunk or edit. */
public final class NoSpaceException extends LeaseFsException {
    NoSpaceException(Failure failure) {
        super(failure);
    }
}
