package io.leasefs.metadata.raft.storage;

import java.io.IOException;

/** Stored bytes were read, and failed verification. A failed file operation is no such evidence. */
final class DamagedStateException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedStateException(String message) {
        super(message);
    }

    DamagedStateException(String message, Exception cause) {
        super(message, cause);
    }
}
