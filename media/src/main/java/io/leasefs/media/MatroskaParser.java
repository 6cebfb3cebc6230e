package io.leasefs.media;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the boundaries of Matroska and WebM (RFC 9559): the end of a cluster, and the end of each block in a cluster
 * that does not declare its size. It enters the elements that it needs, and reads their children as a flat sequence.
 */
final class MatroskaParser extends ElementParser {
    static final int EBML = 0x1A45DFA3;
    static final int SEGMENT = 0x18538067;
    private static final int INFO = 0x1549A966;
    private static final int TRACKS = 0x1654AE6B;
    private static final int TRACK_ENTRY = 0xAE;
    private static final int TRACK_NUMBER = 0xD7;
    private static final int TRACK_TYPE = 0x83;
    private static final int CLUSTER = 0x1F43B675;
    private static final int TIMESTAMP = 0xE7;
    private static final int SIMPLE_BLOCK = 0xA3;
    private static final int BLOCK_GROUP = 0xA0;
    private static final int BLOCK = 0xA1;
    private static final int REFERENCE_BLOCK = 0xFB;
    private static final int SILENT_TRACKS = 0x5854;
    private static final int CHECKSUM = 0xBF;
    private static final int VOID = 0xEC;
    private static final int CUES = 0x1C53BB6B;
    private static final int ATTACHMENTS = 0x1941A469;

    /** Every other element is small, so a larger size indicates corruption. */
    private static final Set<Integer> LARGE_ELEMENTS = Set.of(SIMPLE_BLOCK, BLOCK, VOID, CUES, ATTACHMENTS);

    private static final int MAX_SMALL_ELEMENT_BYTES = 8 << 20;

    /** Players reject a file that ends before its first video frame, so the first boundary waits for it this long. */
    private static final int MAX_BLOCK_COUNT_BEFORE_VIDEO = 64;

    private static final int VIDEO_TRACK_TYPE = 1;
    private static final int KEY_FRAME_FLAG = 0x80;
    private static final int BLOCK_HEADER_BYTES = Long.BYTES + 3;
    private static final long UNKNOWN_SIZE = -1;
    private static final ByteString UNSIZED_SEGMENT = ByteString.fromHex("1853806701ffffffffffffff");
    private static final ByteString UNSIZED_CLUSTER = ByteString.fromHex("1f43b67501ffffffffffffff");

    /** The EBML header, the start of a segment, and its information and tracks. */
    private ByteString fileHeader = ByteString.EMPTY;

    private ByteString clusterTimestamp = ByteString.EMPTY;
    private int elementId;
    private int headerBytes;
    private long elementOffset;
    private long videoTrackNumber;
    private long clusterOffset = -1;

    /** 0 if the cluster does not declare its size, or has ended. */
    private long clusterEndOffset;

    private int sizedClusterHeaderBytes;
    private long checksumOffset;
    private boolean hasVideoBlock;
    private int awaitedBlockCount;
    private boolean isFirstVideoBlockPending;
    private long groupOffset;
    private long groupEndOffset;
    private long clusterTime;

    /** The start of the last block's body, or null if that is too short. */
    private @Nullable ByteBuffer blockPrefix;

    private boolean hasGroupReference;

    MatroskaParser(ScanResults results, long startOffset) {
        super(results, startOffset);
    }

    @Override
    public ByteString createHeader(ByteString lastHeader) {
        return fileHeader.isEmpty()
                ? lastHeader
                : fileHeader.concat(UNSIZED_CLUSTER).concat(clusterTimestamp);
    }

    @Override
    public boolean isInsideAttachment() {
        return elementId == ATTACHMENTS && isInsideElement();
    }

    @Override
    public void resumeAtBoundary(long boundary) {
        super.resumeAtBoundary(boundary);
        leaveCluster();
        clusterOffset = Math.max(clusterOffset, 0);
        hasVideoBlock = true;
        awaitedBlockCount = 0;
    }

