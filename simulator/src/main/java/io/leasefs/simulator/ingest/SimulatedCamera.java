package io.leasefs.simulator.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.leasefs.ingest.camera.CameraConnection;
import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.testkit.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A camera whose numbered H.264 frames each fill one transport packet. As with ffmpeg, each connection has its own timestamps. */
final class SimulatedCamera {
    static final long FRAME_NANOS = Duration.ofMillis(200).toNanos();

    private static final int PACKET_BYTES = 188;
    private static final int VIDEO_PID = 0x100;
    private static final int AUDIO_PID = 0x101;
    private static final int PROGRAM_MAP_PID = 0x1000;
    private static final byte[] PROGRAM_ASSOCIATION = HexFormat.of().parseHex("0000b00d0001c100000001f0002ab104b2");
    private static final byte[] PROGRAM_MAP = HexFormat.of().parseHex("0002b0120001c10000e100f0001be100f00015bd4d56");
    private static final byte[] PROGRAM_MAP_WITH_AUDIO =
            HexFormat.of().parseHex("0002b0170001c10000e100f0001be100f0000fe101f0002f44b99b");

    /** For a frame of 21 bytes. */
    private static final String ADTS_HEADER = "fff16c4002bffc";

    private static final String ACCESS_UNIT_DELIMITER = "0000000109f0";
    private static final String KEY_FRAME_START = "000000016742c01e" + "0000000168ce3c80" + "0000016588";
    private static final String OTHER_FRAME_START = "000001419a";
    private static final Pattern FRAME_LABEL = Pattern.compile("<frame (\\d+)>");

    final int groupFrameCount;

    /** What later connections report. */
    Tracks tracks = new Tracks(true, false);

    /** Replaces {@link #tracks} after the next connection. */
    @Nullable
    Tracks nextTracks;

    Duration extraSetupTime = Duration.ZERO;

    int connectionCount;
    int maxConnectionCount = Integer.MAX_VALUE;

    /** The frames arrive in bursts of this many, as the segments of HLS do. A connection starts with the last burst. */
    int burstFrameCount = 1;

    boolean isSegmented;

    /** Whether an AAC frame with the same number follows each video frame. */
    boolean sendsAudio;

    int maxAudioDelayFrameCount;

    private final List<Connection> connections = new ArrayList<>();

    /** The frames that some connection has lost, without which a file still counts as playable. */
    final BitSet droppedFrames = new BitSet();

    private final Scheduler scheduler;

    SimulatedCamera(Scheduler scheduler) {
        this(scheduler, scheduler.drawElement(List.of(5, 10, 20)));
    }

    SimulatedCamera(Scheduler scheduler, int groupFrameCount) {
        this.scheduler = scheduler;
        this.groupFrameCount = groupFrameCount;
    }

    int countOpenConnections() {
        connections.removeIf(connection -> !connection.isOpen());
        return connections.size();
    }

    static List<Integer> listFrameNumbers(byte[] recording) {
        return FRAME_LABEL
                .matcher(new String(recording, ISO_8859_1))
                .results()
                .map(match -> Integer.parseInt(match.group(1)))
                .toList();
    }

    static String formatAudioLabel(int frameNumber) {
        return "<audio %06d>".formatted(frameNumber);
    }

    static int getFrameNumber(long nanoTime) {
        return Math.toIntExact(nanoTime / FRAME_NANOS);
    }

    /** Delivers the frames from the first key frame after its setup on, each with the connection's own delay. */
    final class Connection implements CameraConnection {
        private final long delayNanos =
                scheduler.getRandom().nextLong(Duration.ofMillis(500).toNanos());
        private final Tracks connectionTracks = tracks;
        private final int setupFrameNumber;
        final int firstFrameNumber;
        private final int[] counters = new int[PROGRAM_MAP_PID + 1];
        private @Nullable Defect defect;
        private long maxVideoFrameCount = Long.MAX_VALUE;
        int nextFrameNumber;

        /** The connection loses the audio frames before this one. */
        int firstAudioFrameNumber;

        /** The muxer places each audio frame after the video frame that is this many later. */
        private final int audioDelayFrameCount = connectionCount % (maxAudioDelayFrameCount + 1);

        private int silentFrameNumber = Integer.MAX_VALUE;
        private int endFrameNumber = Integer.MAX_VALUE;

        Connection() {
            long setupNanos =
                    scheduler.getRandom().nextLong(Duration.ofMillis(500).toNanos());
            setupFrameNumber = getFrameNumber(scheduler.getNanoTime() + setupNanos + extraSetupTime.toNanos());
            firstFrameNumber = burstFrameCount == 1
                    ? (setupFrameNumber / groupFrameCount + 1) * groupFrameCount
                    : Math.max(0, setupFrameNumber / burstFrameCount - 1) * burstFrameCount;
            nextFrameNumber = firstFrameNumber;
            connectionCount++;
            tracks = nextTracks == null ? tracks : nextTracks;
            nextTracks = null;
            if (countOpenConnections() >= maxConnectionCount) {
                abortConnection();
            }
            connections.add(this);
        }

