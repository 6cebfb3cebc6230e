package io.leasefs.recorder.split;

import io.leasefs.media.MediaScanner;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.Replacement;
import io.leasefs.media.scan.ScanEvent;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.scan.Span;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.recorder.split.FilePlanner.Content;
import io.leasefs.recorder.spool.Arrival;
import io.leasefs.recorder.spool.Spool;
import io.leasefs.recorder.wire.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One pass of the {@link MediaScanner} over a spool, from its checkpoint on, which feeds a {@link FilePlanner}. A restart of the
 * process and a lost lease both discard the scan and start another.
 */
final class InputScan {
    /** Why the scanned stream ends, which decides what becomes of a partial unit at its end. */
    enum StreamEnd {
        /** The end of a regular file. */
        COMPLETE,
        /** The end of a pipe or socket, whose producer may have failed. */
        UNPROVEN,
        /** A gap, a drain or a stop. */
        INTERRUPTED
    }

    private final Spool spool;
    private final SplitSettings settings;
    private final InputMonitor monitor;
    private final FlushSchedule schedule;
    private final FilePlanner planner;
    private final ArrayDeque<ScanEvent> events = new ArrayDeque<>();
    private final CaptureTimer timer = new CaptureTimer();
    private MediaScanner scanner;
    private boolean isRaw;
    private boolean hasContainer;
    private boolean isInForeignBytes;
    private long streamOffset;
    private long nextGapOffset;
    private long stopOffset = Long.MAX_VALUE;
    private boolean isFinished;

    InputScan(Spool spool, SplitSettings settings, InputMonitor monitor, FlushSchedule schedule) {
        this.spool = spool;
        this.settings = settings;
        this.monitor = monitor;
        this.schedule = schedule;
        planner = new FilePlanner(spool, settings.names());
        Checkpoint checkpoint = planner.getCheckpoint();
        streamOffset = checkpoint.getOffset();
        nextGapOffset = streamOffset;
        hasContainer = !checkpoint.getHeader().isEmpty();
        isRaw = checkpoint.getIsRaw()
                || (settings.format() == InputFormat.RAW && checkpoint.getState() != Checkpoint.State.IN_FILE);
        scanner = createScanner(Checkpoints.convertToPosition(checkpoint));
        timer.resumeAtTime(checkpoint.getCaptureMillis());
        if (settings.isCamera()) {
            timer.trustTimestamps();
        }
    }

    FilePlanner getPlanner() {
        return planner;
    }

    CaptureTimer getTimer() {
        return timer;
    }

    /** Adds the capture time, which a scan from {@code checkpoint} cannot derive for a frame that has waited. */
    Checkpoint addCaptureTime(Checkpoint checkpoint) {
        return checkpoint.toBuilder()
                .setCaptureMillis(timer.findFrameTime(checkpoint.getOffset()))
                .build();
    }

    ContainerFormat getFormat() {
        return scanner.getFormat();
    }

    boolean isFinished() {
        return isFinished;
    }

    boolean isAtEndOfSpool() {
        return scanner.getOffset() == spool.getEndOffset() && spool.findGap(nextGapOffset) == null;
    }

    /** Finishes the scan at the first entry point that the input after {@code offset} proves. */
    void stopAtEntryPoint(long offset) {
        stopOffset = offset;
    }

    /** Scans one block of the spool or passes one gap. It needs {@link #isAtEndOfSpool} to be false. */
    void scanNextBlock(ByteBuffer buffer) throws IOException {
        long offset = scanner.getOffset();
        Spool.Gap gap = spool.findGap(nextGapOffset);
        if (gap != null && offset >= gap.startOffset()) {
            nextGapOffset = gap.startOffset() + 1;
            skipToOffset(Math.max(offset, gap.endOffset()));
            monitor.addGap(gap.endOffset());
            return;
        }
        long endOffset = gap == null ? spool.getEndOffset() : gap.startOffset();
        Arrival arrival = isRaw ? null : spool.findStoredArrival(offset);
        if (arrival != null) {
            timer.addArrival(offset, arrival.timeMillis());
            if (spool.hasReceiverStall(offset)) {
                timer.addReceiverStall(offset);
            }
            endOffset = Math.min(endOffset, arrival.endOffset());
        } else if (settings.names().isSeries()) {
            // A span of text must not cover two periods.
            endOffset = Math.min(endOffset, spool.getArrival(offset).endOffset());
        }
        spool.readBytes(offset, buffer.clear().limit((int) Math.min(buffer.capacity(), endOffset - offset)));
        scanner.scanBytes(buffer.flip());
        handleEvents();
    }

