package io.leasefs.client.playback;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import io.leasefs.client.FootageClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.MemoryBudget;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FootageFile;
import io.leasefs.protocol.wire.FootageLimit;
import io.leasefs.protocol.wire.PlaylistState;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Finds the footage of one feed by its capture time. Times are those at which the frames reached their recorder or gateway. Calls block,
 * and need a token that may read the feed's directory. Immutable.
 */
public final class Footage {
    /** The longest range of {@link #listSegments}. */
    public static final Duration MAX_PLAYLIST_DURATION = Duration.ofHours(25);

    private static final Duration FLUSH_POLL_INTERVAL = Duration.ofMillis(200);

    /** A follower also considers the footage that is this recent, because a successor's clock can be behind that of its predecessor. */
    private static final Duration FOLLOW_WINDOW = Duration.ofSeconds(30);

    /**
     * The changes since a follower has last listed segments.
     *
     * @param recentSegments the complete segments from the follower's last one on, and possibly earlier ones
     * @param removedFileIds those of the known segments that their path no longer names
     */
    public record SegmentUpdate(List<Segment> recentSegments, Set<Long> removedFileIds) {}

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
        this(new FootageClient(client), FilePath.parse(path), limit, clock);
    }

    private Footage(FootageClient client, FilePath path, TimeRange limit, InstantSource clock) {
        this.client = client;
        this.path = path;
        this.limit = limit;
        this.clock = clock;
    }

    /** Returns the same feed, whose calls reserve the memory of their files, marks and segments in {@code budget}. */
    public Footage withMemoryBudget(MemoryBudget budget) {
        return new Footage(client.withMemoryBudget(budget), path, limit, clock);
    }

    public Timeline getTimeline(TimeRange range) throws IOException {
        // A recorder starts each file at a key frame, so the leader's listing suffices for a file without a pause.
        try (RunCatalog catalog = loadRuns(range, true, runs -> DecodableRuns.trimRuns(runs, Footage::isPartOfFile))) {
            return Timeline.fromRuns(markRollOver(catalog), range.clampTo(limit), clock.millis());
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
     * @param includesLiveEnd whether the feed's last group is listed while it can still grow. If {@code range} has just ended, the call then
     *     waits for the flush that covers its end.
     */
    public List<Segment> listSegments(TimeRange range, boolean includesLiveEnd) throws IOException {
        if (includesLiveEnd) {
            waitForFlush(range.clampTo(limit).end());
        }
        // A request that does not fit is refused before it inspects the runs.
        var reservedCount = new AtomicLong();
        RunCatalog.RunFilter filter = runs -> {
            reservedCount.addAndGet(Segments.reserveSegments(runs, range.clampTo(limit), client.getMemoryBudget()));
            return trimRuns(runs);
        };
        try (RunCatalog catalog = loadRuns(range, false, filter)) {
            return divideRuns(catalog, includesLiveEnd, reservedCount.get());
        }
    }

    /** Returns what has changed up to {@code end} for a follower that holds {@code knownSegments}, and has got as far as {@code last}. */
    public SegmentUpdate listSegmentsAfter(SegmentPosition last, List<Segment> knownSegments, Instant end)
            throws IOException {
        long listedFromMillis =
                knownSegments.stream().mapToLong(Segment::startMillis).min().orElse(Long.MAX_VALUE);
        TimeRange range = TimeRange.fromMillis(Math.min(last.startMillis(), end.toEpochMilli()), end.toEpochMilli());
        try (RunCatalog catalog = loadRunsAfter(last.fileId(), last.startOffset(), range, listedFromMillis)) {
            var pathsByFileId = new HashMap<Long, String>();
            catalog.getFiles().forEach(file -> pathsByFileId.put(file.getFileId(), file.getPath()));
            return new SegmentUpdate(
                    divideRuns(catalog, false, 0),
                    knownSegments.stream()
                            .filter(segment -> !segment.path().equals(pathsByFileId.get(segment.fileId())))
                            .map(Segment::fileId)
                            .collect(Collectors.toSet()));
        }
    }

    /** Returns the segments after the last of {@code positions} whose file is gone. It reads no header that {@code knownSegments} have. */
    public List<Segment> resolveSegments(List<SegmentPosition> positions, List<Segment> knownSegments)
            throws IOException {
        if (positions.isEmpty()) {
            return List.of();
        }
        long fromMillis =
                positions.stream().mapToLong(SegmentPosition::startMillis).min().orElseThrow();
        long toMillis =
                positions.stream().mapToLong(SegmentPosition::endMillis).max().orElseThrow();
        var filesById = new HashMap<Long, Recording>();
        for (FootageFile entry : listFiles(
                        Math.max(0, fromMillis - Run.JOIN_TOLERANCE_MILLIS), toMillis + Run.JOIN_TOLERANCE_MILLIS)
                .files()) {
            filesById.put(entry.getFileId(), new Recording(client, path, entry));
        }
        try {
            return Segments.resolvePositions(positions, filesById, knownSegments);
        } finally {
            filesById.values().forEach(Recording::closeReader);
        }
    }

    /** See {@link FootageClient#exchangePlaylist}. */
    public Optional<PlaylistState> exchangePlaylist(PlaylistState proposal) throws IOException {
        return client.exchangePlaylist(path, proposal);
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
        FeedFollower.followFeed(this, client, clock, new PieceWriter(output, true));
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

    RunCatalog loadPlayableRuns(TimeRange range) throws IOException {
        return loadRuns(range, false, this::trimRuns);
    }

    /**
     * Returns the runs that a follower needs after {@code offset} of a file, also if the feed's clock has gone back since.
     *
     * @param range starts at the time of {@code offset}
     * @param listedFromMillis the catalog also lists the files from this time on
     */
    RunCatalog loadRunsAfter(long fileId, long offset, TimeRange range, long listedFromMillis) throws IOException {
        RunCatalog.FileLister lister =
                (fromMillis, toMillis) -> listFiles(Math.min(fromMillis, listedFromMillis), toMillis);
        long startMillis = Math.min(range.start().toEpochMilli(), clock.millis() - FOLLOW_WINDOW.toMillis());
        while (true) {
            TimeRange times = TimeRange.fromMillis(startMillis, range.end().toEpochMilli());
            RunCatalog catalog = RunCatalog.loadRuns(client, path, lister, times.clampTo(limit), false, this::trimRuns);
            long stepMillis = catalog.findClockStepAfter(fileId, offset).orElse(startMillis);
            if (stepMillis >= startMillis) {
                return catalog;
            }
            catalog.close();
            startMillis = stepMillis;
        }
    }

    private RunCatalog loadRuns(TimeRange range, boolean includesEstimates, RunCatalog.RunFilter filter)
            throws IOException {
        return RunCatalog.loadRuns(
                client,
                path,
                this::listFiles,
                range.clampTo(limit),
                includesEstimates && limit.equals(TimeRange.ALL),
                filter);
    }

    /** With a limit, a missing path looks like one without footage in that limit, because names show when a camera has recorded. */
    private FootageClient.Listing listFiles(long fromMillis, long toMillis) throws IOException {
        try {
            return client.listFiles(path, fromMillis, toMillis);
        } catch (LeaseFsException error) {
            if (limit.equals(TimeRange.ALL)
                    || (error.getCode() != ErrorCode.NOT_FOUND && error.getCode() != ErrorCode.NOT_DIRECTORY)) {
                throw error;
            }
            return new FootageClient.Listing(List.of(), 0);
        }
    }

    /** The last run of a feed stays live until the first flush of the file that follows it is due. */
    private List<Run> markRollOver(RunCatalog catalog) {
        var runs = new ArrayList<>(catalog.getRuns());
        Run last = Iterables.getLast(runs, null);
        if (last != null
                && clock.millis() < last.endMillis() + Timeline.MAX_LIVE_DELAY_MILLIS
                && catalog.getFiles().stream()
                        .anyMatch(file -> file.getFileId() > last.file().getFileId()
                                && file.getEntry().getIsOpen()
                                && file.getEntry().getLength() == 0)) {
            runs.set(runs.size() - 1, last.withLiveEnd());
        }
        return runs;
    }

    private void waitForFlush(Instant end) throws IOException {
        Duration maxDelay = Duration.ofMillis(Timeline.MAX_LIVE_DELAY_MILLIS);
        while (!clock.instant().isBefore(end) && clock.instant().isBefore(end.plus(maxDelay))) {
            Timeline.Span last = Iterables.getLast(
                    getTimeline(new TimeRange(end.minus(maxDelay), TimeRange.MAX_TIME))
                            .spans(),
                    null);
            if (last == null || !last.isLive() || !last.end().isBefore(end)) {
                return;
            }
            client.waitForDelay(FLUSH_POLL_INTERVAL);
        }
    }

    private List<Segment> divideRuns(RunCatalog catalog, boolean includesLiveEnd, long reservedCount)
            throws IOException {
        List<Piece> pieces = planPieces(catalog, catalog.getRange());
        if (Segments.computeDurationMillis(pieces) > MAX_PLAYLIST_DURATION.toMillis()) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "a playlist has at most %d hours of footage; use a shorter range",
                    MAX_PLAYLIST_DURATION.toHours());
        }
        return Segments.dividePieces(
                pieces,
                includesLiveEnd || pieces.isEmpty() || !canGrow(pieces.get(pieces.size() - 1), catalog.getRange()),
                client.getMemoryBudget(),
                reservedCount);
    }

    /** A file can be closed inside a group of pictures, which the recorder that takes over then completes with its first flush. */
    private boolean canGrow(Piece piece, TimeRange range) {
        Run run = piece.run();
        long endMillis = Longs.min(
                run.endMillis(),
                run.file().getEntry().getModificationTimeMillis(),
                range.end().toEpochMilli());
        return piece.end().offset() == run.endOffset()
                && (run.isLive() || clock.millis() < endMillis + Timeline.MAX_LIVE_DELAY_MILLIS);
    }

    private List<Run> trimRuns(List<Run> runs) throws IOException {
        return LimitedRuns.trimRuns(DecodableRuns.trimRuns(runs, run -> true), limit, clock.millis());
    }

    private static boolean isPartOfFile(Run run) {
        return run.startOffset() > 0
                || (!run.isLive() && run.endOffset() < run.file().getEntry().getLength());
    }

    List<Piece> planPieces(RunCatalog catalog, TimeRange range) throws IOException {
        TimeRange times = range.clampTo(limit);
        return times.getDuration().isZero()
                ? List.of()
                : PiecePlanner.planPieces(RecordingOrder.separateSkewedRecorders(catalog.getRuns()), times, false);
    }
}
