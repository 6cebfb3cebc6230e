package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** Another writer has the file open, or the file is in recovery. */
public final class LeaseHeldException extends LeaseFsException {
    LeaseHeldException(Failure failure) {
        super(failure);
    }
}
