package io.leasefs.gateway;

import com.google.common.base.Ascii;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records request bodies in new files. While the client's buffer is full, the socket is not read. */
final class UploadHandler {
    private static final Logger LOG = LoggerFactory.getLogger(UploadHandler.class);

    private final ScheduledExecutorService timer;
    private final long flushIntervalNanos;

    UploadHandler(ScheduledExecutorService timer, Duration flushInterval) {
        this.timer = timer;
        this.flushIntervalNanos = flushInterval.toNanos();
    }

    void recordBody(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        validateRequest(exchange);
        LeaseFsOutputStream output = client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true));
        try {
            copyBody(exchange, new RecordingWriter(output, flush -> watchFlush(exchange, flush)));
        } catch (IOException | RuntimeException error) {
            output.abort();
            LOG.info(
                    "The upload of {} was interrupted at flushed length {}: {}",
                    path,
                    output.getFlushedLength(),
                    error.getMessage());
            throw error;
        }
        exchange.sendJson(HttpStatus.CREATED_201, json -> {
            json.writeStartObject();
            json.writeStringField("path", path);
            json.writeNumberField("length", output.getFlushedLength());
            json.writeEndObject();
        });
    }

    /** Refuses a body that is not the file's content from its start. */
    private static void validateRequest(HttpExchange exchange) throws HttpStatusException {
        exchange.requireNoParameters();
        if (exchange.getPath().endsWith("/")) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "the path of an upload must not end with /");
        }
        if (!exchange.getHeader("Content-Range").isEmpty()) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "an upload must not have a Content-Range header");
        }
        if (Ascii.toLowerCase(exchange.getHeader("Content-Type")).startsWith("multipart/form-data")) {
            throw new HttpStatusException(
                    HttpStatus.UNSUPPORTED_MEDIA_TYPE_415,
                    "an upload must not be multipart/form-data; send the file as the request body, as 'curl -T' does");
        }
        // A browser adds its saved Basic credentials to a POST from any site's page. For a PUT it asks first.
        if (exchange.getMethod().equals("POST") && !exchange.getHeader("Origin").isEmpty()) {
            throw new HttpStatusException(HttpStatus.FORBIDDEN_403, "a POST must not have an Origin header; use PUT");
        }
        // Jetty takes a body without framing as empty, and leaves other transfer codings undecoded.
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

    private void copyBody(HttpExchange exchange, RecordingWriter writer) throws IOException {
        // Uploads that start together must not flush together.
        long firstDelayNanos = ThreadLocalRandom.current().nextLong(flushIntervalNanos / 4, flushIntervalNanos);
        Future<?> flushTask = timer.scheduleAtFixedRate(
                writer::startFlush, firstDelayNanos, flushIntervalNanos, TimeUnit.NANOSECONDS);
        try {
            exchange.readBody(writer::write);
        } catch (IOException error) {
            writer.closeAtBoundary();
            throw error;
        } finally {
            flushTask.cancel(false);
        }
        writer.closeAtEnd();
    }

    /** The handler's thread may be waiting for the uploader, and would notice a failed flush only at its next write. */
    private void watchFlush(HttpExchange exchange, CompletableFuture<Long> flush) {
        flush.whenComplete((_, error) -> {
            if (error != null) {
                exchange.resetConnection();
            }
        });
    }
}