    /** Assigns the bytes that the scanner withholds: a line of text without its end, and what could begin a header. */
    void flushPendingBytes() throws IOException {
        scanner.flushPendingBytes();
        handleEvents();
        if (planner.getBoundary() < scanner.getOffset()
                && getFormat() == ContainerFormat.UNSTRUCTURED
                && SpanRouter.acceptsAnyData(settings, hasContainer)
                && (planner.getContent() != Content.NONE || schedule.isInputIdle())) {
            // If a container does start in these bytes, its file repeats them.
            var span = new Span(Span.Kind.FOREIGN, planner.getBoundary(), scanner.getOffset());
            addSpan(span, selectContent(span), false);
            planner.setCheckpoint(createCheckpoint());
        }
    }

    /** Lets MPEG-TS take a pause for the end of a frame. */
    void forceBoundary() throws IOException {
        scanner.forceBoundary();
        handleEvents();
    }

    /** Ends the stream as at a gap, and resumes at the first header or key frame from {@code offset} on. */
    void skipToOffset(long offset) throws IOException {
        endStream(StreamEnd.INTERRUPTED, !settings.isVerbatim());
        ScanPosition position = scanner.getPosition();
        streamOffset = offset;
        isRaw = settings.format() == InputFormat.RAW;
        hasContainer = !isRaw && !position.header().isEmpty();
        scanner = createScanner(hasContainer ? position.skipTo(offset) : ScanPosition.createStart(offset));
        planner.setCheckpoint(createCheckpoint());
    }

    /** Assigns all the scanned input. The checkpoint stays before the last partial unit, which later input may continue. */
    void finishAtEnd(StreamEnd end) throws IOException {
        endStream(end, true);
        isFinished = true;
    }

    /** Ends the live file at the last boundary, and leaves the input after it in the spool. */
    void finishAtBoundary() throws IOException {
        if (planner.getContent() == Content.PLAIN || planner.getContent() == Content.UNPARSED) {
            flushPendingBytes();
        }
        planner.endFile();
        isFinished = true;
    }

    /** Returns a checkpoint at the last boundary. Between key frames, a scan from it takes the next frames for unparsed. */
    Checkpoint createBoundaryCheckpoint() {
        ScanPosition position = scanner.getPosition();
        return planner.getContent() == Content.MEDIA && !settings.isVerbatim()
                ? Checkpoints.convertToCheckpoint(position.skipTo(position.offset()))
                : createCheckpoint();
    }

    private MediaScanner createScanner(ScanPosition position) {
        InputFormat statedFormat = settings.format() == InputFormat.RAW ? InputFormat.AUTO : settings.format();
        return isRaw
                ? new MediaScanner(InputFormat.RAW, ScanPosition.createStart(position.offset()), events::add)
                : new MediaScanner(statedFormat, position, events::add, timer);
    }

    private Checkpoint createCheckpoint() {
        return Checkpoints.convertToCheckpoint(scanner.getPosition()).toBuilder()
                .setIsRaw(isRaw)
                .build();
    }

    private void endStream(StreamEnd end, boolean endsFile) throws IOException {
        scanner.endInput(end == StreamEnd.COMPLETE);
        boolean isCut = false;
        for (ScanEvent event; (event = takeEvent()) != null; ) {
            if (!(event instanceof Span span)) {
                handleEvent(event);
                continue;
            }
            // One file without a spool keeps a cut unit only if its input is complete, or continues.
            isCut |= span.kind() == Span.Kind.PARTIAL && endsFile && end != StreamEnd.COMPLETE;
            Content content = isCut ? Content.UNPARSED : selectContent(span);
            addSpan(span, content, end == StreamEnd.INTERRUPTED);
        }
        if (endsFile) {
            planner.endFile();
        }
    }