    @Override
    public ContainerFormat getFormat() {
        return isSearching() ? ContainerFormat.UNSTRUCTURED : ContainerFormat.MATROSKA;
    }

    @Override
    public boolean isTruncated() {
        return !isSearching() && (isInsideElement() || getOffset() < Math.max(clusterEndOffset, groupEndOffset));
    }

    @Override
    void parseHeader(ByteBuffer header) {
        int idBytes = getVarintBytes(header, 0);
        if (idBytes > Integer.BYTES || (header.limit() > idBytes && header.get(idBytes) == 0)) {
            skipInvalidElement();
            return;
        }
        if (header.limit() <= idBytes || header.limit() < idBytes + getVarintBytes(header, idBytes)) {
            return;
        }
        elementId = (int) readUnsigned(header, 0, idBytes);
        headerBytes = header.limit();
        elementOffset = getOffset() - headerBytes;
        long bodyBytes = readVarint(header, idBytes);
        boolean isSizeUsable = bodyBytes != UNKNOWN_SIZE && bodyBytes <= MAX_UNCONFIRMED_BYTES;
        if (elementId == SEGMENT) {
            if (bodyBytes != UNKNOWN_SIZE) {
                removeSize(elementOffset, headerBytes);
            }
            readBody(0, 0);
        } else if (elementId == CLUSTER) {
            leaveCluster();
            clusterOffset = elementOffset;
            clusterEndOffset = isSizeUsable ? getOffset() + bodyBytes : 0;
            sizedClusterHeaderBytes = bodyBytes == UNKNOWN_SIZE ? 0 : headerBytes;
            isFirstVideoBlockPending = true;
            readBody(0, 0);
        } else if (elementId == BLOCK_GROUP && isSizeUsable) {
            groupOffset = elementOffset;
            groupEndOffset = getOffset() + bodyBytes;
            hasGroupReference = false;
            readBody(0, 0);
        } else if (!isSizeUsable
                || (isTextId(elementId) && !results.isVerifying())
                || (bodyBytes > MAX_SMALL_ELEMENT_BYTES && !LARGE_ELEMENTS.contains(elementId))
                || (clusterEndOffset > 0 && getOffset() + bodyBytes > clusterEndOffset)
                || (groupEndOffset > 0 && getOffset() + bodyBytes > groupEndOffset)
                || elementOffset - results.getBoundary() > 2 * MAX_UNCONFIRMED_BYTES) {
            skipInvalidElement();
            return;
        } else {
            readBody(bodyBytes, Math.min(bodyBytes, getCollectedByteCount()));
        }
        if (elementId == CLUSTER || elementId == SIMPLE_BLOCK || elementId == BLOCK) {
            results.addMediaElement(elementOffset, idBytes);
        }
    }

    @Override
    void endElement(ByteString element) {
        ByteBuffer body = element.substring(headerBytes).asReadOnlyByteBuffer().slice();
        switch (elementId) {
            case EBML -> startFile(element);
            case INFO, TRACKS -> addToFileHeader(element, body);
            case TIMESTAMP -> {
                clusterTimestamp = element;
                clusterTime = readUnsigned(body, 0, body.limit());
            }
            case CHECKSUM -> checksumOffset = checksumOffset > clusterOffset ? checksumOffset : elementOffset;
            case REFERENCE_BLOCK -> hasGroupReference = true;
            case BLOCK -> blockPrefix = hasBlockHeader(body) ? body : null;
            case SIMPLE_BLOCK -> {
                if (hasBlockHeader(body)) {
                    int flags = body.get(getVarintBytes(body, 0) + Short.BYTES);
                    addBlock(elementOffset, body, (flags & KEY_FRAME_FLAG) != 0);
                }
            }
            default -> {}
        }
        boolean endsGroup = getOffset() == groupEndOffset;
        if (endsGroup) {
            groupEndOffset = 0;
            addBlock(groupOffset, blockPrefix, !hasGroupReference);
        }
        // The children of a segment, such as the cues after the last cluster, have ids of four bytes.
        boolean followsClusters = clusterOffset >= 0 && elementId >>> 24 != 0 && elementId != CLUSTER;
        if (clusterEndOffset == 0
                ? ((endsGroup || elementId == SIMPLE_BLOCK) && awaitedBlockCount == 0) || followsClusters
                : getOffset() == clusterEndOffset) {
            clusterEndOffset = 0;
            sizedClusterHeaderBytes = 0;
            results.addBoundary(getOffset());
        }
    }

