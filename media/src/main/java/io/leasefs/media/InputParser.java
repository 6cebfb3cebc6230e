package io.leasefs.media;

import com.google.protobuf.ByteString;
import io.leasefs.media.SignatureMatcher.Signature;
import io.leasefs.media.parser.ContainerParser;
import io.leasefs.media.parser.Match;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.ScanPosition;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Passes an input to the parser of its container. Where that finds invalid bytes, it searches for the next signature, and the bytes up to
 * there are foreign. If the listener needs key frames, it also searches the valid bytes for the start of another stream, because an encoder
 * can die inside a unit.
 *
 * <p>A parser gets no byte that may begin a signature, so the results do not depend on the sizes of reads.
 */
final class InputParser {
    /** Exceeds the longest signature, which has five transport packets. */
    private static final int WINDOW_BYTES = 8 << 10;

    /** {@link #flushPendingBytes} passes at most this many bytes of an incomplete signature to a parser. */
    private static final int MAX_FLUSHED_SIGNATURE_BYTES = 7;

    private final ParserListener listener;
    private final SignatureMatcher matcher;

    private final byte[] windowArray = new byte[WINDOW_BYTES];

    /** Holds the input from {@code windowOffset} on, up to its limit. */
    private final ByteBuffer window = ByteBuffer.wrap(windowArray).limit(0);

    private long windowOffset;

    /** The bytes before it have been consumed by a parser, or reported as foreign. */
    private long parseOffset;

    /** No signature starts between the last synchronization and this offset. */
    private long searchOffset;

    /** A search after invalid bytes starts here at the earliest, so that it advances. */
    private long minSearchOffset;

    /** The current parser, or the last one, which keeps the header. */
    private @Nullable ContainerParser parser;

    private boolean isSynchronized;
    private boolean hasInputEnded;

    InputParser(ParserListener listener, SignatureMatcher matcher, long startOffset) {
        this.listener = listener;
        this.matcher = matcher;
        windowOffset = startOffset;
        parseOffset = startOffset;
        searchOffset = startOffset;
        minSearchOffset = startOffset;
    }

    InputParser(ParserListener listener, InputFormat format, long startOffset) {
        this(listener, new SignatureMatcher(format, startOffset, false), startOffset);
    }

    /** Restores the parser of {@code position}. The listener must ignore the calls that its header causes. */
    void loadHeader(ScanPosition position) {
        ByteBuffer header = ByteBuffer.wrap(position.header().toByteArray());
        ContainerParser headerParser = matcher.createHeaderParser(header, listener);
        if (headerParser != null) {
            headerParser.startParsing(0, false);
            headerParser.parseBytes(header);
            headerParser.resumeAtBoundary(position.offset(), position.streamStartOffset());
            parser = headerParser;
            isSynchronized = position.state() != ScanPosition.State.SEARCHING;
        }
    }

    /** Does not change the position of {@code bytes}. */
    void parseBytes(ByteBuffer bytes) {
        for (int index = bytes.position(); index < bytes.limit(); ) {
            long keptOffset = Math.min(parseOffset, searchOffset);
            window.position(toIndex(keptOffset)).compact();
            windowOffset = keptOffset;
            int byteCount = Math.min(window.remaining(), bytes.limit() - index);
            window.put(bytes.slice(index, byteCount)).flip();
            index += byteCount;
            parseWindow();
        }
    }

    /**
     * Passes on the withheld bytes if they are text, or may complete a unit. The search still covers them, so a stream that starts among
     * them is found, and only loses its own header.
     */
    void flushPendingBytes() {
        if (isSynchronized
                ? getOffset() - searchOffset <= MAX_FLUSHED_SIGNATURE_BYTES
                : ForeignData.isText(getPendingBytes())) {
            if (!parseUpTo(getOffset())) {
                parseWindow();
            }
        }
    }

    void endInput(boolean isComplete) {
        hasInputEnded = true;
        parseWindow();
        interruptParser(getOffset(), isComplete && parseOffset == getOffset());
    }

