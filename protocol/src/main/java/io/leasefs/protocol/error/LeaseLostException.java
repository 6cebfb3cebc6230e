package io.leasefs.protocol.error;

import io.leasefs.protocol.wire.Failure;

/** The writer's lease was revoked. Bytes after its last acknowledged flush may or may not be in the file. */
public final class LeaseLostException extends LeaseFsException {
    LeaseLostException(Failure failure) {
        super(failure);
    }
}