    @Override
    int matchSignature(long lastBytes) {
        return (int) lastBytes == CLUSTER || (int) lastBytes == EBML ? Integer.BYTES : 0;
    }

    private long getCollectedByteCount() {
        return switch (elementId) {
            case EBML, INFO, TRACKS -> results.getMaxHeaderBytes();
            case TIMESTAMP -> BLOCK_HEADER_BYTES;
            case SIMPLE_BLOCK, BLOCK ->
                BLOCK_HEADER_BYTES + (results.allowsOverlap() ? RecoveryPoints.SAMPLE_PREFIX_BYTES : 0);
            default -> 0;
        };
    }

    @Override
    void skipDamage() {
        startSearch();
        leaveCluster();
    }

    private void leaveCluster() {
        clusterEndOffset = 0;
        groupEndOffset = 0;
        sizedClusterHeaderBytes = 0;
        isFirstVideoBlockPending = false;
    }

    private void startFile(ByteString ebmlHeader) {
        if (elementOffset > startOffset) {
            results.addStreamStart(elementOffset, elementOffset);
        }
        leaveCluster();
        hasVideoBlock = false;
        fileHeader = results.hasListener() ? ebmlHeader.concat(UNSIZED_SEGMENT) : ByteString.EMPTY;
        videoTrackNumber = 0;
        clusterOffset = -1;
    }

    private void addToFileHeader(ByteString element, ByteBuffer body) {
        if (clusterOffset < 0 && results.hasListener() && fileHeader.size() < results.getMaxHeaderBytes()) {
            fileHeader = fileHeader.concat(element);
        }
        if (clusterOffset < 0 && elementId == TRACKS) {
            findVideoTrack(body);
            awaitedBlockCount = MAX_BLOCK_COUNT_BEFORE_VIDEO;
        }
    }

    private void findVideoTrack(ByteBuffer tracks) {
        long trackNumber = 0;
        long trackType = 0;
        int index = 0;
        while (videoTrackNumber == 0 && index < tracks.limit()) {
            int sizeIndex = index + getVarintBytes(tracks, index);
            int bodyIndex = sizeIndex < tracks.limit() ? sizeIndex + getVarintBytes(tracks, sizeIndex) : -1;
            long bodyBytes = bodyIndex < 0 || bodyIndex > tracks.limit() ? -1 : readVarint(tracks, sizeIndex);
            if (bodyBytes < 0 || bodyBytes > tracks.limit() - bodyIndex) {
                return;
            }
            int id = (int) readUnsigned(tracks, index, sizeIndex - index);
            if (id == TRACK_ENTRY) {
                trackNumber = 0;
                trackType = 0;
            } else if (id == TRACK_NUMBER) {
                trackNumber = readUnsigned(tracks, bodyIndex, (int) bodyBytes);
            } else if (id == TRACK_TYPE) {
                trackType = readUnsigned(tracks, bodyIndex, (int) bodyBytes);
            }
            videoTrackNumber = trackType == VIDEO_TRACK_TYPE ? trackNumber : 0;
            index = bodyIndex + (id == TRACK_ENTRY ? 0 : (int) bodyBytes);
        }
    }

