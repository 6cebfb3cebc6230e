package io.leasefs.metadata.log;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataResponse;

/** Responses without a value. */
public final class Responses {
    public static final MetadataResponse SUCCESS = MetadataResponse.getDefaultInstance();
    public static final MetadataResponse NOT_LEADER =
            wrapFailure(LeaseFsException.createFailure(ErrorCode.NOT_LEADER, "this metadata server is not the leader"));
    public static final MetadataResponse OVERLOADED = wrapFailure(
            LeaseFsException.createFailure(ErrorCode.UNAVAILABLE, "the metadata leader's request queue is full"));

    public static final MetadataResponse LOG_DISK_FULL = wrapFailure(LeaseFsException.createFailure(
            ErrorCode.NO_SPACE, "no space is left on the metadata servers' disks; see `leasefs admin status`"));

    private Responses() {}

    public static MetadataResponse wrapFailure(Failure failure) {
        return MetadataResponse.newBuilder().setFailure(failure).build();
    }
}