    long getOffset() {
        return windowOffset + window.limit();
    }

    long getParseOffset() {
        return parseOffset;
    }

    /** Returns the bytes that no parser has consumed, and that are not known to be foreign. */
    ByteBuffer getPendingBytes() {
        return sliceWindow(parseOffset, getOffset());
    }

    /** Returns null during a search. */
    @Nullable
    ContainerParser getSynchronizedParser() {
        return isSynchronized ? parser : null;
    }

    ContainerFormat getFormat() {
        return isSynchronized && parser != null ? parser.getFormat() : ContainerFormat.UNSTRUCTURED;
    }

    ByteString createHeader() {
        return parser == null ? ByteString.EMPTY : parser.createHeader();
    }

    private void parseWindow() {
        while (true) {
            Signature signature = findSignature();
            if (!parseUpTo(searchOffset)) {
                continue;
            }
            if (signature == null || signature.equals(Signature.INCOMPLETE)) {
                return;
            }
            Match isContained = isSynchronized && parser != null
                    ? parser.containsSignature(signature.format(), window, toIndex(searchOffset), searchOffset)
                    : Match.NO;
            if (isContained == Match.NEEDS_MORE_BYTES && !hasInputEnded) {
                return;
            }
            if (isContained != Match.YES) {
                startParser(signature);
            }
            searchOffset++;
        }
    }

    /** Advances {@code searchOffset} to the next signature, or to the end of the window. */
    private @Nullable Signature findSignature() {
        int index = isSynchronized && !listener.needsKeyFrames() ? window.limit() : toIndex(searchOffset);
        Signature signature = null;
        for (; index < window.limit(); index++) {
            index = matcher.skipToCandidate(windowArray, index, window.limit(), windowOffset, isSynchronized);
            if (index == window.limit()) {
                break;
            }
            signature = isSynchronized
                    ? SignatureMatcher.matchStreamStart(window, index, hasInputEnded)
                    : matcher.matchAnySignature(window, index, windowOffset + index, parser, hasInputEnded);
            if (signature != null) {
                break;
            }
        }
        searchOffset = windowOffset + index;
        return signature;
    }

    /** Returns false if the parser has found invalid bytes, at which a search starts. */
    private boolean parseUpTo(long endOffset) {
        if (endOffset <= parseOffset) {
            return true;
        }
        ByteBuffer bytes = sliceWindow(parseOffset, endOffset);
        if (!isSynchronized || parser == null) {
            listener.addForeignBytes(parseOffset, bytes);
            parseOffset = endOffset;
            return true;
        }
        boolean isValid = parser.parseBytes(bytes);
        parseOffset += bytes.position();
        if (!isValid) {
            interruptParser(parseOffset, false);
            searchOffset = Math.max(minSearchOffset, Math.min(searchOffset, parseOffset));
        }
        return isValid;
    }

    private void startParser(Signature signature) {
        long offset = searchOffset;
        interruptParser(offset, false);
        parseOffset = offset;
        minSearchOffset = offset + 1;
        if (!matcher.allowsContainer(signature.format())) {
            return;
        }
        ContainerParser nextParser = signature.selectParser(parser, listener);
        // A new parser of MPEG-TS waits for tables, so a file can start at any packet before them.
        boolean isStreamStart = signature.isStreamStart()
                || (!nextParser.equals(parser) && signature.format() == ContainerFormat.MPEG_TS);
        parser = nextParser;
        isSynchronized = true;
        listener.startContainer(offset);
        nextParser.startParsing(offset, isStreamStart && offset >= listener.getBoundary());
    }

    private void interruptParser(long offset, boolean isComplete) {
        if (isSynchronized && parser != null) {
            parser.endParsing(isComplete);
            isSynchronized = false;
            listener.interruptStream(offset);
        }
    }

    private ByteBuffer sliceWindow(long startOffset, long endOffset) {
        return window.slice(toIndex(startOffset), (int) (endOffset - startOffset));
    }

    private int toIndex(long offset) {
        return (int) (offset - windowOffset);
    }
}
