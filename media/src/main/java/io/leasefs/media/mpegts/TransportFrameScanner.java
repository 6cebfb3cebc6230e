package io.leasefs.media.mpegts;

import io.leasefs.media.codec.Codec;
import io.leasefs.media.codec.FrameHeaders;
import io.leasefs.media.codec.FrameNumbers;
import io.leasefs.media.splice.Frame;
import io.leasefs.media.splice.FrameScanner;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists the PES packets that have a timestamp. The first video stream with a frame is the primary one. */
final class TransportFrameScanner implements FrameScanner {
    private final TransportStreamContainer container;
    private final PacketLayout layout;
    private @Nullable FrameNumbers numbers;
    private int primaryPid = -1;

    /** The last decoding time, without wrap-around. */
    private long lastTicks;

    TransportFrameScanner(TransportStreamContainer container) {
        this.container = container;
        this.layout = container.layout;
    }

    @Override
    public long scanFrames(ByteBuffer bytes, long offset, boolean isLast, Consumer<Frame> consumer) {
        int index = 0;
        for (;
                index + layout.totalBytes + (isLast ? 0 : LOOKAHEAD_BYTES) <= bytes.limit();
                index += layout.totalBytes) {
            var packet = new TransportPacket(bytes, index + layout.prefixBytes);
            if (!packet.isWellFormed()) {
                return -1;
            }
            if (packet.getDecodingTime() >= 0) {
                lastTicks += TransportPacket.subtractTimes(packet.getDecodingTime(), lastTicks);
                consumer.accept(inspectFrame(bytes, index, offset + index));
            }
        }
        return offset + index;
    }

    private Frame inspectFrame(ByteBuffer bytes, int index, long offset) {
        var packet = new TransportPacket(bytes, index + layout.prefixBytes);
        int pid = packet.getPid();
        long timeMillis = Math.floorDiv(lastTicks, TransportStreamContainer.TICKS_PER_MILLI);
        Codec codec = container.videoCodecsByPid.get(pid);
        if (codec == null || (numbers != null && pid != primaryPid)) {
            return new Frame(offset, timeMillis, container.videoCodecsByPid.isEmpty(), true, false);
        }
        if (numbers == null) {
            primaryPid = pid;
            numbers = new FrameNumbers(codec);
            numbers.addByteStream(collectPayload(ByteBuffer.wrap(container.header.toByteArray()), 0));
        }
        ByteBuffer payload = collectPayload(bytes, index);
        boolean isKeyFrame = packet.isRandomAccessPoint()
                || codec.needsRandomAccessIndicator()
                || FrameHeaders.parseByteStream(codec, payload).isKeyFrame();
        return new Frame(offset, timeMillis, true, isKeyFrame, numbers.addByteStream(payload));
    }

    /** Returns the start of the primary stream's first frame from {@code startIndex} on. */
    private ByteBuffer collectPayload(ByteBuffer bytes, int startIndex) {
        ByteBuffer payload = ByteBuffer.allocate(LOOKAHEAD_BYTES);
        int endIndex = Math.min(bytes.limit(), startIndex + LOOKAHEAD_BYTES);
        for (int index = startIndex; index + layout.totalBytes <= endIndex; index += layout.totalBytes) {
            var packet = new TransportPacket(bytes, index + layout.prefixBytes);
            if (packet.isWellFormed() && packet.getPid() == primaryPid) {
                if (index > startIndex && packet.getDecodingTime() >= 0) {
                    break;
                }
                payload.put(packet.getFramePayload());
            }
        }
        return payload.flip();
    }
}
