package io.leasefs.gateway;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpStatus;

/** Sends a file, a range of it, or its bytes as they are flushed. */
final class DownloadHandler {
    private static final long PEER_CHECK_INTERVAL_SECONDS = 2;

    /** No type that a browser executes is listed, so an uploaded file cannot use a reader's credentials. */
    private static final ImmutableMap<String, String> CONTENT_TYPES = ImmutableMap.of(
            "ts", "video/mp2t",
            "mp4", "video/mp4",
            "m4s", "video/mp4",
            "m4a", "audio/mp4",
            "mkv", "video/x-matroska",
            "webm", "video/webm",
            "m3u8", "application/vnd.apple.mpegurl",
            "jpg", "image/jpeg",
            "txt", "text/plain; charset=utf-8",
            "log", "text/plain; charset=utf-8");

    private final ScheduledExecutorService timer;

    DownloadHandler(ScheduledExecutorService timer) {
        this.timer = timer;
    }

    void sendFile(HttpExchange exchange, String path, LeaseFsInputStream input, ReadOptions options)
            throws IOException {
        String extension = Ascii.toLowerCase(path.substring(path.lastIndexOf('.') + 1));
        String contentType = requireNonNullElse(CONTENT_TYPES.get(extension), "application/octet-stream");
        if (options.shouldFollow()) {
            followFile(exchange, contentType, input, options.followOffset());
        } else {
            sendRange(exchange, contentType, input);
        }
    }

    /** A request for several ranges gets the whole file, as HTTP allows. */
    private void sendRange(HttpExchange exchange, String contentType, LeaseFsInputStream input) throws IOException {
        long length = input.getLength();
        // File ids are never reused, and visible bytes never change.
        String entityTag = "\"%x-%x\"".formatted(input.getFileId(), length);
        exchange.setHeader("ETag", entityTag);
        exchange.setHeader("Accept-Ranges", "bytes");
        String rangeHeader = Ascii.toLowerCase(exchange.getHeader("Range"));
        String expectedTag = exchange.getHeader("If-Range");
        if (rangeHeader.startsWith("bytes=")
                && !rangeHeader.contains(",")
                && (expectedTag.isEmpty() || expectedTag.equals(entityTag))) {
            ByteRange range = ByteRange.parse(List.of(rangeHeader), length).stream()
                    .findFirst()
                    .orElseThrow(() -> createRangeError(exchange, length));
            input.seek(range.first());
            input.setExpectedEndOffset(range.last() + 1);
            exchange.setHeader("Content-Range", range.toHeaderValue(length));
            exchange.sendStream(HttpStatus.PARTIAL_CONTENT_206, contentType, range.getLength(), input::read);
        } else {
            input.setExpectedEndOffset(length);
            exchange.sendStream(HttpStatus.OK_200, contentType, length, input::read);
        }
    }

    private void followFile(HttpExchange exchange, String contentType, LeaseFsInputStream input, long offset)
            throws IOException {
        if (offset > input.getLength()) {
            throw createRangeError(exchange, input.getLength());
        }
        input.seek(offset);
        input.setFollowing(true);
        Future<?> peerCheck = timer.scheduleWithFixedDelay(
                () -> {
                    if (exchange.hasPeerClosed()) {
                        input.close();
                    }
                },
                PEER_CHECK_INTERVAL_SECONDS,
                PEER_CHECK_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
        try {
            exchange.sendLiveStream(contentType, input::read);
        } finally {
            peerCheck.cancel(false);
        }
    }

    private static HttpStatusException createRangeError(HttpExchange exchange, long length) {
        exchange.setHeader("Content-Range", ByteRange.toNonSatisfiableHeaderValue(length));
        return new HttpStatusException(
                HttpStatus.RANGE_NOT_SATISFIABLE_416, "the range is invalid, or outside the visible length " + length);
    }
}
