package io.leasefs.chunkserver.volume;

import java.io.IOException;

/** Every data directory of a server is missing, not formatted or failing. That may end when a disk is mounted. */
public final class NoUsableDiskException extends IOException {
    private static final long serialVersionUID = 1;

    NoUsableDiskException(String message) {
        super(message);
    }
}
