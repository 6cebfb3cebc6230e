package io.leasefs.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.leasefs.protocol.security.Token;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.http.MetaData;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.HttpStream;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Blocker;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.UrlEncoded;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/** One request and its response. Calls block, and belong to the handler's thread unless they say otherwise. */
public final class HttpExchange {
    static final int BUFFER_BYTES = 64 << 10;

    private static final ObjectMapper JSON = new ObjectMapper();

    /** How much of a failed request's body is discarded, for clients that read the status only after sending it. */
    private record DrainLimit(Duration timeout, long byteCount) {
        static final DrainLimit DECLARED_LENGTH = new DrainLimit(Duration.ofSeconds(2), 64 << 20);

        /** ffmpeg never reads the status of a chunked upload. Only a TCP reset makes it report the failure. */
        static final DrainLimit CHUNKED = new DrainLimit(Duration.ofMillis(200), 64 << 10);
    }

    public interface BodyConsumer {
        /** {@code bytes} is valid only during the call. */
        void consumeBytes(ByteBuffer bytes) throws IOException;

        /** Is called when all bytes that have arrived are consumed, before the wait for more. */
        default void handleEmptyInput() throws IOException {}
    }

    public interface BodySource {
        /** Reads at least one byte into {@code target}, or returns -1 at the end. */
        int readBytes(ByteBuffer target) throws IOException;
    }

    public interface JsonWriter {
        void writeValue(JsonGenerator json) throws IOException;
    }

    public interface BodyWriter {
        void writeBody(OutputStream output) throws IOException;
    }

    public interface TextWriter {
        void writeText(Writer text) throws IOException;
    }

    private final Request request;
    private final Response response;
    private final EndPoint endPoint;
    private final HttpStatistics statistics;
    private final ArrivalOrder.Arrival arrival;
    private final ServerClocks clocks;
    private final MemoryReservation memory;
    private final String peerAddress;
    private boolean isBodyRequested;
    private boolean isBodyComplete;
    private boolean hasRangeOnHead;

    HttpExchange(
            Request request,
            Response response,
            HttpStatistics statistics,
            ArrivalOrder.Arrival arrival,
            ServerClocks clocks,
            MemoryReservation memory) {
        this.memory = memory;
        this.clocks = clocks;
        this.arrival = arrival;
        this.statistics = statistics;
        this.request = request;
        this.response = response;
        this.endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        this.peerAddress = Request.getRemoteAddr(request);
        // The idle timeout then fails only a pending read or write, and not a handler that waits for the cluster.
        request.addIdleTimeoutListener(_ -> false);
        setHeader("X-Content-Type-Options", "nosniff");
    }

    public String getMethod() {
        return request.getMethod();
    }

    public ArrivalOrder.Arrival getArrival() {
        return arrival;
    }

    public ServerClocks getClocks() {
        return clocks;
    }

    /** Reserves heap until the request ends, or refuses the request with status 503. Call it before the allocation, on any thread. */
    public void reserveMemory(long byteCount) throws HttpStatusException {
        memory.addBytes(byteCount);
    }

    public boolean isHeadRequest() {
        return getMethod().equals("HEAD");
    }

    /** Refuses any other method with status 405. */
    public void requireMethod(String... allowedMethods) throws HttpStatusException {
        if (!List.of(allowedMethods).contains(getMethod())) {
            String methodList = String.join(", ", allowedMethods);
            setHeader("Allow", methodList);
            throw new HttpStatusException(HttpStatus.METHOD_NOT_ALLOWED_405, "the method must be one of " + methodList);
        }
    }

    /** Returns the percent-decoded path, which is not normalized. */
    public String getPath() throws HttpStatusException {
        return RequestParsers.decodePath(
                Strings.nullToEmpty(request.getHttpURI().getPath()));
    }

    public boolean hasParameter(String name) throws HttpStatusException {
        return getAllParameters().containsKey(name);
    }

