package io.leasefs.protocol.error;

import com.google.errorprone.annotations.FormatMethod;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A failure with an {@link ErrorCode}. The codes that callers commonly handle have subclasses. */
public class LeaseFsException extends IOException {
    private final Failure failure;

    LeaseFsException(Failure failure) {
        super(failure.getMessage());
        this.failure = failure;
    }

    /** Returns an exception of the subclass for {@code code}. */
    @FormatMethod
    public static LeaseFsException create(ErrorCode code, String format, @Nullable Object... arguments) {
        return fromFailure(createFailure(code, format, arguments));
    }

    @FormatMethod
    public static Failure createFailure(ErrorCode code, String format, @Nullable Object... arguments) {
        return Failure.newBuilder()
                .setCode(code)
                .setMessage(String.format(Locale.ROOT, format, arguments))
                .build();
    }

    /** Returns an exception of the subclass for the code of {@code failure}. */
    public static LeaseFsException fromFailure(Failure failure) {
        return switch (failure.getCode()) {
            case NOT_FOUND -> new NotFoundException(failure);
            case ALREADY_EXISTS -> new AlreadyExistsException(failure);
            case LEASE_HELD -> new LeaseHeldException(failure);
            case LEASE_LOST -> new LeaseLostException(failure);
            case NO_SPACE -> new NoSpaceException(failure);
            case OVERLOADED -> new OverloadedException(failure);
            case OUTCOME_UNKNOWN -> new OutcomeUnknownException(failure);
            case UNAUTHENTICATED -> new UnauthenticatedException(failure);
            case PERMISSION_DENIED -> new PermissionDeniedException(failure);
            default -> new LeaseFsException(failure);
        };
    }

    public ErrorCode getCode() {
        return failure.getCode();
    }

    public Failure getFailure() {
        return failure;
    }
}
