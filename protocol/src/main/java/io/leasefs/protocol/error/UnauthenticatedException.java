package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The token is missing, unknown or revoked. The equivalent of HTTP status 401. */
public final class UnauthenticatedException extends LeaseFsException {
    /** Part of the protocol, because clients recognize a suspension by it. */
    public static final String SUSPENSION_MESSAGE =
            "after a loss of metadata only the root token is accepted, until `leasefs admin token resume`";

    UnauthenticatedException(Failure failure) {
        super(failure);
    }

    /** Returns whether the token is known, and is accepted again once an administrator has ended a restore. */
    public boolean isTokenSuspended() {
        return getFailure().getMessage().contains(SUSPENSION_MESSAGE);
    }
}
