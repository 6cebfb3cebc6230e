package io.leasefs.gateway.playback;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.Footage.SegmentUpdate;
import io.leasefs.client.playback.SegmentPosition;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.wire.PlaylistState;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Answers {@code ?playlist}. The segments of a live playlist depend on when it was reloaded, so the gateways agree on each change through
 * the leader. Each keeps the result, so that a reload reads only the newest indexes. The first one numbers the segments from the time in the URL.
 */
final class PlaylistSender {
    /** With this parameter, a player states that it resets its decoders for each header. */
    static final String DECODER_RESET = "decoder-reset";

    private static final Duration DEFAULT_WINDOW = Duration.ofSeconds(30);
    private static final Duration MAX_WINDOW = Duration.ofHours(24);

    /** A playlist with an end in the future ends this long after it, when the last flush has arrived. */
    private static final Duration END_DELAY = Duration.ofSeconds(15);

    /** A playlist that no gateway has shared counts the segments of this much time, which stays below the limit if key frames extend it. */
    static final Duration MAX_COUNTED_DURATION = Footage.MAX_PLAYLIST_DURATION.minusMinutes(5);

    /** For earlier times it assumes this many per millisecond, which is more than there were, so that players skip ahead. */
    private static final double MAX_SEGMENTS_PER_MILLI = 0.005;

    private static final int MAX_CACHED_SEGMENT_COUNT = 500_000;

    /** A response holds lists of a cached playlist's segments, and the segments themselves once the cache has dropped them. */
    private static final int CACHED_SEGMENT_HEAP_BYTES = 96;

