package io.leasefs.media;

import static io.leasefs.media.SyntheticContainers.PACKET_BYTES;
import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.scan.Span;
import io.leasefs.media.scan.Span.Kind;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real streams that are cut, restarted, or mixed with foreign bytes. */
class DamagedInputTest {
    private static final String ABSOLUTE_MP4 = " -f mp4 -movflags frag_keyframe+empty_moov";
    private static final byte[] STATUS_LINE = "Redistribute latency...\n".getBytes(ISO_8859_1);

    static final List<String> FORMATS = List.of(MPEG_TS, ABSOLUTE_MP4, MATROSKA);

    private ClipPlayers players;

    @BeforeEach
    void createPlayers(@TempDir Path directory) {
        players = new ClipPlayers(directory);
    }

    @ParameterizedTest
    @FieldSource("FORMATS")
    void findsContainerAfterForeignBytesOfAnyKind(String format) throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + format);
        List<byte[]> expectedFiles = ScannedInput.scanAll(clip).splitAtEntryPoints();
        byte[] flashVideo = Clips.encodeClip(1, H264_AND_AAC + " -f flv");
        for (byte[] prefix : List.of(
                STATUS_LINE,
                "G".getBytes(ISO_8859_1),
                new byte[1],
                new byte[3],
                new byte[512],
                flashVideo,
                generateGarbage(1, 1),
                generateGarbage(187, 2),
                generateGarbage(3_000_001, 3))) {
            ScannedInput input = new ScannedInput()
                    .scanInPieces(Bytes.concat(prefix, clip), 1000)
                    .endInput();

            assertThat(input.getRequiredOffsets()).containsExactly((long) prefix.length);
            assertThat(input.splitAtEntryPoints()).containsExactlyElementsOf(expectedFiles);
            assertThat(input.problems).hasSize(1);
        }
    }

    @ParameterizedTest
    @FieldSource("FORMATS")
    void recordsEncoderThatRestartsAtAnyOffset(String firstFormat) throws Exception {
        byte[] firstClip = Clips.encodeClip(3, H264_AND_AAC + firstFormat);
        List<String> firstFrames = players.decodeStrictly(firstClip);
        List<EntryPoint> entryPoints = ScannedInput.scanAll(firstClip).entryPoints;
        int offset = (int) entryPoints.get(1).offset();
        int nextOffset = (int) entryPoints.get(2).offset();
        for (String secondFormat : FORMATS) {
            byte[] secondClip = Clips.encodeClip(1, H264_AND_AAC + " -s 160x120" + secondFormat);
            List<String> secondFrames = players.decodeStrictly(secondClip);
            for (int length : List.of(offset + 3, offset + 2 * PACKET_BYTES, offset + 9000, nextOffset - 1)) {
                ScannedInput input = ScannedInput.scanAll(Arrays.copyOf(firstClip, length), secondClip);

                List<String> frames = players.decodeAllStrictly(input.splitInput(_ -> false));
                assertThat(input.getRunKinds()).contains(Kind.PARTIAL);
                assertThat(frames).hasSizeGreaterThanOrEqualTo(50).endsWith(secondFrames.toArray(String[]::new));
                assertThat(frames.subList(0, frames.size() - 25)).isSubsetOf(firstFrames);
            }
        }
    }

    @ParameterizedTest
    @FieldSource("FORMATS")
    void resumesAtNextKeyFrameAfterForeignBytes(String format) throws Exception {
        byte[] clip = Clips.encodeClip(
                3,
                H264_AND_AAC
                        + format
                        + (format.equals(MPEG_TS) ? "" : " -frag_duration 200000 -cluster_time_limit 200"));
        List<String> allFrames = players.decodeStrictly(clip);
        ScannedInput intactInput = ScannedInput.scanAll(clip);
        int offset = (int) intactInput.spans.get(intactInput.spans.size() / 2).endOffset();
        for (byte[] foreignBytes :
                List.of(STATUS_LINE, "ok\n".getBytes(ISO_8859_1), new byte[1], generateGarbage(100_000, 1))) {
            ScannedInput input = ScannedInput.scanAll(insertBytes(clip, offset, foreignBytes));

            assertThat(input.getRunKinds())
                    .containsExactly(Kind.HEADER, Kind.UNIT, Kind.FOREIGN, Kind.UNDECODABLE, Kind.UNIT);
            assertThat(input.getRuns()).contains(new Span(Kind.FOREIGN, offset, offset + foreignBytes.length));
            assertThat(input.problems).extracting(Problem::kind).containsExactly(Problem.Kind.FOREIGN_BYTES);
            List<byte[]> files = input.splitInput(_ -> false);
            assertThat(players.decodeStrictly(files.getFirst()))
                    .hasSizeGreaterThan(25)
                    .isSubsetOf(allFrames);
            assertThat(players.decodeStrictly(files.getLast())).isEqualTo(allFrames.subList(50, 75));
        }
    }

    @ParameterizedTest
    @FieldSource("FORMATS")
    void resumesAtNextKeyFrameAfterGap(String format) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + format);
        int gapOffset = clip.length * 2 / 5;
        ScanPosition position =
                ScannedInput.scanAll(Arrays.copyOf(clip, gapOffset)).scanner.getPosition();

        ScannedInput input = new ScannedInput(InputFormat.AUTO, position.skipTo(gapOffset))
                .scanBytes(Arrays.copyOfRange(clip, gapOffset + 1001, clip.length))
                .endInput();

        assertThat(players.decodeAllStrictly(input.splitAtEntryPoints()))
                .isEqualTo(players.decodeStrictly(clip).subList(50, 75));
    }

    @ParameterizedTest
    @FieldSource("FORMATS")
    void resumesAtEachBoundary(String format) throws Exception {
        byte[] clip = Clips.encodeClip(
                3,
                H264_AND_AAC
                        + format
                        + (format.equals(MPEG_TS) ? "" : " -frag_duration 200000 -cluster_time_limit 200"));
        List<EntryPoint> entryPoints = ScannedInput.scanAll(clip).entryPoints;
        var input = new ScannedInput();
        for (int index = 0; index + 3000 < clip.length; index += 3000) {
            ScanPosition position = input.scanBytes(Arrays.copyOfRange(clip, index, index + 3000))
                    .scanner
                    .getPosition();

            ScannedInput resumedInput = new ScannedInput(InputFormat.AUTO, position)
                    .scanBytes(Arrays.copyOfRange(clip, (int) position.offset(), clip.length))
                    .endInput();
            assertThat(resumedInput.getRunKinds()).isSubsetOf(Kind.HEADER, Kind.UNIT);
            assertThat(resumedInput.entryPoints)
                    .isEqualTo(entryPoints.stream()
                            .filter(entryPoint -> position.offset() == 0 || entryPoint.offset() > position.offset())
                            .toList());
        }
    }

    /** An encoder prints its status before the box or element with this type or id. */
    @ParameterizedTest
    @ValueSource(strings = {"moov", "moof", "18538067", "1549a966", "1654ae6b", "1f43b675"})
    void assemblesHeaderAroundForeignBytes(String element) throws Exception {
        boolean isMp4 = element.length() == 4;
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + (isMp4 ? ABSOLUTE_MP4 : MATROSKA + " -live 1"));
        String content = new String(clip, ISO_8859_1);
        String id = isMp4 ? element : new String(HexFormat.of().parseHex(element), ISO_8859_1);
        // The seek head has the ids too.
        int offset = isMp4
                ? content.indexOf(id) - Integer.BYTES
                : Math.max(content.indexOf(id), content.lastIndexOf(id, content.indexOf("V_MPEG4")));
        for (byte[] text : List.of(
                STATUS_LINE, "\n".getBytes(ISO_8859_1), "ok\n".repeat(1000).getBytes(ISO_8859_1))) {
            ScannedInput input = ScannedInput.scanAll(STATUS_LINE, insertBytes(clip, offset, text));

            assertThat(players.decodeAllStrictly(input.splitAtEntryPoints())).isEqualTo(players.decodeStrictly(clip));
            assertThat(input.problems)
                    .isNotEmpty()
                    .allMatch(problem -> problem.message().contains("gst-launch-1.0 needs -q"));
        }
    }

    @Test
    void findsMovieWithoutFileType() throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + ABSOLUTE_MP4);

        ScannedInput input = ScannedInput.scanAll(STATUS_LINE, Arrays.copyOfRange(clip, 20, clip.length));

        assertThat(players.decodeAllStrictly(input.splitAtEntryPoints())).isEqualTo(players.decodeStrictly(clip));
    }

    /** The last status line of GStreamer starts with the sync byte. */
    @Test
    void takesNoStatusLineForTransportPacket() throws Exception {
        byte[] clip = Clips.encodeClip(1, H264_AND_AAC + MPEG_TS);

        ScannedInput input =
                ScannedInput.scanAll(clip, "Got EOS from element\n".repeat(10).getBytes(ISO_8859_1));

        assertThat(input.getRuns().getLast()).isEqualTo(new Span(Kind.FOREIGN, clip.length, clip.length + 210));
    }

    @Test
    void frameWithoutSignOfItsEndIsPartial() throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + MPEG_TS);
        int frameOffset = Clips.findVideoFrames(clip).get(25);
        byte[] cutClip = Arrays.copyOf(clip, frameOffset + 2 * PACKET_BYTES);

        ScannedInput input = ScannedInput.scanAll(cutClip);
        var completeInput = new ScannedInput().scanBytes(cutClip);
        completeInput.scanner.endInput(true);

        assertThat(input.spans.getLast()).isEqualTo(new Span(Kind.PARTIAL, frameOffset, cutClip.length));
        assertThat(players.decodeAllStrictly(input.splitAtEntryPoints())).hasSize(25);
        assertThat(completeInput.getRunKinds()).containsExactly(Kind.HEADER, Kind.UNIT);
    }

    @Test
    void joinedTransportStreamStartsAtKeyFrame() throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + MPEG_TS);

        ScannedInput input = ScannedInput.scanAll(
                Arrays.copyOfRange(clip, Clips.findVideoFrames(clip).get(10), clip.length));

        assertThat(input.getRunKinds()).containsExactly(Kind.UNDECODABLE, Kind.UNIT);
        assertThat(players.decodeAllStrictly(input.splitAtEntryPoints()))
                .isEqualTo(players.decodeStrictly(clip).subList(25, 75));
    }

    @ParameterizedTest
    @ValueSource(strings = {FRAGMENTED_MP4, MATROSKA})
    void unitsWithoutHeaderAreUndecodable(String format) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + format);
        int offset = (int) ScannedInput.scanAll(clip).entryPoints.get(1).offset();

        ScannedInput input = ScannedInput.scanAll(Arrays.copyOfRange(clip, offset, clip.length));

        assertThat(input.getRunKinds()).containsExactly(Kind.UNDECODABLE);
        assertThat(input.problems).extracting(Problem::kind).containsExactly(Problem.Kind.MISSING_HEADER);
    }

    @ParameterizedTest
    @FieldSource("FORMATS")
    void headerWithoutFrameIsPartial(String format) throws Exception {
        byte[] clip = Clips.encodeClip(1, H264_AND_AAC + format);
        int headerBytes = (int) ScannedInput.scanAll(clip).spans.getFirst().endOffset();

        ScannedInput input = ScannedInput.scanAll(Arrays.copyOf(clip, headerBytes));

        assertThat(input.getRunKinds()).containsExactly(Kind.PARTIAL);
        assertThat(input.entryPoints).isEmpty();
    }

    @Test
    void takesNoImageOrAttachmentForNewStream(@TempDir Path directory) throws Exception {
        Path attachment = Files.write(directory.resolve("attachment"), Clips.encodeClip(1, " -vn" + FRAGMENTED_MP4));

        ScannedInput input = ScannedInput.scanAll(Clips.encodeClip(
                1, " -s 32x32 -c:v jpeg2000 -attach " + attachment + " -metadata:s:t mimetype=a/b" + MATROSKA));

        assertThat(input.getRunKinds()).containsExactly(Kind.HEADER, Kind.UNIT);
    }

    @Test
    void takesNoPayloadOfTransportPacketForNewStream() throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + MPEG_TS);
        ByteBuffer.wrap(clip)
                .put(
                        Clips.findVideoFrames(clip).get(25) + 2 * PACKET_BYTES + 10,
                        Clips.encodeClip(1, FRAGMENTED_MP4),
                        0,
                        100);

        assertThat(ScannedInput.scanAll(clip).getRunKinds()).containsExactly(Kind.HEADER, Kind.UNIT);
    }

    @ParameterizedTest
    @FieldSource("FORMATS")
    void flushesBetweenAllBytesLoseNoFrame(String format) throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + " -s 32x32" + format);
        var input = new ScannedInput();
        for (byte value : Bytes.concat(STATUS_LINE, clip, clip)) {
            input.scanBytes(new byte[] {value}).scanner.flushPendingBytes();
        }

        assertThat(players.decodeAllStrictly(input.endInput().splitAtEntryPoints()))
                .hasSize(100);
    }

    /** -Dmutations=100000 runs more seeds. */
    @Test
    void classifiesEachByteOnceForAnySizeOfReads() throws Exception {
        var clips = new ArrayList<byte[]>();
        for (String format : List.of(
                MPEG_TS,
                MPEG_TS + " -mpegts_start_pid 300 -map 0:v -map 0:v -map 0:a",
                MPEG_TS + " -mpegts_m2ts_mode 1",
                " -f mp4 -movflags frag_keyframe",
                " -f mp4 -movflags empty_moov -frag_duration 300000",
                MATROSKA,
                " -x264-params intra-refresh=1" + MATROSKA + " -cluster_time_limit 100")) {
            clips.add(Clips.encodeClip(2, H264_AND_AAC + " -s 32x32 -b:a 8k -g 5" + format));
        }
        for (int seed = 0; seed < Integer.getInteger("mutations", 1500); seed++) {
            var random = new Random(seed);
            byte[] bytes = createDamagedInput(clips, random);
            try {
                new ScannedInput()
                        .scanInPieces(bytes, 1 + random.nextInt(1 << random.nextInt(12)))
                        .endInput()
                        .assertSameEvents(ScannedInput.scanAll(bytes));
            } catch (AssertionError | RuntimeException error) {
                throw new AssertionError("seed " + seed, error);
            }
        }
    }

    private static byte[] createDamagedInput(List<byte[]> clips, Random random) {
        var parts = new ArrayList<byte[]>();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            byte[] clip = clips.get(random.nextInt(clips.size()));
            int endIndex = random.nextBoolean() ? clip.length : 1 + random.nextInt(clip.length);
            byte[] part = Arrays.copyOfRange(clip, random.nextInt(4) == 0 ? random.nextInt(endIndex) : 0, endIndex);
            for (int mutationCount = random.nextInt(2) * random.nextInt(30); mutationCount > 0; mutationCount--) {
                part[random.nextInt(1 + random.nextInt(part.length))] =
                        (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
            }
            byte[] foreignBytes =
                    random.nextBoolean() ? STATUS_LINE : generateGarbage(random.nextInt(500), random.nextLong());
            parts.add(
                    random.nextBoolean()
                            ? part
                            : insertBytes(part, random.nextInt(2) * random.nextInt(part.length), foreignBytes));
        }
        return Bytes.concat(parts.toArray(byte[][]::new));
    }

    private static byte[] insertBytes(byte[] clip, int offset, byte[] bytes) {
        return Bytes.concat(Arrays.copyOf(clip, offset), bytes, Arrays.copyOfRange(clip, offset, clip.length));
    }

    private static byte[] generateGarbage(int byteCount, long seed) {
        byte[] garbage = new byte[byteCount];
        new Random(seed).nextBytes(garbage);
        return garbage;
    }
}
