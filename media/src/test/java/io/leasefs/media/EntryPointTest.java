package io.leasefs.media;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Span;
import io.leasefs.media.scan.Span.Kind;
import io.leasefs.testkit.Clips;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits the output of real encoders at its entry points, and counts the frames that players decode from the files. */
class EntryPointTest {
    private static final String X265 =
            " -c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none:scenecut=0:";
    private static final String CLOSED_HEVC = X265 + "keyint=25:open-gop=0";
    private static final String OPEN_HEVC = X265 + "keyint=24:min-keyint=24:bframes=4";
    private static final String OPEN_H264 =
            " -c:v libx264 -threads 1 -x264-params keyint=24:open-gop=1:bframes=4:b-adapt=0:scenecut=0";
    private static final String INTRA_REFRESH =
            " -c:v libx264 -threads 1 -x264-params keyint=25:intra-refresh=1:bframes=0";
    private static final String VP9 = " -c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 25";
    private static final String AV1 = " -c:v libaom-av1 -usage realtime -cpu-used 8 -g 25";
    private static final String MJPEG = " -r 2 -c:v mjpeg";
    private static final String UNALIGNED_MP4 = " -f mp4 -movflags empty_moov+default_base_moof -frag_duration 750000";

    static final List<String> CLOSED_STREAMS = List.of(
            H264_AND_AAC + MPEG_TS,
            H264_AND_AAC + MPEG_TS + " -muxrate 2M",
            H264_AND_AAC + MPEG_TS + " -omit_video_pes_length 0",
            H264_AND_AAC + MPEG_TS + " -map 0:v -map 0:a -map 0:a",
            H264_AND_AAC + MPEG_TS + " -mpegts_flags latm+system_b+nit -pes_payload_size 0",
            H264_AND_AAC + " -c:a pcm_bluray" + MPEG_TS + " -mpegts_m2ts_mode 1",
            " -c:v mpeg2video -bf 2 -g 25 -flags +cgop -sc_threshold 1000000000 -c:a mp2" + MPEG_TS,
            " -c:v mpeg4 -g 25 -flags +cgop -sc_threshold 1000000000 -c:a libopus" + MPEG_TS,
            CLOSED_HEVC + " -c:a ac3" + MPEG_TS,
            CLOSED_HEVC + ":radl=2 -an" + MPEG_TS,
            H264_AND_AAC + FRAGMENTED_MP4,
            H264_AND_AAC + FRAGMENTED_MP4 + " -frag_duration 200000",
            H264_AND_AAC + " -f mp4 -movflags frag_keyframe",
            H264_AND_AAC + " -f mp4 -movflags empty_moov -frag_duration 750000",
            H264_AND_AAC + " -f mp4 -movflags empty_moov+default_base_moof+separate_moof -frag_duration 300000",
            H264_AND_AAC + " -f mp4 -movflags frag_keyframe+empty_moov",
            H264_AND_AAC + " -f mp4 -movflags frag_keyframe+empty_moov+omit_tfhd_offset",
            H264_AND_AAC + " -f mp4 -movflags frag_keyframe+dash+separate_moof",
            H264_AND_AAC + " -f mp4 -movflags frag_every_frame+cmaf+delay_moov -write_prft wallclock",
            H264_AND_AAC + " -f ismv -movflags frag_keyframe",
            H264_AND_AAC + " -c:a pcm_alaw -f mov -movflags frag_keyframe+empty_moov",
            CLOSED_HEVC + " -an" + FRAGMENTED_MP4,
            AV1 + " -an" + FRAGMENTED_MP4 + "+delay_moov",
            VP9 + " -an" + FRAGMENTED_MP4,
            MJPEG + " -an" + FRAGMENTED_MP4,
            H264_AND_AAC + MATROSKA,
            H264_AND_AAC + " -c:a pcm_mulaw" + MATROSKA + " -cluster_time_limit 200 -live 1",
            H264_AND_AAC + " -s 32x32 -g 15 -an" + MATROSKA,
            CLOSED_HEVC + " -an" + MATROSKA,
            VP9 + " -c:a libopus -f webm",
            MJPEG + " -c:a aac" + MATROSKA);

    static final List<String> DEPENDENT_STREAMS = List.of(
            OPEN_H264 + MPEG_TS,
            OPEN_H264 + FRAGMENTED_MP4,
            OPEN_H264 + MATROSKA,
            OPEN_HEVC + MPEG_TS,
            OPEN_HEVC + FRAGMENTED_MP4,
            OPEN_HEVC + FRAGMENTED_MP4 + "+frag_every_frame",
            OPEN_HEVC + UNALIGNED_MP4,
            OPEN_HEVC + MATROSKA,
            OPEN_HEVC + MATROSKA + " -cluster_time_limit 1",
            INTRA_REFRESH + MPEG_TS,
            INTRA_REFRESH + FRAGMENTED_MP4,
            INTRA_REFRESH + UNALIGNED_MP4,
            INTRA_REFRESH + MATROSKA,
            INTRA_REFRESH + ":keyint=15:bframes=3" + MPEG_TS,
            INTRA_REFRESH + ":keyint=15:bframes=3" + FRAGMENTED_MP4,
            INTRA_REFRESH + ":keyint=15:bframes=3" + MATROSKA,
            " -c:v mpeg2video -bf 2 -g 24" + MPEG_TS,
            " -c:v mpeg2video -bf 2 -g 24" + MATROSKA,
            " -c:v mpeg4 -bf 2 -g 24" + FRAGMENTED_MP4);

