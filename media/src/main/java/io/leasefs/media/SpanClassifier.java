package io.leasefs.media;

import io.leasefs.media.parser.KeyFrame;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.Replacement;
import io.leasefs.media.scan.ScanEvent;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.scan.ScanPosition.State;
import io.leasefs.media.scan.Span;
import io.leasefs.media.scan.Span.Kind;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.media.time.PrimaryFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Turns the results of the parsers into {@link ScanEvent}s. Only {@link #addSpan} advances the offset, so each byte is classified once. */
final class SpanClassifier implements ParserListener {
    /** {@code frameCount} is that of the key frame's track when it was parsed. */
    private record PendingKeyFrame(KeyFrame keyFrame, long frameCount) {}

    /** A longer line of text is classified in parts. */
    private static final int MAX_LINE_BYTES = 4 << 10;

    /** Bounds the memory for a unit of many tiny frames. Its further key frames are ignored. */
    private static final int MAX_PENDING_KEY_FRAME_COUNT = 4096;

    private final InputFormat format;
    private final Consumer<ScanEvent> consumer;
    private final CaptureTimer timer;
    private final OverlapFinder overlapFinder = new OverlapFinder();

    /** These await a boundary after them, in the order of their offsets. */
    private final List<PendingKeyFrame> keyFrames = new ArrayList<>();

    private final List<Replacement> replacements = new ArrayList<>();

    /** The first bytes of the current line of text, or of the current foreign bytes. */
    private final ByteBuffer prefix = ByteBuffer.allocate(ForeignData.PREFIX_BYTES);

    private State state;
    private long classifiedOffset;
    private long prefixOffset;
    private long foreignEndOffset;
    private long headerEndOffset;

    /** The offset at which the current file starts, or at which the scan has resumed. */
    private long fileOffset;

    private boolean hasText;
    private boolean hasContainer;
    private boolean isLoadingHeader;

    /** Unparsed bytes get one message about their format until a file starts again. */
    private Set<String> videoFormats = Set.of();

    private boolean isFormatReported;

    SpanClassifier(InputFormat format, ScanPosition position, Consumer<ScanEvent> consumer, CaptureTimer timer) {
        this.timer = timer;
        this.format = format;
        this.consumer = consumer;
        state = position.state() == State.START && format != InputFormat.AUTO && format != InputFormat.RAW
                ? State.SEARCHING
                : position.state();
        classifiedOffset = position.offset();
        foreignEndOffset = position.offset();
        fileOffset = position.offset();
        hasContainer = !position.header().isEmpty();
    }

    /** Lets {@code parser} read the header of {@code position}, which is not part of the input. */
    void loadHeader(InputParser parser, ScanPosition position) {
        isLoadingHeader = true;
        parser.loadHeader(position);
        isLoadingHeader = false;
        keyFrames.clear();
        replacements.clear();
        headerEndOffset = 0;
        if (state != State.START && parser.getSynchronizedParser() == null) {
            state = State.SEARCHING;
        }
    }

    State getState() {
        return state;
    }

    /** Classifies a line of text without its end. */
    void flushText() {
        if (state == State.START) {
            addText(foreignEndOffset);
        }
    }

    /** Completes the classification of text or foreign bytes. */
    void endForeignBytes() {
        flushText();
        reportForeignBytes();
    }

    void addRawBytes(int byteCount) {
        addSpan(Kind.RAW, classifiedOffset + byteCount);
    }

    @Override
    public boolean needsKeyFrames() {
        return true;
    }

    @Override
    public long getBoundary() {
        return classifiedOffset;
    }

    @Override
    public void addBoundary(long offset) {
        if (isLoadingHeader || offset <= classifiedOffset) {
            return;
        }
        timer.addBoundary(offset);
        while (!keyFrames.isEmpty() && keyFrames.get(0).keyFrame.offset() < offset) {
            passKeyFrame(keyFrames.remove(0));
        }
        if (state != State.IN_FILE) {
            state = State.AWAITING_KEY_FRAME;
        }
        addUnits(offset);
        reportEntryPoint();
    }

    @Override
    public void interruptStream(long offset) {
        timer.interruptStream();
        state = State.SEARCHING;
        keyFrames.clear();
        replacements.clear();
        overlapFinder.dropEntryPoints();
        addSpan(Kind.PARTIAL, offset);
    }

    @Override
    public void addForeignBytes(long offset, ByteBuffer bytes) {
        foreignEndOffset = offset + bytes.limit();
        for (int index = (int) Math.min(bytes.limit(), Math.max(0, classifiedOffset - offset));
                index < bytes.limit() && (state == State.START || !isFormatReported);
                index++) {
            addForeignByte(offset + index, bytes.get(index));
        }
        if (state != State.START) {
            addSpan(Kind.FOREIGN, foreignEndOffset);
        }
    }

    @Override
    public void startContainer(long offset) {
        timer.startContainer(offset);
        endForeignBytes();
        if (state == State.START && hasText) {
            consumer.accept(ForeignData.createTextProblem(offset));
        }
        state = State.SEARCHING;
        hasContainer = true;
    }

    @Override
    public void endHeader(long offset) {
        headerEndOffset = state == State.IN_FILE ? 0 : offset;
    }

    @Override
    public void setVideoTracks(Collection<Long> trackIds, Set<String> formats) {
        overlapFinder.setVideoTracks(trackIds);
        // A player continues if streams are only added, or only removed.
        if (!videoFormats.containsAll(formats) && !formats.containsAll(videoFormats)) {
            addProblem(new Problem(
                    Problem.Kind.REPLACED_VIDEO,
                    getBoundary(),
                    "the video changes from %s to %s after offset %d"
                            .formatted(String.join(", ", videoFormats), String.join(", ", formats), getBoundary())));
        }
        if (!videoFormats.containsAll(formats)) {
            videoFormats = formats;
        }
    }

    @Override
    public void addVideoFrames(long trackId, boolean isPrimary, long frameCount) {
        overlapFinder.addVideoFrames(trackId, isPrimary, frameCount);
    }

    @Override
    public void addKeyFrame(KeyFrame keyFrame) {
        if (keyFrames.size() == MAX_PENDING_KEY_FRAME_COUNT) {
            return;
        }
        int index = keyFrames.size();
        while (index > 0 && keyFrames.get(index - 1).keyFrame.offset() > keyFrame.offset()) {
            index--;
        }
        keyFrames.add(index, new PendingKeyFrame(keyFrame, overlapFinder.getFrameCount(keyFrame.trackId())));
    }

    @Override
    public int withdrawEntryPoints(long firstOffset) {
        int count = 0;
        for (int index = keyFrames.size() - 1;
                state == State.IN_FILE
                        && index >= 0
                        && keyFrames.get(index).keyFrame.offset() >= firstOffset;
                index--) {
            KeyFrame keyFrame = keyFrames.get(index).keyFrame;
            if (keyFrame.entryPoint() != null && !keyFrame.entryPoint().isRequired()) {
                var withdrawn = new KeyFrame(keyFrame.trackId(), keyFrame.type(), keyFrame.offset(), null);
                keyFrames.set(index, new PendingKeyFrame(withdrawn, keyFrames.get(index).frameCount));
                count++;
            }
        }
        return count;
    }

    @Override
    public boolean isAwaitingKeyFrame() {
        return state != State.IN_FILE && keyFrames.stream().allMatch(pending -> pending.keyFrame.entryPoint() == null);
    }

    @Override
    public void startPrimaryFrame(PrimaryFrame frame) {
        if (!isLoadingHeader) {
            timer.startFrame(frame);
        }
    }

    @Override
    public void addUntimedFrame() {
        timer.addUntimedFrame();
    }

    @Override
    public void correctDuration(long durationMillis) {
        timer.correctDuration(durationMillis);
    }

    @Override
    public void markKeyFrame(long leadMillis) {
        timer.markKeyFrame(leadMillis);
    }

    @Override
    public void addReplacement(Replacement replacement) {
        if (replacement.offset() >= classifiedOffset) {
            replacements.add(replacement);
        }
    }

    @Override
    public void addProblem(Problem problem) {
        isFormatReported |= problem.kind() == Problem.Kind.UNSUPPORTED_FORMAT;
        consumer.accept(problem);
    }

    private void passKeyFrame(PendingKeyFrame pending) {
        KeyFrame keyFrame = pending.keyFrame;
        EntryPoint entryPoint = keyFrame.offset() < classifiedOffset ? null : keyFrame.entryPoint();
        if (state != State.IN_FILE) {
            if (entryPoint != null) {
                addSpan(Kind.UNDECODABLE, entryPoint.offset());
                state = State.IN_FILE;
                fileOffset = entryPoint.offset();
                isFormatReported = false;
                boolean lacksVideo = keyFrame.type().isSubstitute();
                consumer.accept(new EntryPoint(entryPoint.position(), true, entryPoint.offset(), null, lacksVideo));
                if (entryPoint.header().isEmpty()) {
                    addSpan(Kind.HEADER, headerEndOffset);
                }
            }
        } else if (entryPoint == null || entryPoint.offset() == fileOffset) {
            overlapFinder.addKeyFrame(keyFrame, pending.frameCount, null);
        } else {
            addUnits(entryPoint.previousEndOffset());
            overlapFinder.addKeyFrame(keyFrame, pending.frameCount, entryPoint);
            reportEntryPoint();
        }
    }

    private void addUnits(long endOffset) {
        addSpan(state == State.IN_FILE ? Kind.UNIT : Kind.UNDECODABLE, endOffset);
    }

    private void reportEntryPoint() {
        EntryPoint entryPoint = overlapFinder.takeEntryPoint(classifiedOffset);
        if (entryPoint != null) {
            consumer.accept(entryPoint);
        }
    }

    private void addForeignByte(long offset, byte value) {
        if (prefix.position() == 0) {
            prefixOffset = offset;
        }
        if (prefix.hasRemaining()) {
            prefix.put(value);
        }
        if (state == State.START) {
            boolean endsLine = value == '\n' || offset + 1 - classifiedOffset >= MAX_LINE_BYTES;
            if (!ForeignData.isText(value)
                    || (endsLine
                            && !hasText
                            && ForeignData.startsMedia(prefix.duplicate().flip()))) {
                state = State.SEARCHING;
            } else if (endsLine) {
                addText(offset + 1);
            }
        }
        if (state != State.START && !prefix.hasRemaining()) {
            reportForeignBytes();
        }
    }

    private void addText(long endOffset) {
        hasText |= endOffset > classifiedOffset;
        addSpan(Kind.RAW, endOffset);
        prefix.clear();
    }

    private void reportForeignBytes() {
        if (prefix.position() > 0 && !isFormatReported) {
            isFormatReported = true;
            consumer.accept(ForeignData.createProblem(prefixOffset, prefix.flip(), format, hasContainer));
        }
        prefix.clear();
    }

    private void addSpan(Kind kind, long endOffset) {
        if (endOffset <= classifiedOffset) {
            return;
        }
        if (!replacements.isEmpty()) {
            replacements.sort(Comparator.comparingLong(Replacement::offset));
            while (!replacements.isEmpty() && replacements.get(0).offset() < endOffset) {
                Replacement replacement = replacements.remove(0);
                if (!kind.isUnparsed()) {
                    consumer.accept(replacement);
                }
            }
        }
        var span = new Span(kind, classifiedOffset, endOffset);
        classifiedOffset = endOffset;
        consumer.accept(span);
    }
}