    private void addBlock(long blockOffset, @Nullable ByteBuffer block, boolean isKeyFrame) {
        long trackNumber = block == null ? 0 : readVarint(block, 0);
        if (videoTrackNumber != 0 && trackNumber != videoTrackNumber) {
            awaitedBlockCount = Math.max(0, awaitedBlockCount - 1);
            return;
        }
        awaitedBlockCount = 0;
        boolean startsCluster = isFirstVideoBlockPending && results.getBoundary() <= clusterOffset;
        if (videoTrackNumber != 0 && block != null) {
            long frameOffset = startsCluster ? clusterOffset : blockOffset;
            int timeIndex = getVarintBytes(block, 0);
            if (results.addVideoFrame(frameOffset, clusterTime + block.getShort(timeIndex))) {
                if (!startsCluster) {
                    allowSplitOfCluster();
                }
                results.addBoundary(frameOffset);
            }
            if (isKeyFrame) {
                // The time and the flags precede the frame.
                ByteBuffer frame =
                        block.duplicate().position(timeIndex + Short.BYTES + 1).slice();
                results.expectOverlap(frameOffset, RecoveryPoints.parseSample(frame));
            }
        }
        // The first key frame follows the stream's own header.
        if (isKeyFrame && !fileHeader.isEmpty() && hasVideoBlock) {
            if (startsCluster) {
                results.addBoundary(clusterOffset);
                results.addKeyFrame(clusterOffset, fileHeader);
            } else if (videoTrackNumber != 0 || clusterEndOffset == 0) {
                allowSplitOfCluster();
                results.addBoundary(blockOffset);
                results.addKeyFrame(blockOffset, createHeader(ByteString.EMPTY));
            }
        }
        isFirstVideoBlockPending = false;
        hasVideoBlock = true;
    }

    /** A file can end inside a cluster only if that declares neither a size nor a checksum. */
    private void allowSplitOfCluster() {
        if (sizedClusterHeaderBytes > 0) {
            removeSize(clusterOffset, sizedClusterHeaderBytes);
            if (checksumOffset == clusterOffset + sizedClusterHeaderBytes) {
                results.replaceBytes(checksumOffset, ByteString.copyFrom(new byte[] {(byte) VOID}));
            }
            sizedClusterHeaderBytes = 0;
        }
    }

    /** Sets all value bits of the size of an element whose id has four bytes. */
    private void removeSize(long offset, int elementHeaderBytes) {
        byte[] size = new byte[elementHeaderBytes - Integer.BYTES];
        Arrays.fill(size, (byte) 0xFF);
        size[0] = (byte) (0xFF >> (size.length - 1));
        results.replaceBytes(offset + Integer.BYTES, ByteString.copyFrom(size));
    }

    /** Among the children of a segment, cluster or block group, only {@link #SILENT_TRACKS} has an id of ASCII bytes. */
    private static boolean isTextId(int id) {
        return (id & 0x80808080) == 0 && id != SILENT_TRACKS;
    }

    private static boolean hasBlockHeader(ByteBuffer block) {
        return block.hasRemaining() && getVarintBytes(block, 0) + Short.BYTES < block.limit();
    }

    static int getVarintBytes(ByteBuffer bytes, int index) {
        return Integer.numberOfLeadingZeros(Byte.toUnsignedInt(bytes.get(index))) - (Integer.SIZE - Byte.SIZE) + 1;
    }

    /** Returns {@link #UNKNOWN_SIZE} if all bits of the value are set. */
    static long readVarint(ByteBuffer bytes, int index) {
        int byteCount = getVarintBytes(bytes, index);
        long mask = (1L << (7 * byteCount)) - 1;
        long value = readUnsigned(bytes, index, byteCount) & mask;
        return value == mask ? UNKNOWN_SIZE : value;
    }

    private static long readUnsigned(ByteBuffer bytes, int index, int byteCount) {
        long value = 0;
        for (int count = 0; count < byteCount; count++) {
            value = value << Byte.SIZE | Byte.toUnsignedLong(bytes.get(index + count));
        }
        return value;
    }
}
