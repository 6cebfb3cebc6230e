package io.leasefs.ingest.ffmpeg;

import static io.leasefs.ingest.ffmpeg.TestVideo.FRAME_COUNT;
import static io.leasefs.ingest.ffmpeg.TestVideo.GROUP_LENGTH;
import static io.leasefs.ingest.ffmpeg.TestVideo.LARGE;
import static io.leasefs.ingest.ffmpeg.TestVideo.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.media.matroska.MatroskaParameterSetFilter;
import io.leasefs.testkit.Clips;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An RTSP camera changes its encoder's settings within a session, and then changes them back. With G.711 it needs Matroska. */
@ParameterizedClass
@MethodSource("listExecutables")
class ParameterSetChangeTest extends FfmpegFixture {
    ParameterSetChangeTest(String executable) {
        super(executable);
    }

    @ParameterizedTest
    @CsvSource({
        "h264, false, size, once, true", "h264, false, size, once, false", "h264, false, size, always, false",
        "hevc, false, size, once, true", "hevc, false, size, once, false", "h264, false, picture set, once, false",
        "h264, true, size, once, true", "h264, true, size, always, false", "h264, true, nothing, once, true",
        "hevc, true, size, once, false", "hevc, true, size, always, true", "hevc, true, nothing, once, true",
        "h264, true, picture set, once, false"
    })
    void laterFilesDecodeWithoutAnotherConnection(
            String codec, boolean isMatroska, String change, String repetition, boolean sendsDelimiters)
            throws Exception {
        TestVideo firstVideo = encodeVideo(codec, SMALL);
        TestVideo secondVideo = change.equals("picture set")
                ? TestVideo.encodeH264(SMALL, ":crf=35")
                : encodeVideo(codec, change.equals("size") ? LARGE : SMALL);
        List<TestVideo> videos = List.of(firstVideo, secondVideo, firstVideo);
        var frames = new ArrayList<List<byte[]>>();
        var expectedFrames = new ArrayList<String>();
        for (TestVideo video : videos) {
            for (int index = 0; index < FRAME_COUNT; index++) {
                boolean sendsSets = index == 0 || repetition.equals("always");
                frames.add(video.frames().get(index).stream()
                        .filter(unit -> sendsSets || !video.isParameterSet(unit))
                        .filter(unit -> sendsDelimiters || !video.isDelimiter(unit))
                        .filter(unit -> !change.equals("picture set") || video.getType(unit) != 7)
                        .toList());
            }
            expectedFrames.addAll(decodeFrames(video.getContent()));
        }

        Recording recording;
        try (var camera = new RtspCamera(firstVideo, frames, List.of())) {
            if (isMatroska) {
                camera.enableG711();
            }
            recording = recordCamera(camera.getUrl());
        }

        byte[] content = recording.getContent();
        for (int firstIndex : List.of(0, FRAME_COUNT + GROUP_LENGTH, 2 * FRAME_COUNT + GROUP_LENGTH)) {
            assertThat(decodeFrames(cutFile(content, isMatroska, firstIndex)))
                    .isEqualTo(expectedFrames.subList(firstIndex, frames.size()));
        }
        assertThat(recording.getDefectMessage()).isEmpty();
        for (int maxReadBytes : isMatroska ? List.of(1, 100) : List.<Integer>of()) {
            assertThat(filterMatroska(content, maxReadBytes)).isEqualTo(filterMatroska(content, 1 << 30));
        }
    }

    private static TestVideo encodeVideo(String codec, String size) throws Exception {
        return codec.equals("hevc") ? TestVideo.encodeHevc(size) : TestVideo.encodeH264(size, "");
    }

    private static byte[] filterMatroska(byte[] content, int maxReadBytes) {
        var filter = new MatroskaParameterSetFilter();
        var random = new Random(1);
        var output = new ByteArrayOutputStream();
        for (ByteBuffer input = ByteBuffer.wrap(content, 0, 0); input.limit() < content.length; ) {
            input.limit(Math.min(input.limit() + 1 + random.nextInt(maxReadBytes), content.length));
            filter.filterBytes(
                    input,
                    false,
                    bytes -> output.writeBytes(ByteString.copyFrom(bytes).toByteArray()));
        }
        return output.toByteArray();
    }

    /** Like a file after a roll-over, the result has the stream's header, and starts at the frame with {@code firstIndex}. */
    private byte[] cutFile(byte[] content, boolean isMatroska, int firstIndex) throws Exception {
        if (!isMatroska) {
            return Arrays.copyOfRange(
                    content, Clips.findVideoFrames(content).get(firstIndex) - 2 * 188, content.length);
        }
        Path file = Files.write(directory.resolve("recording.mkv"), content);
        return Clips.runFfmpeg("-f matroska -i %s -an -c copy -bsf:v noise=amount=0:drop=lt(n\\,%d) -f matroska -"
                .formatted(file, firstIndex));
    }
}
