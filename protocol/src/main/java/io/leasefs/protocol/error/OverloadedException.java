package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The feeds that are already running need all that the cluster's disks can write. */
public final class OverloadedException extends LeaseFsException {
    OverloadedException(Failure failure) {
        super(failure);
    }
}
