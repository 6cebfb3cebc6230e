package io.leasefs.client.playback;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.media.splice.Frame;
import io.leasefs.media.splice.FrameScanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the frames of a byte range for the questions that marks cannot answer. It holds one window of the range at a time. */
final class FrameReader {
    private static final int FIRST_WINDOW_BYTES = 32 << 10;
    private static final int USUAL_WINDOW_BYTES = 512 << 10;
    private static final int MAX_WINDOW_BYTES = 16 << 20;

    /**
     * @param first the first frame of the range
     * @param match the first frame that the condition has accepted
     * @param isMalformed the search has ended at bytes that belong to no container
     */
    record Search(@Nullable Frame first, @Nullable Frame match, boolean isMalformed) {
        /** Returns the time from the first frame to the match. */
        long getLeadMillis() {
            return first == null || match == null ? 0 : match.timeMillis() - first.timeMillis();
        }
    }

    private final Recording file;
    private final FrameScanner scanner;
    private final long endOffset;
    private final Predicate<Frame> condition;
    private @Nullable Frame first;
    private @Nullable Frame match;

    private FrameReader(Recording file, FrameScanner scanner, long endOffset, Predicate<Frame> condition) {
        this.file = file;
        this.scanner = scanner;
        this.endOffset = endOffset;
        this.condition = condition;
    }

    /** Passes the frames of {@code run} from {@code startOffset} on to {@code condition}, in order, until it accepts one. */
    static CompletableFuture<Search> findFrame(Run run, long startOffset, Predicate<Frame> condition) {
        return run.getContainer()
                .thenCompose(container -> container
                        .map(header -> new FrameReader(
                                        run.file(), header.createFrameScanner(), run.endOffset(), condition)
                                .readWindow(startOffset, FIRST_WINDOW_BYTES))
                        .orElse(completedFuture(new Search(null, null, true))));
    }

    static CompletableFuture<Search> findKeyFrame(Run run, long startOffset) {
        return findFrame(run, startOffset, frame -> frame.isPrimary() && frame.isKeyFrame());
    }

    /** Counts the primary frames of {@code run} from the first key frame after {@code startOffset} on. */
    static CompletableFuture<Integer> countFrames(Run run, long startOffset) {
        var frameCount = new AtomicInteger();
        return findFrame(run, startOffset, frame -> {
                    frameCount.addAndGet(frame.isPrimary() && (frame.isKeyFrame() || frameCount.get() > 0) ? 1 : 0);
                    return false;
                })
                .thenApply(search -> frameCount.get());
    }

    /** Returns the cut before the first primary frame whose timestamp dates it at or after {@code timeMillis}, or else {@code end}. */
    static CompletableFuture<Cut> findFrameCut(Run run, long timeMillis, Cut end) {
        return MarkSearch.findStart(run, timeMillis)
                .thenCompose(start -> findKeyFrame(run, start.offset()).thenCompose(keySearch -> {
                    Frame keyFrame = keySearch.match();
                    if (keyFrame == null || start.timeMillis() > timeMillis) {
                        return completedFuture(end);
                    }
                    long shiftMillis = start.timeMillis() - keyFrame.timeMillis();
                    return findFrame(
                                    run.withRange(start, end),
                                    start.offset(),
                                    frame -> frame.isPrimary() && frame.timeMillis() + shiftMillis >= timeMillis)
                            .thenApply(search -> search.match() == null
                                    ? end
                                    : new Cut(
                                            search.match().offset(),
                                            timeMillis,
                                            false,
                                            search.match().sampleOffset()));
                }));
    }

    private CompletableFuture<Search> readWindow(long offset, int windowBytes) {
        if (match != null || offset < 0 || offset >= endOffset || windowBytes > MAX_WINDOW_BYTES) {
            return completedFuture(new Search(first, match, match == null && offset < endOffset));
        }
        boolean isLast = endOffset - offset <= windowBytes;
        return file.readBytes(offset, (int) Math.min(windowBytes, endOffset - offset))
                .thenCompose(bytes -> {
                    long nextOffset = scanner.scanFrames(bytes, offset, isLast, this::addFrame);
                    return readWindow(
                            isLast && nextOffset >= offset ? endOffset : nextOffset,
                            nextOffset <= offset ? 2 * windowBytes : Math.min(4 * windowBytes, USUAL_WINDOW_BYTES));
                });
    }

    private void addFrame(Frame frame) {
        first = first == null ? frame : first;
        if (match == null && condition.test(frame)) {
            match = frame;
        }
    }
}
