package io.leasefs.gateway.upload;

import com.google.common.base.Ascii;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import org.eclipse.jetty.http.HttpStatus;

/** The request validation that plain, resumable and S3 uploads have in common. */
public final class UploadRequests {
    private UploadRequests() {}

    static void checkNamesFile(HttpExchange exchange) throws HttpStatusException {
        if (exchange.getPath().endsWith("/")) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "the path of an upload must not end with /");
        }
    }

    /** Jetty takes a body without framing as empty, and leaves other transfer codings undecoded. */
    public static void checkFraming(HttpExchange exchange) throws HttpStatusException {
        String coding = exchange.getHeader("Transfer-Encoding");
        if (coding.isEmpty() && exchange.getHeader("Content-Length").isEmpty()) {
            throw new HttpStatusException(
                    HttpStatus.LENGTH_REQUIRED_411, "an upload must be chunked or have a Content-Length header");
        }
        if (!coding.isEmpty() && !Ascii.equalsIgnoreCase(coding, "chunked")) {
            throw new HttpStatusException(
                    HttpStatus.NOT_IMPLEMENTED_501, "the only supported Transfer-Encoding is chunked");
        }
    }
}
