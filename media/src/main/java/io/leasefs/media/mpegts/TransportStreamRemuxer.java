package io.leasefs.media.mpegts;

import io.leasefs.media.codec.BrokenLinkMarker;
import io.leasefs.media.codec.Codec;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.Remuxer;
import io.leasefs.media.splice.TimestampShift;
import io.leasefs.media.splice.Transition;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Copies transport packets, and changes only their timestamps and continuity counters. */
final class TransportStreamRemuxer implements Remuxer {
    private static final int BUFFER_BYTES = 256 << 10;

    /** Leaves room for a program clock and for audio that precede the first frame. */
    private static final long INITIAL_MICROS = 2_000_000;

    private final OutputStream output;
    private final TimestampShift shift = new TimestampShift(INITIAL_MICROS);
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final byte[] countersByPid = new byte[TransportPacket.PID_MASK + 1];

    /** The PIDs that have had the start of a PES packet or section since the last interruption. */
    private final BitSet startedPids = new BitSet();

    /** The PIDs whose current frame is the key frame after missing frames. */
    private final Map<Integer, BrokenLinkMarker> markersByPid = new HashMap<>();

    /** The last decoding time of the input, without wrap-around. */
    private long lastTicks;

    TransportStreamRemuxer(OutputStream output) {
        this.output = output;
    }

    @Override
    public void copyFrames(Container container, InputStream input, long offset, Transition transition)
            throws IOException {
        var stream = (TransportStreamContainer) container;
        InputStream source = input;
        if (transition != Transition.CONTINUATION) {
            shift.interruptTracks(transition);
            startedPids.clear();
            source = new SequenceInputStream(
                    stream.search
                            .readFirstKeyFrame(stream.header, input, offset)
                            .newInput(),
                    input);
        }
        buffer.clear();
        for (int byteCount; (byteCount = source.read(buffer.array(), buffer.position(), buffer.remaining())) >= 0; ) {
            buffer.position(buffer.position() + byteCount).flip();
            copyPackets(stream);
            buffer.compact();
        }
    }

    private void copyPackets(TransportStreamContainer stream) throws IOException {
        PacketLayout layout = stream.layout;
        int copyIndex = 0;
        int index = 0;
        while (index + layout.totalBytes <= buffer.limit()) {
            var packet = new TransportPacket(buffer, index + layout.prefixBytes);
            boolean isWellFormed = packet.isWellFormed();
            if (isWellFormed && rewritePacket(stream, packet)) {
                index += layout.totalBytes;
            } else {
                output.write(buffer.array(), copyIndex, index - copyIndex);
                index += isWellFormed ? layout.totalBytes : 1;
                copyIndex = index;
            }
        }
        output.write(buffer.array(), copyIndex, index - copyIndex);
        buffer.position(index);
    }

    /** Returns false for a frame that is omitted, and for the rest of a PES packet whose start is missing. */
    private boolean rewritePacket(TransportStreamContainer stream, TransportPacket packet) {
        int pid = packet.getPid();
        if (packet.isUnitStart()) {
            startedPids.set(pid);
        } else if (packet.getPayloadBytes() > 0 && !startedPids.get(pid) && pid != TransportPacket.NULL_PID) {
            return false;
        }
        long time = packet.getDecodingTime();
        if (time >= 0) {
            lastTicks += TransportPacket.subtractTimes(time, lastTicks);
            long micros = lastTicks * 1000 / TransportStreamContainer.TICKS_PER_MILLI;
            long delayTicks = TransportPacket.subtractTimes(packet.getPresentationTime(), time);
            long presentationMicros = (lastTicks + delayTicks) * 1000 / TransportStreamContainer.TICKS_PER_MILLI;
            if (!shift.acceptFrame(pid, micros, presentationMicros)) {
                startedPids.clear(pid);
                return false;
            }
            if (stream.videoCodecsByPid.get(pid) == Codec.HEVC && shift.followsMissingFrames(pid, presentationMicros)) {
                markersByPid.put(pid, new BrokenLinkMarker());
            } else {
                markersByPid.remove(pid);
            }
            shift.adjustShift(pid, micros);
            shift.recordFrame(pid, micros, 0);
        }
        BrokenLinkMarker marker = markersByPid.isEmpty() ? null : markersByPid.get(pid);
        if (marker != null) {
            marker.markByteStream(packet.getFramePayload());
        }
        packet.shiftTimes(Math.round(shift.getShift(pid) * (TransportStreamContainer.TICKS_PER_MILLI / 1000.0)));
        if (packet.getPayloadBytes() > 0) {
            countersByPid[pid]++;
        }
        packet.setContinuityCounter(countersByPid[pid]);
        return true;
    }
}
