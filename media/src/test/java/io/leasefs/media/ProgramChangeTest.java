package io.leasefs.media;

import static io.leasefs.media.SyntheticContainers.PACKET_BYTES;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Span.Kind;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MPEG-TS whose program tables change, because its encoder restarts with other streams. */
class ProgramChangeTest {
    private static final int PMT_PID = 0x1000;
    private static final String VIDEO_AND_AUDIO = H264_AND_AAC + MPEG_TS;
    private static final String OTHER_PIDS = H264_AND_AAC + " -mpegts_start_pid 300" + MPEG_TS;
    private static final String TWO_PROGRAMS = " -map 0:v -map 0:a -program st=0 -program st=1";

    private ScannedInput input = new ScannedInput();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                OTHER_PIDS,
                " -an" + VIDEO_AND_AUDIO,
                " -map 0:v -map 0:a -map 0:a" + VIDEO_AND_AUDIO,
                VIDEO_AND_AUDIO + " -c:a mp2",
                TWO_PROGRAMS + VIDEO_AND_AUDIO,
                " -mpegts_pmt_start_pid 200" + VIDEO_AND_AUDIO,
                " -mpegts_service_id 7" + VIDEO_AND_AUDIO,
                " -mpegts_pmt_start_pid 200" + OTHER_PIDS,
                " -mpegts_service_id 7" + OTHER_PIDS,
                TWO_PROGRAMS + OTHER_PIDS,
                " -map 0:a -map 0:v" + VIDEO_AND_AUDIO,
                " -c:v mpeg2video -g 25 -c:a aac" + MPEG_TS,
                " -vn -c:a aac" + MPEG_TS,
                " -vn -c:a aac -mpegts_start_pid 257" + MPEG_TS
            })
    void splitsBeforeChangedTables(String options) throws Exception {
        byte[] firstClip = Clips.encodeClip(2, VIDEO_AND_AUDIO);
        input.scanInPieces(firstClip, 1000);

        assertScansAsSeparateStream(Clips.encodeClip(3, options));
        assertThat(input.spans).noneMatch(span -> span.kind().isUnparsed());
        assertThat(input.splitInput(_ -> false).getFirst()).isEqualTo(firstClip);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void splitsWhereVideoJoinsAudio(boolean hadVideo) throws Exception {
        if (hadVideo) {
            input.scanBytes(Clips.encodeClip(2, VIDEO_AND_AUDIO));
        }
        input.scanBytes(Clips.encodeClip(3, " -vn -c:a aac -mpegts_start_pid 257" + MPEG_TS));

        assertScansAsSeparateStream(Clips.encodeClip(3, VIDEO_AND_AUDIO));
    }

    @Test
    void splitsWhereVideoJoinsAudioWhoseSecondProgramHasNoTable() throws Exception {
        byte[] clip = Clips.encodeClip(
                3, " -map 0:a -map 0:a -program st=0 -program st=1 -c:a aac -mpegts_start_pid 257" + MPEG_TS);
        for (int offset = 0; offset < clip.length; offset += PACKET_BYTES) {
            if (ByteBuffer.wrap(clip).getShort(offset + 1) != (0x4000 | (PMT_PID + 1))) {
                input.scanBytes(Arrays.copyOfRange(clip, offset, offset + PACKET_BYTES));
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
                input.scanBytes(Arrays.copyOfRange(audioClip, offset, offset + PACKET_BYTES));
            }
        }

        input.scanBytes(Clips.encodeClip(3, VIDEO_AND_AUDIO)).endInput();

        assertThat(input.getRequiredOffsets()).containsExactly(0L);
    }

    @Test
    void splitsAtNextKeyFrameIfStreamJoinsBetweenKeyFrames() throws Exception {
        byte[] videoClip = Clips.encodeClip(3, " -an" + VIDEO_AND_AUDIO);
        byte[] clip = Clips.encodeClip(3, VIDEO_AND_AUDIO);
        int joinOffset = Clips.findVideoFrames(clip).get(30);
        for (int offset : findProgramMaps(clip)) {
            if (offset < joinOffset) {
                System.arraycopy(
                        videoClip, findProgramMaps(videoClip).getFirst() + 4, clip, offset + 4, PACKET_BYTES - 4);
            }
        }

        input.scanBytes(clip).endInput();

        assertThat(input.getRunKinds()).containsExactly(Kind.HEADER, Kind.UNIT);
        assertThat(input.getRequiredOffsets())
                .containsExactly(0L, (long) Clips.findVideoFrames(clip).get(50));
    }

    @Test
    void splitsAfterEncoderDiedInsideFrame() throws Exception {
        byte[] clip = Clips.encodeClip(2, VIDEO_AND_AUDIO);
        input.scanBytes(Arrays.copyOf(clip, Clips.findVideoFrames(clip).get(25) + 2 * PACKET_BYTES));

        assertScansAsSeparateStream(Clips.encodeClip(3, OTHER_PIDS));
    }

    @Test
    void readsChangedTableWithRepeatedContinuityCounter() throws Exception {
        byte[] clip = Clips.encodeClip(2, VIDEO_AND_AUDIO);
        clip[findProgramMaps(clip).getLast() + 3] &= (byte) 0xF0;
        input.scanBytes(clip);

        assertScansAsSeparateStream(Clips.encodeClip(3, OTHER_PIDS));
    }

    @Test
    void readsChangedTableThatSpansPackets() throws Exception {
        input.scanBytes(Clips.encodeClip(2, VIDEO_AND_AUDIO));

        assertScansAsSeparateStream(Clips.encodeClip(2, " -map 0:v" + " -map 0:a".repeat(40) + OTHER_PIDS));
    }

    @Test
    void detectsChangeFromSavedHeader() throws Exception {
        byte[] clip = Clips.encodeClip(2, VIDEO_AND_AUDIO);
        EntryPoint checkpoint = ScannedInput.scanAll(clip).entryPoints.getLast();
        input = new ScannedInput(InputFormat.AUTO, checkpoint.position())
                .scanBytes(Arrays.copyOfRange(clip, (int) checkpoint.offset(), clip.length));

        assertScansAsSeparateStream(Clips.encodeClip(3, " -vn -c:a aac -mpegts_start_pid 257" + MPEG_TS));
    }

    @Test
    void requiresNoSplitIfTablesStay() throws Exception {
        input.scanBytes(Clips.encodeClip(2, VIDEO_AND_AUDIO), Clips.encodeClip(3, VIDEO_AND_AUDIO))
                .endInput();

        assertThat(input.getRequiredOffsets()).containsExactly(0L);
        assertThat(input.entryPoints).hasSize(5);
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
        input.scanBytes(clip).endInput();

        assertThat(input.getRequiredOffsets()).containsExactly(0L);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        assertThat(input.entryPoints)
                .extracting(entryPoint -> (int) entryPoint.offset())
                .containsExactly(0, frameOffsets.get(25), frameOffsets.get(50));
    }

    /** Asserts that a file must start before the tables of {@code clip}, that all its streams play, and that its entry points stay. */
    private void assertScansAsSeparateStream(byte[] clip) throws Exception {
        long startOffset = input.scanner.getOffset();
        input.scanBytes(clip).endInput();

        assertThat(input.getRequiredOffsets().getLast()).isEqualTo(startOffset);
        assertThat(input.entryPoints.stream()
                        .map(entryPoint -> entryPoint.offset() - startOffset)
                        .filter(offset -> offset >= 0))
                .hasSizeGreaterThan(1)
                .containsExactlyElementsOf(ScannedInput.scanAll(clip).entryPoints.stream()
                        .map(EntryPoint::offset)
                        .toList());
        Path file = Files.write(
                directory.resolve("file"), input.splitInput(_ -> false).getLast());
        assertThat(Clips.decodeFrames("-i " + file + " -map 0"))
                .isEqualTo(Clips.decodeFrames("-i " + Files.write(file, clip) + " -map 0"));
    }

    private static List<Integer> findProgramMaps(byte[] clip) {
        return IntStream.iterate(0, offset -> offset < clip.length, offset -> offset + PACKET_BYTES)
                .filter(offset -> ByteBuffer.wrap(clip).getShort(offset + 1) == (0x4000 | PMT_PID))
                .boxed()
                .toList();
    }
}
