package io.leasefs.media;

import static io.leasefs.media.SyntheticContainers.PACKET_BYTES;
import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts and splits the output of ffmpeg's encoders and muxers, and decodes the results. */
class EncodedClipTest {
    /** Per clip. -Dcuts=1000 decodes the clips at every boundary. */
    private static final int CUT_COUNT = Integer.getInteger("cuts", 3);

    private static final String HEVC =
            " -c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=25:open-gop=0:pools=none";
    private static final String VP9_AND_OPUS = " -c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 25 -c:a libopus";

    private final ScannedStream stream = new ScannedStream();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                H264_AND_AAC + MPEG_TS,
                H264_AND_AAC + MPEG_TS + " -muxrate 2M",
                H264_AND_AAC + MPEG_TS + " -omit_video_pes_length 0",
                H264_AND_AAC + MPEG_TS + " -map 0:v -map 0:v -map 0:a -map 0:a",
                H264_AND_AAC + MPEG_TS + " -mpegts_flags latm+system_b+nit -pes_payload_size 0",
                H264_AND_AAC + " -c:a pcm_bluray" + MPEG_TS + " -mpegts_m2ts_mode 1",
                " -c:v mpeg2video -bf 2 -g 25 -flags +cgop -sc_threshold 1000000000 -c:a mp2" + MPEG_TS,
                " -c:v mpeg4 -g 25 -c:a libopus" + MPEG_TS,
                HEVC + " -c:a ac3" + MPEG_TS,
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
                HEVC + " -an" + FRAGMENTED_MP4,
                H264_AND_AAC + MATROSKA,
                H264_AND_AAC + " -c:a pcm_mulaw" + MATROSKA + " -cluster_time_limit 200 -live 1",
                VP9_AND_OPUS + " -f webm",
            })
    void decodesWhenCutAtBoundaryAndWhenSplitAtEntryPoints(String outputOptions) throws Exception {
        byte[] clip = Clips.encodeClip(3, outputOptions);
        stream.scanInPieces(clip, 11);

        assertThat(stream.boundaries).hasSizeGreaterThanOrEqualTo(outputOptions.contains(MPEG_TS) ? 70 : 3);
        assertThat(stream.scanner.isTruncated()).isFalse();
        assertCutsAndSplitsDecode(decodeFrames(clip), clip);
    }

    @ParameterizedTest
    @ValueSource(strings = {" -c:a aac" + MPEG_TS, " -c:a aac" + FRAGMENTED_MP4 + " -frag_duration 500000", MATROSKA})
    void splitsAudioWithoutVideo(String outputOptions) throws Exception {
        stream.scanInPieces(Clips.encodeClip(12, " -vn" + outputOptions), 4096);

        List<byte[]> files = stream.splitAtEntryPoints();
        assertThat(files).hasSizeGreaterThan(2);
        assertThat(decodeFrames(files.get(1))).isNotEmpty();
    }

    @Test
    void endsNoFileBeforeFirstVideoFragment() throws Exception {
        byte[] clip = Clips.encodeClip(
                3, " -map 0:a -map 0:v" + H264_AND_AAC + " -f mp4 -movflags frag_keyframe+delay_moov+separate_moof");
        stream.scanInPieces(clip, 11);

        assertThat(stream.boundaries).contains((long) Clips.findFragment(clip, 2), (long) Clips.findFragment(clip, 3));
        assertThat(stream.boundaries).doesNotContain((long) Clips.findFragment(clip, 1));
        assertThat(stream.splitAtEntryPoints()).hasSize(3);
        for (byte[] file : stream.splitAtEntryPoints()) {
            assertThat(decodeFrames(file)).isNotEmpty();
        }
    }

    @Test
    void findsFramesInPacketsWithParity() throws Exception {
        byte[] plainClip = Clips.encodeClip(3, H264_AND_AAC + MPEG_TS);
        var clip = new ByteArrayOutputStream();
        for (int index = 0; index < plainClip.length; index += PACKET_BYTES) {
            clip.write(plainClip, index, PACKET_BYTES);
            clip.writeBytes(generateGarbage(16, index));
        }
        stream.scanInPieces(clip.toByteArray(), 100);

        assertThat(stream.boundaries).hasSizeGreaterThan(70).allMatch(boundary -> boundary % 204 == 0);
        assertCutsAndSplitsDecode(decodeFrames(plainClip), clip.toByteArray());
    }

    /** Browsers and GStreamer write clusters whose size is unknown, and that may span several key frames. */
    @Test
    void findsBlocksInClustersOfUnknownSize() throws Exception {
        byte[] clip = Clips.encodeClip(3, VP9_AND_OPUS + " -f webm -live 1");
        List<String> allFrames = decodeFrames(clip);
        byte[] clusterId = ByteString.fromHex("1f43b675").toByteArray();
        for (int index = 0; index + 12 < clip.length; index++) {
            if (Arrays.equals(clip, index, index + 4, clusterId, 0, 4)) {
                int sizeBytes = Integer.numberOfLeadingZeros(Byte.toUnsignedInt(clip[index + 4])) - 23;
                Arrays.fill(clip, index + 4, index + 4 + sizeBytes, (byte) 0xFF);
                clip[index + 4] = (byte) (0xFF >> (sizeBytes - 1));
            }
        }
        stream.scanInPieces(clip, 11);

        assertThat(stream.boundaries).hasSizeGreaterThan(200);
        assertCutsAndSplitsDecode(allFrames, clip);
        assertContinuationsHaveSameBoundaries(clip);
    }

    @Test
    void splitsMatroskaAtKeyFramesInsideClusters() throws Exception {
        // ffmpeg starts no cluster at a key frame while the current one is small.
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + " -s 32x32 -g 5 -an" + MATROSKA);
        stream.scanInPieces(clip, 11);

        var frames = new ArrayList<String>();
        for (byte[] file : stream.splitAtEntryPoints()) {
            frames.addAll(decodeFrames(file));
        }
        assertThat(stream.entryPoints).hasSize(14);
        assertThat(frames).isEqualTo(decodeFrames(clip));
    }

    @Test
    void repeatsParameterSetsThatOnlyFirstKeyFrameHas() throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + MPEG_TS);
        List<String> allFrames = decodeFrames(clip);
        for (int index = 20 * PACKET_BYTES; index + 5 < clip.length; index++) {
            int code = clip[index + 4] & 0x9F;
            if (ByteBuffer.wrap(clip).getInt(index) == 1 && (code == 7 || code == 8)) {
                // An unspecified NAL unit type, which decoders ignore.
                clip[index + 4] = 30;
            }
        }
        stream.scanInPieces(clip, 1000);

        assertCutsAndSplitsDecode(allFrames, clip);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 187, 5000, 100_000, 3_000_001})
    void findsSameFramesAfterGarbage(int garbageBytes) throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + MPEG_TS);
        Set<Long> frameEnds = findOffsetsBetweenPesPackets(clip);
        for (int round = 0; round < 3; round++) {
            stream.scanInPieces(generateGarbage(garbageBytes, round), 4000);
            long startOffset = stream.getOffset();
            stream.scanBytes(Arrays.copyOf(clip, 6 * PACKET_BYTES));
            stream.boundaries.clear();
            stream.scanInPieces(Arrays.copyOfRange(clip, 6 * PACKET_BYTES, clip.length), 100);

            assertThat(stream.boundaries)
                    .hasSizeGreaterThan(45)
                    .allMatch(boundary -> frameEnds.contains(boundary - startOffset));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {FRAGMENTED_MP4, " -f mp4 -movflags frag_keyframe+empty_moov", MATROSKA})
    void splitsAtRestartOfEncoderAndResynchronizesAfterGarbage(String format) throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + format);
        stream.scanInPieces(Bytes.concat(clip, clip, new byte[100_000], clip), 1000);

        assertThat(stream.entryPoints.stream().filter(EntryPoint::isStreamStart).map(EntryPoint::offset))
                .containsExactly((long) clip.length, 2L * clip.length + 100_000);
        List<byte[]> files = stream.splitAtEntryPoints();
        assertThat(files).hasSize(6);
        assertThat(decodeFrames(files.getLast())).isEqualTo(decodeFrames(files.get(1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {" -f mp4 -movflags frag_keyframe+empty_moov", MATROSKA})
    void splitsAtEncoderThatRestartsAnywhereInsideElement(String format) throws Exception {
        byte[] firstClip = Clips.encodeClip(3, H264_AND_AAC + format);
        byte[] secondClip = Clips.encodeClip(2, H264_AND_AAC + " -s 160x120" + format);
        stream.scanInPieces(firstClip, 11);
        long boundary = stream.entryPoints.getFirst().offset();
        long nextBoundary = stream.entryPoints.get(1).offset();
        for (long length : List.of(boundary + 3, boundary + 100, boundary + 9000, nextBoundary - 5)) {
            var restartedStream = new ScannedStream();
            restartedStream.scanBytes(Arrays.copyOf(firstClip, (int) length), secondClip);

            var frames = new ArrayList<String>();
            for (byte[] file : restartedStream.splitAtEntryPoints()) {
                if (file.length > 2000) {
                    frames.addAll(decodeFrames(file));
                }
            }
            assertThat(frames)
                    .hasSizeGreaterThanOrEqualTo(75)
                    .endsWith(decodeFrames(secondClip).toArray(String[]::new));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {" -f mp4 -movflags frag_keyframe+empty_moov", MATROSKA})
    void findsStreamAfterText(String format) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + format);
        byte[] text = "Setting pipeline to PLAYING ...\n".getBytes(UTF_8);
        stream.scanInPieces(Bytes.concat(text, clip), 11);
        var scanner = new BoundaryScanner();
        scanner.scanBytes(ByteBuffer.wrap(Bytes.concat(text, clip), 0, clip.length / 2));

        List<byte[]> files = stream.splitAtEntryPoints();
        assertThat(files).hasSize(4).startsWith(text);
        for (byte[] file : files.subList(1, 4)) {
            assertThat(decodeFrames(file)).hasSize(25);
        }
        assertThat(scanner.getBoundary()).isEqualTo(stream.entryPoints.get(1).offset());
    }

    @Test
    void findsStreamWithTextBeforeAndAfterItsFileType() throws Exception {
        for (byte[] file : splitClipWithTextInItsHeader().subList(3, 5)) {
            assertThat(decodeFrames(file)).hasSize(25);
        }
    }

    @Test
    void decodesFileWithTextInItsHeader() throws Exception {
        byte[] file = splitClipWithTextInItsHeader().get(2);

        assertThatCode(() -> assertThat(decodeFrames(file)).hasSize(25)).doesNotThrowAnyException();
    }

    @Test
    void flushesStreamWithAnEmptyLineInItsHeader() throws Exception {
        byte[] input = encodeClipWithTextInItsHeader("\nRedistribute latency...\n");

        stream.scanInPieces(input, 11);

        assertThat(stream.scanner.getBoundary()).isGreaterThan(input.length / 2);
    }

    @Test
    void findsStreamWithShortTextInItsHeader() throws Exception {
        stream.scanInPieces(encodeClipWithTextInItsHeader("ok\n"), 11);

        assertThat(stream.splitAtEntryPoints()).hasSize(5);
    }

    private static byte[] encodeClipWithTextInItsHeader(String text) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + " -f mp4 -movflags frag_keyframe+empty_moov");
        int fileTypeBytes = ByteBuffer.wrap(clip).getInt();
        return Bytes.concat(
                "Setting pipeline to PLAYING ...\n".getBytes(UTF_8),
                Arrays.copyOf(clip, fileTypeBytes),
                text.getBytes(UTF_8),
                Arrays.copyOfRange(clip, fileTypeBytes, clip.length));
    }

    private List<byte[]> splitClipWithTextInItsHeader() throws Exception {
        stream.scanInPieces(encodeClipWithTextInItsHeader("Redistribute latency...\nNew clock: GstSystemClock\n"), 11);

        List<byte[]> files = stream.splitAtEntryPoints();
        // The first status line, the header with its text, and three groups of pictures.
        assertThat(files).hasSize(5);
        assertThat(files.getFirst()).asString(UTF_8).isEqualTo("Setting pipeline to PLAYING ...\n");
        return files;
    }

    @Test
    void takesNoImageOrAttachmentForNewStream() throws Exception {
        Path attachment = Files.write(directory.resolve("attachment"), Clips.encodeClip(1, " -vn" + FRAGMENTED_MP4));
        stream.scanInPieces(
                Clips.encodeClip(
                        1, " -s 32x32 -c:v jpeg2000 -attach " + attachment + " -metadata:s:t mimetype=a/b" + MATROSKA),
                11);

        assertThat(stream.entryPoints).isNotEmpty().noneMatch(EntryPoint::isStreamStart);
    }

    @Test
    void splitsAtEachKeyFrameBesideSlowSecondVideoStream() throws Exception {
        byte[] clip = Clips.encodeClip(
                6,
                " -map 0:v -map 0:v -c:v libx264 -preset ultrafast -tune zerolatency -g:v:0 26 -g:v:1 1 -r:v:1 1"
                        + MPEG_TS);
        stream.scanInPieces(clip, 1000);

        assertThat(stream.entryPoints).hasSizeGreaterThanOrEqualTo(4);
        for (byte[] file : stream.splitAtEntryPoints().subList(0, 4)) {
            assertThat(decodeFrames(file)).hasSize(26);
        }
    }

    @Test
    void splitsSlowVideoBesideManyAudioPackets() throws Exception {
        byte[] clip = Clips.encodeClip(
                24,
                " -r 1/6 -c:v libx264 -tune zerolatency -g 1 -c:a aac -pes_payload_size 0 -max_interleave_delta 0"
                        + MPEG_TS);
        stream.scanInPieces(clip, 1000);

        assertThat(stream.entryPoints).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    @ExpectedFailure("video in MPEG-TS declares no length, so a stream that is cut between two packets looks complete")
    void detectsTransportStreamThatEndsInsideFrame() throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + MPEG_TS);
        stream.scanBytes(Arrays.copyOf(clip, Clips.findVideoFrames(clip).get(25) + 2 * PACKET_BYTES));

        assertThat(stream.scanner.isTruncated()).isTrue();
    }

    @Test
    void keepsFramesOfOpenGroupsOfPictures() throws Exception {
        byte[] clip = Clips.encodeClip(3, " -an -c:v mpeg2video -bf 2 -g 24" + MPEG_TS);
        stream.scanInPieces(clip, 1000);

        var frames = new ArrayList<String>();
        for (byte[] file : stream.splitAtEntryPoints()) {
            frames.addAll(decodeFrames(file));
        }
        // The leading frames refer to the next file's key frame, so the previous file has that too.
        assertThat(frames).hasSize(75 + stream.entryPoints.size());
        assertThat(frames.stream().distinct().toList()).isEqualTo(decodeFrames(clip));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " -c:v libx264 -g 24 -bf 3" + MPEG_TS,
                " -c:v libx264 -g 24 -bf 3" + MATROSKA,
                " -c:v libx264 -g 24 -bf 3" + FRAGMENTED_MP4,
                " -c:v libx265 -x265-params keyint=24:open-gop=0:radl=2:scenecut=0:log-level=none" + MPEG_TS
            })
    void closedGroupsOfPicturesDoNotOverlap(String options) throws Exception {
        stream.scanInPieces(Clips.encodeClip(3, " -an" + options), 1000);

        assertThat(stream.entryPoints).isNotEmpty().allMatch(entry -> entry.previousEndOffset() == entry.offset());
        assertThat(stream.warnings).isEmpty();
    }

    @Test
    void warnsAboutFirstIntraRefreshOfMp4() throws Exception {
        stream.scanInPieces(
                Clips.encodeClip(
                        3, " -an -c:v libx264 -x264-params keyint=25:intra-refresh=1:bframes=0" + FRAGMENTED_MP4),
                1000);

        assertThat(stream.warnings).containsExactly(SplitListener.Warning.DEPENDENT_KEY_FRAME);
    }

    @Test
    @ExpectedFailure("the first recovery point of MP4 becomes an entry point before its sample shows the intra refresh")
    void overlapsAtFirstIntraRefreshOfMp4() throws Exception {
        stream.scanInPieces(
                Clips.encodeClip(
                        3, " -an -c:v libx264 -x264-params keyint=25:intra-refresh=1:bframes=0" + FRAGMENTED_MP4),
                1000);

        assertThat(stream.entryPoints).allMatch(entry -> entry.previousEndOffset() > entry.offset());
    }

    @Test
    void warnsAboutStreamAfterBinaryData() throws Exception {
        stream.scanBytes(new byte[100], Clips.encodeClip(1, H264_AND_AAC + FRAGMENTED_MP4));

        assertThat(stream.warnings).containsExactly(SplitListener.Warning.EMBEDDED_STREAM);
    }

    @Test
    void suspectsTransportStreamThatEndsInsideFrame() throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + MPEG_TS);
        int cutOffset = Clips.findVideoFrames(clip).get(25) + 2 * PACKET_BYTES;
        stream.scanBytes(Arrays.copyOf(clip, cutOffset));
        assertThat(stream.scanner.mayEndInsideFrame()).isTrue();

        stream.scanBytes(Arrays.copyOfRange(clip, cutOffset, clip.length));
        assertThat(stream.scanner.mayEndInsideFrame()).isFalse();
    }

    @Test
    void tellsRestartedEncoderFromLostPacketsByTime() throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + " -an" + MPEG_TS);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        stream.scanBytes(Arrays.copyOf(clip, frameOffsets.get(30)));
        byte[] restartedClip = Arrays.copyOfRange(clip, frameOffsets.getFirst(), frameOffsets.get(1));
        // Gives the first packet the continuity counter that the scanner expects.
        restartedClip[3] = (byte) ((restartedClip[3] & 0xF0) | (clip[frameOffsets.get(30) + 3] & 0x0F));

        assertThat(stream.scanner.isContinuedBy(ByteBuffer.wrap(restartedClip))).isFalse();
        for (int frameIndex = 30; frameIndex < 35; frameIndex++) {
            assertThat(stream.scanner.isContinuedBy(ByteBuffer.wrap(clip).position(frameOffsets.get(frameIndex))))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                MPEG_TS,
                MPEG_TS + " -mpegts_m2ts_mode 1 -an",
                FRAGMENTED_MP4 + " -frag_duration 200000",
                " -f mp4 -movflags frag_keyframe+dash+separate_moof",
                " -f mp4 -movflags frag_keyframe+empty_moov",
                MATROSKA
            })
    void recognizesStreamFromEachOfItsBoundaries(String format) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + format);
        stream.scanInPieces(clip, 11);
        assertContinuationsHaveSameBoundaries(clip);
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, " -f mp4 -movflags frag_keyframe", MATROSKA})
    void scansDamagedClipsWithoutException(String format) throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + " -s 32x32 -b:a 8k -g 5" + format);
        var random = new Random(1);
        for (int round = 0; round < Integer.getInteger("mutations", 3000); round++) {
            byte[] damagedClip = clip.clone();
            for (int count = 1 + random.nextInt(30); count > 0; count--) {
                damagedClip[random.nextInt(1 + random.nextInt(clip.length))] =
                        (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
            }
            var damagedStream = new ScannedStream();
            damagedStream.scanInPieces(damagedClip, 1 + random.nextInt(2000));
            assertThat(damagedStream.boundaries).isSorted().allMatch(boundary -> boundary <= clip.length);
            assertThat(damagedStream.splitAtEntryPoints()).isNotEmpty();
        }
    }

    private void assertContinuationsHaveSameBoundaries(byte[] clip) {
        var expectedBoundaries = new HashSet<>(stream.boundaries);
        // The first bytes of a 192-byte packet have no signature.
        for (long start :
                stream.boundaries.stream().filter(offset -> offset > 11).toList()) {
            var scanner = BoundaryScanner.createForContinuation();
            for (int index = (int) start; index < Math.min(clip.length, start + 50_000); index += 11) {
                scanner.scanBytes(ByteBuffer.wrap(clip, index, Math.min(11, clip.length - index)));
                assertThat(expectedBoundaries.contains(start + scanner.getBoundary()))
                        .as("boundary %d after the start at %d", scanner.getBoundary(), start)
                        .isTrue();
            }
        }
    }

    private void assertCutsAndSplitsDecode(List<String> allFrames, byte[] clip) throws Exception {
        // A listener gets replacements that add boundaries, and these cuts are of the original bytes.
        var scanner = new BoundaryScanner();
        var boundarySet = new TreeSet<Long>();
        for (int index = 0; index < clip.length; index += 11) {
            scanner.scanBytes(ByteBuffer.wrap(clip, index, Math.min(11, clip.length - index)));
            boundarySet.add(scanner.getBoundary());
        }
        List<Long> boundaries = List.copyOf(boundarySet.tailSet(1L));
        for (int index = 0; index < boundaries.size(); index += Math.ceilDiv(boundaries.size(), CUT_COUNT)) {
            List<String> frames =
                    decodeFrames(Arrays.copyOf(clip, boundaries.get(index).intValue()));
            assertThat(frames).isSubsetOf(allFrames);
            assertThat(frames.isEmpty() && index > 2).isFalse();
        }
        var splitFrames = new ArrayList<String>();
        for (byte[] file : stream.splitAtEntryPoints()) {
            splitFrames.addAll(decodeFrames(file));
        }
        assertThat(stream.entryPoints).hasSizeGreaterThanOrEqualTo(2);
        assertThat(splitFrames).isEqualTo(allFrames);
    }

    /** Returns the offsets after which the next packet of every PID starts a unit. */
    private static Set<Long> findOffsetsBetweenPesPackets(byte[] clip) {
        var offsets = new HashSet<>(Set.of((long) clip.length));
        var continuedPids = new HashSet<Integer>();
        for (int index = clip.length - PACKET_BYTES; index >= 0; index -= PACKET_BYTES) {
            int flagsAndPid = ByteBuffer.wrap(clip).getShort(index + 1);
            if ((flagsAndPid & 0x4000) == 0) {
                continuedPids.add(flagsAndPid & 0x1FFF);
            } else {
                continuedPids.remove(flagsAndPid & 0x1FFF);
            }
            if (continuedPids.isEmpty()) {
                offsets.add((long) index);
            }
        }
        return offsets;
    }

    private static byte[] generateGarbage(int byteCount, long seed) {
        byte[] garbage = new byte[byteCount];
        new Random(seed).nextBytes(garbage);
        return garbage;
    }

    private List<String> decodeFrames(byte[] clip) throws Exception {
        return Clips.decodeFrames("-i " + Files.write(directory.resolve("clip"), clip));
    }
}
