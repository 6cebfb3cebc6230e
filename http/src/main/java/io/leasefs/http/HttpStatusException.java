package io.leasefs.http;

import io.leasefs.protocol.error.LeaseFsException;
import java.io.IOException;
import org.eclipse.jetty.http.HttpStatus;

/** Ends a request with an error status, and with the message as the response's text. */
public final class HttpStatusException extends IOException {
    private final int status;

    private final String contentType;
    private final String body;

    public HttpStatusException(int status, String message) {
        this(status, message, "text/plain; charset=utf-8", message + "\n");
    }

    /** The response has {@code body} instead of the message. */
    public HttpStatusException(int status, String message, String contentType, String body) {
        super(message);
        this.status = status;
        this.contentType = contentType;
        this.body = body;
    }

    public static HttpStatusException fromClusterError(LeaseFsException error) {
        int status = switch (error.getCode()) {
            case INVALID_ARGUMENT -> HttpStatus.BAD_REQUEST_400;
            case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED_401;
            case PERMISSION_DENIED -> HttpStatus.FORBIDDEN_403;
            case NOT_FOUND -> HttpStatus.NOT_FOUND_404;
            case ALREADY_EXISTS, NOT_DIRECTORY, IS_DIRECTORY, DIRECTORY_NOT_EMPTY, LEASE_HELD, LEASE_LOST ->
                HttpStatus.CONFLICT_409;
            case PRECONDITION_FAILED -> HttpStatus.PRECONDITION_FAILED_412;
            case NO_SPACE -> HttpStatus.INSUFFICIENT_STORAGE_507;
            case NOT_ENOUGH_SERVERS, NOT_LEADER, UNAVAILABLE, OVERLOADED, TIMEOUT, SESSION_EXPIRED ->
                HttpStatus.SERVICE_UNAVAILABLE_503;
            case OUTCOME_UNKNOWN -> HttpStatus.GATEWAY_TIMEOUT_504;
            default -> HttpStatus.BAD_GATEWAY_502;
        };
        return new HttpStatusException(status, error.getFailure().getMessage());
    }

    public int getStatus() {
        return status;
    }

    String getContentType() {
        return contentType;
    }

    String getBody() {
        return body;
    }
}
