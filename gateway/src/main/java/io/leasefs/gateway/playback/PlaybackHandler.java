package io.leasefs.gateway.playback;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.playback.Clip;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.Timeline;
import io.leasefs.client.playback.UnplayableFootageException;
import io.leasefs.gateway.download.ContentTypes;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpStatus;

/** Answers {@code ?timeline}, {@code ?clip} and {@code ?playlist}, and confines a signed link to its time range. */
public final class PlaybackHandler {
    public static final String CLIP_HEADERS =
            "LeaseFS-Clip-Start, LeaseFS-Clip-End, LeaseFS-Clip-Gaps, LeaseFS-Clip-Gap-Count, LeaseFS-Clip-Is-Estimated";

    /** A response's headers have at most 8 KiB. */
    private static final int MAX_LISTED_GAP_COUNT = 64;

    private static final Pattern BOUNDED_RANGE = Pattern.compile("bytes=([0-9]{1,18})-([0-9]{1,18})");

    /** These errors would show the holder of a link with a limit which names exist. */
    private static final Set<ErrorCode> NAME_ERRORS =
            Set.of(ErrorCode.NOT_FOUND, ErrorCode.NOT_DIRECTORY, ErrorCode.IS_DIRECTORY);

    private final PlaylistSender playlists;

    public PlaybackHandler(ByteString gatewaySecret) {
        playlists = new PlaylistSender(gatewaySecret);
    }

    /** Returns the range of the parameters {@code from} and {@code to}. */
    public static TimeRange parseRange(HttpExchange exchange) throws HttpStatusException {
        Map<String, String> parameters = exchange.getAllParameters();
        try {
            return TimeRange.parseRange(
                    parameters.get("from"),
                    parameters.get("to"),
                    exchange.getClocks().wallClock().instant());
        } catch (IllegalArgumentException error) {
            throw new HttpStatusException(
                    HttpStatus.BAD_REQUEST_400, "query parameters \"from\" and \"to\": " + error.getMessage());
        }
    }

    /** Returns false for a request that is not about footage, unless it has a {@code limit}. */
    public boolean tryAnswerRequest(HttpExchange exchange, LeaseFsClient client, String path, TimeRange limit)
            throws IOException {
        var footage = new Footage(client, path, limit, exchange.getClocks().wallClock())
                .withMemoryBudget(exchange::reserveMemory);
        try {
            if (exchange.hasParameter("timeline")) {
                startResponse(exchange, "timeline", "from", "to");
                Timeline timeline = footage.getTimeline(parseRange(exchange));
                exchange.sendJson(HttpStatus.OK_200, json -> {
                    json.writeStartObject();
                    TimelineJson.writeFields(json, timeline);
                    json.writeEndObject();
                });
            } else if (exchange.hasParameter("clip")) {
                startResponse(exchange, "clip", "from", "to");
                sendClip(exchange, footage, path, parseRange(exchange).clampTo(limit));
            } else if (exchange.hasParameter("playlist")) {
                startResponse(exchange, "playlist", "from", "to", "window", PlaylistSender.DECODER_RESET);
                playlists.sendPlaylist(exchange, footage, path, parseRange(exchange), limit);
            } else if (limit.equals(TimeRange.ALL) && !exchange.hasParameter(CutFragment.PARAMETER)) {
                return false;
            } else {
                sendSegment(exchange, client, footage, path, limit);
            }
            return true;
        } catch (UnplayableFootageException error) {
            throw new HttpStatusException(HttpStatus.UNSUPPORTED_MEDIA_TYPE_415, requireNonNull(error.getMessage()));
        } catch (LeaseFsException error) {
            throw error.getCode() == ErrorCode.NOT_DIRECTORY
                    ? new HttpStatusException(
                            HttpStatus.NOT_FOUND_404, error.getFailure().getMessage())
                    : error;
        }
    }

    private static void startResponse(HttpExchange exchange, String... parameterNames) throws HttpStatusException {
        exchange.getParameters(parameterNames);
        exchange.setHeader("Cache-Control", "no-store");
    }

