package io.leasefs.ingest.ffmpeg;

import static io.leasefs.ingest.ffmpeg.TestVideo.FRAME_COUNT;
import static io.leasefs.ingest.ffmpeg.TestVideo.GROUP_LENGTH;
import static io.leasefs.ingest.ffmpeg.TestVideo.LARGE;
import static io.leasefs.ingest.ffmpeg.TestVideo.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.media.matroska.MatroskaParameterSetMonitor;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An RTSP camera with G.711, which needs Matroska, restarts its encoder within a session. */
@ParameterizedClass
@MethodSource("listExecutables")
class MatroskaParameterSetTest extends FfmpegFixture {
    MatroskaParameterSetTest(String executable) {
        super(executable);
    }

    @ParameterizedTest
    @CsvSource({
        "h264, true, false", "h264, true, true", "h264, false, false",
        "hevc, true, false", "hevc, true, true", "hevc, false, false"
    })
    void needsNewConnectionOnlyIfLaterFileDoesNotDecode(String codec, boolean changesSize, boolean repeatsSets)
            throws Exception {
        TestVideo firstVideo = encodeVideo(codec, SMALL);
        TestVideo secondVideo = encodeVideo(codec, changesSize ? LARGE : SMALL);
        var frames = new ArrayList<>(firstVideo.frames());
        frames.add(secondVideo.frames().getFirst());
        frames.addAll(secondVideo
                .removeUnits(unit -> !repeatsSets && secondVideo.isParameterSet(unit))
                .subList(1, FRAME_COUNT));

        Recording recording;
        try (var camera = new RtspCamera(firstVideo, frames, List.of())) {
            camera.enableG711();
            recording = recordCamera(camera.getUrl());
        }

        boolean isDecodable = decodeLaterFile(recording)
                .equals(decodeFrames(secondVideo.getContent()).subList(GROUP_LENGTH, FRAME_COUNT));
        assertThat(isDecodable).isEqualTo(repeatsSets || !changesSize);
        assertThat(recording.getDefectMessage())
                .isEqualTo(isDecodable ? "" : "the camera has changed its parameter sets");
        for (int maxReadBytes : List.of(1, 100, 1 << 20)) {
            assertThat(monitorContent(recording.getContent(), maxReadBytes).hasUndecodableKeyFrame())
                    .isEqualTo(!isDecodable);
        }
    }

    private static TestVideo encodeVideo(String codec, String size) throws Exception {
        return codec.equals("hevc") ? TestVideo.encodeHevc(size) : TestVideo.encodeH264(size, "");
    }

    private static MatroskaParameterSetMonitor monitorContent(byte[] content, int maxReadBytes) {
        var monitor = new MatroskaParameterSetMonitor();
        var random = new Random(1);
        for (int offset = 0; offset < content.length; ) {
            int byteCount = Math.min(1 + random.nextInt(maxReadBytes), content.length - offset);
            monitor.addBytes(ByteBuffer.wrap(content, offset, byteCount));
            offset += byteCount;
        }
        return monitor;
    }

    /** Like a file after a roll-over, it has the stream's header, and starts at the second key frame after the restart. */
    private List<String> decodeLaterFile(Recording recording) throws Exception {
        Path file = Files.write(directory.resolve("recording.mkv"), recording.getContent());
        return decodeFrames(
                Clips.runFfmpeg("-f matroska -i %s -an -c copy -bsf:v noise=amount=0:drop=lt(n\\,%d) -f matroska -"
                        .formatted(file, FRAME_COUNT + GROUP_LENGTH)));
    }
}
