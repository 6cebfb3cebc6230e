package io.leasefs.client.playback;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import io.leasefs.client.FootageClient;
import io.leasefs.media.splice.Transition;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a feed as it grows. Its position is an offset in a file. Times only select the frame at which another file takes over. */
final class FeedFollower {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

    /** The file of {@code piece} has been written from the start of that piece up to {@code endOffset}. */
    private record Position(Piece piece, long endOffset) {
        long getFileId() {
            return piece.run().file().getFileId();
        }

        boolean isAfter(Run run, long offset) {
            return run.file().getFileId() == getFileId() && offset < endOffset;
        }
    }

    private FeedFollower() {}

    static void followFeed(Footage footage, FootageClient client, InstantSource clock, PieceWriter writer)
            throws IOException {
        TimeRange firstRange = TimeRange.fromMillis(clock.millis(), Long.MAX_VALUE);
        Position position = null;
        for (Duration interval = MIN_POLL_INTERVAL; ; ) {
            try (RunCatalog catalog =
                    position == null ? footage.loadPlayableRuns(firstRange) : loadRunsAfter(footage, position)) {
                Piece piece = position == null ? findNewestPiece(footage, catalog) : findNextPiece(catalog, position);
                if (piece != null) {
                    position = new Position(
                            piece,
                            Math.max(writer.writePiece(piece, true), piece.end().offset()));
                    interval = MIN_POLL_INTERVAL;
                    continue;
                }
            }
            client.waitForDelay(interval);
            interval = Comparators.min(interval.multipliedBy(2), MAX_POLL_INTERVAL);
        }
    }

    private static RunCatalog loadRunsAfter(Footage footage, Position position) throws IOException {
        Piece piece = position.piece;
        return footage.loadRunsAfter(
                position.getFileId(),
                piece.start().offset(),
                TimeRange.fromMillis(piece.end().timeMillis(), Long.MAX_VALUE),
                Long.MAX_VALUE);
    }

    private static @Nullable Piece findNewestPiece(Footage footage, RunCatalog catalog) throws IOException {
        Run run = Iterables.getLast(catalog.getRuns(), null);
        if (run == null || !run.isLive()) {
            return Iterables.getFirst(footage.planPieces(catalog, catalog.getRange()), null);
        }
        long timeMillis = Math.min(run.endMillis(), catalog.getRange().start().toEpochMilli());
        return new Piece(
                run,
                FootageClient.waitForResult(MarkSearch.findStart(run, timeMillis)),
                run.getEnd(),
                Transition.RESTART);
    }

    private static @Nullable Piece findNextPiece(RunCatalog catalog, Position position) throws IOException {
        Run writtenRun = catalog.getRuns().stream()
                .filter(run -> position.isAfter(run, run.startOffset()))
                .reduce((first, second) -> second)
                .orElse(null);
        if (writtenRun != null && writtenRun.endOffset() > position.endOffset) {
            // Another writer has continued the run, possibly inside a frame.
            Cut start = FootageClient.waitForResult(MarkSearch.findKeyFrameBefore(writtenRun, position.endOffset + 1))
                    .orElse(writtenRun.getStart());
            return new Piece(writtenRun, start, writtenRun.getEnd(), Transition.RESTART);
        }
        List<Piece> pieces = PiecePlanner.planPieces(catalog.getRuns(), catalog.getRange(), true);
        for (int index = pieces.size() - 1; index >= 0; index--) {
            Piece piece = pieces.get(index);
            if (position.isAfter(piece.run(), piece.start().offset())) {
                return index + 1 < pieces.size() ? pieces.get(index + 1) : null;
            }
        }
        // The written file is deleted, or another one covers all of its times.
        long endMillis = writtenRun == null ? position.piece.end().timeMillis() : writtenRun.endMillis();
        for (Piece piece : pieces) {
            int addedStepCount = writtenRun == null ? 0 : piece.run().clockStepCount() - writtenRun.clockStepCount();
            if (addedStepCount > 0) {
                return piece;
            }
            if (addedStepCount == 0 && piece.end().timeMillis() > endMillis) {
                Cut start = FootageClient.waitForResult(
                        MarkSearch.findStart(piece.run(), endMillis + PiecePlanner.SKEW_MILLIS));
                if (start.offset() < piece.end().offset()) {
                    return start.offset() > piece.start().offset()
                            ? new Piece(piece.run(), start, piece.end(), Transition.RESTART)
                            : piece;
                }
            }
        }
        return null;
    }
}
