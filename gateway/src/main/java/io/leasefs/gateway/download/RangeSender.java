package io.leasefs.gateway.download;

import com.google.common.base.Ascii;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import java.io.IOException;
import java.util.List;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpStatus;

/** Answers a GET or HEAD request for content of a known length, with its preconditions and its range. */
public final class RangeSender {
    interface RangeSource {
        /** Returns a source that starts at {@code startOffset}, and will be read up to {@code endOffset}. */
        HttpExchange.BodySource openRange(long startOffset, long endOffset) throws IOException;
    }

    private RangeSender() {}

    /** Sends the bytes that {@code input} knows to be visible. */
    public static void sendFile(HttpExchange exchange, String contentType, LeaseFsInputStream input)
            throws IOException {
        long length = input.getLength();
        sendContent(exchange, contentType, length, getValidators(input, length), openFile(input));
    }

    static RangeSource openFile(LeaseFsInputStream input) {
        return (startOffset, endOffset) -> {
            input.seek(startOffset);
            input.setExpectedEndOffset(endOffset);
            return input::read;
        };
    }

    static Validators getValidators(LeaseFsInputStream input, long length) {
        return Validators.forFile(input.getFileId(), length, input.isFileOpen(), input.getModificationTimeMillis());
    }

    static void sendContent(
            HttpExchange exchange, String contentType, long length, Validators validators, RangeSource source)
            throws IOException {
        if (new RequestConditions(exchange).trySendNotModified(validators)) {
            return;
        }
        exchange.setHeader("Accept-Ranges", "bytes");
        String rangeHeader = getSingleRange(exchange, validators);
        if (rangeHeader.isEmpty()) {
            exchange.sendStream(HttpStatus.OK_200, contentType, length, source.openRange(0, length));
            return;
        }
        ByteRange range = parseRange(exchange, rangeHeader, length, length);
        exchange.setHeader("Content-Range", range.toHeaderValue(length));
        exchange.sendStream(
                HttpStatus.PARTIAL_CONTENT_206,
                contentType,
                range.getLength(),
                source.openRange(range.first(), range.last() + 1));
    }

    /** Returns the empty string if the whole content is to be sent, which HTTP allows for several ranges. */
    static String getSingleRange(HttpExchange exchange, Validators validators) {
        String header = Ascii.toLowerCase(exchange.getHeaderList("Range"));
        boolean isSingleRange = header.startsWith("bytes=") && !header.contains(",");
        return isSingleRange && new RequestConditions(exchange).permitsRange(validators) ? header : "";
    }

    /** Returns a range that starts at or below {@code visibleLength}, and ends below {@code maxLength}. */
    static ByteRange parseRange(HttpExchange exchange, String rangeHeader, long visibleLength, long maxLength)
            throws HttpStatusException {
        return ByteRange.parse(List.of(rangeHeader), maxLength).stream()
                .filter(range -> range.first() <= visibleLength)
                .findFirst()
                .orElseThrow(() -> createRangeError(exchange, visibleLength));
    }

    static HttpStatusException createRangeError(HttpExchange exchange, long length) {
        exchange.setHeader("Content-Range", ByteRange.toNonSatisfiableHeaderValue(length));
        return new HttpStatusException(
                HttpStatus.RANGE_NOT_SATISFIABLE_416, "the range is invalid, or outside the visible length " + length);
    }
}
