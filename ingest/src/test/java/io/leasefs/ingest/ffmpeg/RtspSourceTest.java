package io.leasefs.ingest.ffmpeg;

import static io.leasefs.ingest.ffmpeg.TestVideo.FRAME_COUNT;
import static io.leasefs.ingest.ffmpeg.TestVideo.GROUP_LENGTH;
import static io.leasefs.ingest.ffmpeg.TestVideo.LARGE;
import static io.leasefs.ingest.ffmpeg.TestVideo.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@MethodSource("listExecutables")
class RtspSourceTest extends FfmpegFixture {
    RtspSourceTest(String executable) {
        super(executable);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ":bframes=2:b-adapt=0"})
    void keepsFirstGroupOfSessionThatStartsWithKeyFrame(String parameters) throws Exception {
        TestVideo video = TestVideo.encodeH264(SMALL, parameters);

        Recording recording = recordFrames(video, video.frames());

        assertThat(decodeFrames(recording.getContent())).isEqualTo(decodeFrames(video.getContent()));
    }

    @Test
    void countsFramesBeforeFirstKeyFrame() throws Exception {
        TestVideo video = TestVideo.encodeH264(SMALL, "");

        Recording recording = recordFrames(video, video.frames().subList(1, FRAME_COUNT));

        assertThat(recording.videoFrameCount()).isEqualTo(FRAME_COUNT - 1);
        assertThat(Clips.findVideoFrames(recording.getContent())).hasSize(FRAME_COUNT - GROUP_LENGTH);
        assertThat(decodeFrames(recording.getContent()))
                .isEqualTo(decodeFrames(video.getContent()).subList(GROUP_LENGTH, FRAME_COUNT));
    }

    /** An outdated description has the parameter sets of another resolution. */
    @ParameterizedTest
    @CsvSource({
        "h264, true, only described", "h264, false, only described", "h264, true, both", "h264, false, both",
        "h264, true, outdated", "h264, false, outdated", "hevc, true, only described", "hevc, false, only described",
        "hevc, true, both", "hevc, true, outdated", "intra refresh, false, only described"
    })
    void givesEachKeyFrameItsParameterSetsOnce(String codec, boolean sendsDelimiters, String sets) throws Exception {
        TestVideo video = encodeVideo(codec, SMALL);
        TestVideo describedVideo = sets.equals("outdated") ? encodeVideo(codec, LARGE) : video;

        Recording recording = recordFrames(
                describedVideo,
                video.removeUnits(unit -> (video.isDelimiter(unit) && !sendsDelimiters)
                        || (video.isParameterSet(unit) && sets.equals("only described"))));

        byte[] content = recording.getContent();
        byte[] laterFile =
                Arrays.copyOfRange(content, Clips.findVideoFrames(content).get(GROUP_LENGTH) - 2 * 188, content.length);
        assertThat(decodeFrames(laterFile))
                .containsAll(decodeFrames(video.getContent()).subList(2 * GROUP_LENGTH, FRAME_COUNT));
        assertThat(listFirstUnitTypes(video, laterFile))
                .startsWith(video.isHevc() ? new Integer[] {35, 32, 33, 34} : new Integer[] {9, 7, 8})
                .containsOnlyOnce(video.isHevc() ? 33 : 7);
        assertThat(recording.defect()).isNull();
    }

    /** Every later session has the same description, so another connection would not help. */
    @Test
    void keepsConnectionWhoseDescriptionHasAnotherLevel() throws Exception {
        TestVideo video = TestVideo.encodeH264(SMALL, "");
        var frames = new ArrayList<>(video.removeUnits(video::isParameterSet));
        frames.set(0, video.frames().getFirst());

        Recording recording = recordFrames(TestVideo.encodeH264(SMALL, ":level=31"), frames);

        assertThat(decodeFrames(recording.getContent())).isEqualTo(decodeFrames(video.getContent()));
        assertThat(recording.getDefectMessage()).isEmpty();
    }

    @Test
    void recordsAacWithoutConfiguration() throws Exception {
        TestVideo video = TestVideo.encodeH264(SMALL, "");
        var aacFrames = new ArrayList<byte[]>();
        ByteBuffer adts = ByteBuffer.wrap(Clips.runFfmpeg("-f lavfi -i sine=r=16000 -t 3 -f adts -"));
        while (adts.hasRemaining()) {
            aacFrames.add(new byte[(adts.getInt(adts.position() + 2) >> 5 & 0x1FFF) - 7]);
            adts.position(adts.position() + 7).get(aacFrames.getLast());
        }

        try (var camera = new RtspCamera(video, video.frames(), aacFrames)) {
            byte[] content = recordCamera(camera.getUrl()).getContent();

            assertThat(measureAudioSeconds(content)).isGreaterThanOrEqualTo(FRAME_COUNT * 1024 / 16000.0);
            assertThat(decodeFrames(content)).isEqualTo(decodeFrames(video.getContent()));
        }
    }

    private static TestVideo encodeVideo(String codec, String size) throws Exception {
        return codec.equals("hevc")
                ? TestVideo.encodeHevc(size)
                : TestVideo.encodeH264(size, codec.equals("h264") ? "" : ":intra-refresh=1");
    }

    private Recording recordFrames(TestVideo describedVideo, List<List<byte[]>> frames) throws Exception {
        try (var camera = new RtspCamera(describedVideo, frames, List.of())) {
            return recordCamera(camera.getUrl());
        }
    }

    /** Returns the types of the NAL units in the first two packets of the first frame. */
    private static List<Integer> listFirstUnitTypes(TestVideo video, byte[] file) {
        int offset = Clips.findVideoFrames(file).getFirst();
        byte[] payload = Bytes.concat(
                Arrays.copyOfRange(file, offset + 24, offset + 188),
                Arrays.copyOfRange(file, offset + 192, offset + 376));
        var types = new ArrayList<Integer>();
        for (int index = 0; index + 3 < payload.length; index++) {
            if (payload[index] == 0 && payload[index + 1] == 0 && payload[index + 2] == 1) {
                types.add(video.getType(new byte[] {payload[index + 3]}));
            }
        }
        return types;
    }
}
