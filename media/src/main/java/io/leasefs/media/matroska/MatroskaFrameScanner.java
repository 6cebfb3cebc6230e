package io.leasefs.media.matroska;

import io.leasefs.media.splice.Frame;
import io.leasefs.media.splice.FrameScanner;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Lists blocks. If the scan starts inside a cluster, whose timestamp is unknown, the next cluster is taken to continue it. */
final class MatroskaFrameScanner implements FrameScanner {
    private final MatroskaContainer container;
    private final Predicate<ByteBuffer> lossDetector;
    private boolean hasClusterTicks;
    private long clusterTicks;
    private long shiftTicks;
    private long lastTicks = Long.MIN_VALUE;

    MatroskaFrameScanner(MatroskaContainer container) {
        this.container = container;
        lossDetector = container.formats.createLossDetector(container.videoTrackNumber);
    }

    @Override
    public long scanFrames(ByteBuffer bytes, long offset, boolean isLast, Consumer<Frame> consumer) {
        long index = 0;
        for (Element element; index < bytes.limit() && (element = Element.parseHeader(bytes, (int) index)) != null; ) {
            int id = element.id();
            long bodyBytes = id == Element.SEGMENT || id == Element.CLUSTER ? 0 : element.bodyBytes();
            if (id == 0 || bodyBytes < 0) {
                return -1;
            }
            int bodyIndex = (int) index + element.headerBytes();
            ByteBuffer body = bytes.slice(bodyIndex, (int) Math.min(bodyBytes, bytes.limit() - bodyIndex));
            // The references of a group follow its block.
            if (!isLast
                    && body.limit() < (id == Element.BLOCK_GROUP ? bodyBytes : Math.min(bodyBytes, LOOKAHEAD_BYTES))) {
                break;
            }
            if (id == Element.TIMESTAMP) {
                clusterTicks = Element.readUnsigned(body);
                shiftTicks = hasClusterTicks || lastTicks == Long.MIN_VALUE ? shiftTicks : lastTicks - clusterTicks;
                hasClusterTicks = true;
            } else if (id == Element.SIMPLE_BLOCK && MatroskaParser.hasBlockHeader(body)) {
                consumer.accept(inspectBlock(body, offset + index, MatroskaParser.hasKeyFrameFlag(body)));
            } else if (id == Element.BLOCK_GROUP) {
                List<Element.Child> children = Element.parseChildren(body);
                boolean isKeyFrame = children.stream().noneMatch(child -> child.id() == Element.REFERENCE_BLOCK);
                for (Element.Child child : children) {
                    if (child.id() == Element.BLOCK && MatroskaParser.hasBlockHeader(child.body())) {
                        consumer.accept(inspectBlock(child.body(), offset + index, isKeyFrame));
                    }
                }
            }
            index = bodyIndex + bodyBytes;
        }
        return offset + index;
    }

    private Frame inspectBlock(ByteBuffer block, long offset, boolean isKeyFrame) {
        int timeIndex = Element.getVarintBytes(block, 0);
        int frameIndex = timeIndex + MatroskaParser.BLOCK_FIELD_BYTES;
        boolean isVideo = Element.readVarint(block, 0) == container.videoTrackNumber;
        lastTicks = clusterTicks + shiftTicks + block.getShort(timeIndex);
        return new Frame(
                offset,
                (long) (lastTicks * (container.tickNanos / 1e6)),
                isVideo || container.videoTrackNumber == 0,
                isKeyFrame,
                isVideo && lossDetector.test(block.slice(frameIndex, block.limit() - frameIndex)));
    }
}
