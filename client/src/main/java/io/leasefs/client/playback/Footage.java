package io.leasefs.client.playback;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.leasefs.client.FootageClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.media.splice.Transition;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FootageLimit;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the footage of one feed by its capture time. Times are those at which the frames reached their recorder or gateway. Calls block,
 * and need a token that may read the feed's directory. Immutable.
 */
public final class Footage {
    /** The longest range of {@link #listSegments}. */
    public static final Duration MAX_PLAYLIST_DURATION = Duration.ofHours(25);

    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

    /** A follower finds the file after its current one among those that end this recently, also if the clock has gone back. */
    private static final Duration FOLLOW_WINDOW = Duration.ofSeconds(30);

    private final FootageClient client;
    private final FilePath path;
    private final TimeRange limit;
    private final InstantSource clock;

    /** {@code path} is the feed's directory, with files at any depth, or one file. */
    public Footage(LeaseFsClient client, String path) throws LeaseFsException {
        this(client, path, TimeRange.ALL, new FootageClient(client).getClock());
    }

    /** No result has a frame from outside {@code limit}, nor one whose time is an estimate. */
    public Footage(LeaseFsClient client, String path, TimeRange limit, InstantSource clock) throws LeaseFsException {
        this.client = new FootageClient(client);
        this.path = FilePath.parse(path);
        this.limit = limit;
        this.clock = clock;
    }

    public Timeline getTimeline(TimeRange range) throws IOException {
        // A recorder starts each file at a key frame, so the leader's listing suffices for a file without a pause.
        try (RunCatalog catalog = loadRuns(range, true, runs -> DecodableRuns.trimRuns(runs, Footage::isPartOfFile))) {
            return Timeline.fromRuns(catalog.getRuns(), range.clampTo(limit), clock.millis());
        }
    }

    /**
     * Returns the clip from the last key frame at or before the start of {@code range} to the first one at or after its end.
     *
     * @throws NotFoundException if the range has no footage
     * @throws UnplayableFootageException if its container or a codec changes
     */
    public Clip openClip(TimeRange range) throws IOException {
        RunCatalog catalog = loadRuns(range, true, this::trimRuns);
        try {
            List<Piece> pieces = planPieces(catalog, range);
            if (pieces.isEmpty()) {
                throw createNoFootage(range);
            }
            return new Clip(catalog, pieces, range.clampTo(limit), clock.millis());
        } catch (IOException | RuntimeException error) {
            catalog.close();
            throw error;
        }
    }

    /**
     * Returns the groups of pictures of a clip of {@code range}, except for files without capture times.
     *
     * @param includesLiveEnd whether the last group of an open file is listed before it is complete
     */
    public List<Segment> listSegments(TimeRange range, boolean includesLiveEnd) throws IOException {
        try (RunCatalog catalog = loadRuns(range, false, this::trimRuns)) {
            List<Piece> pieces = planPieces(catalog, range);
            long durationMillis = pieces.stream()
                    .mapToLong(piece -> piece.end().timeMillis() - piece.start().timeMillis())
                    .sum();
            if (durationMillis > MAX_PLAYLIST_DURATION.toMillis()) {
                throw LeaseFsException.create(
                        ErrorCode.INVALID_ARGUMENT,
                        "a playlist has at most %d hours of footage; use a shorter range",
                        MAX_PLAYLIST_DURATION.toHours());
            }
            return Segments.dividePieces(pieces, includesLiveEnd);
        }
    }

    /** Returns whether a byte range of the file with {@code fileId} has only a header, or only frames within the limit. */
    public boolean isWithinLimit(long fileId, long startOffset, long endOffset) throws IOException {
        RangeSet<Long> offsets = TreeRangeSet.create();
        RunCatalog.RunFilter filter = runs -> {
            List<Run> fileRuns = runs.stream()
                    .filter(run -> run.file().getFileId() == fileId
                            && run.endMillis() >= limit.start().toEpochMilli()
                            && run.startMillis() <= limit.end().toEpochMilli())
                    .toList();
            for (Run run : fileRuns) {
                offsets.add(Range.closedOpen(
                        run.headerOffset(),
                        run.headerOffset() + run.requireContainer().getHeaderBytes()));
            }
            return trimRuns(fileRuns.stream()
                    .filter(run -> run.startOffset() <= endOffset && run.endOffset() > startOffset)
                    .toList());
        };
        // Which of two overlapping runs a playlist names depends on its range, so each counts by itself.
        try (RunCatalog catalog = loadRuns(limit, false, filter)) {
            for (Run run : catalog.getRuns()) {
                offsets.add(Range.closedOpen(
                        requireNonNullElse(run.reference(), run).startOffset(), run.endOffset()));
            }
            return offsets.encloses(Range.closedOpen(startOffset, endOffset));
        }
    }

