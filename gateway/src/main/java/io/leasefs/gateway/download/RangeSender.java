package io.leasefs.gateway.download;

import com.google.common.base.Ascii;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpStatus;

/** Answers a GET or HEAD request for content of a known length, with its preconditions and its range. */
public final class RangeSender {
    private static final Pattern BOUNDED_RANGE =
            Pattern.compile("bytes=([0-9]{1,18})-([0-9]{1,18})", Pattern.CASE_INSENSITIVE);
    private static final List<String> CONDITION_HEADERS =
            List.of("If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since", "If-Range");

    interface RangeSource {
        /** Returns a source that starts at {@code startOffset}, and will be read up to {@code endOffset}. */
        HttpExchange.BodySource openRange(long startOffset, long endOffset) throws IOException;
    }

    private RangeSender() {}

    /** Sends the visible bytes. A range within the proven length does not wait for an unknown end. */
    public static void sendFile(HttpExchange exchange, RequestedPath target, LeaseFsInputStream input)
            throws IOException {
        sendFile(exchange, target, input, ContentTypes.getContentType(target.path()));
    }

    public static void sendFile(
            HttpExchange exchange, RequestedPath target, LeaseFsInputStream input, String contentType)
            throws IOException {
        if (input.isLengthLowerBound() && trySendProvenRange(exchange, contentType, input)) {
            return;
        }
        long length = input.resolveLength();
        if (input.isLengthLowerBound()) {
            exchange.setHeader("LeaseFS-Length-Is-Lower-Bound", "true");
        }
        sendContent(exchange, contentType, length, target.getValidators(input, length), openFile(input));
    }

    /**
     * Sends a range of the earlier prefix that {@code If-Match} names, with that prefix's tag and length. Returns false for any
     * other request. S3 clients download in ranges with that header, and could otherwise never finish a growing file.
     */
    public static boolean trySendEarlierPrefix(
            HttpExchange exchange, RequestedPath target, LeaseFsInputStream input, String contentType)
            throws IOException {
        List<String> entityTags = new RequestConditions(exchange).listRequiredEntityTags();
        FileVersion version = entityTags.size() == 1 ? FileVersion.parseEntityTag(entityTags.getFirst()) : null;
        if (version == null || exchange.isHeadRequest()) {
            return false;
        }
        Validators validators = Validators.forFile(version, target.getModificationDate(input));
        String rangeHeader = getSingleRange(exchange, validators);
        if (rangeHeader.isEmpty()
                || ByteRange.parse(List.of(rangeHeader), version.length()).isEmpty()) {
            return false;
        }
        if (version.length() > input.getKnownLength()) {
            input.resolveLength();
        }
        if (!target.hasPrefix(input, version, version.length())) {
            return false;
        }
        sendContent(exchange, contentType, version.length(), validators, openFile(input));
        return true;
    }

    /**
     * Sends a range that lies within the proven length, and returns false for any other request. A conditional request
     * must wait for the exact length, because the entity tag depends on it.
     */
    private static boolean trySendProvenRange(HttpExchange exchange, String contentType, LeaseFsInputStream input)
            throws IOException {
        Matcher range = BOUNDED_RANGE.matcher(exchange.getRangeHeader());
        if (!range.matches()
                || CONDITION_HEADERS.stream()
                        .anyMatch(name -> !exchange.getHeader(name).isEmpty())) {
            return false;
        }
        long startOffset = Long.parseLong(range.group(1));
        long endOffset = Long.parseLong(range.group(2)) + 1;
        if (startOffset >= endOffset || endOffset > input.getKnownLength()) {
            return false;
        }
        exchange.setHeader("Accept-Ranges", "bytes");
        exchange.setHeader("Content-Range", "bytes %d-%d/*".formatted(startOffset, endOffset - 1));
        exchange.sendStream(
                HttpStatus.PARTIAL_CONTENT_206,
                contentType,
                endOffset - startOffset,
                openFile(input).openRange(startOffset, endOffset));
        return true;
    }

    static RangeSource openFile(LeaseFsInputStream input) {
        return (startOffset, endOffset) -> {
            input.seek(startOffset);
            input.setExpectedEndOffset(endOffset);
            return input::read;
        };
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
        String header = Ascii.toLowerCase(exchange.getRangeHeader());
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
