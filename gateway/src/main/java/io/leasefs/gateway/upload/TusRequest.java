package io.leasefs.gateway.upload;

import com.google.common.base.Strings;
import com.google.common.net.UrlEscapers;
import com.google.common.primitives.Longs;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.UploadId;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/** The headers and the URL of a request of the tus protocol. */
record TusRequest(HttpExchange exchange, String path) {
    static final String UPLOAD_LENGTH = "Upload-Length";
    static final String UPLOAD_OFFSET = "Upload-Offset";
    static final String UPLOAD_DEFER_LENGTH = "Upload-Defer-Length";
    static final String UPLOAD_METADATA = "Upload-Metadata";

    private static final String ID = "id";
    private static final String LIVE = "live";
    private static final String METADATA = "metadata";
    private static final Pattern METADATA_SYNTAX = Pattern.compile("[ -~]{0,1024}");

    /** Clients whose HTTP library lacks PATCH send a POST that names it. */
    String getMethod() {
        String override = exchange.getHeader("X-HTTP-Method-Override");
        return override.isEmpty() ? exchange.getMethod() : override;
    }

    /** Returns the length that a creation declares, or nothing for a live recording. */
    OptionalLong getCreationLength() throws HttpStatusException {
        exchange.getParameters(UploadFeed.PARAMETER);
        UploadRequests.checkNamesFile(exchange);
        checkMetadata(exchange.getHeader(UPLOAD_METADATA));
        if (exchange.getContentLength() > 0
                || !exchange.getHeader("Transfer-Encoding").isEmpty()) {
            throw createError("the creation of an upload must not have a body; send the bytes with PATCH");
        }
        if (!exchange.getHeader("Upload-Concat").isEmpty()) {
            throw createError("Upload-Concat is not supported; send the file as one upload, without parallelUploads");
        }
        OptionalLong length = findNumber(UPLOAD_LENGTH);
        if (!exchange.getHeader(UPLOAD_DEFER_LENGTH).equals(length.isPresent() ? "" : "1")) {
            throw createError("the creation of an upload needs either Upload-Length or \"Upload-Defer-Length: 1\"");
        }
        return length;
    }

    /** The URL carries the client's metadata, which the protocol requires HEAD to return and a file does not store. */
    String formatLocation(TusSessions.Key key) {
        String location = "%s%s?%s=%d%s"
                .formatted(
                        TusHandler.PATH_PREFIX,
                        UrlPaths.encodePath(path),
                        ID,
                        key.id().getFileId(),
                        key.isLive() ? "&" + LIVE : "");
        return location
                + formatParameter(METADATA, exchange.getHeader(UPLOAD_METADATA))
                + formatParameter(UploadFeed.PARAMETER, Strings.nullToEmpty(key.feedName()));
    }

    private static String formatParameter(String name, String value) {
        return value.isEmpty()
                ? ""
                : "&" + name + "=" + UrlEscapers.urlFormParameterEscaper().escape(value);
    }

    TusSessions.Key getKey(Token token) throws HttpStatusException {
        Long fileId = Longs.tryParse(getParameters().getOrDefault(ID, ""));
        if (fileId == null) {
            throw new HttpStatusException(
                    HttpStatus.NOT_FOUND_404, "the URL is not the Location of an upload: it has no numeric id");
        }
        return createKey(token, fileId, getParameters().containsKey(LIVE));
    }

    TusSessions.Key createKey(Token token, long fileId, boolean isLive) throws HttpStatusException {
        return new TusSessions.Key(
                token,
                UploadId.newBuilder().setPath(path).setFileId(fileId).build(),
                isLive,
                UploadFeed.findName(exchange));
    }

    String getMetadata() throws HttpStatusException {
        return checkMetadata(getParameters().getOrDefault(METADATA, ""));
    }

    long getPatchOffset() throws HttpStatusException {
        if (!exchange.getHeader("Content-Type").equals("application/offset+octet-stream")) {
            throw new HttpStatusException(
                    HttpStatus.UNSUPPORTED_MEDIA_TYPE_415, "the Content-Type must be application/offset+octet-stream");
        }
        UploadRequests.checkFraming(exchange);
        return findNumber(UPLOAD_OFFSET).orElseThrow(() -> createError("the Upload-Offset header is missing"));
    }

    OptionalLong findNumber(String headerName) throws HttpStatusException {
        String text = exchange.getHeaderList(headerName);
        if (text.isEmpty()) {
            return OptionalLong.empty();
        }
        Long number = Longs.tryParse(text);
        if (number == null || number < 0) {
            throw createError(headerName + " must be a nonnegative integer");
        }
        return OptionalLong.of(number);
    }

    static HttpStatusException createError(String message) {
        return new HttpStatusException(HttpStatus.BAD_REQUEST_400, message);
    }

    private Map<String, String> getParameters() throws HttpStatusException {
        return exchange.getParameters(ID, LIVE, METADATA, UploadFeed.PARAMETER);
    }

    private static String checkMetadata(String metadata) throws HttpStatusException {
        if (!METADATA_SYNTAX.matcher(metadata).matches()) {
            throw createError("Upload-Metadata must be at most 1024 printable ASCII characters");
        }
        return metadata;
    }
}
