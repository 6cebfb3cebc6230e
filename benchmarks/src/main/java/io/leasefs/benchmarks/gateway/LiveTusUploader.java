package io.leasefs.benchmarks.gateway;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A tus client for a live stream. It keeps the whole stream in memory, and sends what is new twice a second. */
record LiveTusUploader(HttpClient http, URI endpoint, String token) {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_CONSECUTIVE_FAILURES = 100;

    void uploadStream(InputStream source) throws IOException, InterruptedException, ExecutionException {
        ByteString.Output received = ByteString.newOutput();
        var reader = new FutureTask<>(() -> source.transferTo(received));
        Thread.ofVirtual().start(reader);
        HttpResponse<?> creation = sendRequest(HttpRequest.newBuilder(endpoint)
                .header("Upload-Defer-Length", "1")
                .POST(BodyPublishers.noBody()));
        URI location =
                endpoint.resolve(creation.headers().firstValue("Location").orElseThrow());
        int offset = 0;
        int failureCount = 0;
        while (true) {
            Thread.sleep(REQUEST_INTERVAL);
            boolean isLast = reader.isDone();
            ByteString bytes = received.toByteString();
            try {
                if (failureCount > 0) {
                    offset = getOffset(
                            sendRequest(HttpRequest.newBuilder(location).HEAD()));
                }
                HttpRequest.Builder patch = HttpRequest.newBuilder(location)
                        .header("Content-Type", "application/offset+octet-stream")
                        .header("Upload-Offset", Integer.toString(offset))
                        .method(
                                "PATCH",
                                BodyPublishers.ofByteArray(
                                        bytes.substring(offset).toByteArray()));
                offset = getOffset(sendRequest(
                        isLast ? patch.header("Upload-Length", reader.get().toString()) : patch));
                failureCount = 0;
                if (isLast) {
                    return;
                }
            } catch (IOException error) {
                if (++failureCount > MAX_CONSECUTIVE_FAILURES) {
                    throw error;
                }
            }
        }
    }

    private HttpResponse<?> sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
        request.header("Tus-Resumable", "1.0.0").header("Authorization", "Bearer " + token);
        HttpResponse<String> response = http.send(request.build(), BodyHandlers.ofString());
        if (response.statusCode() >= 300) {
            throw new IOException("status %d: %s".formatted(response.statusCode(), response.body()));
        }
        return response;
    }

    private static int getOffset(HttpResponse<?> response) {
        return Integer.parseInt(response.headers().firstValue("Upload-Offset").orElseThrow());
    }
}
