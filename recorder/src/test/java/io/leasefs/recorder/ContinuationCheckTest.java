package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts whose input does not continue the last intact byte of the spool. */
class ContinuationCheckTest extends SimulatedRecorder {
    private static final String ABSOLUTE_MP4 = " -f mp4 -movflags frag_keyframe+empty_moov";

    /** Inside the third group of pictures, which has the frames 50 to 74. */
    private static final int CRASH_STEP = 68;

    private static final int CLUSTER_ID = 0x1F43B675;

    private static final Map<String, byte[]> CLIPS_BY_FORMAT = new HashMap<>();

    enum Damage {
        BEFORE_LAST_PAGE,
        IN_LAST_PAGE,
        BOTH,
        TRUNCATION
    }

    static Stream<Arguments> listDamageCases() {
        return Stream.of(ABSOLUTE_MP4, MATROSKA)
                .flatMap(format -> Stream.of(Damage.values())
                        .flatMap(damage ->
                                Stream.of(Arguments.of(format, damage, false), Arguments.of(format, damage, true))));
    }

    @ParameterizedTest
    @MethodSource("listDamageCases")
    void resumesAtKeyFrameAfterDamageInLastGroupOfPictures(String format, Damage damage, boolean restartsAgain)
            throws Exception {
        byte[] clip = getClip(format);
        addSteps(clip, 0, CRASH_STEP);
        long endOffset = spool.getLog().getEndOffset();
        switch (damage) {
            case BEFORE_LAST_PAGE -> flipBit(endOffset - 6000);
            case IN_LAST_PAGE -> flipBit(endOffset - 5);
            case BOTH -> {
                flipBit(endOffset - 6000);
                flipBit(endOffset - 5);
            }
            case TRUNCATION -> truncateSpool(endOffset - 6000);
        }
        restartRecorder();
        addStep(clip, CRASH_STEP);
        if (restartsAgain) {
            restartRecorder();
            addStep(clip, CRASH_STEP + 1);
            splitter.requestStop();
            nowMillis += FlushSchedule.MAX_KEY_FRAME_WAIT_MILLIS;
            splitter.runTimers();
            finishRecording();
            restartRecorder();
        }
        addSteps(clip, CRASH_STEP + (restartsAgain ? 2 : 1), STEP_COUNT);
        finishRecording();

        assertFramesAroundGap(clip, 50, 75);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MPEG_TS})
    void keepsHeaderOfDamagedRemainder(String format) throws Exception {
        byte[] clip = getClip(format);
        addSteps(clip, 0, CRASH_STEP);
        splitter.requestStop();
        nowMillis += FlushSchedule.MAX_KEY_FRAME_WAIT_MILLIS;
        splitter.runTimers();
        finishRecording();
        flipBit(spool.getLog().getEndOffset() - 6000);
        restartRecorder();
        addSteps(clip, CRASH_STEP, STEP_COUNT);
        finishRecording();

        assertFramesAroundGap(clip, 50, 75);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA})
    void keepsHeaderIfPowerLossCutsSpoolBeforeLiveSegment(String format) throws Exception {
        byte[] clip = getClip(format);
        addSteps(clip, 0, CRASH_STEP + 50);
        assertThat(spool.listSegments()).hasSize(2);
        truncateSpool(clip.length * 3 / 16);
        restartRecorder();
        addSteps(clip, CRASH_STEP + 50, STEP_COUNT);
        finishRecording();

        assertFramesAroundGap(clip, 25, 125);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MPEG_TS})
    void keepsAllFramesOfNewEncoderAfterDamage(String format) throws Exception {
        byte[] clip = getClip(format);
        addSteps(clip, 0, CRASH_STEP);
        flipBit(spool.getLog().getEndOffset() - 6000);
        restartRecorder();
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(decodeAllFiles())
                .endsWith(decodeFrames(ByteString.copyFrom(clip)).toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA})
    void flushesTextThatExceedsCutElementToItsOwnFile(String format) throws Exception {
        addSteps(getClip(format), 0, CRASH_STEP);
        restartRecorder();
        ByteString text = ByteString.copyFromUtf8("line of text\n".repeat(5000));
        splitter.addBytes(text.asReadOnlyByteBuffer());
        nowMillis += 2000;
        splitter.runTimers();
        uploadSpool();

        assertThat(filesById.remove(lastFileId)).isEqualTo(text);
        assertThat(decodeAllFiles()).hasSizeBetween(50, CRASH_STEP);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA})
    void storesShortTextInItsOwnFileAtEndOfInput(String format) throws Exception {
        addSteps(getClip(format), 0, CRASH_STEP);
        restartRecorder();
        ByteString text = ByteString.copyFromUtf8("line of text\n");
        addBytesAndPause(text);
        finishRecording();

        assertThat(filesById.remove(lastFileId)).isEqualTo(text);
        assertThat(decodeAllFiles()).hasSizeBetween(50, CRASH_STEP);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MATROSKA + " -live 1"})
    void continuesStreamThatPausesAfterLineFeed(String format) throws Exception {
        ByteString clip = ByteString.copyFrom(getClip(format));
        int offset = 0;
        for (int index = 0; index < clip.size(); index++) {
            if (clip.byteAt(index) == '\n' && index - offset > clip.size() / 7) {
                splitter.addBytes(clip.substring(offset, index).asReadOnlyByteBuffer());
                restartRecorder();
                offset = index + 1;
                addBytesAndPause(clip.substring(index, offset));
            }
        }
        splitter.addBytes(clip.substring(offset).asReadOnlyByteBuffer());
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA})
    void keepsHeaderIfStreamPausesAfterGapAndLineFeed(String format) throws Exception {
        byte[] clip = getClip(format);
        addSteps(clip, 0, CRASH_STEP);
        flipBit(spool.getLog().getEndOffset() - 6000);
        restartRecorder();
        addBytesAndPause(ByteString.copyFromUtf8("\n"));
        addSteps(clip, CRASH_STEP, STEP_COUNT);
        finishRecording();

        assertFramesAroundGap(clip, 50, 75);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushesFragmentWhoseLastBytesAreText(boolean restartsEncoder) throws Exception {
        byte[] clip = getClip(Clips.FRAGMENTED_MP4);
        ByteString tail = ByteString.copyFromUtf8("text\n");
        ByteString head = ByteString.copyFrom(clip, 0, Clips.findFragment(clip, 2) - tail.size());
        splitter.addBytes(head.asReadOnlyByteBuffer());
        restartRecorder();
        addBytesAndPause(restartsEncoder ? tail.concat(head) : tail);
        uploadSpool();

        assertThat(filesById.get(1L)).isEqualTo(head.concat(tail));
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA})
    void storesBinaryDataAfterRestartInItsOwnFile(String format) throws Exception {
        addSteps(getClip(format), 0, CRASH_STEP);
        restartRecorder();
        byte[] input = CONTENT.generateBytes(0, 200_000);
        splitter.addBytes(ByteBuffer.wrap(input));
        finishRecording();

        assertThat(filesById.remove(lastFileId)).isEqualTo(ByteString.copyFrom(input));
        assertThat(decodeAllFiles()).hasSizeBetween(50, CRASH_STEP);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA})
    void startsNewFileForTransportStreamAfterRestart(String format) throws Exception {
        addSteps(getClip(format), 0, CRASH_STEP);
        restartRecorder();
        byte[] clip = getClip(MPEG_TS);
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(decodeAllFiles())
                .hasSizeGreaterThanOrEqualTo(50 + STEP_COUNT)
                .endsWith(decodeFrames(ByteString.copyFrom(clip)).toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MATROSKA + " -live 1"})
    void losesNoFrameIfEachReadFollowsRestart(String format) throws Exception {
        byte[] clip = getClip(format);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (step < 80) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(ByteString.copyFrom(clip)));
    }

    @Test
    void resumesAtKeyFrameAfterLossOfWholeFragment() throws Exception {
        byte[] clip = getClip(Clips.FRAGMENTED_MP4 + " -frag_duration 200000");
        recordAcrossTruncation(clip, Clips.findFragment(clip, 12), Clips.findFragment(clip, 13));

        assertFramesAroundGap(clip, 50, 75);
    }

    @Test
    @ExpectedFailure("a loss of whole blocks at the end of the spool is not noticed")
    void resumesAtKeyFrameAfterLossOfWholeCluster() throws Exception {
        byte[] clip = getClip(MATROSKA + " -cluster_time_limit 200");
        int[] clusterOffsets = findClustersInThirdSecond(clip);
        recordAcrossTruncation(clip, clusterOffsets[0], clusterOffsets[1]);

        assertFramesAroundGap(clip, 50, 75);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void warnsAboutLossOfWholeCluster(int lostClusterCount) throws Exception {
        byte[] clip = getClip(MATROSKA + " -cluster_time_limit 200");
        int[] clusterOffsets = findClustersInThirdSecond(clip);
        splitter.addBytes(ByteBuffer.wrap(clip, 0, clusterOffsets[0]));
        var scanner = new SegmentScanner(spool.listSegments().getFirst().record);
        while (scanner.getOffset() < clusterOffsets[0]) {
            scanner.scanStoredBytes(spool.getLog());
        }
        scanner.checkNextFrameTime();
        splitter.addBytes(ByteBuffer.wrap(clip, clusterOffsets[lostClusterCount], 60_000));
        scanner.scanStoredBytes(spool.getLog());

        assertThat(scanner.drainWarnings()).hasSize(lostClusterCount);
    }

    private static int[] findClustersInThirdSecond(byte[] clip) {
        return IntStream.range(0, clip.length - Integer.BYTES)
                .filter(offset -> ByteBuffer.wrap(clip).getInt(offset) == CLUSTER_ID)
                .filter(offset -> offset > clip.length * 55 / STEP_COUNT)
                .toArray();
    }

    /** Records {@code clip} as if a power loss at {@code crashOffset} had undone all writes after {@code keptOffset}. */
    private void recordAcrossTruncation(byte[] clip, int keptOffset, int crashOffset) throws Exception {
        splitter.addBytes(ByteBuffer.wrap(clip, 0, keptOffset));
        restartRecorder();
        splitter.addBytes(ByteBuffer.wrap(clip, crashOffset, clip.length - crashOffset));
        finishRecording();
    }

    private static synchronized byte[] getClip(String format) throws Exception {
        if (!CLIPS_BY_FORMAT.containsKey(format)) {
            CLIPS_BY_FORMAT.put(format, Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format));
        }
        return CLIPS_BY_FORMAT.get(format).clone();
    }

    private void addSteps(byte[] clip, int firstStep, int endStep) throws IOException {
        for (int step = firstStep; step < endStep; step++) {
            addStep(clip, step);
        }
    }

    private void addBytesAndPause(ByteString bytes) throws IOException {
        splitter.addBytes(bytes.asReadOnlyByteBuffer());
        nowMillis += 3000;
        splitter.runTimers();
    }

    private void assertFramesAroundGap(byte[] clip, int firstLostIndex, int firstKeptIndex) throws Exception {
        List<String> frames = decodeFrames(ByteString.copyFrom(clip));
        assertThat(decodeAllFiles())
                .isSubsetOf(frames)
                .startsWith(frames.subList(0, firstLostIndex).toArray(String[]::new))
                .endsWith(frames.subList(firstKeptIndex, STEP_COUNT).toArray(String[]::new));
    }

    private void flipBit(long offset) throws IOException {
        changeDataFiles(offset, (channel, position) -> {
            ByteBuffer value = ByteBuffer.allocate(1);
            if (position >= 0 && channel.read(value, position) == 1) {
                channel.write(value.put(0, (byte) (value.get(0) ^ 1)).flip(), position);
            }
        });
    }

    private void truncateSpool(long endOffset) throws IOException {
        changeDataFiles(endOffset, (channel, position) -> channel.truncate(Math.max(0, position)));
    }

    private interface FileChange {
        void changeFile(FileChannel channel, long position) throws IOException;
    }

    /** Passes each data file, and the position that {@code offset} has relative to its start. */
    private void changeDataFiles(long offset, FileChange change) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("spool"), "data-*")) {
            for (Path file : files) {
                long fileOffset = Long.parseLong(file.getFileName().toString().substring("data-".length()));
                try (var channel = FileChannel.open(file, READ, WRITE)) {
                    change.changeFile(channel, offset - fileOffset);
                }
            }
        }
    }
}
