package io.leasefs.metadata.log;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Responses without a value, and the conversion of exceptions to responses. */
public final class Responses {
    public static final MetadataResponse SUCCESS = MetadataResponse.getDefaultInstance();
    public static final MetadataResponse NOT_LEADER =
            wrapFailure(LeaseFsException.createFailure(ErrorCode.NOT_LEADER, "this metadata server is not the leader"));
    public static final MetadataResponse OVERLOADED = wrapFailure(
            LeaseFsException.createFailure(ErrorCode.UNAVAILABLE, "the metadata leader's request queue is full"));

    public static final MetadataResponse LOG_DISK_FULL = wrapFailure(LeaseFsException.createFailure(
            ErrorCode.NO_SPACE, "no space is left on the metadata servers' disks; see `leasefs admin status`"));

    private static final Logger LOG = LoggerFactory.getLogger(Responses.class);

    /** A step of a request that changes no replicated state. */
    public interface Computation {
        MetadataResponse computeResponse() throws LeaseFsException;
    }

    private Responses() {}

    /**
     * Returns the result of {@code computation}, or a failure for any exception. An exception that reached the loop
     * would stop this server, and the client would repeat the request at the next leader.
     */
    public static MetadataResponse computeResponse(Computation computation) {
        try {
            return computation.computeResponse();
        } catch (LeaseFsException | RuntimeException error) {
            return wrapFailure(convertToFailure(error));
        }
    }

    /** Returns the failure of the request that caused {@code error}, and logs an unexpected exception. */
    public static Failure convertToFailure(Exception error) {
        if (error instanceof LeaseFsException refusal) {
            return refusal.getFailure();
        }
        LOG.error("A request failed with an unexpected exception", error);
        return LeaseFsException.createFailure(
                ErrorCode.IO_ERROR,
                "the metadata server could not process the request: %s; see its log",
                error.getClass().getSimpleName());
    }

    public static MetadataResponse wrapFailure(Failure failure) {
        return MetadataResponse.newBuilder().setFailure(failure).build();
    }
}
