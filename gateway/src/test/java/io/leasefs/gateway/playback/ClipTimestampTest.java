package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Upload;
import io.leasefs.testkit.Clips;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tracks of a clip stay continuous and in step when their timestamps jump. */
class ClipTimestampTest extends FootageTestCase {
    @ParameterizedTest
    @CsvSource({"TS, 30, 0", "TS, -30, 0", "TS, 0, 30", "TS, 30, 30", "MKV, 30, 30", "MKV, 30, 0", "MKV, 0, 30"})
    void continuesTracksAcrossJumpBetweenKeyFrames(Format format, int videoSeconds, int audioSeconds) throws Exception {
        byte[] stream = Clips.encodeClip(
                8, Clips.H264_AND_AAC + " -bf 0 -sc_threshold 0 -output_ts_offset 100" + format.options);
        if (format == Format.TS) {
            shiftPackets(stream, videoSeconds, audioSeconds);
        } else {
            shiftBlocks(stream, videoSeconds, audioSeconds);
        }
        Upload upload = feed.startUpload(feed.encodeSource(format, 1, ""));
        for (int offset = 0; offset < stream.length; offset += 1000) {
            upload.writeBytes(
                    Arrays.copyOfRange(stream, offset, Math.min(stream.length, offset + 1000)),
                    8.0 * offset / stream.length);
        }
        upload.writer.closeAtEnd();

        byte[] clip = feed.readClip(createRange(-5, 20));

        assertThat(listFrameTimes(clip, "v")).hasSize(200);
        for (String track : List.of("v", "a")) {
            List<Double> times = listFrameTimes(clip, track);
            assertThat(times).isSorted();
            assertThat(times.getLast() - times.getFirst()).as(track).isCloseTo(8, within(0.5));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 70, 90, 110, 130})
    void keepsClusterThatStartsWithAudioBeforeJumpOfVideo(int clusterMillis) throws Exception {
        byte[] stream = Clips.encodeClip(
                8,
                Clips.H264_AND_AAC
                        + " -bf 0 -g 50 -sc_threshold 0 -output_ts_offset 100 -f matroska -cluster_time_limit "
                        + clusterMillis);
        shiftBlocks(stream, 30, 0);
        Upload upload = feed.startUpload(feed.encodeSource(Format.MKV, 1, ""));
        upload.writeBytes(stream, 0);
        upload.writer.closeAtEnd();

        assertThat(listFrameTimes(feed.readClip(createRange(-5, 20)), "v")).hasSize(200);
    }

    /** Shifts the timestamps from second 3.5 on. Without B-frames, a PES packet has only one. */
    private static void shiftPackets(byte[] stream, int videoSeconds, int audioSeconds) {
        ByteBuffer buffer = ByteBuffer.wrap(stream);
        for (int offset = 0; offset < stream.length; offset += 188) {
            double seconds = TestFeed.readPresentationSeconds(stream, offset);
            if (seconds >= 104.9) {
                int shiftSeconds = (buffer.getShort(offset + 1) & 0x1FFF) == 0x100 ? videoSeconds : audioSeconds;
                int ticks = (int) Math.round((seconds + shiftSeconds) * 90_000);
                int payloadOffset = offset + ((stream[offset + 3] & 0x20) == 0 ? 4 : 5 + (stream[offset + 4] & 0xFF));
                buffer.putInt(payloadOffset + 10, (ticks >> 15) << 17 | (ticks & 0x7FFF) << 1 | 0x10001);
            }
        }
    }

    /** Shifts the blocks from second 3.5 on, whose times count from that of their cluster. */
    private static void shiftBlocks(byte[] stream, int videoSeconds, int audioSeconds) {
        ByteBuffer buffer = ByteBuffer.wrap(stream);
        long clusterMillis = 0;
        while (buffer.hasRemaining()) {
            long id = readVarint(buffer);
            int size = (int) readVarint(buffer);
            int bodyIndex = buffer.position();
            if (id == 0x67) {
                clusterMillis = new BigInteger(1, stream, bodyIndex, size).longValue();
            } else if (id == 0x23 && clusterMillis + buffer.getShort(bodyIndex + 1) >= 103_500) {
                int shiftSeconds = stream[bodyIndex] == (byte) 0x81 ? videoSeconds : audioSeconds;
                buffer.putShort(bodyIndex + 1, (short) (buffer.getShort(bodyIndex + 1) + 1000 * shiftSeconds));
            }
            boolean isSegmentOrCluster = id == 0x08538067 || id == 0x0F43B675;
            buffer.position(bodyIndex + (isSegmentOrCluster ? 0 : size));
        }
    }

    private static long readVarint(ByteBuffer buffer) {
        int firstByte = buffer.get() & 0xFF;
        long value = firstByte ^ Integer.highestOneBit(firstByte);
        for (int count = Integer.numberOfLeadingZeros(firstByte) - 24; count > 0; count--) {
            value = value << 8 | (buffer.get() & 0xFF);
        }
        return value;
    }
}
