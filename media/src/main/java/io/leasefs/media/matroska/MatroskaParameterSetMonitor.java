package io.leasefs.media.matroska;

import com.google.protobuf.ByteString;
import io.leasefs.media.splice.TrackFormats;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Detects a key frame of H.264 or H.265 at which no file can start, because its sequence parameter set is neither in the frame nor in
 * the stream's header.
 */
public final class MatroskaParameterSetMonitor {
    /** Only this prefix of a block is searched. */
    private static final int MAX_PREFIX_BYTES = 16 << 10;

    /** A stream with a longer header is not monitored. */
    private static final int BUFFER_BYTES = 4 * MAX_PREFIX_BYTES;

    /** In write mode. */
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    private @Nullable MatroskaContainer container;
    private long remainingSkipBytes;
    private boolean isHeaderOutdated;
    private volatile boolean hasUndecodableKeyFrame;

    /** Any thread may call it. */
    public boolean hasUndecodableKeyFrame() {
        return hasUndecodableKeyFrame;
    }

    /** Consumes the next {@code bytes} of the stream. */
    public void addBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining() && buffer.hasRemaining()) {
            int byteCount = Math.min(bytes.remaining(), buffer.remaining());
            buffer.put(bytes.slice(bytes.position(), byteCount)).flip();
            bytes.position(bytes.position() + byteCount);
            do {
                int skipBytes = (int) Math.min(remainingSkipBytes, buffer.remaining());
                buffer.position(buffer.position() + skipBytes);
                remainingSkipBytes = remainingSkipBytes == skipBytes
                        ? inspectElement(buffer.slice())
                        : remainingSkipBytes - skipBytes;
            } while (remainingSkipBytes > 0 && buffer.hasRemaining());
            buffer.compact();
        }
    }

    /** Returns the offset of the next element, or 0 if more {@code bytes} are needed. */
    private long inspectElement(ByteBuffer bytes) {
        MatroskaContainer header = container;
        if (header == null) {
            container = (MatroskaContainer) MatroskaContainer.parseHeader(bytes);
            return container == null ? 0 : container.getHeaderBytes();
        }
        Element element = Element.parseHeader(bytes, 0);
        if (element == null) {
            return 0;
        }
        if (element.id() == Element.CLUSTER || element.id() == Element.BLOCK_GROUP) {
            return element.headerBytes();
        }
        if (element.id() == 0 || element.bodyBytes() < 0) {
            return Long.MAX_VALUE;
        }
        if (element.id() == Element.SIMPLE_BLOCK || element.id() == Element.BLOCK) {
            int prefixBytes = (int) Math.min(element.bodyBytes(), MAX_PREFIX_BYTES);
            if (element.headerBytes() + prefixBytes > bytes.limit()) {
                return 0;
            }
            inspectBlock(header, bytes.slice(element.headerBytes(), prefixBytes));
        }
        return element.getTotalBytes();
    }

    private void inspectBlock(MatroskaContainer header, ByteBuffer block) {
        TrackFormats.Format format = header.formats.formatsById().get(header.videoTrackNumber);
        if (format == null
                || format.parameterSets().lengthBytes() == 0
                || !MatroskaParser.hasBlockHeader(block)
                || Element.readVarint(block, 0) != header.videoTrackNumber) {
            return;
        }
        int frameIndex = Element.getVarintBytes(block, 0) + MatroskaParser.BLOCK_FIELD_BYTES;
        ByteBuffer frame = block.slice(frameIndex, block.limit() - frameIndex);
        boolean isH265 = format.codec().equals(TrackFormats.H265);
        IntPredicate isSequenceSet = type -> type == (isH265 ? 33 : 7);
        // A block in a group has no key frame flag.
        IntPredicate isRandomAccessSlice = type -> isH265 ? type >= 16 && type <= 21 : type == 5;
        ByteString frameSet = findUnit(frame, format, isSequenceSet);
        if (!frameSet.isEmpty()) {
            isHeaderOutdated = !frameSet.equals(
                    findUnit(format.parameterSets().nalUnits().asReadOnlyByteBuffer(), format, isSequenceSet));
        } else if (isHeaderOutdated
                && (MatroskaParser.hasKeyFrameFlag(block)
                        || !findUnit(frame, format, isRandomAccessSlice).isEmpty())) {
            hasUndecodableKeyFrame = true;
        }
    }

    /** Returns the first NAL unit in {@code sample} whose type matches, without trailing zero bytes, or no bytes. */
    private static ByteString findUnit(ByteBuffer sample, TrackFormats.Format format, IntPredicate isMatchingType) {
        int lengthBytes = format.parameterSets().lengthBytes();
        boolean isH265 = format.codec().equals(TrackFormats.H265);
        for (int index = lengthBytes; index < sample.limit(); ) {
            int unitBytes = (int) Math.min(
                    Element.readUnsigned(sample.slice(index - lengthBytes, lengthBytes)), sample.limit() - index);
            if (isMatchingType.test(isH265 ? sample.get(index) >> 1 & 0x3F : sample.get(index) & 0x1F)) {
                while (unitBytes > 0 && sample.get(index + unitBytes - 1) == 0) {
                    unitBytes--;
                }
                return ByteString.copyFrom(sample.slice(index, unitBytes));
            }
            index += unitBytes + lengthBytes;
        }
        return ByteString.EMPTY;
    }
}
