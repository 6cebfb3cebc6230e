package io.leasefs.media.matroska;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import io.leasefs.media.codec.FrameHeaders;
import io.leasefs.media.codec.KeyFrameType;
import io.leasefs.media.matroska.Element.Child;
import io.leasefs.media.parser.ElementParser;
import io.leasefs.media.parser.KeyFrame;
import io.leasefs.media.parser.Match;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.scan.Replacement;
import io.leasefs.media.time.Continuity;
import io.leasefs.media.time.PrimaryFrame;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the boundaries of Matroska and WebM (RFC 9559): the end of a cluster, and the end of each block in a cluster that does not declare
 * its size. It enters the elements that it needs, and reads their children as a flat sequence.
 */
public final class MatroskaParser extends ElementParser {
    /** An element with another id is valid only inside a cluster or block group that declares its size. */
    private static final Set<Integer> KNOWN_IDS = Set.of(
            Element.EBML,
            Element.SEGMENT,
            Element.SEEK_HEAD,
            Element.INFO,
            Element.TRACKS,
            Element.CLUSTER,
            Element.CUES,
            Element.ATTACHMENTS,
            Element.CHAPTERS,
            Element.TAGS,
            Element.VOID,
            Element.CHECKSUM,
            Element.TIMESTAMP,
            Element.SILENT_TRACKS,
            Element.POSITION,
            Element.PREVIOUS_SIZE,
            Element.SIMPLE_BLOCK,
            Element.BLOCK_GROUP);

    /** Every other element is small, so a larger size indicates corruption. */
    private static final Set<Integer> LARGE_IDS = Set.of(
            Element.SIMPLE_BLOCK, Element.BLOCK_GROUP, Element.BLOCK, Element.VOID, Element.CUES, Element.ATTACHMENTS);

    private static final int MAX_SMALL_ELEMENT_BYTES = 8 << 20;
    private static final int MAX_BLOCK_COUNT_BEFORE_VIDEO = 64;
    static final int VIDEO_TRACK_TYPE = 1;
    private static final int KEY_FRAME_FLAG = 0x80;

    /** The time and the flags, which follow a block's track number. */
    static final int BLOCK_FIELD_BYTES = 3;

    static final ByteString UNSIZED_SEGMENT = ByteString.fromHex("1853806701ffffffffffffff");
    static final ByteString UNSIZED_CLUSTER = ByteString.fromHex("1f43b67501ffffffffffffff");

    private final Map<Long, Codec> videoCodecsByTrack = new LinkedHashMap<>();

    /** The EBML header and the start of a segment. */
    private ByteString documentHeader = ByteString.EMPTY;

    private ByteString info = ByteString.EMPTY;
    private ByteString tracks = ByteString.EMPTY;
    private ByteString clusterTimestamp = ByteString.EMPTY;
    private Element element = new Element(0, 0, 0);
    private long elementOffset;
    private long videoTrackNumber;
    private boolean hasTracks;
    private long clusterOffset = -1;
    private long timedClusterOffset = -1;
    private final ClusterClock clock = new ClusterClock();

    /** 0 if the cluster does not declare its size, or has ended. */
    private long clusterEndOffset;

    private int sizedClusterHeaderBytes;
    private long checksumOffset;
    private boolean isFirstVideoBlockPending;
    private long groupOffset;
    private long groupEndOffset;

    /** The start of the body of the group's block, or null. */
    private @Nullable ByteBuffer groupBlock;

    private boolean hasGroupReference;

    public MatroskaParser(ParserListener listener) {
        super(listener, MAX_BLOCK_COUNT_BEFORE_VIDEO);
    }

    @Override
    public ContainerFormat getFormat() {
        return ContainerFormat.MATROSKA;
    }

    @Override
    public void startParsing(long offset, boolean isStreamStart) {
        super.startParsing(offset, isStreamStart);
        leaveCluster();
    }

    @Override
    public void resumeAtBoundary(long offset, long streamStartOffset) {
        super.resumeAtBoundary(offset, streamStartOffset);
        leaveCluster();
        clusterOffset = 0;
    }

    @Override
    public void endParsing(boolean isComplete) {}

    @Override
    public Match containsSignature(ContainerFormat signatureFormat, ByteBuffer bytes, int index, long offset) {
        return Match.fromBoolean(element.id() == Element.ATTACHMENTS && isInsideElement());
    }

