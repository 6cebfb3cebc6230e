package io.leasefs.media;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.scan.Span;
import io.leasefs.media.scan.Span.Kind;
import io.leasefs.testkit.Clips;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text, other data, and media that cannot be cut or played. Each remedy that a message names is run with ffmpeg. */
class UnsupportedInputTest {
    private static final String H264 = " -an -c:v libx264 -preset veryfast -threads 1 -g 25";
    private static final String HEVC =
            " -an -c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none:keyint=25:open-gop=0";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            ignoreLeadingAndTrailingWhitespace = false,
            value = {
                "FLV|flv|" + H264_AND_AAC,
                "FLV|flv| -ar 44100 -g 25",
                "MPEG-PS|mpeg| -g 25 -flags +cgop -sc_threshold 1000000000",
                "MPEG-PS|vob|" + H264,
                "raw H.264|h264|" + H264,
                "raw H.265|hevc|" + HEVC,
                "raw MPEG video|mpeg2video| -an -g 25 -flags +cgop -sc_threshold 1000000000",
                "raw MJPEG|mjpeg| -an -r 2 -c:v mjpeg",
                "multipart MJPEG|mpjpeg| -an -r 2 -c:v mjpeg",
                "AVI|avi|" + H264,
                "Ogg|ogg| -g 25",
                "IVF|ivf| -an -c:v libvpx -deadline realtime -g 25",
                "NUT|nut|" + H264,
                "ASF|asf| -g 25",
                "MXF|mxf| -an -g 12 -flags +cgop -sc_threshold 1000000000",
                "Y4M|yuv4mpegpipe| -an -r 2 -g 2",
                "WAV|wav| -vn -c:a pcm_s16le",
                "raw MP3 or AAC|adts| -vn -c:a aac",
                "raw MP3 or AAC|mp3| -vn -c:a libmp3lame",
                "neither text nor|h263| -an -s 176x144 -c:v h263 -g 25"
            })
    void reportsMediaThatCannotBeCut(String name, String muxer, String codecOptions) throws Exception {
        byte[] clip = Clips.encodeClip(2, codecOptions + " -f " + muxer);
        var input = new ScannedInput().scanBytes(Arrays.copyOf(clip, 512));

        assertThat(input.problems).extracting(Problem::kind).containsExactly(Problem.Kind.UNSUPPORTED_FORMAT);
        assertThat(input.problems.getFirst().message()).contains(name);
        input.scanBytes(Arrays.copyOfRange(clip, 512, clip.length)).endInput();
        assertThat(input.getRuns()).containsExactly(new Span(Kind.FOREIGN, 0, clip.length));
        assertThat(input.problems).hasSize(1);
        assertRemedyWorks(input.problems.getFirst(), codecOptions);
    }

    @ParameterizedTest
    @ValueSource(strings = {" -f mp4", " -f mp4 -movflags faststart", " -f mov"})
    void reportsMp4WithoutFragments(String format) throws Exception {
        Path file = directory.resolve("whole");
        Clips.runFfmpeg(Clips.SOURCE + " -t 2" + H264_AND_AAC + format + " " + file);

        ScannedInput input = ScannedInput.scanAll(Files.readAllBytes(file));

        assertThat(input.spans).allMatch(span -> span.kind().isUnparsed());
        assertThat(input.problems).extracting(Problem::kind).containsExactly(Problem.Kind.UNSUPPORTED_FORMAT);
        assertRemedyWorks(input.problems.getFirst(), H264_AND_AAC);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " -r 2 -c:v mjpeg",
                " -c:v libvpx -deadline realtime -g 25",
                " -c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 25",
                " -c:v libaom-av1 -usage realtime -cpu-used 8 -g 25",
                " -c:v ffv1 -g 25"
            })
    void reportsVideoThatMpegTsCarriesAsPrivateData(String codecOptions) throws Exception {
        Path source = directory.resolve("source.mkv");
        Clips.runFfmpeg(Clips.SOURCE + " -t 2" + codecOptions + " -c:a aac " + source);
        String copyOptions = "-i " + source + " -c copy";
        byte[] clip = Clips.runFfmpeg(copyOptions + MPEG_TS + " -");

        var input = new ScannedInput()
                .scanBytes(Arrays.copyOf(clip, Clips.findVideoFrames(clip).get(1)));

        assertThat(input.problems).extracting(Problem::kind).containsExactly(Problem.Kind.UNPLAYABLE_VIDEO);
        assertFilesPlay(Clips.runFfmpeg(copyOptions + parseRemedy(input.problems.getFirst()) + " -"));
    }

    @Test
    void reportsAudioThatMpegTsCarriesAsPrivateData() throws Exception {
        ScannedInput input = ScannedInput.scanAll(Clips.encodeClip(2, H264_AND_AAC + " -c:a pcm_alaw" + MPEG_TS));

        assertThat(input.problems).extracting(Problem::kind).containsExactly(Problem.Kind.UNIDENTIFIED_STREAM);
        assertRemedyWorks(input.problems.getFirst(), H264_AND_AAC + " -c:a pcm_alaw" + MPEG_TS);
    }

    @ParameterizedTest
    @ValueSource(strings = {H264, HEVC})
    void reportsVideoWithoutParameterSets(String codecOptions) throws Exception {
        String options = codecOptions + MPEG_TS;
        String types = codecOptions.equals(H264) ? "7-8" : "32-34";

        ScannedInput input =
                ScannedInput.scanAll(Clips.encodeClip(2, options + " -bsf:v filter_units=remove_types=" + types));

        assertThat(input.getRunKinds()).containsExactly(Kind.UNDECODABLE);
        assertThat(input.problems).extracting(Problem::kind).containsExactly(Problem.Kind.UNPLAYABLE_VIDEO);
        assertRemedyWorks(input.problems.getFirst(), " -flags +global_header" + options);
    }

    @ParameterizedTest
    @CsvSource({"MPEGTS,0", "MP4,1", "MATROSKA,2"})
    void statedFormatMakesTextAndOtherContainersForeign(InputFormat format, int clipIndex) throws Exception {
        byte[][] clips = {
            Clips.encodeClip(2, H264 + MPEG_TS),
            Clips.encodeClip(2, H264 + FRAGMENTED_MP4),
            Clips.encodeClip(2, H264 + MATROSKA)
        };
        byte[] foreignBytes =
                Bytes.concat("starting\n".getBytes(UTF_8), clips[(clipIndex + 1) % 3], clips[(clipIndex + 2) % 3]);

        ScannedInput input = new ScannedInput(format, ScanPosition.createStart(0))
                .scanBytes(foreignBytes, clips[clipIndex])
                .endInput();

        assertThat(input.getRunKinds()).containsExactly(Kind.FOREIGN, Kind.HEADER, Kind.UNIT);
        assertThat(input.getRequiredOffsets()).containsExactly((long) foreignBytes.length);
        assertThat(input.problems).hasSize(1);
        assertRemedyWorks(input.problems.getFirst(), H264);
    }

    @Test
    void rawInputIsNeverParsed() throws Exception {
        byte[] clip = Clips.encodeClip(1, H264 + MPEG_TS);

        var input = new ScannedInput(InputFormat.RAW, ScanPosition.createStart(7)).scanBytes(new byte[1], clip);

        assertThat(input.getRuns()).containsExactly(new Span(Kind.RAW, 7, 8 + clip.length));
        assertThat(input.endInput().problems).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "x",
                "G",
                "G@",
                "GET /index.html\n",
                "FLV\n",
                "\033[1mbold\033[0m\r\n",
                "Größe\t日本\n",
                "RIFF and OggS\n"
            })
    void flushClassifiesAllText(String text) {
        var input = new ScannedInput();
        for (int index = 0; index < 5000; index++) {
            input.scanBytes(text.getBytes(UTF_8)).scanner.flushPendingBytes();
            assertThat(input.scanner.getClassifiedOffset()).isEqualTo(input.scanner.getOffset());
        }

        assertThat(input.endInput().getRunKinds()).containsExactly(Kind.RAW);
        assertThat(input.problems).isEmpty();
    }

    @Test
    void binaryDataAfterTextIsForeign() {
        byte[] garbage = new byte[1 << 20];
        new Random(1).nextBytes(garbage);

        ScannedInput input = ScannedInput.scanAll("line\nbinary \0".getBytes(UTF_8), garbage);

        assertThat(input.getRuns())
                .containsExactly(new Span(Kind.RAW, 0, 5), new Span(Kind.FOREIGN, 5, 13 + garbage.length));
        assertThat(input.problems)
                .singleElement()
                .matches(problem -> problem.message().contains("--format raw"));
    }

    /** Returns the first options that the message names. */
    private static String parseRemedy(Problem problem) {
        return problem.message().replaceFirst(".*? use ffmpeg's(( -\\S+ [^ ,;]+)+).*", "$1");
    }

    private void assertRemedyWorks(Problem problem, String otherOptions) throws Exception {
        String remedy = parseRemedy(problem);
        assertFilesPlay(Clips.encodeClip(
                otherOptions.contains("-vn") && remedy.equals(MATROSKA) ? 11 : 2, otherOptions + remedy));
    }

    private void assertFilesPlay(byte[] clip) throws Exception {
        ScannedInput input = ScannedInput.scanAll(clip);
        var players = new ClipPlayers(directory);

        assertThat(input.problems).isEmpty();
        List<byte[]> files = input.splitAtEntryPoints();
        assertThat(files).hasSizeGreaterThan(1);
        assertThat(players.decodeAllStrictly(files)).isNotEmpty().hasSameSizeAs(players.decodeStrictly(clip));
    }
}
