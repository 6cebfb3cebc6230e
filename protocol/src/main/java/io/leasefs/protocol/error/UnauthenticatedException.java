package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The token is missing, unknown or revoked. The equivalent of HTTP status 401. */
public final class UnauthenticatedException extends LeaseFsException {
    UnauthenticatedException(Failure failure) {
        super(failure);
    }
}
