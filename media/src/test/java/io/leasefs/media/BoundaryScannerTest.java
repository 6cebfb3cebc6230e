package io.leasefs.media;

import static io.leasefs.media.SyntheticContainers.PACKET_BYTES;
import static io.leasefs.media.SyntheticContainers.createBox;
import static io.leasefs.media.SyntheticContainers.createBoxHeader;
import static io.leasefs.media.SyntheticContainers.createFragment;
import static io.leasefs.media.SyntheticContainers.createMovieFragment;
import static io.leasefs.media.SyntheticContainers.createMp4Header;
import static io.leasefs.media.SyntheticContainers.createPacket;
import static io.leasefs.media.SyntheticContainers.createPesPackets;
import static io.leasefs.media.SyntheticContainers.createProgramTables;
import static io.leasefs.media.SyntheticContainers.createTablePacket;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams that the specifications allow and that ffmpeg does not produce, damaged ones, and other data. */
class BoundaryScannerTest {
    private static final int VIDEO_PID = 256;
    private static final int AUDIO_PID = 257;

    private final BoundaryRecorder stream = new BoundaryRecorder();
    private final BoundaryScanner scanner = stream.scanner;
    private final List<Long> boundaries = stream.boundaries;
    private long offset;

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
        var random = new Random(1);
        byte[] bytes = new byte[97];
        while (offset < 200_000) {
            random.nextBytes(bytes);
            scanBytes(bytes);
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
        assertPartialFrameIsExcluded();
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

    @Test
    void everyOffsetOfRecordsWithSyncByteIsBoundary() {
        byte[] record =
                Arrays.copyOf(ByteString.fromHex("000000000000000047010010").toByteArray(), 64);
        for (int index = 0; index < 100; index++) {
            scanBytes(record);
            assertThat(scanner.getBoundary()).isEqualTo(offset);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void findsExactlyFrameEndsOfRandomMultiplex(int seed) {
        var random = new Random(seed);
        int streamCount = seed == 1 ? 100 : 1 + random.nextInt(4);
        var expectedBoundaries = new HashSet<Long>();
        var streams = new ArrayList<SyntheticVideo>();
        for (int index = 0; index < streamCount; index++) {
            streams.add(new SyntheticVideo(VIDEO_PID + index, random));
        }
        scanBytes(createProgramTables(VIDEO_PID, streamCount).toArray(byte[][]::new));
        for (int round = 0; round < 60; round++) {
            // The packets of one frame per stream are interleaved, so that no offset among them is certain to be valid.
            var frames = new ArrayList<>(
                    streams.stream().map(SyntheticVideo::createFrame).toList());
            Set<List<byte[]>> partialFrames = Collections.newSetFromMap(new IdentityHashMap<>());
            while (!frames.isEmpty()) {
                int index = random.nextInt(frames.size());
                List<byte[]> frame = frames.get(index);
                scanBytes(frame.removeFirst());
                partialFrames.add(frame);
                if (frame.isEmpty()) {
                    partialFrames.remove(frames.remove(index));
                }
                if (partialFrames.isEmpty()) {
                    expectedBoundaries.add(offset);
                }
            }
        }
        assertThat(boundaries).hasSizeGreaterThanOrEqualTo(55).isSubsetOf(expectedBoundaries);
    }

    @Test
    void overlappingFramesGetBoundaryAtEachFrameOfFirstStream() {
        scanBytes(createTablePacket());
        List<byte[]> otherFrame = createPesPackets(AUDIO_PID, 300, true);
        for (int frame = 0; frame < 200; frame++) {
            List<byte[]> packets = createPesPackets(VIDEO_PID, 300, false);
            scanBytes(packets.getFirst(), otherFrame.getLast(), otherFrame.getFirst(), packets.getLast());
        }
        assertThat(boundaries)
                .hasSizeGreaterThan(60)
                .allMatch(boundary -> boundary % (4 * PACKET_BYTES) == PACKET_BYTES);
    }

    @Test
    void excludesAudioFrameThatSpansPesPackets() {
        scanBytes(createProgramTables(AUDIO_PID, 1, 0x0F).toArray(byte[][]::new));
        var expectedBoundaries = new ArrayList<Long>();
        for (int frame = 0; frame < 20; frame++) {
            expectedBoundaries.add(offset);
            for (String start : List.of("fff1", "0102", "0304")) {
                byte[] pes = ByteString.fromHex("000001c00067800000" + start).toByteArray();
                byte[] packet = createPacket(AUDIO_PID, true, Arrays.copyOf(pes, 6 + 0x67));
                packet[3] |= (byte) (offset / PACKET_BYTES % 16);
                scanBytes(packet);
            }
        }
        assertThat(boundaries).hasSizeGreaterThan(14).isSubsetOf(expectedBoundaries);
    }

    @Test
    void findsFramesOfScrambledStream() {
        scanBytes(createTablePacket());
        for (int frame = 0; frame < 20; frame++) {
            for (int index = 0; index < 3; index++) {
                byte[] packet = createPacket(VIDEO_PID, index == 0, new byte[184]);
                packet[3] |= (byte) (0x80 | (3 * frame + index) % 16);
                scanBytes(packet);
            }
        }
        assertThat(boundaries).isNotEmpty().allMatch(boundary -> boundary % (3 * PACKET_BYTES) == PACKET_BYTES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"styp", "sidx", "emsg", "prft", "free", "skip", "uuid", "pdin"})
    void recognizesMp4ByAnyFirstBox(String type) {
        scanBytes(createBox(type, new byte[70_000]), createFragment(new byte[10]));
        long expectedBoundary = offset;
        scanBytes(createBox(type, new byte[16]), createMovieFragment(100, 50));
        assertThat(boundaries).containsExactly(expectedBoundary);
    }

    @Test
    void waitsForLastMediaDataBoxOfFragment() {
        byte[] mediaData = createBox("mdat", new byte[100]);
        int fragmentBytes = createMovieFragment(0, 0).length;
        scanBytes(createMp4Header(), createMovieFragment(fragmentBytes + 8, 208), mediaData, mediaData);
        long firstBoundary = offset;
        scanBytes(
                createMovieFragment(2 * fragmentBytes + 8, 100),
                createMovieFragment(fragmentBytes + 116, 100),
                mediaData,
                mediaData);
        assertThat(boundaries).containsExactly(firstBoundary, offset);
    }

    @Test
    void endsFragmentAtMovieFragmentThatFollowsItsSamples() {
        scanBytes(createMp4Header(), createFragment(new byte[10]));
        long firstBoundary = offset;
        scanBytes(createBox("mdat", new byte[100]), createMovieFragment(-100, 100));
        assertThat(boundaries).containsExactly(firstBoundary, offset);
    }

    @Test
    void findsEndOfSamplesInBoxWithoutSize() {
        int fragmentBytes = createMovieFragment(0, 0).length;
        scanBytes(createMp4Header(), createMovieFragment(fragmentBytes + 8, 100), createBoxHeader("mdat", 0));
        scanBytes(new byte[99], new byte[1]);
        assertThat(boundaries).containsExactly(offset);
    }

    @Test
    void trustsLargeBoxThatSampleSizesConfirm() {
        int sampleBytes = 1 << 30;
        byte[] header = Bytes.concat(
                createMp4Header(),
                createMovieFragment(createMovieFragment(0, 0).length + 8, sampleBytes),
                createBoxHeader("mdat", sampleBytes + 8));
        scanBytes(header);
        ByteBuffer samples = ByteBuffer.allocate(1 << 20);
        for (int count = 0; count < sampleBytes / samples.limit(); count++) {
            assertThat(scanner.getBoundary()).isZero();
            scanner.scanBytes(samples);
        }
        assertThat(scanner.getBoundary()).isEqualTo(offset + sampleBytes);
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
        stream.scanBytes(parts);
        offset = stream.getOffset();
    }
}
