package io.leasefs.media;

import static com.google.common.base.Preconditions.checkState;

import io.leasefs.media.parser.ContainerParser;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.ScanEvent;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.scan.Span;
import io.leasefs.media.time.CaptureTimer;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Classifies each byte of an input in one {@link Span}, and finds the entry points at which playable files can start. After foreign or
 * partial bytes it resumes at the next header or key frame. The events do not depend on the sizes of reads, except for the division of
 * adjacent raw or foreign spans. No input makes it throw. Not thread-safe.
 */
public final class MediaScanner {
    private final InputFormat format;
    private final ScanPosition startPosition;
    private final SpanClassifier classifier;
    private final InputParser parser;
    private boolean hasInputEnded;

    /** The first scanned byte has the offset of {@code position}. */
    public MediaScanner(InputFormat format, ScanPosition position, Consumer<ScanEvent> consumer) {
        this(format, position, consumer, new CaptureTimer());
    }

    /** Also reports the frames to {@code timer}. */
    public MediaScanner(InputFormat format, ScanPosition position, Consumer<ScanEvent> consumer, CaptureTimer timer) {
        this.format = format;
        this.startPosition = position;
        classifier = new SpanClassifier(format, position, consumer, timer);
        parser = new InputParser(classifier, format, position.offset());
        classifier.loadHeader(parser, position);
    }

    /** Scans the remaining bytes of {@code bytes}, and does not change its position. */
    public void scanBytes(ByteBuffer bytes) {
        checkState(!hasInputEnded, "the input has ended");
        if (format == InputFormat.RAW) {
            classifier.addRawBytes(bytes.remaining());
        } else {
            parser.parseBytes(bytes);
        }
    }

    /** For a flush: classifies a line of text without its end, and a unit whose last bytes could begin another stream. */
    public void flushPendingBytes() {
        parser.flushPendingBytes();
        classifier.flushText();
    }

    /** For a caller that can store no more input until a span is reported. In MPEG-TS, a unit may then end with a partial frame. */
    public void forceBoundary() {
        flushPendingBytes();
        ContainerParser containerParser = parser.getSynchronizedParser();
        if (containerParser != null) {
            containerParser.forceBoundary();
        }
    }

    /**
     * Classifies all remaining bytes, at the end of the input or before a gap.
     *
     * @param isComplete whether the input cannot have been cut, so that a frame of MPEG-TS needs no sign of its end
     */
    public void endInput(boolean isComplete) {
        hasInputEnded = true;
        parser.endInput(isComplete);
        classifier.endForeignBytes();
    }

    public long getOffset() {
        return Math.max(parser.getOffset(), getClassifiedOffset());
    }

    /** Returns the end of the last span. */
    public long getClassifiedOffset() {
        return classifier.getBoundary();
    }

    public ContainerFormat getFormat() {
        return parser.getFormat();
    }

    /** Returns the position at {@link #getClassifiedOffset}. The consumer of the events must not call it. */
    public ScanPosition getPosition() {
        if (getClassifiedOffset() == startPosition.offset() && !hasInputEnded) {
            return startPosition;
        }
        if (classifier.getState() == ScanPosition.State.START) {
            return ScanPosition.createStart(getClassifiedOffset());
        }
        ContainerParser containerParser = parser.getSynchronizedParser();
        return new ScanPosition(
                getClassifiedOffset(),
                classifier.getState(),
                parser.createHeader(),
                containerParser == null ? -1 : containerParser.getStreamStartOffset());
    }
}