    @Override
    public ByteString createHeader() {
        ByteString header = documentHeader.concat(info).concat(tracks);
        return header.isEmpty() || clusterTimestamp.isEmpty()
                ? header
                : header.concat(UNSIZED_CLUSTER).concat(clusterTimestamp);
    }

    @Override
    public boolean isTruncated(int unconsumedBytes) {
        return unconsumedBytes > 0 || isInsideElement() || getOffset() < Math.max(clusterEndOffset, groupEndOffset);
    }

    /** Returns whether the header is complete. */
    public boolean hasTracks() {
        return hasTracks;
    }

    @Override
    protected Match parseHeader(ByteBuffer bytes) {
        Element next = Element.parseHeader(bytes, 0);
        if (next == null) {
            return Match.NEEDS_MORE_BYTES;
        }
        if (!isValid(next)) {
            return Match.NO;
        }
        if (next.id() == Element.SIMPLE_BLOCK) {
            int prefixBytes = (int) Math.min(next.bodyBytes(), Long.BYTES + BLOCK_FIELD_BYTES);
            if (bytes.limit() < next.headerBytes() + prefixBytes) {
                return Match.NEEDS_MORE_BYTES;
            }
            ByteBuffer block = bytes.slice(next.headerBytes(), prefixBytes);
            if (hasBlockHeader(block)) {
                reportPrimaryFrame(getOffset(), block, hasKeyFrameFlag(block));
            }
        }
        element = next;
        elementOffset = getOffset();
        switch (next.id()) {
            case Element.SEGMENT -> {
                if (next.bodyBytes() != Element.UNKNOWN_SIZE) {
                    removeSize(elementOffset, next.headerBytes());
                }
            }
            case Element.CLUSTER -> startCluster();
            case Element.BLOCK_GROUP -> {
                groupOffset = elementOffset;
                groupEndOffset = elementOffset + next.getTotalBytes();
                groupBlock = null;
                hasGroupReference = false;
            }
            default -> {
                readElement(next.getTotalBytes(), 0, next.headerBytes() + getCollectedByteCount());
                return Match.YES;
            }
        }
        readElement(next.headerBytes(), 0, next.headerBytes());
        return Match.YES;
    }

    @Override
    protected void endElement(ByteString collectedPart) {
        ByteBuffer body = collectedPart
                .substring(element.headerBytes())
                .asReadOnlyByteBuffer()
                .slice();
        boolean isKept = listener.needsKeyFrames();
        switch (element.id()) {
            case Element.EBML -> documentHeader = isKept ? collectedPart.concat(UNSIZED_SEGMENT) : ByteString.EMPTY;
            case Element.INFO -> {
                info = isKept && clusterOffset < 0 && isIntact(body) ? collectedPart : info;
                clock.parseInfo(body);
            }
            case Element.TRACKS -> {
                if (!hasTracks && isIntact(body)) {
                    tracks = isKept ? collectedPart : ByteString.EMPTY;
                    parseTracks(body);
                }
            }
            case Element.TIMESTAMP -> {
                clusterTimestamp = collectedPart;
                clock.setClusterTicks(Element.readUnsigned(body));
            }
            case Element.CHECKSUM -> checksumOffset = checksumOffset > clusterOffset ? checksumOffset : elementOffset;
            case Element.REFERENCE_BLOCK -> hasGroupReference = true;
            case Element.BLOCK -> groupBlock = hasBlockHeader(body) ? body : null;
            case Element.SIMPLE_BLOCK -> {
                if (hasBlockHeader(body)) {
                    addBlock(elementOffset, body, hasKeyFrameFlag(body));
                }
            }
            default -> {}
        }
        boolean endsGroup = getOffset() == groupEndOffset;
        if (endsGroup) {
            groupEndOffset = 0;
            if (groupBlock != null) {
                reportPrimaryFrame(groupOffset, groupBlock, !hasGroupReference);
                addBlock(groupOffset, groupBlock, !hasGroupReference);
            }
        }
        // The children of a segment, such as the cues after the last cluster, have ids of four bytes.
        boolean followsClusters = clusterOffset >= 0 && element.id() >>> 24 != 0 && element.id() != Element.CLUSTER;
        if (clusterEndOffset == 0
                ? groupEndOffset == 0 && (endsGroup || element.id() == Element.SIMPLE_BLOCK || followsClusters)
                : getOffset() == clusterEndOffset) {
            long durationMillis = clock.endCluster();
            if (clusterEndOffset > 0 && timedClusterOffset == clusterOffset) {
                listener.correctDuration(durationMillis);
            }
            clusterEndOffset = 0;
            sizedClusterHeaderBytes = 0;
            if (!isBeforeFirstFrame()) {
                listener.addBoundary(getOffset());
            }
        }
    }

