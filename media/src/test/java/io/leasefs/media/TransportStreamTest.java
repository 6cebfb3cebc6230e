package io.leasefs.media;

import static io.leasefs.media.SyntheticContainers.PACKET_BYTES;
import static io.leasefs.media.SyntheticContainers.createPacket;
import static io.leasefs.media.SyntheticContainers.createPesPackets;
import static io.leasefs.media.SyntheticContainers.createProgramTables;
import static io.leasefs.media.SyntheticContainers.createTablePacket;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.media.scan.Span;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** MPEG-TS in which a video stream pauses, or sends its parameter sets only once. */
class TransportStreamTest {
    private static final int VIDEO_PID = 256;
    private static final int PREVIEW_PID = 257;
    private static final int AUDIO_PID = 258;
    private static final int NULL_PID = 0x1FFF;
    private static final int FULL_PAYLOAD_BYTES = 184;
    private static final int STUFFED_PAYLOAD_BYTES = 100;

    private final BoundaryRecorder stream = new BoundaryRecorder();
    private ScannedInput input = new ScannedInput();
    private final int[] countersByPid = new int[NULL_PID + 1];

    @TempDir
    private Path directory;

    @Test
    void cutLosesOneFrameBesideSlowSecondVideoStream() throws Exception {
        byte[] clip = Clips.encodeClip(
                6, " -map 0:v -map 0:v -c:v libx264 -preset ultrafast -threads 1 -g 25 -r:v:1 1/2" + MPEG_TS);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        for (int index = 3; index < frameOffsets.size(); index++) {
            stream.scanBytes(
                    Arrays.copyOfRange(clip, (int) stream.getOffset(), frameOffsets.get(index) + PACKET_BYTES));
            assertThat(stream.getBoundary()).isGreaterThan(frameOffsets.get(index - 1));
        }
        assertThat(decodeFrames(Arrays.copyOf(clip, (int) stream.getBoundary())))
                .hasSize(frameOffsets.size() - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {STUFFED_PAYLOAD_BYTES, 182, 183})
    void findsBoundaryInNullPacketsAfterFrame(int lastPayloadBytes) {
        scanStreamStart();
        scanFrame(VIDEO_PID, lastPayloadBytes);
        scanNullPackets(65 << 10);

        assertThat(stream.getBoundary()).isEqualTo(stream.getOffset());
    }

    @Test
    void endsFrameAtPauseAfterFullPacketOnlyIfForced() {
        scanStreamStart();
        long frameOffset = stream.getOffset();
        scanFrame(VIDEO_PID, FULL_PAYLOAD_BYTES);
        scanNullPackets(2 << 20);
        assertThat(stream.getBoundary()).isEqualTo(frameOffset);

        stream.scanner.forceBoundary();
        assertThat(stream.getBoundary()).isEqualTo(stream.getOffset());
    }

    @Test
    void findsBoundaryInAudioAfterFrame() {
        scanStreamStart();
        for (int index = 0; index < 4; index++) {
            scanAudioPacket();
        }

        assertThat(stream.getBoundary()).isEqualTo(stream.getOffset());
    }

    @ParameterizedTest
    @ValueSource(ints = {STUFFED_PAYLOAD_BYTES, FULL_PAYLOAD_BYTES})
    void ignoresPauseIfEarlierFrameContinuedAfterSuchPacket(int lastPayloadBytes) {
        scanStreamStart();
        scanFrame(PREVIEW_PID, lastPayloadBytes);
        scanFrame(VIDEO_PID, STUFFED_PAYLOAD_BYTES);
        scanPacket(PREVIEW_PID, false, new byte[STUFFED_PAYLOAD_BYTES]);
        long previewOffset = stream.getOffset();
        scanFrame(PREVIEW_PID, lastPayloadBytes);
        scanVideoFrames();
        scanNullPackets(2 << 20);
        assertThat(stream.getBoundary()).isEqualTo(previewOffset);

        stream.scanner.forceBoundary();
        assertThat(stream.getBoundary()).isEqualTo(stream.getOffset());
    }

    @Test
    void findsNoBoundaryInPauseBeforeDeclaredLength() {
        scanStreamStart();
        long expectedBoundary = stream.getOffset();
        stream.scanBytes(createPesPackets(PREVIEW_PID, 300, true).getFirst());
        scanVideoFrames();
        scanNullPackets(600 << 10);

        assertThat(stream.getBoundary()).isEqualTo(expectedBoundary);
    }

    @Test
    void findsNoBoundaryInPauseWithinFrame() {
        scanStreamStart();
        long expectedBoundary = stream.getOffset();
        scanFrame(VIDEO_PID, FULL_PAYLOAD_BYTES);
        scanNullPackets(600 << 10);
        scanPacket(VIDEO_PID, false, new byte[STUFFED_PAYLOAD_BYTES]);

        assertThat(stream.getBoundary()).isEqualTo(expectedBoundary);
    }

    /** The manual states this limit. A recorder keeps those frames as partial bytes. */
    @Test
    void pauseAfterFullPacketDelaysBoundariesOfOtherStreams() {
        scanStreamStart();
        long pauseOffset = stream.getOffset();
        scanFrame(PREVIEW_PID, FULL_PAYLOAD_BYTES);
        scanVideoFrames();
        assertThat(stream.getBoundary()).isEqualTo(pauseOffset);
        assertThat(input.endInput().spans.getLast())
                .isEqualTo(new Span(Span.Kind.PARTIAL, pauseOffset, stream.getOffset()));

        input = new ScannedInput();
        for (int frameCount = 10; frameCount < 256; frameCount++) {
            scanFrame(VIDEO_PID, STUFFED_PAYLOAD_BYTES);
        }
        assertThat(stream.getBoundary()).isEqualTo(stream.getOffset() - 2 * PACKET_BYTES);
    }

    /** The manual states this limit: only a decoder could tell that the frame continues. */
    @Test
    void firstStuffingWithinFrameCountsAsItsEndIfPauseFollows() {
        scanStreamStart();
        scanFrame(VIDEO_PID, STUFFED_PAYLOAD_BYTES);
        scanNullPackets(600 << 10);
        long expectedBoundary = stream.getOffset();
        scanPacket(VIDEO_PID, false, new byte[STUFFED_PAYLOAD_BYTES]);

        assertThat(stream.getBoundary()).isEqualTo(expectedBoundary);
    }

    @Test
    void forcesBoundaryOfOverlappingFramesWithinOneMebibyte() {
        stream.scanBytes(createTablePacket());
        List<byte[]> audio = createPesPackets(AUDIO_PID, 300, true);
        while (stream.getOffset() < 1 << 20) {
            scanFrame(VIDEO_PID, FULL_PAYLOAD_BYTES);
            stream.scanBytes(audio.getLast(), audio.getFirst());
            for (int index = 0; index < 300; index++) {
                scanPacket(VIDEO_PID, false, new byte[FULL_PAYLOAD_BYTES]);
            }
        }
        long settledOffset = stream.scanner.getSettledOffset();
        stream.scanner.forceBoundary();

        assertThat(stream.getBoundary())
                .isGreaterThanOrEqualTo(settledOffset)
                .isEqualTo(stream.getOffset() - 304 * PACKET_BYTES);
    }

    /** ffmpeg encodes none of these codecs, so the frames have only their start codes. */
    @ParameterizedTest
    @CsvSource({
        "0xEA, 0000010f11220000010e3344, 0000010d5566",
        "0x42, 000001b01122, 000001b35566",
        "0x33, 0000010079112200000100813344, 00000100417788"
    })
    void repeatsHeadersOfOtherCodecs(int streamType, String headersHex, String frameHex) {
        createProgramTables(VIDEO_PID, 1, streamType).forEach(input::scanBytes);
        ByteString pesHeader = ByteString.fromHex("000001e000008080052100010001");
        for (int index = 0; index < 20; index++) {
            ByteString units = ByteString.fromHex((index == 0 ? headersHex : "") + frameHex + "ffffffff");
            scanPacket(VIDEO_PID, true, pesHeader.concat(units).toByteArray());
        }

        assertThat(HexFormat.of().formatHex(input.entryPoints.getLast().header().toByteArray()))
                .contains(headersHex);
    }

    @Test
    void repeatsParameterSetsOfH264() throws Exception {
        byte[] clip = Clips.encodeClip(3, Clips.H264_AND_AAC + MPEG_TS);
        for (int index = 20 * PACKET_BYTES; index + 5 < clip.length; index++) {
            int code = clip[index + 4] & 0x9F;
            if (ByteBuffer.wrap(clip).getInt(index) == 1 && (code == 7 || code == 8)) {
                // An unspecified NAL unit type, which decoders ignore.
                clip[index + 4] = 30;
            }
        }
        assertSplitsDecode(clip);
    }

    @Test
    void splitsBesideSlowSecondVideoStream() throws Exception {
        byte[] clip = Clips.encodeClip(
                6,
                " -map 0:v -map 0:v -c:v libx264 -preset ultrafast -tune zerolatency -g:v:0 26 -g:v:1 1 -r:v:1 1"
                        + MPEG_TS);

        List<byte[]> files = ScannedInput.scanAll(clip).splitAtEntryPoints();

        assertThat(files).hasSizeGreaterThanOrEqualTo(5);
        assertThat(new ClipPlayers(directory).decodeAllStrictly(files).stream().distinct())
                .containsExactlyElementsOf(decodeFrames(clip));
    }

    @Test
    void repeatsVideoObjectLayerHeaderOfMpeg4() throws Exception {
        assertSplitsDecode(Clips.encodeClip(
                3, " -an -c:v mpeg4 -g 25 -flags +cgop -sc_threshold 1000000000 -strict very" + MPEG_TS));
    }

    @Test
    void repeatsSequenceHeaderOfMpeg2() throws Exception {
        byte[] clip = Clips.encodeClip(3, " -an -c:v mpeg2video -g 25 -flags +cgop -sc_threshold 1000000000" + MPEG_TS);
        for (int index = 20 * PACKET_BYTES; index + 5 < clip.length; index++) {
            if (ByteBuffer.wrap(clip).getInt(index) == 0x1B3) {
                // Moves the group header over the 22 bytes of the sequence header and extension, and pads with zeros.
                System.arraycopy(clip, index + 22, clip, index, 8);
                Arrays.fill(clip, index + 8, index + 30, (byte) 0);
            }
        }
        assertSplitsDecode(clip);
    }

    @ParameterizedTest
    @ValueSource(strings = {"libx264", "mpeg2video"})
    void repeatsNoParameterSetOfPreviousCodec(String previousCodec) throws Exception {
        byte[] clip = Clips.encodeClip(3, " -an -c:v mpeg1video -g 25" + MPEG_TS);
        input.scanBytes(Clips.encodeClip(1, " -an -c:v " + previousCodec + MPEG_TS), clip)
                .endInput();

        assertThat(input.entryPoints.getLast().header())
                .isEqualTo(ScannedInput.scanAll(clip).entryPoints.getLast().header());
    }

    private void assertSplitsDecode(byte[] clip) throws Exception {
        List<byte[]> files = ScannedInput.scanAll(clip).splitAtEntryPoints();
        assertThat(files).hasSize(3);
        assertThat(new ClipPlayers(directory).decodeAllStrictly(files))
                .hasSize(75)
                .isEqualTo(decodeFrames(clip));
    }

    private List<String> decodeFrames(byte[] clip) throws Exception {
        return new ClipPlayers(directory).decodeStrictly(clip);
    }

    private void scanStreamStart() {
        stream.scanBytes(createTablePacket());
        input.scanBytes(createTablePacket());
        scanVideoFrames();
    }

    private void scanVideoFrames() {
        for (int index = 0; index < 10; index++) {
            scanFrame(VIDEO_PID, STUFFED_PAYLOAD_BYTES);
        }
    }

    private void scanFrame(int pid, int lastPayloadBytes) {
        scanPacket(
                pid, true, ByteBuffer.allocate(FULL_PAYLOAD_BYTES).putInt(0x1E0).array());
        scanPacket(pid, false, new byte[lastPayloadBytes]);
    }

    private void scanAudioPacket() {
        scanPacket(
                AUDIO_PID,
                true,
                ByteBuffer.allocate(106).putInt(0x1C0).putShort((short) 100).array());
    }

    private void scanNullPackets(int byteCount) {
        for (int offset = 0; offset < byteCount; offset += PACKET_BYTES) {
            scanPacket(NULL_PID, false, new byte[FULL_PAYLOAD_BYTES]);
        }
    }

    private void scanPacket(int pid, boolean isUnitStart, byte[] payload) {
        byte[] packet = createPacket(pid, isUnitStart, payload);
        packet[3] |= (byte) (countersByPid[pid]++ % 16);
        stream.scanBytes(packet);
        input.scanBytes(packet);
    }
}
