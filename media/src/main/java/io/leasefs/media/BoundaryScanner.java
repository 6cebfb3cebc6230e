package io.leasefs.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.leasefs.media.StreamStartFinder.StreamStart;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the boundaries of a stream: the offsets at which it can end without a partial frame. It recognizes MPEG-TS,
 * fragmented MP4 and Matroska by their content. In other data every offset is a boundary. Not thread-safe.
 */
public final class BoundaryScanner {
    /** The count of bytes after the last boundary that a writer withholds from its file. */
    public static final int MAX_TAIL_BYTES = 128 << 10;

    /** A boundary is reported at the latest when this many bytes after it have been scanned. */
    public static final int MAX_LOOKAHEAD_BYTES = 1 << 20;

    /** The start of a stream is reported at the latest when this many of its bytes have been scanned. */
    public static final int MAX_STREAM_SIGNATURE_BYTES = StreamStartFinder.MAX_SIGNATURE_BYTES;

    /** A scanner without a listener, of which a gateway has thousands, searches only this far for the first header. */
    private static final int MAX_PREFIX_BYTES = 1 << 20;

    private static final int SIGNATURE_BYTES = 24;
    private static final Pattern MP4_SIGNATURE = Pattern.compile(
            "(?s)\\x00...(ftyp|styp|moov|moof|sidx|ssix|emsg|prft|free|skip|wide|uuid|meta|pdin|mdat|mfra)");

    /**
     * The usual start of MPEG-TS: a packet with a table. The parser recognizes any other start once it has the whole
     * header.
     */
    private static final Pattern TRANSPORT_STREAM_SIGNATURE =
            Pattern.compile("(?s)\\x47\\x40[\\x00-\\x1f][\\x10-\\x3f]..");

    /** The id of the EBML header, or of a cluster. */
    private static final Pattern MATROSKA_SIGNATURE = Pattern.compile("\\x1A\\x45\\xDF\\xA3|\\x1F\\x43\\xB6\\x75");

    /**
     * Also matches the start of a block or block group. That signature is too short to identify the format at the start
     * of a stream.
     */
    private static final Pattern MATROSKA_CONTINUATION_SIGNATURE = Pattern.compile(("(?s)" + MATROSKA_SIGNATURE
                    + "|\\xA3SIZE[\\x81-\\x88]..[\\x00-\\x07\\x80-\\x87]|\\xA0SIZE\\xA1SIZE[\\x81-\\x88]")
            .replace("SIZE", "([\\x80-\\xFE]|[\\x40-\\x7F].|[\\x20-\\x3F]..|\\x10...|\\x01\\x00{4}...)"));

    private static final Pattern STREAM_START = Pattern.compile("(?s)\\x00...ftyp|\\x1A\\x45\\xDF\\xA3");

    private final ByteBuffer signature = ByteBuffer.allocate(SIGNATURE_BYTES);
    private final ScanResults results;
    private final StreamStartFinder startFinder = new StreamStartFinder();
    private Pattern matroskaSignature = MATROSKA_SIGNATURE;
    private @Nullable ContainerParser parser;
    private long offset;

    /** Text, such as an encoder's status lines, has no zero byte. An archive has one before its first member. */
    private long firstZeroOffset = Long.MAX_VALUE;

    public BoundaryScanner() {
        this(null);
    }

    public BoundaryScanner(@Nullable SplitListener listener) {
        results = new ScanResults(listener);
    }

    /** Returns a scanner for the rest of a stream, from one of its boundaries on. Its offsets count from there. */
    public static BoundaryScanner createForContinuation() {
        var scanner = new BoundaryScanner();
        scanner.matroskaSignature = MATROSKA_CONTINUATION_SIGNATURE;
        return scanner;
    }

