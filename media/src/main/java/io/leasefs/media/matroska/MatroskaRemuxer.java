package io.leasefs.media.matroska;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.Remuxer;
import io.leasefs.media.splice.TimestampShift;
import io.leasefs.media.splice.Transition;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the blocks of Matroska into new clusters of unknown size. Each key frame of the video starts a cluster. */
final class MatroskaRemuxer implements Remuxer {
    private static final int MAX_BLOCK_BYTES = 64 << 20;
    private static final int MAX_CLUSTER_TICKS = 5000;

    private final MatroskaContainer first;
    private final OutputStream output;
    private final TimestampShift shift = new TimestampShift(0);
    private MatroskaContainer current;
    private boolean repeatsParameterSets;
    private boolean isAwaitingKeyFrame;
    private long inputClusterTicks;
    private long outputClusterTicks = -1;

    MatroskaRemuxer(MatroskaContainer first, OutputStream output) {
        this.first = first;
        this.current = first;
        this.output = output;
    }

    @Override
    public void copyFrames(Container container, InputStream input, long offset, Transition transition)
            throws IOException {
        current = (MatroskaContainer) container;
        repeatsParameterSets |= first.hasOtherParameterSets(current);
        if (transition != Transition.CONTINUATION) {
            shift.interruptTracks(transition);
            isAwaitingKeyFrame = current.videoTrackNumber != 0;
        }
        for (Element element; (element = readHeader(input)) != null; ) {
            int id = element.id();
            if (id == Element.SEGMENT || id == Element.CLUSTER) {
                continue;
            }
            if (element.bodyBytes() < 0) {
                return;
            }
            if (id != Element.TIMESTAMP && id != Element.SIMPLE_BLOCK && id != Element.BLOCK_GROUP) {
                ByteStreams.exhaust(ByteStreams.limit(input, element.bodyBytes()));
                continue;
            }
            if (element.bodyBytes() > MAX_BLOCK_BYTES) {
                throw new IOException("a Matroska block has %d bytes, and the limit is %d"
                        .formatted(element.bodyBytes(), MAX_BLOCK_BYTES));
            }
            ByteBuffer body = ByteBuffer.wrap(input.readNBytes((int) element.bodyBytes()));
            if (body.limit() < element.bodyBytes()) {
                return;
            }
            if (id == Element.TIMESTAMP) {
                inputClusterTicks = Element.readUnsigned(body);
            } else if (id == Element.BLOCK_GROUP) {
                copyGroup(Element.parseChildren(body));
            } else if (MatroskaParser.hasBlockHeader(body)) {
                writeElement(id, convertBlock(body, MatroskaParser.hasKeyFrameFlag(body)));
            }
        }
    }

    private void copyGroup(List<Element.Child> children) throws IOException {
        boolean isKeyFrame = children.stream().noneMatch(child -> child.id() == Element.REFERENCE_BLOCK);
        ByteString block = ByteString.EMPTY;
        ByteString fields = ByteString.EMPTY;
        for (Element.Child child : children) {
            if (child.id() == Element.BLOCK && MatroskaParser.hasBlockHeader(child.body())) {
                block = convertBlock(child.body(), isKeyFrame);
            } else if (child.id() != Element.CHECKSUM) {
                fields = fields.concat(Element.encodeElement(child.id(), ByteString.copyFrom(child.body())));
            }
        }
        writeElement(
                Element.BLOCK_GROUP,
                block.isEmpty()
                        ? block
                        : Element.encodeElement(Element.BLOCK, block).concat(fields));
    }

    /** Starts a cluster if the block needs one, and returns the block's new body, which is empty if the block is omitted. */
    private ByteString convertBlock(ByteBuffer block, boolean isKeyFrame) throws IOException {
        long trackNumber = Element.readVarint(block, 0);
        int timeIndex = Element.getVarintBytes(block, 0);
        boolean isVideoKeyFrame = isKeyFrame && trackNumber == current.videoTrackNumber;
        isAwaitingKeyFrame &= !isVideoKeyFrame;
        if (isAwaitingKeyFrame || !first.formats.formatsById().containsKey(trackNumber)) {
            return ByteString.EMPTY;
        }
        long micros = Math.round((inputClusterTicks + block.getShort(timeIndex)) * (current.tickNanos / 1e3));
        if (!shift.acceptFrame(trackNumber, micros, micros)) {
            return ByteString.EMPTY;
        }
        // These are presentation times, which only key frames have in order.
        if (isKeyFrame || shift.isJump(trackNumber, micros)) {
            shift.adjustShift(trackNumber, micros);
        }
        shift.recordFrame(trackNumber, micros, 0);
        long ticks = Math.round((micros + shift.getShift(trackNumber)) / (first.tickNanos / 1e3));
        if (outputClusterTicks < 0 || isVideoKeyFrame || Math.abs(ticks - outputClusterTicks) > MAX_CLUSTER_TICKS) {
            outputClusterTicks = Math.max(0, ticks);
            MatroskaParser.UNSIZED_CLUSTER.writeTo(output);
            writeElement(Element.TIMESTAMP, ByteString.copyFrom(Longs.toByteArray(outputClusterTicks)));
        }
        block.putShort(timeIndex, Shorts.saturatedCast(ticks - outputClusterTicks));
        int frameIndex = timeIndex + MatroskaParser.BLOCK_FIELD_BYTES;
        if (shift.followsMissingFrames(trackNumber, micros)) {
            current.formats.markBrokenLink(trackNumber, block.slice(frameIndex, block.limit() - frameIndex));
        }
        ByteString bytes = UnsafeByteOperations.unsafeWrap(block);
        return isKeyFrame && repeatsParameterSets
                ? bytes.substring(0, frameIndex)
                        .concat(current.formats.getNalUnits(trackNumber))
                        .concat(bytes.substring(frameIndex))
                : bytes;
    }

    private void writeElement(int id, ByteString body) throws IOException {
        if (!body.isEmpty()) {
            Element.encodeElement(id, body).writeTo(output);
        }
    }

    /** Returns null at the end of {@code input}, and at bytes that start no element. */
    private static @Nullable Element readHeader(InputStream input) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + Long.BYTES);
        for (int value; (value = input.read()) >= 0; ) {
            Element element =
                    Element.parseHeader(bytes.put((byte) value).duplicate().flip(), 0);
            if (element != null) {
                return element.id() == 0 ? null : element;
            }
        }
        return null;
    }
}