    /** After this many changes by other gateways during one reload, it gets the last of them. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private record LiveKey(String path, TimeRange range, TimeRange limit, Duration window) {}

    private final Cache<LiveKey, Playlist> livePlaylists = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_SEGMENT_COUNT)
            .weigher((LiveKey _, Playlist playlist) -> 10 + playlist.segments().size())
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    private final HashFunction keyFunction;

    PlaylistSender(ByteString gatewaySecret) {
        keyFunction = Hashing.hmacSha256(gatewaySecret.toByteArray());
    }

    void sendPlaylist(HttpExchange exchange, Footage footage, String path, TimeRange requestedRange, TimeRange limit)
            throws IOException {
        Instant now = exchange.getClocks().wallClock().instant();
        TimeRange range = requestedRange.clampTo(limit);
        Map<String, String> parameters = exchange.getAllParameters();
        boolean isLive = parameters.containsKey("window") || range.end().isAfter(now);
        boolean hasFixedRange = parameters.containsKey("from")
                && !TimeRange.isRelativeTime(parameters.get("from"))
                && !TimeRange.isRelativeTime(parameters.getOrDefault("to", ""));
        Duration window = parseWindow(parameters, requestedRange.hasStart() ? MAX_WINDOW : DEFAULT_WINDOW);
        if (isLive && !hasFixedRange) {
            // A reload must name the same times. GStreamer reloads the target only of a permanent redirect, which
            // nothing may cache.
            Instant start = parameters.containsKey("from")
                    ? requestedRange.start()
                    : now.minus(window).truncatedTo(ChronoUnit.MINUTES);
            exchange.setHeader(
                    "Location",
                    getRelativeUrl(exchange) + "?playlist&from=" + TimeRange.formatTime(start)
                            + (range.hasEnd() ? "&to=" + TimeRange.formatTime(range.end()) : "") + "&window="
                            + Units.formatDuration(window)
                            + (parameters.containsKey(DECODER_RESET) ? "&" + DECODER_RESET : ""));
            exchange.sendEmptyResponse(HttpStatus.MOVED_PERMANENTLY_301);
            return;
        }
        boolean isEnded = !isLive || now.isAfter(range.end().plus(END_DELAY));
        Playlist playlist = isLive
                ? updatePlaylist(exchange, footage, new LiveKey(path, range, limit, window), now)
                : new Playlist(footage.listSegments(range, true), 0);
        if (playlist.segments().isEmpty()) {
            throw footage.createNoFootage(range);
        }
        playlist.checkFormats(parameters.containsKey(DECODER_RESET));
        String baseUrl = getRelativeUrl(exchange).replaceFirst("/$", "");
        exchange.sendOutput(Playlist.CONTENT_TYPE, output -> {
            var text = new OutputStreamWriter(new BufferedOutputStream(output, 64 << 10), UTF_8);
            playlist.writeTo(
                    text,
                    filePath -> baseUrl + UrlPaths.encodePath(filePath.substring(path.equals("/") ? 0 : path.length())),
                    isLive,
                    isEnded);
            text.flush();
        });
    }

    /** Each call to the leader also proves that the caller may read the cached segments. */
    private Playlist updatePlaylist(HttpExchange exchange, Footage footage, LiveKey key, Instant now)
            throws IOException {
        ByteString sharedKey = ByteString.copyFrom(keyFunction
                .hashString(
                        "playlist %d %s %s %s %s"
                                .formatted(SharedPlaylist.FORMAT_VERSION, key.range, key.limit, key.window, key.path),
                        UTF_8)
                .asBytes());
        Playlist playlist = requireNonNullElse(livePlaylists.getIfPresent(key), new Playlist(List.of(), 0));
        if (playlist.version() == 0) {
            playlist = adoptSharedPlaylist(footage, sharedKey, playlist);
        }
        exchange.reserveMemory(
                (long) CACHED_SEGMENT_HEAP_BYTES * playlist.segments().size());
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            Playlist updated = addRecentSegments(footage, key, playlist, now);
            // The version rises by one, so that the leader refuses a change to a state that another gateway has
            // changed.
            Playlist proposal =
                    updated.lastSegment() == null || updated.equals(playlist) ? updated : updated.withNextVersion();
            playlist = adoptSharedPlaylist(footage, sharedKey, proposal);
            if (playlist.equals(proposal)) {
                break;
            }
        }
        livePlaylists.asMap().merge(key, playlist, (cached, next) -> cached.version() > next.version() ? cached : next);
        return playlist;
    }

    /** Returns {@code own} if the leader accepts it. */
    private static Playlist adoptSharedPlaylist(Footage footage, ByteString sharedKey, Playlist own)
            throws IOException {
        Optional<PlaylistState> shared = footage.exchangePlaylist(SharedPlaylist.encodePlaylist(sharedKey, own));
        return shared.isPresent() ? SharedPlaylist.decodePlaylist(shared.get(), own, footage) : own;
    }

    private static Playlist addRecentSegments(Footage footage, LiveKey key, Playlist playlist, Instant now)
            throws IOException {
        SegmentPosition last = playlist.lastSegment();
        if (last == null) {
            long skippedMillis = computeSkippedMillis(key, now);
            var countedRange = new TimeRange(key.range.start().plusMillis(skippedMillis), key.range.end());
            return new Playlist(List.of(), (long) (skippedMillis * MAX_SEGMENTS_PER_MILLI))
                    .appendSegments(footage.listSegments(countedRange, false), key.window);
        }
        SegmentUpdate update = footage.listSegmentsAfter(last, playlist.segments(), key.range.end());
        return playlist.dropFiles(update.removedFileIds()).appendSegments(update.recentSegments(), key.window);
    }

    /** Returns the time at the start of a playlist whose segments are not counted. It rises in steps, within which all gateways agree. */
    private static long computeSkippedMillis(LiveKey key, Instant now) {
        Instant windowStart = Comparators.min(now, key.range.end()).minus(key.window);
        long stepMillis = MAX_COUNTED_DURATION.minus(key.window).toMillis();
        return Math.max(0, Duration.between(key.range.start(), windowStart).toMillis()) / stepMillis * stepMillis;
    }

    private static Duration parseWindow(Map<String, String> parameters, Duration defaultWindow)
            throws HttpStatusException {
        try {
            Duration window =
                    parameters.containsKey("window") ? Units.parseDuration(parameters.get("window")) : defaultWindow;
            checkArgument(window.compareTo(MAX_WINDOW) <= 0);
            return window;
        } catch (IllegalArgumentException _) {
            throw new HttpStatusException(
                    HttpStatus.BAD_REQUEST_400,
                    "query parameter \"window\" must be a duration of at most 24h, such as 60s");
        }
    }

    /** Returns the request's path relative to itself, which keeps a link's signature and a proxy's prefix. */
    private static String getRelativeUrl(HttpExchange exchange) throws HttpStatusException {
        String requestPath = exchange.getPath();
        return "." + UrlPaths.encodePath(requestPath.substring(requestPath.lastIndexOf('/')));
    }
}