    private void handleEvents() throws IOException {
        for (ScanEvent event; !isFinished && (event = takeEvent()) != null; ) {
            if (event instanceof Span span
                    && !isRaw
                    && SpanRouter.startsRawData(
                            settings, span.kind(), hasContainer, span.startOffset() - streamOffset)) {
                events.clear();
                isRaw = true;
                scanner = createScanner(ScanPosition.createStart(span.startOffset()));
            } else {
                handleEvent(event);
            }
        }
        Content content = planner.getContent();
        if (content != Content.NONE && (content != Content.MEDIA || settings.isVerbatim())) {
            planner.setCheckpoint(createCheckpoint());
        }
    }

    private void handleEvent(ScanEvent event) throws IOException {
        switch (event) {
            case Span span -> addSpan(span, selectContent(span), false);
            case EntryPoint entryPoint -> addEntryPoint(entryPoint);
            case Replacement replacement -> {
                if (!settings.isVerbatim()) {
                    planner.addReplacement(replacement);
                }
            }
            case Problem problem
            when problem.kind() == Problem.Kind.REPLACED_VIDEO -> {
                if (planner.getContent() == Content.MEDIA) {
                    reportSecondStream(problem.message());
                }
            }
            case Problem problem -> {
                if (SpanRouter.isRelevant(settings, problem, hasContainer)) {
                    monitor.addProblem(problem);
                } else {
                    isInForeignBytes |= problem.kind() == Problem.Kind.UNSUPPORTED_FORMAT;
                }
            }
        }
    }

    /** In data that is stored whole, a partial unit is the header of MP4 without fragments, or a chance match of a signature. */
    private @Nullable ScanEvent takeEvent() {
        ScanEvent event = events.poll();
        return event instanceof Span span
                        && span.kind() == Span.Kind.PARTIAL
                        && isInForeignBytes
                        && SpanRouter.acceptsAnyData(settings, hasContainer)
                ? new Span(Span.Kind.FOREIGN, span.startOffset(), span.endOffset())
                : event;
    }

    private Content selectContent(Span span) {
        Content content = SpanRouter.selectContent(settings, span.kind(), hasContainer);
        if (!settings.isVerbatim()) {
            return content;
        }
        // A standby appends to the file of another recorder, so it starts only with what lets it fence that recorder.
        boolean isBeforeStart = settings.isStandby()
                && planner.getContent() != Content.MEDIA
                && !(content == Content.PLAIN && settings.isDataExpected());
        return isBeforeStart ? Content.UNPARSED : Content.MEDIA;
    }

    private void addSpan(Span span, Content content, boolean isInterrupted) throws IOException {
        isInForeignBytes = span.kind() == Span.Kind.FOREIGN;
        hasContainer |= span.kind() != Span.Kind.RAW && !isInForeignBytes;
        if (span.kind() == Span.Kind.UNIT) {
            schedule.recordUnit();
        }
        planner.addSpan(span, content);
        if (content != Content.UNPARSED) {
            monitor.addSpan(span, content, 0, isInterrupted);
        } else if (planner.hasLiveFile()) {
            monitor.addSpan(
                    span, content, spool.getArrival(span.endOffset() - 1).timeMillis(), isInterrupted);
        }
    }

    private void addEntryPoint(EntryPoint entryPoint) throws IOException {
        long offset = entryPoint.position().offset();
        monitor.addEntryPoint(offset, entryPoint.lacksVideo(), getFormat() != ContainerFormat.MPEG_TS);
        if (entryPoint.lacksVideo()
                && settings.isVerbatim()
                && settings.isStandby()
                && planner.getContent() != Content.MEDIA) {
            return;
        }
        schedule.recordEntryPoint(offset < entryPoint.previousEndOffset());
        if (settings.isVerbatim() && planner.getContent() == Content.MEDIA) {
            if (entryPoint.isRequired() && getFormat() != ContainerFormat.MPEG_TS) {
                reportSecondStream(
                        "the input before offset %d does not belong to the MP4 or Matroska after it".formatted(offset));
            }
        } else if (entryPoint.isRequired()
                || offset >= spool.getProgress().getCheckpoint().getOffset()) {
            // Otherwise a full spool has released this key frame during its overlap.
            isFinished = scanner.getOffset() > stopOffset && planner.getContent() == Content.MEDIA;
            planner.addEntryPoint(entryPoint, isFinished);
        }
    }

    private void reportSecondStream(String cause) {
        if (settings.isVerbatim() && !settings.isDataExpected()) {
            monitor.reportUnplayableFile(
                    cause
                            + ", so the file does not play from there; with --spool-directory, each stream gets a file of its own");
        }
    }
}