    /** Scans the remaining bytes of {@code bytes}, and does not change its position. */
    public void scanBytes(ByteBuffer bytes) {
        ByteBuffer unscanned = bytes.slice();
        while (unscanned.hasRemaining()) {
            ByteBuffer part = unscanned.slice();
            StreamStart start = mayStreamStart() ? startFinder.findStart(part.duplicate(), offset) : null;
            if (start == null) {
                parseBytes(part);
                return;
            }
            int startIndex = (int) Math.max(0, start.offset() - offset);
            int endIndex = (int) (start.offset() + start.signature().remaining() - offset);
            parseBytes(part.slice(0, startIndex));
            ByteBuffer signatureEnd = part.slice(startIndex, endIndex - startIndex);
            if (start.offset() == 0 || !mayStreamStart()) {
                parseBytes(signatureEnd);
            } else if (start.format() != ContainerFormat.MPEG_TS
                    && getFormat() == ContainerFormat.MPEG_TS
                    && parser instanceof TransportStreamParser transportStream) {
                parseBytes(signatureEnd);
                startStreamUnlessPayload(transportStream, start);
            } else if (isEmbedded(start)) {
                if (start.format() != ContainerFormat.MPEG_TS && !(parser instanceof ElementParser)) {
                    results.addWarning(SplitListener.Warning.EMBEDDED_STREAM, start.offset());
                }
                parseBytes(signatureEnd);
            } else {
                startStream(start, isTruncated() ? getBoundary() : offset);
            }
            unscanned.position(unscanned.position() + endIndex);
        }
    }

    /**
     * Returns the header of a file that starts at the last boundary, although that is no entry point. It needs a listener.
     *
     * @param lastHeader that of the last entry point, or an empty one
     */
    public ByteString createHeader(ByteString lastHeader) {
        return parser == null ? lastHeader : parser.createHeader(lastHeader);
    }

    private boolean mayStreamStart() {
        return results.hasListener()
                || (offset < MAX_PREFIX_BYTES
                        && !(parser instanceof ElementParser)
                        && getFormat() == ContainerFormat.UNSTRUCTURED);
    }

    /**
     * Returns whether the header at {@code start} is the content of an attachment or of binary data without a format, or has
     * tables that a {@link TransportStreamParser} finds by itself.
     */
    private boolean isEmbedded(StreamStart start) {
        return parser instanceof ElementParser
                ? parser.isInsideAttachment()
                : start.format() == ContainerFormat.MPEG_TS || firstZeroOffset < start.offset();
    }

    /** A header ends MPEG-TS only if no packets follow it, which the parser can tell two packets later. */
    private void startStreamUnlessPayload(TransportStreamParser transportStream, StreamStart start) {
        if (transportStream.isSynchronized()) {
            startFinder.extendSignature(start);
        } else {
            startStream(
                    start, transportStream.getLastPacketEndOffset() > start.offset() ? getBoundary() : start.offset());
        }
    }

    private void startStream(StreamStart start, long previousEndOffset) {
        results.addStreamStart(start.offset(), Math.min(start.offset(), previousEndOffset));
        offset = start.offset() + start.signature().remaining();
        parser = switch (start.format()) {
            case MATROSKA -> new MatroskaParser(results, start.offset());
            case FRAGMENTED_MP4 -> new FragmentedMp4Parser(results, start.offset());
            case MPEG_TS, UNSTRUCTURED -> new TransportStreamParser(results);
        };
        parser.parseBytes(start.signature());
    }

    private void parseBytes(ByteBuffer unscanned) {
        for (int index = 0; firstZeroOffset == Long.MAX_VALUE && index < unscanned.remaining(); index++) {
            if (unscanned.get(unscanned.position() + index) == 0) {
                firstZeroOffset = offset + index;
            }
        }
        offset += unscanned.remaining();
        while (parser == null && unscanned.hasRemaining()) {
            signature.put(unscanned.get());
            parser =
                    selectParser(ISO_8859_1.decode(signature.duplicate().flip()).toString());
            if (parser != null) {
                parser.parseBytes(signature.flip());
            }
        }
        if (parser != null) {
            parser.parseBytes(unscanned);
            if (parser.getFormat() == ContainerFormat.UNSTRUCTURED) {
                results.addBoundary(offset);
            }
        }
    }

