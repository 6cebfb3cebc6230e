package io.leasefs.chunkserver.store;

import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import java.io.IOException;

/** Translates the exceptions of a store for the wire. */
public final class StoreFailures {
    private StoreFailures() {}

    public static Failure createFailure(IOException error) {
        if (error instanceof LeaseFsException typedError) {
            return typedError.getFailure();
        }
        ErrorCode code = switch (error) {
            case DiskFullException _ -> ErrorCode.NO_SPACE;
            // A reader fails once every replica fails its checksum, but waits for a disk that may return.
            case DamagedReplicaException damage when damage.getCause() == null -> ErrorCode.CHECKSUM_MISMATCH;
            default -> ErrorCode.IO_ERROR;
        };
        return LeaseFsException.createFailure(code, "%s", error.getMessage());
    }
}
