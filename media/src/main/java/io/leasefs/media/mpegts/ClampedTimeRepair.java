package io.leasefs.media.mpegts;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Restores the durations of frames in MPEG-TS from ffmpeg. After the timestamps of its input have stepped back, ffmpeg gives each
 * frame the time of the previous one plus one tick, until the input has caught up.
 */
public final class ClampedTimeRepair {
    /** What ffmpeg has logged about the frames whose times it has clamped. */
    public interface ClampLog {
        /**
         * Returns the duration of a frame with {@code pid} in ticks, 0 if it is not known yet, and nothing if the step is too short to
         * be a restart. The log has at least {@code clampedFrameCount} such frames in all streams.
         */
        OptionalLong findFrameTicks(int pid, long clampedFrameCount) throws InterruptedException;
    }

    /** Exceeds the number of audio frames in a PES packet, and is less than the duration of any frame. */
    private static final int MAX_CLAMPED_STEP_TICKS = 255;

    private static final class Stream {
        long lastTime;
        long lastStepTicks;
        long shiftTicks;
    }

    private final ClampLog log;
    private final Map<Integer, Stream> streamsByPid = new HashMap<>();
    private long clampedFrameCount;
    private boolean hasShift;

    public ClampedTimeRepair(ClampLog log) {
        this.log = log;
    }

    /** Rewrites the next packets of the stream, which are those up to the limit of {@code bytes}. */
    public void repairPackets(ByteBuffer bytes) throws InterruptedException {
        for (int index = 0;
                index + TransportPacket.PACKET_BYTES <= bytes.limit();
                index += TransportPacket.PACKET_BYTES) {
            repairPacket(new TransportPacket(bytes, index));
        }
    }

    private void repairPacket(TransportPacket packet) throws InterruptedException {
        long time = packet.getDecodingTime();
        Stream stream = time >= 0 || hasShift ? streamsByPid.get(packet.getPid()) : null;
        if (time >= 0) {
            if (stream == null) {
                stream = new Stream();
                streamsByPid.put(packet.getPid(), stream);
            } else {
                addStep(stream, packet.getPid(), TransportPacket.subtractTimes(time, stream.lastTime));
            }
            stream.lastTime = time;
        }
        if (stream != null && stream.shiftTicks != 0) {
            packet.shiftTimes(stream.shiftTicks);
        }
    }

    /** A clamped step has one tick for each frame of the previous PES packet. */
    private void addStep(Stream stream, int pid, long stepTicks) throws InterruptedException {
        if (stepTicks <= 0 || stepTicks > MAX_CLAMPED_STEP_TICKS) {
            stream.lastStepTicks = Math.max(0, stepTicks);
            return;
        }
        clampedFrameCount += stepTicks;
        OptionalLong frameTicks = log.findFrameTicks(pid, clampedFrameCount);
        if (frameTicks.isPresent()) {
            long repairedTicks =
                    frameTicks.getAsLong() == 0 ? stream.lastStepTicks : stepTicks * frameTicks.getAsLong();
            stream.shiftTicks += Math.max(0, repairedTicks - stepTicks);
            hasShift = true;
        }
    }
}
