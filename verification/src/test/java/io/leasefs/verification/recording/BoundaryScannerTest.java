package io.leasefs.verification.recording;

import static io.leasefs.verification.recording.Ffmpeg.FRAGMENTED_MP4;
import static io.leasefs.verification.recording.Ffmpeg.H264_AND_AAC;
import static io.leasefs.verification.recording.Ffmpeg.MPEG_TS;
import static io.leasefs.verification.recording.SyntheticContainers.PACKET_BYTES;
import static io.leasefs.verification.recording.SyntheticContainers.createBox;
import static io.leasefs.verification.recording.SyntheticContainers.createBoxHeader;
import static io.leasefs.verification.recording.SyntheticContainers.createFragment;
import static io.leasefs.verification.recording.SyntheticContainers.createMp4Header;
import static io.leasefs.verification.recording.SyntheticContainers.createPacket;
import static io.leasefs.verification.recording.SyntheticContainers.createPesPackets;
import static io.leasefs.verification.recording.SyntheticContainers.createTablePacket;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.leasefs.client.recording.BoundaryScanner;
import io.leasefs.testkit.SeededContent;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundaryScannerTest {
    /** Per clip. -Dcuts=1000 decodes the clips at every boundary. */
    private static final int CUT_COUNT = Integer.getInteger("cuts", 6);

    private static final int VIDEO_PID = 256;
    private static final int AUDIO_PID = 257;

    private final BoundaryScanner scanner = new BoundaryScanner();
    private final List<Long> boundaries = new ArrayList<>();
    private long offset;

    @ParameterizedTest
    @ValueSource(
            strings = {
                H264_AND_AAC + MPEG_TS,
                H264_AND_AAC + MPEG_TS + " -muxrate 2M",
                H264_AND_AAC + MPEG_TS + " -omit_video_pes_length 0",
                H264_AND_AAC + MPEG_TS + " -map 0:v -map 0:v -map 0:a -map 0:a",
                " -c:v mpeg2video -bf 2 -c:a mp2" + MPEG_TS,
                " -c:v libx265 -preset ultrafast -x265-params log-level=none -c:a ac3" + MPEG_TS,
                H264_AND_AAC + FRAGMENTED_MP4,
                H264_AND_AAC + FRAGMENTED_MP4 + " -frag_duration 200000",
                H264_AND_AAC + " -f mp4 -movflags frag_keyframe",
                H264_AND_AAC + " -f mp4 -movflags frag_keyframe+dash+separate_moof"
            })
    void clipDecodesWhenCutAtBoundary(String outputOptions, @TempDir Path directory) throws Exception {
        byte[] clip = Ffmpeg.encodeClip(3, outputOptions);
        Path file = directory.resolve("clip");
        List<String> allFrames = Ffmpeg.decodeFrames("-i " + Files.write(file, clip));
        for (byte value : clip) {
            scanBytes(new byte[] {value});
        }

        assertThat(boundaries).hasSizeGreaterThanOrEqualTo(outputOptions.contains(MPEG_TS) ? 70 : 3);
        for (int index = 0; index < boundaries.size(); index += Math.ceilDiv(boundaries.size(), CUT_COUNT)) {
            Files.write(file, Arrays.copyOf(clip, boundaries.get(index).intValue()));
            assertThat(Ffmpeg.decodeFrames("-i " + file)).isNotEmpty().isSubsetOf(allFrames);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "Go", "GET /index.html\n", "GGGGGGGGGGGGGGGGGGGG", "GPS1", "\0\0\0\0\0\0\0\0"})
    void everyOffsetOfTextIsBoundary(String text) {
        for (int index = 0; index < 1000; index++) {
            scanBytes(text.getBytes(UTF_8));
            assertThat(scanner.getBoundary()).isEqualTo(offset);
        }
    }

    @Test
    void everyOffsetOfRandomDataIsBoundary() {
        while (offset < 200_000) {
            scanBytes(new SeededContent(1).generateBytes(offset, 97));
            assertThat(scanner.getBoundary()).isEqualTo(offset);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 7, 1 << 30, -1})
    void invalidOrOversizedBoxEndsParsing(int size) {
        scanBytes(createMp4Header(), createFragment(new byte[10]), createBoxHeader("mdat", size), new byte[3]);
        assertThat(scanner.getBoundary()).isEqualTo(offset);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 15, Long.MAX_VALUE, Long.MIN_VALUE})
    void invalidLargeSizeEndsParsing(long size) {
        scanBytes(createMp4Header(), createBoxHeader("mdat", 1), Longs.toByteArray(size), new byte[3]);
        assertThat(scanner.getBoundary()).isEqualTo(offset);
    }

    @Test
    void findsEndOfBoxWithLargeSize() {
        scanBytes(createMp4Header(), createBoxHeader("mdat", 1), Longs.toByteArray(26), new byte[13]);
        assertThat(boundaries).containsExactly(offset - 3);
    }

    @Test
    void unfragmentedMp4IsUnstructured() {
        scanBytes(
                createBox("ftyp", new byte[8]),
                createBox("moov", createBox("trak", new byte[8])),
                createBoxHeader("mdat", 1000),
                new byte[3]);
        assertThat(scanner.getBoundary()).isEqualTo(offset);
    }

    @Test
    void synchronizesAtStartAndAfterDamage() {
        for (int round = 0; round < 2; round++) {
            scanBytes(new byte[77]);
            scanVideoFrames(5);
            assertPartialFrameIsExcluded();
        }
    }

    @Test
    void excludesFrameEndInsideAudioPacket() {
        scanBytes(createTablePacket());
        scanVideoFrames(5);
        long expectedBoundary = offset;
        List<byte[]> audio = createPesPackets(AUDIO_PID, 300, true);
        scanBytes(audio.getFirst());
        scanVideoFrames(2);
        assertThat(scanner.getBoundary()).isEqualTo(expectedBoundary);
        scanBytes(audio.getLast());
        assertThat(scanner.getBoundary()).isEqualTo(offset);
    }

    @Test
    void recoversFromStreamThatStopsInsidePesPacket() {
        scanBytes(createTablePacket(), createPesPackets(AUDIO_PID, 300, true).getFirst());
        scanVideoFrames(260);
        assertPartialFrameIsExcluded();
    }

    @Test
    void ignoresStuffingInStreamThatHasItInsideFrames() {
        scanBytes(createTablePacket());
        for (int frame = 0; frame < 20; frame++) {
            scanBytes(createPesPackets(VIDEO_PID, 50, false).getFirst(), createPacket(VIDEO_PID, false, new byte[50]));
        }
        assertThat(boundaries).isNotEmpty().allMatch(boundary -> boundary % (2 * PACKET_BYTES) == PACKET_BYTES);
    }

    @Test
    void endlessPesPacketStillGetsBoundaries() {
        scanBytes(createTablePacket(), createPesPackets(VIDEO_PID, 1000, false).getFirst());
        byte[] packet = createPacket(VIDEO_PID, false, new byte[184]);
        while (offset < 70 << 20) {
            scanBytes(packet);
        }
        assertThat(boundaries).hasSize(2).allMatch(boundary -> boundary % PACKET_BYTES == 0);
    }

    private void assertPartialFrameIsExcluded() {
        long expectedBoundary = offset;
        scanBytes(createPesPackets(VIDEO_PID, 1000, false).getFirst());
        assertThat(scanner.getBoundary()).isEqualTo(expectedBoundary);
    }

    private void scanVideoFrames(int frameCount) {
        for (int frame = 0; frame < frameCount; frame++) {
            createPesPackets(VIDEO_PID, 1000, false).forEach(this::scanBytes);
        }
    }

    private void scanBytes(byte[]... parts) {
        for (byte[] part : parts) {
            long previousBoundary = scanner.getBoundary();
            scanner.scanBytes(ByteBuffer.wrap(part));
            offset += part.length;
            if (scanner.getBoundary() != previousBoundary) {
                boundaries.add(scanner.getBoundary());
            }
        }
    }
}