        /** The connection survives the loss of the next frames. */
        void dropFrames(int frameCount) {
            droppedFrames.set(nextFrameNumber, nextFrameNumber + frameCount);
            nextFrameNumber += frameCount;
        }

        /** A child that cannot write its output ignores a request to stop. */
        boolean isOpen() {
            return endFrameNumber == Integer.MAX_VALUE || hasBufferedBytes();
        }

        void setDefect(Defect newDefect) {
            defect = newDefect;
        }

        /** The later bytes count as audio. */
        void stopVideo() {
            maxVideoFrameCount = getVideoFrameCount();
        }

        /** The connection stays open, and delivers no later frame. */
        void silenceConnection() {
            silentFrameNumber = Math.min(silentFrameNumber, getFrameNumber(scheduler.getNanoTime()));
        }

        @Override
        public int readBytes(ByteBuffer target) {
            int startPosition = target.position();
            for (; hasBufferedBytes() && target.remaining() >= (sendsAudio ? 4 : 3) * PACKET_BYTES; nextFrameNumber++) {
                boolean isKeyFrame = nextFrameNumber % groupFrameCount == 0;
                if (isKeyFrame) {
                    putPacket(target, 0, PROGRAM_ASSOCIATION);
                    putPacket(target, PROGRAM_MAP_PID, sendsAudio ? PROGRAM_MAP_WITH_AUDIO : PROGRAM_MAP);
                }
                putPacket(target, VIDEO_PID, createPesPacket(0x1E0, createVideoFrame(isKeyFrame)));
                if (sendsAudio && nextFrameNumber - audioDelayFrameCount >= firstAudioFrameNumber) {
                    putPacket(target, AUDIO_PID, createPesPacket(0x1C0, createAudioFrame()));
                }
            }
            return target.position() - startPosition;
        }

        @Override
        public boolean hasBufferedBytes() {
            return nextFrameNumber < Math.min(endFrameNumber, silentFrameNumber)
                    && (endFrameNumber != Integer.MAX_VALUE || nextFrameNumber <= getLastSentFrameNumber());
        }

        private int getLastSentFrameNumber() {
            return (getFrameNumber(scheduler.getNanoTime() - delayNanos) + 1) / burstFrameCount * burstFrameCount - 1;
        }

        @Override
        public @Nullable Defect findDefect() {
            return defect;
        }

        @Override
        public Tracks findTracks() {
            return connectionTracks;
        }

        @Override
        public boolean isSegmented() {
            return isSegmented;
        }

        @Override
        public long getVideoFrameCount() {
            int lastFrameNumber = Math.min(getLastSentFrameNumber(), Math.min(endFrameNumber, silentFrameNumber));
            return Math.clamp(lastFrameNumber - (long) setupFrameNumber, 0, maxVideoFrameCount);
        }

        @Override
        public @Nullable Outcome findOutcome() {
            return endFrameNumber == Integer.MAX_VALUE
                    ? null
                    : new Outcome(IngestState.CAMERA_UNREACHABLE, "the camera has ended its stream", null);
        }

        @Override
        public void requestStop() {
            endFrameNumber = Math.min(endFrameNumber, getFrameNumber(scheduler.getNanoTime()) + 1);
        }

        @Override
        public void abortConnection() {
            endFrameNumber = Math.min(endFrameNumber, nextFrameNumber);
        }

        private ByteString createAudioFrame() {
            return ByteString.fromHex(ADTS_HEADER)
                    .concat(ByteString.copyFromUtf8(formatAudioLabel(nextFrameNumber - audioDelayFrameCount)));
        }

        private ByteString createVideoFrame(boolean isKeyFrame) {
            return ByteString.fromHex(ACCESS_UNIT_DELIMITER + (isKeyFrame ? KEY_FRAME_START : OTHER_FRAME_START))
                    .concat(ByteString.copyFromUtf8("<frame %d>".formatted(nextFrameNumber)));
        }

        private byte[] createPesPacket(int startCode, ByteString frame) {
            int timestamp = (nextFrameNumber - firstFrameNumber) * 18_000;
            return ByteBuffer.allocate(14 + frame.size())
                    .putInt(startCode)
                    .putShort((short) (8 + frame.size()))
                    .put(HexFormat.of().parseHex("80800521"))
                    .putShort((short) (timestamp >> 14 | 1))
                    .putShort((short) (timestamp << 1 | 1))
                    .put(frame.toByteArray())
                    .array();
        }

        /** The adaptation field has the stuffing. */
        private void putPacket(ByteBuffer target, int pid, byte[] payload) {
            byte[] stuffing = new byte[PACKET_BYTES - 6 - payload.length];
            Arrays.fill(stuffing, (byte) 0xFF);
            target.putInt(0x4740_0030 | pid << 8 | (counters[pid]++ & 0xF))
                    .put((byte) (1 + stuffing.length))
                    .put((byte) 0)
                    .put(stuffing)
                    .put(payload);
        }
    }
}
