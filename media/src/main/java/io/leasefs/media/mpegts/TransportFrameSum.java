package io.leasefs.media.mpegts;

import io.leasefs.media.splice.FrameSum;
import java.nio.ByteBuffer;

/** Covers the first video stream of a range that starts at a packet of 188 bytes. */
public final class TransportFrameSum extends FrameSum {
    private static final int STREAM_ID_INDEX = 3;
    private static final int VIDEO_STREAM_ID = 0xE0;

    private int videoPid = -1;

    @Override
    public void addBytes(ByteBuffer bytes) {
        while (bytes.remaining() >= TransportPacket.PACKET_BYTES) {
            var packet = new TransportPacket(bytes, bytes.position());
            bytes.position(bytes.position() + TransportPacket.PACKET_BYTES);
            if (!packet.isWellFormed() || (videoPid >= 0 && packet.getPid() != videoPid)) {
                continue;
            }
            if (packet.startsPesPacket() && (packet.getPayload().get(STREAM_ID_INDEX) & 0xF0) == VIDEO_STREAM_ID) {
                videoPid = packet.getPid();
                startFrame();
            }
            addPayload(packet.getFramePayload());
        }
    }
}
