package io.leasefs.media;

import static io.leasefs.media.SyntheticContainers.PACKET_BYTES;
import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts the output of ffmpeg's encoders and muxers at the boundaries of a {@link BoundaryScanner}, and decodes the results. */
class CutClipTest {
    /** Per clip. -Dcuts=1000 decodes the clips at every boundary. */
    private static final int CUT_COUNT = Integer.getInteger("cuts", 3);

    private final BoundaryRecorder stream = new BoundaryRecorder();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @FieldSource("io.leasefs.media.EntryPointTest#CLOSED_STREAMS")
    void decodesWhenCutAtBoundary(String options) throws Exception {
        byte[] clip = Clips.encodeClip(3, options);
        stream.scanInPieces(clip, 11);

        assertThat(stream.boundaries).hasSizeGreaterThanOrEqualTo(options.contains(MPEG_TS) ? 70 : 3);
        assertThat(stream.scanner.isTruncated()).isFalse();
        assertCutsDecode(new ClipPlayers(directory).decodeStrictly(clip), clip);
    }

    @Test
    void endsNoFileBeforeFirstVideoFragment() throws Exception {
        byte[] clip = Clips.encodeClip(
                3, " -map 0:a -map 0:v" + H264_AND_AAC + " -f mp4 -movflags frag_keyframe+delay_moov+separate_moof");
        stream.scanInPieces(clip, 11);

        assertThat(stream.boundaries)
                .startsWith((long) Clips.findFragment(clip, 2), (long) Clips.findFragment(clip, 3));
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
        assertCutsAndSplitsDecode(new ClipPlayers(directory).decodeStrictly(plainClip), clip.toByteArray());
    }

    /** Browsers and GStreamer write clusters whose size is unknown, and that may span several key frames. */
    @Test
    void findsBlocksInClustersOfUnknownSize() throws Exception {
        byte[] clip = Clips.encodeClip(
                3, " -c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 25 -c:a libopus -f webm -live 1");
        List<String> allFrames = new ClipPlayers(directory).decodeStrictly(clip);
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
    @ValueSource(strings = {FRAGMENTED_MP4, MATROSKA})
    void findsSameUnitsAfterTextAndAfterRestart(String format) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + format);
        var separateStream = new BoundaryRecorder();
        separateStream.scanInPieces(clip, 11);
        stream.scanBytes("Setting pipeline to PLAYING ...\n".getBytes(UTF_8));

        for (int round = 0; round < 2; round++) {
            long startOffset = stream.getOffset();
            stream.scanBytes(Arrays.copyOf(clip, 110));
            assertThat(stream.getBoundary()).isEqualTo(startOffset);
            stream.boundaries.clear();
            stream.scanInPieces(Arrays.copyOfRange(clip, 110, clip.length), 11);

            assertThat(stream.boundaries.stream().map(boundary -> boundary - startOffset))
                    .containsExactlyElementsOf(separateStream.boundaries);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ok\n", "\nRedistribute latency...\n"})
    void flushesFragmentsAfterTextInHeader(String text) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
        int fileTypeBytes = ByteBuffer.wrap(clip).getInt();
        int fragmentOffset = Clips.findFragment(clip, 2);

        stream.scanInPieces(
                Bytes.concat(
                        Arrays.copyOf(clip, fileTypeBytes),
                        text.getBytes(UTF_8),
                        Arrays.copyOfRange(clip, fileTypeBytes, fragmentOffset + 1000)),
                11);

        assertThat(stream.getBoundary()).isEqualTo(text.length() + fragmentOffset);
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
        assertCutsDecode(allFrames, clip);
        List<byte[]> files = ScannedInput.scanAll(clip).splitAtEntryPoints();
        assertThat(files).hasSize(3);
        assertThat(new ClipPlayers(directory).decodeAllStrictly(files)).isEqualTo(allFrames);
    }

    private void assertCutsDecode(List<String> allFrames, byte[] clip) throws Exception {
        for (int index = 0;
                index < stream.boundaries.size();
                index += Math.ceilDiv(stream.boundaries.size(), CUT_COUNT)) {
            List<String> frames = new ClipPlayers(directory)
                    .decodeStrictly(
                            Arrays.copyOf(clip, stream.boundaries.get(index).intValue()));
            assertThat(frames).isSubsetOf(allFrames);
            assertThat(frames.isEmpty() && index > 2).isFalse();
        }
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
}