    /**
     * Continues a stream of which this scanner has seen only the header of an {@link EntryPoint}. The next byte has the
     * stream offset {@code boundary}, which must be a boundary.
     */
    public void resumeAtBoundary(long boundary) {
        if (parser == null) {
            parser = new TransportStreamParser(results);
        }
        offset = boundary;
        results.addBoundary(boundary);
        parser.resumeAtBoundary(boundary);
        results.dropKeyFrames();
    }

    /** Declares that an earlier scanner of the stream has {@linkplain SplitListener#addLeadingFrame reported a leading frame}. */
    public void predictLeadingFrames() {
        results.predictLeadingFrames();
    }

    /** Declares that bytes are missing before the next ones, which may therefore start inside a packet or element. */
    public void skipToNextBoundary() {
        if (parser instanceof ElementParser elementParser) {
            elementParser.skipDamage();
        }
    }

    /**
     * Returns whether {@code bytes} can be the next bytes of the stream, rather than the start of another one. Only a
     * scanner with a listener compares the continuity counters of MPEG-TS.
     */
    public boolean isContinuedBy(ByteBuffer bytes) {
        String prefix = ISO_8859_1
                .decode(bytes.slice(bytes.position(), Math.min(bytes.remaining(), SIGNATURE_BYTES)))
                .toString();
        return !STREAM_START.matcher(prefix).lookingAt() && (parser == null || parser.isContinuedBy(bytes.slice()));
    }

    /** Returns whether the continuity counters or timestamps of MPEG-TS skip before {@code bytes}. It needs a listener. */
    public boolean hasGapBefore(ByteBuffer bytes) {
        return parser instanceof TransportStreamParser transportStream && transportStream.hasGapBefore(bytes.slice());
    }

    /**
     * For a writer that gets no further bytes until the boundary advances. In MPEG-TS, it takes a pause for the end of a
     * frame, or else accepts a partial frame, if the bytes after the last boundary belong to more than one frame of video.
     */
    public void forceBoundary() {
        if (parser instanceof TransportStreamParser transportStream) {
            transportStream.forceBoundary();
        }
    }

    /** Returns the last boundary among the scanned bytes, or 0. It never decreases. */
    public long getBoundary() {
        return results.getBoundary();
    }

    /** Returns an offset such that no offset between the last boundary and it can still become a boundary. */
    public long getSettledOffset() {
        return parser == null ? 0 : Math.max(getBoundary(), Math.min(offset, parser.getSettledOffset()));
    }

    /** Returns the offset of the last key frame, which need not be an entry point, or -1. It needs a listener. */
    public long getLastKeyFrameOffset() {
        return results.getLastKeyFrameOffset();
    }

    /** Returns how many frames of the first video stream have started. Only those of MPEG-TS are counted. */
    public long getFrameCount() {
        return results.getFrameCount();
    }

    public ContainerFormat getFormat() {
        return parser == null ? ContainerFormat.UNSTRUCTURED : parser.getFormat();
    }

    /** Returns whether the scanned bytes end inside a packet or fragment, where no complete stream can end. */
    public boolean isTruncated() {
        return parser != null && parser.isTruncated();
    }

    /** Returns whether the scanned bytes are MPEG-TS whose last frames lack a sign of their end. A complete stream can lack it too. */
    public boolean mayEndInsideFrame() {
        return parser instanceof TransportStreamParser transportStream && transportStream.mayEndInsideFrame();
    }

    /** Returns null if {@code prefix} is a proper prefix of a signature. */
    @SuppressWarnings("JdkObsolete") // Only hitEnd tells whether more input could match.
    private @Nullable ContainerParser selectParser(String prefix) {
        Matcher mp4 = MP4_SIGNATURE.matcher(prefix);
        if (mp4.matches()) {
            return new FragmentedMp4Parser(results, 0);
        }
        Matcher matroska = matroskaSignature.matcher(prefix);
        if (matroska.matches()) {
            return new MatroskaParser(results, 0);
        }
        Matcher transportStream = TRANSPORT_STREAM_SIGNATURE.matcher(prefix);
        boolean isIncomplete =
                mp4.hitEnd() || matroska.hitEnd() || (!transportStream.matches() && transportStream.hitEnd());
        return isIncomplete ? null : new TransportStreamParser(results);
    }
}
