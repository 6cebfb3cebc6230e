package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getTime;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.UnplayableFootageException;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Footage is what has a picture, whatever the pauses in its arrival. */
class DecodableFootageTest extends FootageTestCase {
    private static final String AUDIO_BEFORE_VIDEO = Clips.H264_AND_AAC
            + " -bf 0 -sc_threshold 0 -vf select=gte(n\\,150) -vsync vfr -max_interleave_delta 0 -pes_payload_size 0"
            + Clips.MPEG_TS;

    @Test
    void startsFootageAtVideoAfterAudio() throws Exception {
        byte[] stream = Clips.encodeClip(8, AUDIO_BEFORE_VIDEO);
        Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 1, ""));
        upload.writePackets(stream);
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts())
                .singleElement()
                .satisfies(start -> assertThat(start).isBetween(5.9, 6.1));
        assertStartsWithVideo(stream);
    }

    @Test
    void startsClipAtVideoIfAudioHasMarksOfKeyFrames() throws Exception {
        byte[] stream = Clips.encodeClip(8, AUDIO_BEFORE_VIDEO);
        List<Integer> videoOffsets = Clips.findVideoFrames(stream);
        try (LeaseFsOutputStream output =
                client.createFile(feed.path + "/old.ts", CreateOptions.DEFAULT.withCreateParents(true))) {
            // The tables precede each key frame.
            int videoOffset = videoOffsets.getFirst() - 2 * 188;
            for (int second = 0; second < 6; second++) {
                int startOffset = videoOffset / 188 * second / 6 * 188;
                output.startPacket(new CaptureTime(1000 * getTime(second).toEpochMilli(), true, second == 0));
                output.write(stream, startOffset, videoOffset / 188 * (second + 1) / 6 * 188 - startOffset);
            }
            output.startPacket(new CaptureTime(1000 * getTime(6).toEpochMilli(), true, false));
            output.write(stream, videoOffset, stream.length - 1 - videoOffset);
            output.startPacket(new CaptureTime(1000 * getTime(8).toEpochMilli(), false, false));
            output.write(stream[stream.length - 1]);
        }

        assertStartsWithVideo(stream);
    }

    @Test
    void showsNoFootageForFileWhoseVideoNeverStarts() throws Exception {
        byte[] stream = Clips.encodeClip(8, AUDIO_BEFORE_VIDEO);
        Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 1, ""));
        upload.writePackets(Arrays.copyOf(stream, Clips.findVideoFrames(stream).getFirst()));
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts()).isEmpty();
    }

    @Test
    void startsAtKeyFrameBeforeStalls() throws Exception {
        Source source = feed.encodeSource(Format.TS, 6, " -bf 0 -g 100");
        Upload upload = feed.startUpload(source);
        upload.writeFrames(0, 25, 0);
        upload.writeFrames(25, 50, 4);
        upload.writeFrames(50, 150, 8);
        upload.writer.closeAtEnd();

        assertThat(decodeClip(4.2, 4.8)).isEqualTo(source.frames().subList(0, 50));
        assertThat(decodeClip(8.5, 9)).isEqualTo(source.frames().subList(0, 100));
        assertThat(feed.decodeFrames(readPlaylist(feed.footage, createRange(8.5, 11))))
                .isEqualTo(source.frames());
    }

    @Test
    void startsTimeLapseAtKeyFrame() throws Exception {
        Source source = feed.divideSource(
                Format.TS,
                1,
                Clips.runFfmpeg(
                        "-f lavfi -i testsrc2=rate=0.4 -frames:v 25 -c:v libx264 -bf 0 -g 10 -sc_threshold 0 -f mpegts -"));
        Upload upload = feed.startUpload(source);
        upload.writePackets(source.bytes());
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts()).hasSize(25);
        assertThat(decodeClip(6, 19)).isEqualTo(source.frames().subList(0, 8));
    }

    @ParameterizedTest
    @ValueSource(strings = {" -bf 0", "", " -c:v libx265 -x265-params log-level=none:bframes=0:scenecut=0"})
    void omitsFramesWhoseReferencesAreLost(String options) throws Exception {
        Source source = feed.encodeSource(Format.TS, 10, " -g 100" + options);
        Upload upload = feed.startUpload(source);
        upload.writeFrames(0, 100, 0);
        upload.writeFrames(165, 250, 6.6);
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts()).containsExactly(0.0, 8.0);
        assertThat(decodeClip(0, 20))
                .containsExactlyElementsOf(Iterables.concat(
                        source.frames().subList(0, 100), source.frames().subList(200, 250)));
    }

    @ParameterizedTest
    @ValueSource(strings = {" -bf 0", "", " -c:v libx265 -x265-params log-level=none:scenecut=0"})
    void keepsFramesOfEncoderThatPausedWithItsTimestamps(String options) throws Exception {
        Source source = encodeWithJump(options);
        Upload upload = feed.startUpload(source);
        upload.writeFrames(0, 40, 0);
        upload.writeFrames(40, 100, 21.6);
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts()).containsExactly(0.0, 21.6);
        assertThat(decodeClip(22, 30)).isEqualTo(source.frames());
    }

    @Test
    void showsNoGapAtJumpOfTimestampsWithShortDelay() throws Exception {
        Upload upload = feed.startUpload(encodeWithJump(" -bf 0"));
        upload.writeFrames(0, 40, 0);
        upload.writeFrames(40, 100, 2.3);
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts()).containsExactly(0.0);
    }

    @Test
    void startsTimelineAtFirstKeyFrameOfUpload() throws Exception {
        Source source = feed.encodeSource(Format.TS, 8, " -an -bf 0 -g 100");
        Upload upload = feed.startUpload(source);
        upload.writeUnflushed(Arrays.copyOf(source.bytes(), 3 * 188), 0.4);
        upload.writeFrames(10, 200, 0.4);
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts()).containsExactly(4.0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsNoFootageForUploadWithoutKeyFrame(boolean isClosed) throws Exception {
        Source source = feed.encodeSource(Format.TS, 4, " -an -bf 0 -g 100");
        Upload upload = feed.startUpload(source);
        upload.writeUnflushed(Arrays.copyOf(source.bytes(), 3 * 188), 1);
        upload.writeSeconds(1, 4, 1);
        if (isClosed) {
            upload.writer.closeAtEnd();
        }

        assertThat(listSpanStarts()).isEmpty();
    }

    /** H.264's frame numbers wrap around after 16 frames, and no other codec's are read. */
    @ParameterizedTest
    @CsvSource({"0, -bf 0", "100, -bf 0", "0, -c:v mpeg2video -bf 0 -sc_threshold 1e9"})
    void omitsFramesAfterLostKeyFrameThatIntervalShows(int firstIndex, String options) throws Exception {
        Source source = feed.encodeSource(Format.TS, 14, " -an -g 100 -s 64x48 " + options);
        Upload upload = feed.startUpload(source);
        upload.writeFrames(0, firstIndex + 100, 0);
        upload.writeFrames(firstIndex + 168, 350, firstIndex / 25.0 + 6.72);
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts()).containsExactly(0.0, firstIndex / 25.0 + 8);
        assertThat(decodeClip(0, 20))
                .containsExactlyElementsOf(Iterables.concat(
                        source.frames().subList(0, firstIndex + 100),
                        source.frames().subList(firstIndex + 200, 350)));
    }

    @Test
    @ExpectedFailure("the frame numbers wrap around after 16 frames, and no whole group shows the key frame interval")
    void omitsFramesAfterLossThatFrameNumbersHide() throws Exception {
        Source source = feed.encodeSource(Format.TS, 10, " -an -bf 0 -g 100");
        Upload upload = feed.startUpload(source);
        upload.writeFrames(0, 100, 0);
        upload.writeFrames(168, 250, 6.72);
        upload.writer.closeAtEnd();

        assertThat(listSpanStarts()).containsExactly(0.0, 8.0);
    }

    @Test
    @ExpectedFailure("a segment whose timestamps do not continue the previous one is dated by its arrival")
    void showsNoGapBetweenSegmentsThatCameraUploadsWhenFinished() throws Exception {
        Source source = feed.encodeSource(Format.TS, 4, "");
        for (int index = 1; index <= 2; index++) {
            Upload upload = feed.startUpload(source);
            upload.writeBytes(source.bytes(), 4 * index);
            upload.writer.closeAtEnd();
        }

        assertThat(listSpanStarts()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"MP4", "MKV"})
    void usesHeaderOfSecondStreamInFile(Format format) throws Exception {
        Source first = feed.encodeSource(format, 2, "");
        Source second = feed.encodeSource(format, 6, " -s 640x360 -profile:v main");
        Upload upload = feed.startUpload(first);
        upload.writeSeconds(0, 2, 0);
        for (int index = 0; index < 6; index++) {
            upload.writeBytes(second.units().get(index), index < 3 ? 5 + index : 20 + index);
        }
        upload.writer.closeAtEnd();

        assertThat(decodeClip(24.1, 30)).isEqualTo(second.frames().subList(125, 150));
        assertThat(feed.decodeFrames(readPlaylist(feed.footage, createRange(24.1, 30))))
                .isEqualTo(second.frames().subList(125, 150));
        assertThat(decodeClip(0, 30)).containsExactlyElementsOf(Iterables.concat(first.frames(), second.frames()));
    }

    @Test
    void refusesChangeOfCodecInsideFile() throws Exception {
        Source first = feed.encodeSource(Format.TS, 2, "");
        Source second = feed.encodeSource(Format.TS, 2, " -c:v mpeg2video -bf 0 -sc_threshold 1e9");
        Upload upload = feed.startUpload(first);
        upload.writeSeconds(0, 2, 0);
        for (int index = 0; index < 50; index++) {
            upload.writeBytes(second.units().get(index), 10 + 0.04 * index);
        }
        upload.writer.closeAtEnd();

        assertThatThrownBy(() -> feed.footage.openClip(createRange(0, 20)))
                .isInstanceOf(UnplayableFootageException.class);
        assertThat(decodeClip(10, 20)).isEqualTo(second.frames());
    }

    @Test
    void refusesChangeOfContainerAfterManyRestarts() throws Exception {
        Source source = feed.encodeSource(Format.TS, 1, "");
        for (int index = 0; index < 12; index++) {
            feed.recordFile(source, 10 * index);
        }
        feed.recordFile(feed.encodeSource(Format.MP4, 1, ""), 120);

        assertThatThrownBy(() -> feed.footage.openClip(createRange(0, 200)))
                .isInstanceOf(UnplayableFootageException.class)
                .hasMessageContaining("the container changes at 2026-03-01T12:02:00");
    }

    /** Returns one group of 100 pictures, whose timestamps jump by 20 s before frame 40. */
    private Source encodeWithJump(String options) throws Exception {
        Path file = Files.write(
                directory.resolve("source"),
                feed.encodeSource(Format.TS, 4, " -an -g 100" + options).bytes());
        byte[] bytes = Clips.runFfmpeg(
                "-i " + file + " -c copy -bsf:v setts=pts=PTS+gte(N\\,40)*20/TB:dts=DTS+gte(N\\,40)*20/TB -f mpegts -");
        assertThat(TestFeed.readPresentationSeconds(
                        bytes, Clips.findVideoFrames(bytes).get(40)))
                .isGreaterThan(20);
        return feed.divideSource(Format.TS, 4, bytes);
    }

    private void assertStartsWithVideo(byte[] stream) throws Exception {
        assertThatThrownBy(() -> feed.footage.openClip(createRange(2, 4))).isInstanceOf(NotFoundException.class);
        Segment first = feed.footage.listSegments(createRange(0, 20), true).getFirst();
        assertThat((long) Clips.findVideoFrames(stream).getFirst())
                .isBetween(first.startOffset(), first.startOffset() + 3 * 188);
        assertThat(listFrameTimes(feed.readClip(createRange(0, 20)), "v")).hasSize(50);
    }
}
