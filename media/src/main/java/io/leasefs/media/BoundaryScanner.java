package io.leasefs.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.leasefs.media.parser.ContainerParser;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.media.time.PrimaryFrame;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/**
 * Finds the boundaries of a stream that is stored unchanged: the offsets at which it can end without a partial frame. Outside MPEG-TS,
 * fragmented MP4 and Matroska every offset is a boundary. Unlike a {@link MediaScanner}, it needs no header. Not
 * thread-safe.
 */
public final class BoundaryScanner {
    /** The count of bytes after the last boundary that a writer withholds from its file. */
    public static final int MAX_TAIL_BYTES = 128 << 10;

    /** A shorter damaged range of MPEG-TS counts as part of a frame, and contains no boundary. */
    private static final int MAX_DAMAGE_BYTES = 64 << 10;

    /** Fewer bytes can look like transport packets by chance. */
    private static final int MIN_TRANSPORT_STREAM_BYTES = 12 * 188;

    /** Any four bytes can begin a packet of M2TS, so fewer than five count as a signature only with one of these first bytes. */
    private static final Pattern BINARY_SIGNATURE_START = Pattern.compile("(?s)[\\x00G\\x1A\\x1F\\xA0\\xA3]|.{5}");

    /** The first bytes of a table packet, which are also text. */
    private static final Pattern TEXT_SIGNATURE_START = Pattern.compile("G@?");

    private final InputParser parser;
    private final CaptureTimer timer = new CaptureTimer();
    private long boundary;
    private long containerOffset;
    private ContainerFormat lastFormat = ContainerFormat.UNSTRUCTURED;

    /** The start of the input, or the first byte that the last parser has rejected. */
    private long searchStartOffset;

    private long damageEndOffset;

    public BoundaryScanner() {
        this(false);
    }

    private BoundaryScanner(boolean isContinuation) {
        parser = new InputParser(new Listener(), new SignatureMatcher(InputFormat.AUTO, 0, isContinuation), 0);
    }

    /** Returns a scanner for the rest of a stream, from one of its boundaries on. Its offsets count from there. */
    public static BoundaryScanner createForContinuation() {
        return new BoundaryScanner(true);
    }

    /** Scans the remaining bytes of {@code bytes}, and does not change its position. */
    public void scanBytes(ByteBuffer bytes) {
        parser.parseBytes(bytes);
        if (parser.getSynchronizedParser() == null && !isInsideSignature()) {
            addForeignBoundary(parser.getOffset());
        }
    }

    /**
     * For a writer that gets no further bytes until the boundary advances. In MPEG-TS, it takes a pause for the end of a frame, or else
     * accepts a partial frame, if the bytes after the last boundary belong to more than one frame of video.
     */
    public void forceBoundary() {
        ContainerParser containerParser = parser.getSynchronizedParser();
        if (containerParser != null) {
            containerParser.forceBoundary();
        }
    }

    /** Returns the last boundary among the scanned bytes, or 0. It never decreases. */
    public long getBoundary() {
        return boundary;
    }

    /** Returns an offset, within 1 MiB of the end, such that no offset between the last boundary and it can still become a boundary. */
    public long getSettledOffset() {
        ContainerParser containerParser = parser.getSynchronizedParser();
        long parserOffset = containerParser == null ? Long.MAX_VALUE : containerParser.getSettledOffset();
        return Math.max(boundary, Math.min(parser.getParseOffset(), parserOffset));
    }

    /** Returns the timer that gets the frames. It makes marks once it gets arrival times too. */
    public CaptureTimer getTimer() {
        return timer;
    }

    public ContainerFormat getFormat() {
        return parser.getFormat();
    }

    /** Returns whether the scanned bytes end inside a packet or fragment, where no complete stream can end. */
    public boolean isTruncated() {
        ContainerParser containerParser = parser.getSynchronizedParser();
        return containerParser != null
                && containerParser.isTruncated(parser.getPendingBytes().remaining());
    }

    /** Returns whether the scanned bytes are MPEG-TS whose last frames lack a sign of their end. A complete stream can lack it too. */
    public boolean mayEndInsideFrame() {
        ContainerParser containerParser = parser.getSynchronizedParser();
        return containerParser != null && containerParser.mayEndInsideFrame();
    }

    /** Only a signature at the start of a search delays the boundary. Other data often ends with the first bytes of one. */
    private boolean isInsideSignature() {
        if (parser.getParseOffset() != searchStartOffset) {
            return false;
        }
        ByteBuffer bytes = parser.getPendingBytes();
        return ForeignData.isText(bytes)
                ? TEXT_SIGNATURE_START.matcher(ISO_8859_1.decode(bytes)).matches()
                : BINARY_SIGNATURE_START.matcher(ISO_8859_1.decode(bytes)).lookingAt();
    }

    private void addForeignBoundary(long offset) {
        if (offset > damageEndOffset) {
            boundary = Math.max(boundary, offset);
        }
    }

    private final class Listener implements ParserListener {
        @Override
        public boolean needsKeyFrames() {
            return false;
        }

        @Override
        public long getBoundary() {
            return boundary;
        }

        @Override
        public void startPrimaryFrame(PrimaryFrame frame) {
            timer.startFrame(frame);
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
        public void addBoundary(long offset) {
            timer.addBoundary(offset);
            boundary = Math.max(boundary, offset);
        }

        @Override
        public void addForeignBytes(long offset, ByteBuffer bytes) {
            addForeignBoundary(offset + bytes.remaining());
        }

        @Override
        public void startContainer(long offset) {
            timer.startContainer(offset);
            containerOffset = offset;
            lastFormat = parser.getFormat();
        }

        @Override
        public void interruptStream(long offset) {
            timer.interruptStream();
            searchStartOffset = offset;
            if (lastFormat == ContainerFormat.MPEG_TS && offset - containerOffset >= MIN_TRANSPORT_STREAM_BYTES) {
                damageEndOffset = offset + MAX_DAMAGE_BYTES;
            }
        }
    }
}