    private static void sendClip(HttpExchange exchange, Footage footage, String path, TimeRange range)
            throws IOException {
        if (!range.hasStart() && !exchange.hasParameter("from")) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "a clip needs the query parameter \"from\"");
        }
        try (Clip clip = footage.openClip(range)) {
            String start = TimeRange.formatTime(clip.getStart());
            exchange.setHeader("LeaseFS-Clip-Start", start);
            exchange.setHeader("LeaseFS-Clip-End", TimeRange.formatTime(clip.getEnd()));
            exchange.setHeader(
                    "LeaseFS-Clip-Gaps",
                    clip.getGaps().stream()
                            .limit(MAX_LISTED_GAP_COUNT)
                            .map(TimeRange::toString)
                            .collect(Collectors.joining(", ")));
            exchange.setHeader(
                    "LeaseFS-Clip-Gap-Count", Integer.toString(clip.getGaps().size()));
            exchange.setHeader("LeaseFS-Clip-Is-Estimated", Boolean.toString(clip.isEstimated()));
            String name = (path.substring(path.lastIndexOf('/') + 1) + "-" + start.replaceAll("[-:]|\\.[0-9]+", ""))
                            .replaceAll("[^A-Za-z0-9_-]", "_")
                    + "." + clip.getExtension();
            exchange.setHeader("Content-Disposition", "attachment; filename=\"" + name + "\"");
            exchange.sendOutput(ContentTypes.getContentType(name), clip::writeTo);
        }
    }

    private static LeaseFsInputStream openSegmentFile(LeaseFsClient client, String path, TimeRange limit)
            throws IOException {
        try {
            return client.openFile(path);
        } catch (LeaseFsException error) {
            throw NAME_ERRORS.contains(error.getCode()) && !limit.equals(TimeRange.ALL) ? createRefusal(limit) : error;
        }
    }

    private static HttpStatusException createRefusal(TimeRange limit) {
        return new HttpStatusException(
                HttpStatus.FORBIDDEN_403,
                "this link covers only the footage of " + limit + "; add ?player, ?timeline, ?clip or ?playlist");
    }

    /** Sends a range that a playlist names. A link with a limit reads no other. */
    private static void sendSegment(
            HttpExchange exchange, LeaseFsClient client, Footage footage, String path, TimeRange limit)
            throws IOException {
        boolean isLimited = !limit.equals(TimeRange.ALL);
        HttpStatusException refusal = isLimited ? createRefusal(limit) : CutFragment.createRefusal();
        CutFragment fragment = exchange.hasParameter(CutFragment.PARAMETER) ? CutFragment.parseQuery(exchange) : null;
        Matcher range = BOUNDED_RANGE.matcher(exchange.getRangeHeader());
        if (!range.matches()
                || (fragment == null && !exchange.getAllParameters().isEmpty())) {
            throw refusal;
        }
        long startOffset = Long.parseLong(range.group(1));
        long endOffset = Long.parseLong(range.group(2)) + 1;
        try (LeaseFsInputStream input = openSegmentFile(client, path, limit)) {
            long fileId = input.getFileId();
            if (startOffset >= endOffset
                    || (isLimited && !footage.isWithinLimit(fileId, startOffset, endOffset))
                    || (isLimited && fragment != null && !fragment.isWithinLimit(footage, fileId))) {
                throw refusal;
            }
            if (Math.max(endOffset, fragment == null ? 0 : fragment.sampleOffset() + 1) > input.getKnownLength()) {
                input.refreshLength();
            }
            if (!isLimited && endOffset > input.getKnownLength()) {
                throw refusal;
            }
            input.seek(startOffset);
            HttpExchange.BodySource source =
                    fragment == null ? input::read : fragment.openFragment(exchange, input, startOffset);
            input.setExpectedEndOffset(endOffset);
            exchange.setHeader("Cache-Control", "no-store");
            exchange.setHeader("Accept-Ranges", "bytes");
            exchange.setHeader(
                    "Content-Range", "bytes %d-%d/%d".formatted(startOffset, endOffset - 1, input.getKnownLength()));
            exchange.sendStream(
                    HttpStatus.PARTIAL_CONTENT_206, ContentTypes.getContentType(path), endOffset - startOffset, source);
        }
    }
}
