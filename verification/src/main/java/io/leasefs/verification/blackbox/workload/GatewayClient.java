package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Bytes;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Entry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.SubmissionPublisher;
import org.jspecify.annotations.Nullable;

/** Sends the load's requests to an HTTP gateway. */
public final class GatewayClient {
    static final List<OperationType> NAMESPACE_TYPES = List.of(OperationType.DELETE, OperationType.LIST);
    static final List<OperationType> READ_TYPES = List.of(OperationType.STAT_LENGTH, OperationType.READ);

    private static final int FIRST_RANGE_BYTES = 10_000;

    private final HttpClient http;
    private final URI url;
    private final Token token;

    private GatewayClient(HttpClient http, URI url, Token token) {
        this.http = http;
        this.url = url;
        this.token = token;
    }

    /** With a null {@code authorityFile}, HTTPS trusts the JDK's authorities. */
    public static GatewayClient createClient(URI url, @Nullable File authorityFile, Token token) throws IOException {
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authorityFile)
                .build();
        return new GatewayClient(
                HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .sslContext(tls.context())
                        .build(),
                url,
                token);
    }

    GatewayClient withToken(Token otherToken) {
        return new GatewayClient(http, url, otherToken);
    }

    Response sendRequest(Request request) throws IOException {
        String path = request.scope() + request.path();
        return switch (request.type()) {
            case DELETE, TRASH -> {
                fetchResponse(createRequest(path).DELETE());
                yield Response.OK;
            }
            case LIST -> listEntries(request);
            case STAT_LENGTH ->
                Response.ofLength(
                        fetchResponse(createRequest(path).HEAD())
                                .headers()
                                .firstValueAsLong("Content-Length")
                                .orElseThrow(),
                        false);
            case READ ->
                RecordCodec.decodeFile(
                        path,
                        path.hashCode() % 2 == 0
                                ? readRanges(path)
                                : fetchResponse(createRequest(path)).body());
            case FOLLOW_TO_END ->
                RecordCodec.decodeFile(
                        path, fetchResponse(createRequest(path + "?follow")).body());
            default -> throw new IllegalArgumentException("type " + request.type() + " has no HTTP request");
        };
    }

    /** Starts an upload, and returns once its file exists. */
    WriterClient.Output createFile(String path) throws IOException {
        Upload upload = new Upload(path);
        try {
            waitForResult(CompletableFuture.anyOf(upload.bodyRequested, upload.response));
            // HttpClient also requests the body if "100 Continue" is late.
            fetchResponse(createRequest(path).HEAD());
            return upload;
        } catch (IOException e) {
            upload.abortFile();
            throw new IOException("the upload may still create its file, after " + e);
        }
    }

    private Response listEntries(Request request) throws IOException {
        HttpResponse<byte[]> response = fetchResponse(createRequest(request.scope() + request.path()));
        if (!response.headers().firstValue("Content-Type").orElse("").contains("json")) {
            return Response.ofEntries(List.of(new Entry(request.path(), false, Entry.UNREPORTED_ID)));
        }
        return Response.ofEntries(new ObjectMapper()
                .readTree(response.body())
                .required("entries")
                .valueStream()
                .map(entry -> new Entry(
                        entry.required("path")
                                .asText()
                                .substring(request.scope().length()),
                        entry.required("type").asText().equals("directory"),
                        Entry.UNREPORTED_ID))
                .toList());
    }

    /** Reads up to the length that the response to the first range reports. */
    private byte[] readRanges(String path) throws IOException {
        HttpResponse<byte[]> first =
                fetchResponse(createRequest(path).header("Range", "bytes=0-" + (FIRST_RANGE_BYTES - 1)));
        String contentRange = first.headers().firstValue("Content-Range").orElse("/" + first.body().length);
        if (contentRange.endsWith("/*")) {
            // The range is below the proven length, and the end of the file is unknown.
            return fetchResponse(createRequest(path)).body();
        }
        long length = Long.parseLong(contentRange.substring(contentRange.indexOf('/') + 1));
        if (first.statusCode() == 416 && length == 0) {
            return new byte[0];
        }
        String remainingRange = "bytes=%d-%d".formatted(FIRST_RANGE_BYTES, length - 1);
        return length <= FIRST_RANGE_BYTES
                ? first.body()
                : Bytes.concat(
                        first.body(),
                        fetchResponse(createRequest(path).header("Range", remainingRange))
                                .body());
    }

    private HttpRequest.Builder createRequest(String path) {
        return createAuthorizedRequest("/files" + path);
    }

    URI resolveUrl(String reference) {
        return url.resolve(reference);
    }

    HttpRequest.Builder createAuthorizedRequest(String reference) {
        return HttpRequest.newBuilder(resolveUrl(reference)).header("Authorization", "Bearer " + token.revealText());
    }

    /** Returns the response, whatever its status. */
    HttpResponse<byte[]> exchangeRequest(HttpRequest.Builder request) throws IOException {
        return waitForResponse(http.sendAsync(request.build(), BodyHandlers.ofByteArray()));
    }

    private static HttpResponse<byte[]> waitForResponse(CompletableFuture<HttpResponse<byte[]>> future)
            throws IOException {
        try {
            return waitForResult(future.thenApply(result -> result));
        } finally {
            future.cancel(true);
        }
    }

    private HttpResponse<byte[]> fetchResponse(HttpRequest.Builder request) throws IOException {
        return waitForSuccess(http.sendAsync(request.build(), BodyHandlers.ofByteArray()));
    }

    private static HttpResponse<byte[]> waitForSuccess(CompletableFuture<HttpResponse<byte[]>> future)
            throws IOException {
        HttpResponse<byte[]> response = waitForResponse(future);
        if (response.statusCode() == 409 && response.request().method().equals("DELETE")) {
            throw new RejectedException(ErrorCode.DIRECTORY_NOT_EMPTY);
        }
        return switch (response.statusCode()) {
            case 200, 201, 204, 206, 416 -> response;
            case 401 -> throw new RejectedException(ErrorCode.UNAUTHENTICATED);
            case 403 -> throw new RejectedException(ErrorCode.PERMISSION_DENIED);
            case 404 -> throw new RejectedException(ErrorCode.NOT_FOUND);
            default -> throw new IOException("HTTP status " + response.statusCode());
        };
    }

    /** The gateway may flush at the end of any record, and acknowledges only the end of the body. */
    private final class Upload implements WriterClient.Output {
        private final SubmissionPublisher<ByteBuffer> body = new SubmissionPublisher<>();
        private final CompletableFuture<Boolean> bodyRequested = new CompletableFuture<>();
        private final CompletableFuture<HttpResponse<byte[]>> response;

        Upload(String path) {
            Flow.Publisher<ByteBuffer> publisher = subscriber -> {
                body.subscribe(subscriber);
                bodyRequested.complete(true);
            };
            response = http.sendAsync(
                    createRequest(path)
                            .expectContinue(true)
                            .PUT(BodyPublishers.fromPublisher(publisher))
                            .build(),
                    BodyHandlers.ofByteArray());
        }

        @Override
        public long getPosition() {
            return 0;
        }

        @Override
        public void writeBytes(byte[] bytes) throws IOException {
            if (response.isDone() || body.offer(ByteBuffer.wrap(bytes), null) < 0) {
                throw new IOException("the upload has ended or stalled");
            }
        }

        @Override
        public CompletableFuture<?> flushBytes() throws IOException {
            throw new IOException("a gateway acknowledges no flush");
        }

        @Override
        public CompletableFuture<?> closeFile() throws IOException {
            body.close();
            return CompletableFuture.completedFuture(waitForSuccess(response));
        }

        @Override
        public void abortFile() {
            response.cancel(true);
        }
    }
}
