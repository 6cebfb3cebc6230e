package io.leasefs.chunkserver.store;

import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A replica's stored bytes are missing, unreadable or fail their checksum. */
public final class DamagedReplicaException extends IOException {
    public DamagedReplicaException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** Classifies a failure to open or read stored bytes. It is damage unless a resource limit caused it. */
    public static IOException classifyReadError(String message, Exception error) {
        return error instanceof ResourceLimitException limitError
                ? limitError
                : new DamagedReplicaException(message, error);
    }
}
