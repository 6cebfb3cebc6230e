package io.leasefs.chunkserver.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A replica's stored bytes are missing, unreadable or fail their checksum. */
public final class DamagedReplicaException extends IOException {
    public DamagedReplicaException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