    private boolean isValid(Element next) {
        long parentEndOffset = groupEndOffset > 0 ? groupEndOffset : clusterEndOffset;
        if (next.id() == Element.SEGMENT || next.id() == Element.CLUSTER) {
            return parentEndOffset == 0 && (next.id() == Element.CLUSTER || clusterOffset < 0);
        }
        if (next.id() == Element.EBML && element.id() != 0) {
            return false;
        }
        return next.id() != 0
                && next.bodyBytes() != Element.UNKNOWN_SIZE
                && next.bodyBytes() <= (LARGE_IDS.contains(next.id()) ? MAX_UNCONFIRMED_BYTES : MAX_SMALL_ELEMENT_BYTES)
                && (parentEndOffset > 0
                        ? getOffset() + next.getTotalBytes() <= parentEndOffset
                        : KNOWN_IDS.contains(next.id()))
                && getOffset() - listener.getBoundary() <= 2 * MAX_UNCONFIRMED_BYTES;
    }

    private long getCollectedByteCount() {
        return switch (element.id()) {
            case Element.EBML, Element.INFO, Element.TRACKS -> listener.getMaxHeaderBytes();
            case Element.TIMESTAMP -> Long.BYTES;
            case Element.SIMPLE_BLOCK, Element.BLOCK ->
                Long.BYTES + BLOCK_FIELD_BYTES + (listener.needsKeyFrames() ? FrameHeaders.PREFIX_BYTES : 0);
            default -> 0;
        };
    }

    private void startCluster() {
        if (clusterOffset < 0) {
            listener.endHeader(elementOffset);
        }
        if (!hasTracks) {
            reportMissingHeader(
                    elementOffset,
                    "the Matroska clusters lack their tracks, so they cannot be played; restart the encoder");
        }
        leaveCluster();
        clusterOffset = elementOffset;
        boolean isSized = element.bodyBytes() != Element.UNKNOWN_SIZE;
        clusterEndOffset =
                isSized && element.bodyBytes() <= MAX_UNCONFIRMED_BYTES ? elementOffset + element.getTotalBytes() : 0;
        sizedClusterHeaderBytes = isSized ? element.headerBytes() : 0;
        isFirstVideoBlockPending = true;
    }

    private void leaveCluster() {
        clusterEndOffset = 0;
        groupEndOffset = 0;
        sizedClusterHeaderBytes = 0;
        isFirstVideoBlockPending = false;
    }

    private void parseTracks(ByteBuffer body) {
        hasTracks = true;
        for (Child entry : Element.parseChildren(body)) {
            long trackNumber = 0;
            long trackType = 0;
            String codecId = "";
            for (Child field : Element.parseChildren(entry.body())) {
                switch (field.id()) {
                    case Element.TRACK_NUMBER -> trackNumber = Element.readUnsigned(field.body());
                    case Element.TRACK_TYPE -> trackType = Element.readUnsigned(field.body());
                    case Element.CODEC_ID ->
                        codecId = ISO_8859_1.decode(field.body()).toString();
                    default -> {}
                }
            }
            if (entry.id() == Element.TRACK_ENTRY && trackType == VIDEO_TRACK_TYPE) {
                videoTrackNumber = videoTrackNumber == 0 ? trackNumber : videoTrackNumber;
                // A string may end with zero bytes.
                videoCodecsByTrack.put(trackNumber, Codec.fromVideoTrackName(codecId.trim()));
            }
        }
        listener.setVideoTracks(videoCodecsByTrack.keySet(), Set.of("Matroska"));
    }