    private ClipPlayers players;

    @BeforeEach
    void createPlayers(@TempDir Path directory) {
        players = new ClipPlayers(directory);
    }

    @ParameterizedTest
    @FieldSource("CLOSED_STREAMS")
    void closedGroupsPlayInExactlyOneFile(String options) throws Exception {
        byte[] clip = Clips.encodeClip(3, options);
        ScannedInput input = scanIntactClip(clip);

        List<byte[]> files = input.splitAtEntryPoints();
        assertThat(files).hasSizeGreaterThanOrEqualTo(3);
        assertThat(players.decodeAllStrictly(files)).isEqualTo(players.decodeStrictly(clip));
    }

    @ParameterizedTest
    @FieldSource("DEPENDENT_STREAMS")
    void dependentFramesPlayInOneOfTwoOverlappingFiles(String options) throws Exception {
        byte[] clip = Clips.encodeClip(7, " -an" + options);
        ScannedInput input = scanIntactClip(clip);

        assertThat(input.entryPoints.subList(1, input.entryPoints.size()))
                .hasSizeGreaterThanOrEqualTo(2)
                .allMatch(entryPoint -> entryPoint.previousEndOffset() > entryPoint.offset());
        assertEachFramePlays(clip, input, "-map 0:v");
    }

    /** With x264's {@code keyint=25}, the 16th refresh starts at a {@code frame_num} of 0, and ffmpeg decodes that period wrongly. */
    @Test
    void coversRefreshPeriodThatStartsAtFrameNumberZero() throws Exception {
        byte[] clip = Clips.encodeClip(21, " -an -s 160x120" + INTRA_REFRESH + MPEG_TS);
        ScannedInput input = scanIntactClip(clip);
        List<String> expectedFrames = players.decodeStrictly(clip);

        assertThat(input.entryPoints).hasSizeGreaterThan(17);
        for (EntryPoint split : input.entryPoints.subList(14, 18)) {
            assertThat(decodeWithFfmpeg(input.splitInput(split::equals), "-map 0:v"))
                    .containsAll(expectedFrames);
        }
    }

