package io.leasefs.media;

import static io.leasefs.media.SyntheticContainers.PACKET_BYTES;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MPEG-TS whose program tables change, because its encoder restarts with other streams. */
class ProgramChangeTest {
    private static final int PMT_PID = 0x1000;
    private static final String VIDEO_AND_AUDIO = H264_AND_AAC + MPEG_TS;
    private static final String OTHER_PIDS = H264_AND_AAC + " -mpegts_start_pid 300" + MPEG_TS;
    private static final String TWO_PROGRAMS = " -map 0:v -map 0:a -program st=0 -program st=1";

    private final ScannedStream stream = new ScannedStream();

    @ParameterizedTest
    @ValueSource(
            strings = {
                OTHER_PIDS,
                " -mpegts_pmt_start_pid 200" + OTHER_PIDS,
                " -mpegts_service_id 7" + OTHER_PIDS,
                TWO_PROGRAMS + OTHER_PIDS,
                " -map 0:a -map 0:v" + VIDEO_AND_AUDIO,
                " -c:v mpeg2video -g 25 -c:a aac" + MPEG_TS,
                " -vn -c:a aac" + MPEG_TS,
                " -vn -c:a aac -mpegts_start_pid 257" + MPEG_TS
            })
    void splitsAtFirstKeyFrameOfOtherStreams(String options) throws Exception {
        stream.scanInPieces(Clips.encodeClip(2, VIDEO_AND_AUDIO), 1000);

        assertScansAsSeparateStream(Clips.encodeClip(3, options));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void splitsWhereVideoJoinsAudio(boolean hadVideo) throws Exception {
        if (hadVideo) {
            stream.scanBytes(Clips.encodeClip(2, VIDEO_AND_AUDIO));
        }
        stream.scanBytes(Clips.encodeClip(3, " -vn -c:a aac -mpegts_start_pid 257" + MPEG_TS));
        stream.requiredSplitOffsets.clear();

        assertScansAsSeparateStream(Clips.encodeClip(3, VIDEO_AND_AUDIO));
    }

    @Test
    void splitsWhereVideoJoinsAudioWhoseSecondProgramHasNoTable() throws Exception {
        byte[] clip = Clips.encodeClip(
                3, " -map 0:a -map 0:a -program st=0 -program st=1 -c:a aac -mpegts_start_pid 257" + MPEG_TS);
        for (int offset = 0; offset < clip.length; offset += PACKET_BYTES) {
            if (ByteBuffer.wrap(clip).getShort(offset + 1) != (0x4000 | (PMT_PID + 1))) {
                stream.scanBytes(Arrays.copyOfRange(clip, offset, offset + PACKET_BYTES));
            }
        }

        assertScansAsSeparateStream(Clips.encodeClip(3, VIDEO_AND_AUDIO));
    }

    @Test
    void requiresNoSplitIfAudioPrecedesTheFirstProgramMap() throws Exception {
        byte[] audioClip = Clips.encodeClip(2, " -vn -c:a aac -mpegts_start_pid 257" + MPEG_TS);
        List<Integer> tableOffsets = findProgramMaps(audioClip);
        for (int offset = 0; offset < audioClip.length; offset += PACKET_BYTES) {
            if (!tableOffsets.contains(offset)) {
                stream.scanBytes(Arrays.copyOfRange(audioClip, offset, offset + PACKET_BYTES));
            }
        }

        stream.scanBytes(Clips.encodeClip(3, VIDEO_AND_AUDIO));

        assertThat(stream.requiredSplitOffsets).isEmpty();
    }

    @Test
    @ExpectedFailure("only a change of the primary stream requires a split")
    void splitsWhereAnotherStreamJoinsVideo() throws Exception {
        stream.scanBytes(Clips.encodeClip(2, " -an" + VIDEO_AND_AUDIO), Clips.encodeClip(3, VIDEO_AND_AUDIO));

        assertThat(stream.requiredSplitOffsets).isNotEmpty();
    }

    @Test
    void splitsAfterEncoderDiedInsideFrame() throws Exception {
        byte[] clip = Clips.encodeClip(2, VIDEO_AND_AUDIO);
        stream.scanBytes(Arrays.copyOf(clip, Clips.findVideoFrames(clip).get(25) + 2 * PACKET_BYTES));

        assertScansAsSeparateStream(Clips.encodeClip(3, OTHER_PIDS));
    }

    @Test
    void readsChangedTableWithRepeatedContinuityCounter() throws Exception {
        byte[] clip = Clips.encodeClip(2, VIDEO_AND_AUDIO);
        clip[findProgramMaps(clip).getLast() + 3] &= (byte) 0xF0;
        stream.scanBytes(clip);

        assertScansAsSeparateStream(Clips.encodeClip(3, OTHER_PIDS));
    }

    @Test
    void readsChangedTableThatSpansPackets() throws Exception {
        stream.scanBytes(Clips.encodeClip(2, VIDEO_AND_AUDIO));

        assertScansAsSeparateStream(Clips.encodeClip(2, " -map 0:v" + " -map 0:a".repeat(40) + OTHER_PIDS));
    }

    @Test
    void detectsChangeFromSavedHeader() throws Exception {
        var previousStream = new ScannedStream();
        byte[] clip = Clips.encodeClip(2, VIDEO_AND_AUDIO);
        previousStream.scanBytes(clip);
        EntryPoint checkpoint = previousStream.entryPoints.getLast();
        stream.scanBytes(checkpoint.header().toByteArray());
        stream.scanner.resumeAtBoundary(stream.getOffset());
        stream.scanBytes(Arrays.copyOfRange(clip, (int) checkpoint.offset(), clip.length));

        assertScansAsSeparateStream(Clips.encodeClip(3, " -vn -c:a aac -mpegts_start_pid 257" + MPEG_TS));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", TWO_PROGRAMS, " -mpegts_pmt_start_pid 200", " -mpegts_service_id 7", " -an"})
    void requiresNoSplitIfVideoStreamStays(String options) throws Exception {
        stream.scanBytes(Clips.encodeClip(2, VIDEO_AND_AUDIO), Clips.encodeClip(3, options + VIDEO_AND_AUDIO));

        assertThat(stream.requiredSplitOffsets).isEmpty();
        assertThat(stream.entryPoints).hasSize(4);
    }

    /** The indexes are those of the video's stream type and PID in the packet. */
    @ParameterizedTest
    @ValueSource(ints = {17, 19})
    void removesNoStreamForDamagedTable(int damagedIndex) throws Exception {
        byte[] clip = Clips.encodeClip(3, VIDEO_AND_AUDIO);
        List<Integer> tableOffsets = findProgramMaps(clip);
        for (int offset : tableOffsets.subList(2, tableOffsets.size() / 2)) {
            clip[offset + damagedIndex] ^= 0x40;
        }
        stream.scanBytes(clip);

        assertThat(stream.requiredSplitOffsets).isEmpty();
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        assertThat(stream.entryPoints)
                .extracting(entryPoint -> (int) entryPoint.offset())
                .containsExactly(frameOffsets.get(25), frameOffsets.get(50));
    }

    /** Asserts that a file must start at the first key frame of {@code clip}, and that the later ones are entry points. */
    private void assertScansAsSeparateStream(byte[] clip) {
        long startOffset = stream.getOffset();
        var separateStream = new ScannedStream();
        long firstKeyFrameOffset = -1;
        for (int offset = 0; offset < clip.length; offset += PACKET_BYTES) {
            byte[] packet = Arrays.copyOfRange(clip, offset, offset + PACKET_BYTES);
            stream.scanBytes(packet);
            separateStream.scanBytes(packet);
            if (firstKeyFrameOffset < 0) {
                firstKeyFrameOffset = separateStream.scanner.getLastKeyFrameOffset();
            }
        }
        List<EntryPoint> entryPoints = stream.entryPoints.stream()
                .filter(entryPoint -> entryPoint.offset() >= startOffset)
                .map(entryPoint -> entryPoint.shiftOffsets(-startOffset))
                .toList();
        assertThat(separateStream.entryPoints).isNotEmpty();
        assertThat(entryPoints).endsWith(separateStream.entryPoints.toArray(EntryPoint[]::new));
        assertThat(entryPoints.getFirst().offset()).isEqualTo(firstKeyFrameOffset);
        assertThat(stream.requiredSplitOffsets).containsExactly(startOffset + firstKeyFrameOffset);
    }

    private static List<Integer> findProgramMaps(byte[] clip) {
        return IntStream.iterate(0, offset -> offset < clip.length, offset -> offset + PACKET_BYTES)
                .filter(offset -> ByteBuffer.wrap(clip).getShort(offset + 1) == (0x4000 | PMT_PID))
                .boxed()
                .toList();
    }
}
