package io.leasefs.media.mpegts;

import io.leasefs.media.splice.FrameSum;
import java.nio.ByteBuffer;

/** Covers the first video stream, and ffmpeg's second stream, of a range that starts at a packet of 188 bytes. */
public final class TransportFrameSum extends FrameSum {
    private static final int STREAM_ID_INDEX = 3;
    private static final int VIDEO_STREAM_ID = 0xE0;
    private static final int SECOND_PID = 0x101;

    private int videoPid = -1;

    /** The last byte of audio if it may start a sync word, or -1. No such byte is hashed, because its frame is not known yet. */
    private int pendingByte = -1;

    @Override
    public void addBytes(ByteBuffer bytes) {
        while (bytes.remaining() >= TransportPacket.PACKET_BYTES) {
            var packet = new TransportPacket(bytes, bytes.position());
            bytes.position(bytes.position() + TransportPacket.PACKET_BYTES);
            if (packet.isWellFormed() && packet.getPid() == SECOND_PID) {
                addAudio(packet);
            }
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

    /** Muxers differ in the frames that share a PES packet, so each sync word of MPEG audio or AC-3 starts a frame, also a false one. */
    private void addAudio(TransportPacket packet) {
        if (packet.isUnitStart()) {
            pendingByte = -1;
            var unused = finishAudioFrame();
        }
        for (ByteBuffer payload = packet.getFramePayload(); payload.hasRemaining(); ) {
            int value = Byte.toUnsignedInt(payload.get());
            if ((pendingByte == 0xFF && value >= 0xE0 && value != 0xFF) || (pendingByte == 0x0B && value == 0x77)) {
                var unused = finishAudioFrame();
            }
            pendingByte = value == 0xFF || value == 0x0B ? value : -1;
            if (pendingByte < 0) {
                getAudioFrame().putByte((byte) value);
            }
        }
    }
}
