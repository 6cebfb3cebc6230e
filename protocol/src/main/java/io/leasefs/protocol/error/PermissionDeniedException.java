package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The token is valid, but does not permit the operation on that path. The equivalent of HTTP status 403. */
public final class PermissionDeniedException extends LeaseFsException {
    PermissionDeniedException(Failure failure) {
        super(failure);
    }
}