    /** A cluster that declares its size arrives at once, and counts as one frame. */
    private void reportPrimaryFrame(long blockOffset, ByteBuffer block, boolean isKeyFrame) {
        // A resumed upload lacks the tracks. Muxers give the video the first one.
        long trackNumber = hasTracks ? videoTrackNumber : 1;
        if (trackNumber != 0 && Element.readVarint(block, 0) != trackNumber) {
            return;
        }
        Continuity continuity = clock.addBlock(block);
        boolean isBuffered = clusterEndOffset > 0;
        boolean startsCluster = timedClusterOffset != clusterOffset && listener.getBoundary() <= clusterOffset;
        if (startsCluster || !isBuffered) {
            timedClusterOffset = clusterOffset;
            listener.startPrimaryFrame(new PrimaryFrame(
                    startsCluster ? clusterOffset : blockOffset,
                    0,
                    isBuffered ? clock.getLastClusterMillis() : clock.getStepMillis(),
                    isBuffered,
                    continuity));
        }
        if (isKeyFrame) {
            listener.markKeyFrame(isBuffered ? clock.getLeadMillis() : 0);
        }
    }

    static boolean hasKeyFrameFlag(ByteBuffer block) {
        return (block.get(Element.getVarintBytes(block, 0) + Short.BYTES) & KEY_FRAME_FLAG) != 0;
    }

    private void addBlock(long blockOffset, ByteBuffer block, boolean isKeyFrame) {
        long trackNumber = Element.readVarint(block, 0);
        Codec codec = videoCodecsByTrack.get(trackNumber);
        KeyFrameType type = KeyFrameType.CLOSED;
        if (codec != null) {
            listener.addVideoFrames(trackNumber, trackNumber == videoTrackNumber, 1);
            if (isKeyFrame) {
                int frameIndex = Element.getVarintBytes(block, 0) + BLOCK_FIELD_BYTES;
                type = FrameHeaders.classifyKeySample(codec, block.slice(frameIndex, block.limit() - frameIndex));
            }
        }
        if (videoTrackNumber != 0 && trackNumber != videoTrackNumber) {
            if (codec != null && isKeyFrame) {
                listener.addKeyFrame(new KeyFrame(trackNumber, type, blockOffset, null));
            }
            if (addUnitWithoutVideo()) {
                addPrimaryKeyFrame(blockOffset, KeyFrameType.SUBSTITUTE);
            }
            return;
        }
        // Without video, a cluster that declares its size is not divided.
        if (isKeyFrame && (videoTrackNumber != 0 || isFirstVideoBlockPending || clusterEndOffset == 0)) {
            addPrimaryKeyFrame(blockOffset, type);
        }
        isFirstVideoBlockPending = false;
        endVideoUnit();
    }

    private void addPrimaryKeyFrame(long blockOffset, KeyFrameType type) {
        if (documentHeader.isEmpty() || !hasTracks) {
            endVideoUnit();
        } else if (isFirstVideoBlockPending && listener.getBoundary() <= clusterOffset) {
            addKeyFrame(
                    videoTrackNumber,
                    type,
                    clusterOffset,
                    documentHeader.concat(info).concat(tracks));
        } else {
            allowSplitOfCluster();
            addKeyFrame(videoTrackNumber, type, blockOffset, createHeader());
        }
    }

    /** A file can end inside a cluster only if that declares neither a size nor a checksum. */
    private void allowSplitOfCluster() {
        if (sizedClusterHeaderBytes > 0) {
            removeSize(clusterOffset, sizedClusterHeaderBytes);
            if (checksumOffset == clusterOffset + sizedClusterHeaderBytes) {
                listener.addReplacement(
                        new Replacement(checksumOffset, ByteString.copyFrom(new byte[] {(byte) Element.VOID})));
            }
            sizedClusterHeaderBytes = 0;
        }
    }

    /** Sets all value bits of the size of an element whose id has four bytes. */
    private void removeSize(long offset, int headerBytes) {
        byte[] size = new byte[headerBytes - Integer.BYTES];
        Arrays.fill(size, (byte) 0xFF);
        size[0] = (byte) (0xFF >> (size.length - 1));
        listener.addReplacement(new Replacement(offset + Integer.BYTES, ByteString.copyFrom(size)));
    }

    private static boolean isIntact(ByteBuffer body) {
        return !Element.parseChildren(body).isEmpty();
    }

    static boolean hasBlockHeader(ByteBuffer block) {
        return block.hasRemaining()
                && block.get(0) != 0
                && Element.getVarintBytes(block, 0) + BLOCK_FIELD_BYTES <= block.limit();
    }
}
