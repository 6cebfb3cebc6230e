package io.leasefs.metadata.raft.storage;

import java.io.IOException;

/** A start has failed for a reason that is no evidence of damage, such as a foreign file or a full disk. */
final class UnusableDirectoryException extends IOException {
    private static final long serialVersionUID = 1;

    UnusableDirectoryException(String message) {
        super(message);
    }

    UnusableDirectoryException(String message, IOException cause) {
        super(message, cause);
    }
}