    /**
     * Writes the feed as one playable stream from its newest key frame on, across roll-overs, restarts and takeovers. It waits while nothing
     * is recorded, and ends only with an exception, such as that of an interrupt.
     */
    public void followFeed(OutputStream output) throws IOException {
        checkState(limit.equals(TimeRange.ALL), "a feed with a limit cannot be followed");
        var writer = new PieceWriter(output, true);
        long fileId = 0;
        long fromMillis = clock.millis();
        for (Duration interval = MIN_POLL_INTERVAL; ; ) {
            long startMillis =
                    fileId == 0 ? fromMillis : Math.min(fromMillis, clock.millis() - FOLLOW_WINDOW.toMillis());
            TimeRange range = TimeRange.fromMillis(startMillis, Long.MAX_VALUE);
            try (RunCatalog catalog = loadRuns(range, false, this::trimRuns)) {
                Piece piece = fileId == 0
                        ? findNewestPiece(catalog, range)
                        : findNextPiece(PiecePlanner.planPieces(catalog.getRuns(), range, true), fileId, fromMillis);
                if (piece != null) {
                    writer.writePiece(piece, true);
                    fileId = piece.run().file().getFileId();
                    fromMillis = piece.end().timeMillis();
                    interval = MIN_POLL_INTERVAL;
                    continue;
                }
            }
            client.waitForDelay(interval);
            interval = Comparators.min(interval.multipliedBy(2), MAX_POLL_INTERVAL);
        }
    }

    /** Returns URL-safe text with which a gateway serves the footage within {@code range}, and no other byte of the feed. */
    public String createReadLink(TimeRange range, Duration validity) throws IOException {
        return client.createReadLink(
                path,
                validity,
                FootageLimit.newBuilder()
                        .setFromMillis(range.start().toEpochMilli())
                        .setToMillis(range.end().toEpochMilli())
                        .build());
    }

    /** Returns the error for a range in which nothing was found. */
    public LeaseFsException createNoFootage(TimeRange range) {
        TimeRange times = range.clampTo(limit);
        return LeaseFsException.create(
                ErrorCode.NOT_FOUND,
                "%s has no footage from %s to %s",
                path,
                TimeRange.formatTime(times.start()),
                times.hasEnd() ? TimeRange.formatTime(times.end()) : "now");
    }

    private @Nullable Piece findNewestPiece(RunCatalog catalog, TimeRange range) throws IOException {
        Run run = Iterables.getLast(catalog.getRuns(), null);
        if (run == null || !run.isLive()) {
            return Iterables.getFirst(planPieces(catalog, range), null);
        }
        long timeMillis = Math.min(run.endMillis(), range.start().toEpochMilli());
        return new Piece(
                run,
                FootageClient.waitForResult(MarkSearch.findStart(run, timeMillis)),
                run.getEnd(),
                Transition.RESTART);
    }

    /** If the file with {@code fileId} has no piece, the next one is the first that ends after {@code endMillis}. */
    private static @Nullable Piece findNextPiece(List<Piece> pieces, long fileId, long endMillis) {
        for (int index = pieces.size() - 1; index >= 0; index--) {
            if (pieces.get(index).run().file().getFileId() == fileId) {
                return index + 1 < pieces.size() ? pieces.get(index + 1) : null;
            }
        }
        return pieces.stream()
                .filter(piece -> piece.end().timeMillis() > endMillis)
                .findFirst()
                .orElse(null);
    }

    private RunCatalog loadRuns(TimeRange range, boolean includesEstimates, RunCatalog.RunFilter filter)
            throws IOException {
        return RunCatalog.loadRuns(
                client, path, range.clampTo(limit), includesEstimates && limit.equals(TimeRange.ALL), filter);
    }

    private List<Run> trimRuns(List<Run> runs) throws IOException {
        return LimitedRuns.trimRuns(DecodableRuns.trimRuns(runs, run -> true), limit, clock.millis());
    }

    private static boolean isPartOfFile(Run run) {
        return run.startOffset() > 0
                || (!run.isLive() && run.endOffset() < run.file().getEntry().getLength());
    }

    private List<Piece> planPieces(RunCatalog catalog, TimeRange range) throws IOException {
        TimeRange times = range.clampTo(limit);
        return times.getDuration().isZero()
                ? List.of()
                : PiecePlanner.planPieces(RecordingOrder.separateSkewedRecorders(catalog.getRuns()), times, false);
    }
}
