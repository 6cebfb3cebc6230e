package io.leasefs.gateway.download;

import com.google.common.collect.Iterables;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpStatus;

/** Sends the bytes of a file from an offset on as they are flushed, until it closes. Ranges count from that offset. */
final class FollowSender {
    private static final long PEER_CHECK_INTERVAL_SECONDS = 2;

    /** The end of an unbounded range of a live file is 2^53 - 1, as in RFC 8673. */
    private static final long MAX_LIVE_LENGTH = 1L << 53;

    private static final String LIVE_SUFFIX = "-live";
    private static final int TRANSPORT_STREAM_SYNC_BYTE = 0x47;

    private final ScheduledExecutorService timer;

    FollowSender(ScheduledExecutorService timer) {
        this.timer = timer;
    }

    void followFile(
            HttpExchange exchange, RequestedPath target, String contentType, LeaseFsInputStream input, long offset)
            throws IOException {
        boolean needsLength =
                offset > input.getKnownLength() || !Set.of("", "bytes=0-").contains(exchange.getRangeHeader());
        long fileLength = needsLength ? input.resolveLength() : input.getKnownLength();
        if (offset > fileLength) {
            throw RangeSender.createRangeError(exchange, fileLength);
        }
        Validators validators = selectValidators(exchange, target, input, offset, fileLength);
        var conditions = new RequestConditions(exchange);
        if (input.isFileOpen()) {
            // A cached response ended when the file closed, and the file has been reopened since.
            conditions.setValidators(validators);
        } else if (conditions.trySendNotModified(validators)) {
            return;
        }
        long visibleLength = fileLength - offset;
        String rangeHeader = RangeSender.getSingleRange(exchange, validators);
        // ffmpeg and browsers start with "bytes=0-", and would treat the content as seekable after a 206.
        if (rangeHeader.isEmpty() || rangeHeader.equals("bytes=0-")) {
            if (isTransportStream(exchange, contentType, input)) {
                exchange.setHeader("Accept-Ranges", "bytes");
            }
            input.seek(offset);
            sendLiveBytes(exchange, HttpStatus.OK_200, contentType, Long.MAX_VALUE, input, input::read);
            return;
        }
        boolean isLive = input.isFileOpen();
        boolean isBounded = !isLive || rangeHeader.startsWith("bytes=-");
        ByteRange range = RangeSender.parseRange(
                exchange, rangeHeader, visibleLength, isBounded ? visibleLength : MAX_LIVE_LENGTH);
        exchange.setHeader(
                "Content-Range", isLive ? formatLiveRange(exchange, range) : range.toHeaderValue(visibleLength));
        input.seek(offset + range.first());
        sendLiveBytes(exchange, HttpStatus.PARTIAL_CONTENT_206, contentType, range.getLength(), input, input::read);
    }

    /** ffmpeg reads the unknown length "*" as 0, and would take the next broken connection for the end of the file. */
    private static String formatLiveRange(HttpExchange exchange, ByteRange range) {
        return exchange.isFromFfmpeg()
                ? range.toHeaderValue(MAX_LIVE_LENGTH)
                : "bytes %d-%d/*".formatted(range.first(), range.last());
    }

    /** {@code source} reads from {@code input}, which is closed if the peer disconnects. */
    void sendLiveBytes(
            HttpExchange exchange,
            int status,
            String contentType,
            long maxBytes,
            LeaseFsInputStream input,
            HttpExchange.BodySource source)
            throws IOException {
        Future<?> peerCheck = startFollowing(exchange, input);
        try {
            exchange.sendLiveStream(status, contentType, maxBytes, source);
        } finally {
            peerCheck.cancel(false);
        }
    }

    /** Makes reads of {@code input} wait for data, and closes it if the peer disconnects before the result is cancelled. */
    private Future<?> startFollowing(HttpExchange exchange, LeaseFsInputStream input) {
        input.setFollowing(true);
        return timer.scheduleWithFixedDelay(
                () -> {
                    if (exchange.hasPeerClosed()) {
                        input.close();
                    }
                },
                PEER_CHECK_INTERVAL_SECONDS,
                PEER_CHECK_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    /**
     * The content of a live file does not depend on its current length, so its entity tag has the length 0. That tag stays valid
     * for a resumption after the file has closed, unless the bytes before the range have changed.
     */
    private static Validators selectValidators(
            HttpExchange exchange, RequestedPath target, LeaseFsInputStream input, long offset, long length)
            throws IOException {
        Validators current = target.getValidators(input, length);
        long rangeStart = ByteRange.parse(List.of(exchange.getRangeHeader()), MAX_LIVE_LENGTH).stream()
                .mapToLong(ByteRange::first)
                .findFirst()
                .orElse(0);
        for (String entityTag : List.of(
                exchange.getHeader("If-Range"),
                Iterables.getFirst(new RequestConditions(exchange).listRequiredEntityTags(), ""))) {
            FileVersion version = FileVersion.parseEntityTag(entityTag);
            if (version != null
                    && entityTag.equals(version.formatEntityTag(LIVE_SUFFIX))
                    && target.hasPrefix(input, version, Math.min(offset + rangeStart, length))) {
                return current.withEntityTag(entityTag);
            }
        }
        return input.isFileOpen() && !namesEntityTag(exchange, current.entityTag())
                ? current.withEntityTag(target.getVersion(input, 0).formatEntityTag(LIVE_SUFFIX))
                : current;
    }

    private static boolean namesEntityTag(HttpExchange exchange, String entityTag) {
        return exchange.getHeader("If-Range").equals(entityTag)
                || new RequestConditions(exchange).requiresEntityTag(entityTag);
    }

    /**
     * ffmpeg resumes at its offset only if ranges are advertised. Its MP4 demuxer then reads to the end of the file before
     * the first frame, so they are advertised only for MPEG-TS. The response to ffmpeg therefore waits for the first byte of
     * a file of unknown type.
     */
    private boolean isTransportStream(HttpExchange exchange, String contentType, LeaseFsInputStream input)
            throws IOException {
        if (!contentType.equals(ContentTypes.UNKNOWN)) {
            return contentType.equals(ContentTypes.TRANSPORT_STREAM);
        }
        if (!exchange.isFromFfmpeg() || exchange.isHeadRequest()) {
            var firstByte = new byte[1];
            return input.read(0, firstByte, 0, 1) == 1 && firstByte[0] == TRANSPORT_STREAM_SYNC_BYTE;
        }
        Future<?> peerCheck = startFollowing(exchange, input);
        try {
            return input.read() == TRANSPORT_STREAM_SYNC_BYTE;
        } finally {
            peerCheck.cancel(false);
        }
    }
}
