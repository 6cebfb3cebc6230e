package io.leasefs.gateway.s3;

import com.google.common.base.Strings;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.http.HttpStatusException;
import java.io.IOException;
import org.eclipse.jetty.http.HttpStatus;

/** Ends a request with one of S3's error codes. */
final class S3Exception extends IOException {
    private final int status;
    private final String code;

    S3Exception(int status, String code, String message) {
        super(message);
        this.status = status;
        this.code = code;
    }

    static S3Exception createNotImplemented(String feature) {
        return new S3Exception(HttpStatus.NOT_IMPLEMENTED_501, "NotImplemented", feature + " is not implemented");
    }

    static S3Exception createNoSuchBucket(String bucket) {
        return new S3Exception(HttpStatus.NOT_FOUND_404, "NoSuchBucket", "/" + bucket + " is not a directory");
    }

    static S3Exception createBadRequest(String code, String message) {
        return new S3Exception(HttpStatus.BAD_REQUEST_400, code, message);
    }

    static S3Exception createInvalidArgument(String message) {
        return new S3Exception(HttpStatus.BAD_REQUEST_400, "InvalidArgument", message);
    }

    static S3Exception fromStatus(HttpStatusException error) {
        int status = error.getStatus() == HttpStatus.UNAUTHORIZED_401 ? HttpStatus.FORBIDDEN_403 : error.getStatus();
        String code = switch (error.getStatus()) {
            case HttpStatus.BAD_REQUEST_400 -> "InvalidArgument";
            case HttpStatus.UNAUTHORIZED_401 -> "SignatureDoesNotMatch";
            case HttpStatus.FORBIDDEN_403 -> "AccessDenied";
            case HttpStatus.NOT_FOUND_404 -> "NoSuchKey";
            case HttpStatus.LENGTH_REQUIRED_411 -> "MissingContentLength";
            case HttpStatus.NOT_IMPLEMENTED_501 -> "NotImplemented";
            case HttpStatus.INSUFFICIENT_STORAGE_507 -> "InsufficientStorage";
            case HttpStatus.PRECONDITION_FAILED_412 -> "PreconditionFailed";
            case HttpStatus.RANGE_NOT_SATISFIABLE_416 -> "InvalidRange";
            case HttpStatus.SERVICE_UNAVAILABLE_503 -> "ServiceUnavailable";
            default -> "InternalError";
        };
        return new S3Exception(status, code, Strings.nullToEmpty(error.getMessage()));
    }

    @CanIgnoreReturnValue
    XmlDocument addElements(XmlDocument xml) {
        return xml.addElement("Code", code).addElement("Message", Strings.nullToEmpty(getMessage()));
    }

    XmlDocument toDocument() {
        return addElements(new XmlDocument("Error", false));
    }

    HttpStatusException toResponse() {
        String message = Strings.nullToEmpty(getMessage());
        XmlDocument xml = toDocument();
        return new HttpStatusException(status, message, XmlDocument.CONTENT_TYPE, xml.finishDocument());
    }
}