    /** Returns the query parameters. Of several values of one name it keeps the last. */
    public Map<String, String> getAllParameters() throws HttpStatusException {
        var parameters = new HashMap<String, String>();
        try {
            UrlEncoded.decodeTo(Strings.nullToEmpty(request.getHttpURI().getQuery()), parameters::put, UTF_8);
        } catch (IllegalArgumentException _) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "the query is not percent-encoded UTF-8");
        }
        return parameters;
    }

    /** Returns the query parameters, and refuses any that is not in {@code knownNames} with status 400. */
    public Map<String, String> getParameters(String... knownNames) throws HttpStatusException {
        Map<String, String> parameters = getAllParameters();
        for (String name : parameters.keySet()) {
            if (!List.of(knownNames).contains(name)) {
                throw new HttpStatusException(
                        HttpStatus.BAD_REQUEST_400,
                        "query parameter \"%s\" is unknown for %s".formatted(name, getMethod()));
            }
        }
        return parameters;
    }

    public void requireNoParameters() throws HttpStatusException {
        getParameters();
    }

    /** Returns the value of a request header, or the empty string. */
    public String getHeader(String name) {
        return Strings.nullToEmpty(request.getHeaders().get(name));
    }

    /** Returns the values of a list-valued request header, which may have several lines, separated by commas. */
    public String getHeaderList(String name) {
        return String.join(",", request.getHeaders().getValuesList(name));
    }

    /** Returns the names of the request's headers, in lower case. */
    public Set<String> getHeaderNames() {
        return request.getHeaders().stream()
                .map(HttpField::getLowerCaseName)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the {@code Range} header, or the empty string. RFC 9110 defines it only for GET. */
    public String getRangeHeader() {
        return isHeadRequest() && !hasRangeOnHead ? "" : getHeaderList("Range");
    }

    /** Makes {@link #getRangeHeader} apply to HEAD too, as in S3. */
    public void enableRangeOnHead() {
        hasRangeOnHead = true;
    }

    /** Returns the declared length of the request body, or -1. */
    public long getContentLength() {
        return request.getLength();
    }

    /** Returns the method, the encoded path and the peer for a log line, without tokens or control characters. */
    public String describeRequest() {
        return sanitizeLogText(getMethod() + " " + request.getHttpURI().getPath()) + " from " + peerAddress;
    }

    /** Removes tokens and control characters from text that may quote a request. */
    public static String sanitizeLogText(@Nullable String text) {
        return Token.redactTokens(CharMatcher.javaIsoControl().replaceFrom(String.valueOf(text), '?'));
    }

    /** Returns the unverified bearer token or Basic password, and refuses a request without one with status 401. */
    public Token getToken() throws HttpStatusException {
        Token token = Token.fromText(RequestParsers.parseToken(getHeader("Authorization")));
        if (token.equals(Token.NONE)) {
            throw new HttpStatusException(HttpStatus.UNAUTHORIZED_401, "the token is malformed");
        }
        return token;
    }

    /** Passes the request body to {@code consumer} as it arrives. Throws unless all of it arrives. */
    public void readBody(BodyConsumer consumer) throws IOException {
        isBodyRequested = true;
        while (!isBodyComplete) {
            Content.Chunk chunk = request.read();
            if (chunk == null) {
                consumer.handleEmptyInput();
                try (Blocker.Runnable arrival = Blocker.runnable()) {
                    request.demand(arrival);
                    arrival.block();
                }
            } else if (Content.Chunk.isFailure(chunk)) {
                throw new IOException(
                        "the request body is incomplete: "
                                + requireNonNullElse(chunk.getFailure().getMessage(), "the connection was closed"),
                        chunk.getFailure());
            } else {
                isBodyComplete = chunk.isLast();
                statistics.receivedBytes.add(chunk.remaining());
                try {
                    consumer.consumeBytes(chunk.getByteBuffer());
                } finally {
                    chunk.release();
                }
            }
        }
    }

    public void setHeader(String name, String value) {
        response.getHeaders().put(name, value);
    }

    /** Has no effect once the headers have been sent. */
    public void removeHeader(String name) {
        if (!response.isCommitted()) {
            response.getHeaders().remove(name);
        }
    }

    void setHeaderIfAbsent(String name, String value) {
        if (!response.getHeaders().contains(name)) {
            setHeader(name, value);
        }
    }

    /** Removes the headers that describe the response's content, and returns false if they have been sent. */
    public boolean tryResetContent() {
        if (response.isCommitted()) {
            return false;
        }
        response.getHeaders()
                .remove(EnumSet.of(
                        HttpHeader.ETAG,
                        HttpHeader.LAST_MODIFIED,
                        HttpHeader.ACCEPT_RANGES,
                        HttpHeader.CONTENT_RANGE,
                        HttpHeader.CONTENT_LENGTH));
        return true;
    }

    public void sendEmptyResponse(int status) throws IOException {
        response.setStatus(status);
        finishResponse();
    }

    void sendNotModified() throws IOException {
        response.setStatus(HttpStatus.NOT_MODIFIED_304);
        // Otherwise Jetty would add "Content-Length: 0", which must be the length of the unsent content.
        Content.Sink.write(response, false, BufferUtil.EMPTY_BUFFER);
        finishResponse();
    }

    public void sendBody(int status, String contentType, byte[] body) throws IOException {
        prepareResponse(status, contentType);
        response.getHeaders().put(HttpHeader.CONTENT_LENGTH, body.length);
        Content.Sink.write(response, true, ByteBuffer.wrap(body));
    }

    /** Streams one JSON value. If {@code writer} throws, the response is never completed. */
    public void sendJson(int status, JsonWriter writer) throws IOException {
        prepareResponse(status, "application/json");
        JsonGenerator json = JSON.createGenerator(Response.asBufferedOutputStream(request, response));
        writer.writeValue(json);
        json.writeRaw('\n');
        json.close();
    }

    /** Streams an HTML page. If {@code writer} throws, the response is never completed. */
    public void sendPage(TextWriter writer) throws IOException {
        prepareResponse(HttpStatus.OK_200, "text/html; charset=utf-8");
        var text = new OutputStreamWriter(Response.asBufferedOutputStream(request, response), UTF_8);
        writer.writeText(text);
        text.close();
    }

    /** Streams a body of unknown length with status 200. If {@code writer} throws, the response is never completed. */
    public void sendOutput(String contentType, BodyWriter writer) throws IOException {
        boolean isChunked = startUnsizedBody(HttpStatus.OK_200, contentType);
        if (!isHeadRequest()) {
            writer.writeBody(new OutputStream() {
                @Override
                public void write(int value) throws IOException {
                    write(new byte[] {(byte) value});
                }

                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    statistics.sentBytes.add(length);
                    Content.Sink.write(response, false, ByteBuffer.wrap(bytes, offset, length));
                }
            });
        }
        finishUnsizedBody(isChunked);
    }

    /** Sends the next {@code length} bytes of {@code source}. */
    public void sendStream(int status, String contentType, long length, BodySource source) throws IOException {
        prepareResponse(status, contentType);
        response.getHeaders().put(HttpHeader.CONTENT_LENGTH, length);
        copyBody(source, length);
        finishResponse();
    }

    /** Sends the status at once, then {@code source} as it becomes available, and closes the connection. */
    public void sendLiveStream(int status, String contentType, long maxBytes, BodySource source) throws IOException {
        setHeader("Connection", "close");
        boolean isChunked = startUnsizedBody(status, contentType);
        copyBody(source, maxBytes);
        finishUnsizedBody(isChunked);
    }

    /** Sends the headers, and returns whether the body is chunked. */
    private boolean startUnsizedBody(int status, String contentType) throws IOException {
        prepareResponse(status, contentType);
        // Where the close delimits the body, a failure would look like its end, so even the process's death must reset.
        boolean isChunked = request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1;
        if (isChunked) {
            setHeader("Transfer-Encoding", "chunked");
        } else {
            getSocket(endPoint).getChannel().setOption(StandardSocketOptions.SO_LINGER, 0);
        }
        Content.Sink.write(response, false, BufferUtil.EMPTY_BUFFER);
        return isChunked;
    }

    private void finishUnsizedBody(boolean isChunked) throws IOException {
        if (!isChunked) {
            getSocket(endPoint).getChannel().setOption(StandardSocketOptions.SO_LINGER, -1);
        }
        finishResponse();
    }

    /**
     * Returns whether the peer has closed the connection, which nothing else detects while a live stream has no data.
     * It discards input, so it is only for a response that closes the connection. Any thread may call it.
     */
    public boolean hasPeerClosed() {
        try {
            return endPoint.fill(BufferUtil.allocate(1)) < 0;
        } catch (IOException _) {
            return true;
        }
    }

    /** Closes the connection with a TCP reset, which fails a blocked read or write. Any thread may call it. */
    public void resetConnection() {
        resetConnection(endPoint);
    }

    public boolean isFromFfmpeg() {
        return getHeader("User-Agent").startsWith("Lavf/");
    }

    /**
     * Discards the response if the request is from ffmpeg with {@code -http_persistent}, which pipelines its uploads,
     * parses no response, and closes without reading. Any byte that is unread then makes the kernel of its machine reset
     * the connection, and discard the segments that it has not yet sent. A proxy needs its responses.
     */
    public void omitResponseToPipeliningUploader() {
        HttpFields headers = request.getHeaders();
        if (isFromFfmpeg()
                && getHeader("Connection").equals("keep-alive")
                && headers.contains(HttpHeader.TRANSFER_ENCODING)
                && !headers.contains(EnumSet.of(HttpHeader.VIA, HttpHeader.FORWARDED, HttpHeader.X_FORWARDED_FOR))) {
            request.addHttpStreamWrapper(stream -> new HttpStream.Wrapper(stream) {
                @Override
                public void send(
                        MetaData.Request requestHead,
                        MetaData.Response responseHead,
                        boolean isLast,
                        ByteBuffer content,
                        Callback callback) {
                    callback.succeeded();
                }
            });
        }
    }

    static SocketChannelEndPoint getSocket(EndPoint endPoint) {
        return (SocketChannelEndPoint) (endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint);
    }

    static void resetConnection(EndPoint endPoint) {
        try (SocketChannelEndPoint socket = getSocket(endPoint)) {
            socket.getChannel().setOption(StandardSocketOptions.SO_LINGER, 0);
        } catch (IOException _) {
            // The socket is already closed.
        }
    }

    /**
     * Responds with {@code error}. Throws if the peer may never read the response; the caller must then reset the
     * connection.
     */
    void sendError(HttpStatusException error) throws IOException {
        if (response.isCommitted()) {
            throw error;
        }
        boolean isChunked = request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
        boolean hasUnreadBody = !isBodyComplete && (isChunked || request.getLength() > 0);
        boolean isUnauthorized = error.getStatus() == HttpStatus.UNAUTHORIZED_401;
        if (isUnauthorized) {
            setHeader("WWW-Authenticate", "Basic realm=\"LeaseFS\"");
        }
        if (isUnauthorized || hasUnreadBody || error.getStatus() == HttpStatus.SERVICE_UNAVAILABLE_503) {
            setHeader("Connection", "close");
        }
        sendBody(error.getStatus(), error.getContentType(), error.getBody().getBytes(UTF_8));
        if (hasUnreadBody && (isBodyRequested || !request.getHeaders().contains(HttpHeader.EXPECT))) {
            drainBody(isChunked ? DrainLimit.CHUNKED : DrainLimit.DECLARED_LENGTH);
        }
    }

    private void drainBody(DrainLimit limit) throws IOException {
        long maxBodyBytes = Request.getContentBytesRead(request) + limit.byteCount();
        Scheduler.Task reset = clocks.pauses().scheduleTimeout(this::resetConnection, limit.timeout());
        try {
            readBody(_ -> {
                if (Request.getContentBytesRead(request) > maxBodyBytes) {
                    throw new IOException("the body of a failed request exceeds " + maxBodyBytes + " bytes");
                }
            });
        } finally {
            reset.cancel();
        }
    }

    private void prepareResponse(int status, String contentType) {
        response.setStatus(status);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
    }

    private void copyBody(BodySource source, long maxBytes) throws IOException {
        RetainableByteBuffer pooledBuffer =
                request.getComponents().getByteBufferPool().acquire(BUFFER_BYTES, true);
        ByteBuffer buffer = pooledBuffer.getByteBuffer();
        long remainingBytes = isHeadRequest() ? 0 : maxBytes;
        try {
            while (remainingBytes > 0
                    && source.readBytes(buffer.clear().limit((int) Math.min(BUFFER_BYTES, remainingBytes))) >= 0) {
                remainingBytes -= buffer.position();
                statistics.sentBytes.add(buffer.position());
                Content.Sink.write(response, false, buffer.flip());
            }
        } finally {
            pooledBuffer.release();
        }
    }

    private void finishResponse() throws IOException {
        Content.Sink.write(response, true, BufferUtil.EMPTY_BUFFER);
    }
}