    /** The manual states this limit: the leading frames of the first key frame are in the file, and play only in the previous one. */
    @Test
    void ffmpegLogsMissingReferenceAtStartOfOpenGroup() throws Exception {
        byte[] clip = Clips.encodeClip(5, " -an" + OPEN_H264 + MPEG_TS);
        ScannedInput input = scanIntactClip(clip);
        List<byte[]> files = input.splitAtEntryPoints();

        assertThatThrownBy(() -> players.decodeAllStrictly(files)).hasMessageContaining("mmco: unref short failure");
        assertEachFramePlays(clip, input, "-map 0:v");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                H264_AND_AAC + MPEG_TS,
                H264_AND_AAC + UNALIGNED_MP4,
                H264_AND_AAC + MATROSKA,
                OPEN_HEVC + " -an" + MPEG_TS,
                OPEN_HEVC + " -an" + FRAGMENTED_MP4,
                OPEN_H264 + " -an" + MATROSKA,
                INTRA_REFRESH + " -an" + MPEG_TS,
                VP9 + " -an -f webm",
                AV1 + " -an" + FRAGMENTED_MP4 + "+delay_moov",
                MJPEG + " -an" + MATROSKA
            })
    void gstreamerPlaysEachFrame(String options) throws Exception {
        assumeTrue(Clips.hasGstreamer(), "GStreamer with its bad and libav plugins is not installed");
        byte[] clip = Clips.encodeClip(options.contains(INTRA_REFRESH) ? 7 : 4, options);
        List<String> expectedFrames = players.decodeWithGstreamer(clip);
        List<byte[]> files = scanIntactClip(clip).splitAtEntryPoints();

        var frames = new HashSet<String>();
        for (byte[] file : files) {
            frames.addAll(players.decodeWithGstreamer(file));
        }
        assertThat(files).hasSizeGreaterThan(1);
        assertThat(expectedFrames).hasSameSizeAs(players.decodeWithFfmpeg(clip, "-map 0:v"));
        assertThat(frames).containsAll(expectedFrames);
    }

    @ParameterizedTest
    @ValueSource(strings = {" -program st=0 -program st=1" + MPEG_TS, MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void framesOfSecondVideoStreamPlayToo(String format) throws Exception {
        byte[] clip = Clips.encodeClip(
                7,
                " -map 0:v -map 0:v -c:v libx264 -preset veryfast -threads 1 -g:v:0 25 -g:v:1 35 -s:v:1 160x120"
                        + format);
        ScannedInput input = scanIntactClip(clip);

        assertThat(input.entryPoints).hasSizeGreaterThanOrEqualTo(3);
        assertEachFramePlays(clip, input, "-map 0:v:0");
        assertEachFramePlays(clip, input, "-map 0:v:1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " -c:a aac" + MPEG_TS,
                " -c:a aac" + FRAGMENTED_MP4 + " -frag_duration 2000000",
                " -c:a flac" + MATROSKA
            })
    void splitsAudioWithoutVideo(String options) throws Exception {
        byte[] clip = Clips.encodeClip(options.contains(MPEG_TS) ? 3 : 12, " -vn" + options);
        List<byte[]> files = scanIntactClip(clip).splitAtEntryPoints();

        assertThat(files).hasSizeGreaterThan(2);
        assertThat(players.decodeAllStrictly(files)).hasSameSizeAs(players.decodeStrictly(clip));
    }

    @Test
    void endsNoFileBeforeFirstVideoFragment() throws Exception {
        byte[] clip = Clips.encodeClip(
                3, " -map 0:a -map 0:v" + H264_AND_AAC + " -f mp4 -movflags frag_keyframe+delay_moov+separate_moof");
        ScannedInput input = scanIntactClip(clip);

        assertThat(input.spans.stream().filter(span -> span.kind() == Kind.UNIT).map(Span::endOffset))
                .startsWith((long) Clips.findFragment(clip, 2), (long) Clips.findFragment(clip, 3));
        assertThat(input.splitAtEntryPoints()).hasSize(3);
        assertEachFramePlays(clip, input, "-map 0:v");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " -pes_payload_size 0" + MPEG_TS,
                " -f mp4 -movflags empty_moov+default_base_moof -frag_duration 200000",
                MATROSKA + " -cluster_time_limit 200"
            })
    void recordsAudioWhileListedVideoIsSilent(String format) throws Exception {
        ScannedInput input = scanIntactClip(
                Clips.encodeClip(7, " -vf select=gte(t\\,5) -vsync passthrough" + H264_AND_AAC + format));

        assertThat(input.entryPoints.getFirst().lacksVideo()).isTrue();
        assertThat(input.entryPoints.subList(1, input.entryPoints.size()))
                .isNotEmpty()
                .noneMatch(EntryPoint::lacksVideo);
    }

    @Test
    void splitsSlowVideoBesideManyAudioPackets() throws Exception {
        byte[] clip = Clips.encodeClip(
                24,
                " -r 1/6 -c:v libx264 -tune zerolatency -g 1 -c:a aac -pes_payload_size 0 -max_interleave_delta 0"
                        + MPEG_TS);

        assertThat(scanIntactClip(clip).entryPoints).hasSizeGreaterThanOrEqualTo(4);
    }

    private void assertEachFramePlays(byte[] clip, ScannedInput input, String streamOptions) throws Exception {
        List<String> expectedFrames = players.decodeWithFfmpeg(clip, streamOptions);
        assertThat(expectedFrames).isNotEmpty();
        assertThat(decodeWithFfmpeg(input.splitAtEntryPoints(), streamOptions)).containsAll(expectedFrames);
    }

    private List<String> decodeWithFfmpeg(List<byte[]> files, String streamOptions) throws Exception {
        var frames = new ArrayList<String>();
        for (byte[] file : files) {
            frames.addAll(players.decodeWithFfmpeg(file, streamOptions));
        }
        return frames;
    }

    /** Also asserts that the sizes of reads do not matter, and that a scan which resumes at an entry point finds the later ones. */
    private static ScannedInput scanIntactClip(byte[] clip) {
        ScannedInput input = ScannedInput.scanAll(clip);
        assertThat(input.problems).isEmpty();
        assertThat(input.getRunKinds()).containsExactly(Kind.HEADER, Kind.UNIT);
        assertThat(input.getRequiredOffsets()).containsExactly(0L);
        new ScannedInput().scanInPieces(clip, 11).endInput().assertSameEvents(input);
        for (int index = 1; index < input.entryPoints.size(); index++) {
            EntryPoint start = input.entryPoints.get(index);
            ScannedInput resumedInput = new ScannedInput(InputFormat.AUTO, start.position())
                    .scanBytes(Arrays.copyOfRange(clip, (int) start.offset(), clip.length))
                    .endInput();
            assertThat(resumedInput.getRunKinds()).containsExactly(Kind.UNIT);
            assertThat(resumedInput.entryPoints)
                    .isEqualTo(input.entryPoints.subList(index + 1, input.entryPoints.size()));
        }
        return input;
    }
}
