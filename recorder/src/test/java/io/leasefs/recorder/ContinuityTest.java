package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts whose input does or does not continue the last intact byte of the spool. */
class ContinuityTest extends SimulatedRecorder {
    private static final String ABSOLUTE_MP4 = " -f mp4 -movflags frag_keyframe+empty_moov";

    /** Inside the third group of pictures, which has the frames 50 to 74. */
    private static final int CRASH_STEP = 68;

    private static final Map<String, byte[]> CLIPS_BY_FORMAT = new HashMap<>();

    enum Damage {
        BEFORE_LAST_PAGE,
        IN_LAST_PAGE,
        BOTH,
        TRUNCATION
    }

    static Stream<Arguments> listDamageCases() {
        return Stream.of(ABSOLUTE_MP4, MATROSKA, MPEG_TS)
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
        long endOffset = host.pipe.consumedCount;
        if (damage == Damage.BEFORE_LAST_PAGE || damage == Damage.BOTH) {
            host.storage.overwriteInputWithZeros(endOffset - 6000, 20);
        }
        if (damage == Damage.IN_LAST_PAGE || damage == Damage.BOTH) {
            host.storage.overwriteInputWithZeros(endOffset - 20, 20);
        }
        if (damage == Damage.TRUNCATION) {
            host.storage.syncedFilesByName.putAll(host.storage.filesByName);
            host.cutPower();
            host.storage.truncateInput(endOffset - 6000);
        }
        restartRecorder();
        addStep(clip, CRASH_STEP);
        if (restartsAgain) {
            restartRecorder();
            addStep(clip, CRASH_STEP + 1);
            host.requestStop();
            restartAfterExit();
        }
        addSteps(clip, CRASH_STEP + (restartsAgain ? 2 : 1), STEP_COUNT);
        finishRecording();

        assertFramesAroundGap(clip, 50, 75);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MPEG_TS})
    void keepsHeaderIfSpoolIsDamagedAfterStop(String format) throws Exception {
        byte[] clip = getClip(format);
        addSteps(clip, 0, CRASH_STEP);
        host.requestStop();
        assertThat(host.waitForExit()).isEmpty();
        host.storage.overwriteInputWithZeros(host.pipe.consumedCount - 6000, 20);
        restartRecorder();
        addSteps(clip, CRASH_STEP, STEP_COUNT);
        finishRecording();

        assertFramesAroundGap(clip, 50, 75);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MPEG_TS})
    void losesOnlyDamagedGroupOfPicturesOfBacklog(String format) throws Exception {
        byte[] clip = getClip(format);
        startOutage();
        addSteps(clip, 0, STEP_COUNT);
        host.storage.overwriteInputWithZeros(clip.length * 3 / 16, 100);
        restartRecorder();
        finishRecording();

        assertFramesAroundGap(clip, 25, 50);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MPEG_TS})
    void keepsHeaderIfPowerLossCutsBacklogBeforeLastRollOver(String format) throws Exception {
        byte[] clip = getClip(format);
        startOutage();
        addSteps(clip, 0, CRASH_STEP + 50);
        host.cutPower();
        host.storage.truncateInput(clip.length * 3 / 16);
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
        host.storage.overwriteInputWithZeros(host.pipe.consumedCount - 6000, 20);
        restartRecorder();
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(decodeAllFiles()).endsWith(decodeFrames(clip).toArray(String[]::new));
    }

    @ParameterizedTest
    @CsvSource({ABSOLUTE_MP4 + ", 1", MATROSKA + ", 1", ABSOLUTE_MP4 + ", 5000", MATROSKA + ", 5000"})
    void storesTextAndCutUnitAfterRestartAsUnparsed(String format, int lineCount) throws Exception {
        checkOtherDataAfterRestart(" " + format, ByteString.copyFromUtf8("line of text\n".repeat(lineCount)));
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA})
    void storesBinaryDataAndCutUnitAfterRestartAsUnparsed(String format) throws Exception {
        checkOtherDataAfterRestart(format, generateBytes(0, 200_000));
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MATROSKA + " -live 1"})
    void continuesStreamThatPausesAfterLineFeed(String format) throws Exception {
        ByteString clip = ByteString.copyFrom(getClip(format));
        int offset = 0;
        for (int index = 0; index < clip.size(); index++) {
            if (clip.byteAt(index) == '\n' && index - offset > clip.size() / 7) {
                addBytes(clip.substring(offset, index));
                restartRecorder();
                offset = index + 1;
                addBytes(clip.substring(index, offset));
                cluster.runFor(Duration.ofSeconds(3));
            }
        }
        addBytes(clip.substring(offset));
        finishRecording();

        assertThat(decodeAllFiles()).containsSubsequence(decodeFrames(clip));
        assertThat(readUnparsedBytes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushesFragmentWhoseLastBytesAreText(boolean restartsEncoder) throws Exception {
        byte[] clip = getClip(FRAGMENTED_MP4);
        ByteString tail = ByteString.copyFromUtf8("text\n");
        ByteString head = ByteString.copyFrom(clip, 0, Clips.findFragment(clip, 2) - tail.size());
        addBytes(head);
        restartRecorder();
        addBytes(restartsEncoder ? tail.concat(head) : tail);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(ByteString.copyFrom(reader.readFile("/0000"))).isEqualTo(head.concat(tail));
    }

    @ParameterizedTest
    @CsvSource({ABSOLUTE_MP4 + ", false", MATROSKA + ", false", ABSOLUTE_MP4 + ", true", MATROSKA + ", true"})
    void startsNewFileForTransportStreamAfterRestart(String format, boolean hasNewPipe) throws Exception {
        addSteps(getClip(" " + format), 0, CRASH_STEP);
        if (hasNewPipe) {
            host.replacePipe();
        }
        restartRecorder();
        byte[] clip = getClip(MPEG_TS);
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(decodeAllFiles())
                .hasSizeGreaterThanOrEqualTo(50 + STEP_COUNT)
                .endsWith(decodeFrames(clip).toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MATROSKA + " -live 1", MPEG_TS})
    void losesNoFrameIfEachReadFollowsRestart(String format) throws Exception {
        byte[] clip = getClip(format);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (step < 80) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    /** No byte shows the loss, and the pipe has its old inode. Only the boot id tells. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAtKeyFrameAfterPowerLossRemovesWholeUnit(boolean isMatroska) throws Exception {
        byte[] clip =
                getClip(isMatroska ? MATROSKA + " -cluster_time_limit 200" : FRAGMENTED_MP4 + " -frag_duration 200000");
        String text = new String(clip, ISO_8859_1);
        int keptOffset =
                isMatroska ? text.indexOf("\037C\266u", clip.length * 55 / STEP_COUNT) : Clips.findFragment(clip, 12);
        int crashOffset = isMatroska ? text.indexOf("\037C\266u", keptOffset + 1) : Clips.findFragment(clip, 13);
        addBytes(ByteBuffer.wrap(clip, 0, keptOffset));
        host.storage.syncedFilesByName.putAll(host.storage.filesByName);
        addBytes(ByteBuffer.wrap(clip, keptOffset, crashOffset - keptOffset));
        host.cutPower();
        restartRecorder();
        addBytes(ByteBuffer.wrap(clip, crashOffset, clip.length - crashOffset));
        finishRecording();

        assertFramesAroundGap(clip, 50, 75);
    }

    @Test
    void restartOfWholePipelineRaisesNoAlertAndMixesNoEncoders() throws Exception {
        byte[] clip = getClip(MPEG_TS);
        addSteps(clip, 0, 40);
        host.requestStop();
        addSteps(clip, 40, 60);
        host.replacePipe();
        restartAfterExit();
        addBytes(ByteBuffer.wrap(clip));
        finishRecording();

        assertThat(readRecordings().getLast()).isEqualTo(ByteString.copyFrom(clip));
        assertThat(listAlerts()).isEmpty();
    }

    private void checkOtherDataAfterRestart(String format, ByteString input) throws Exception {
        byte[] clip = getClip(format);
        addSteps(clip, 0, CRASH_STEP);
        ByteString lastBytes = host.pipe.getConsumedBytes().substring(host.pipe.consumedCount - 100);
        host.replacePipe();
        restartRecorder();
        addBytes(input);

        assertThat(host.endInput()).isNotEmpty();
        assertThat(readUnparsedBytes().endsWith(lastBytes.concat(input))).isTrue();
        assertThat(decodeAllFiles()).hasSizeBetween(50, CRASH_STEP);
    }

    private static synchronized byte[] getClip(String format) throws Exception {
        if (!CLIPS_BY_FORMAT.containsKey(format)) {
            CLIPS_BY_FORMAT.put(format, Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format));
        }
        return CLIPS_BY_FORMAT.get(format).clone();
    }

    private void assertFramesAroundGap(byte[] clip, int firstLostIndex, int firstKeptIndex) throws Exception {
        List<String> frames = decodeFrames(clip);
        assertThat(decodeAllFiles())
                .isSubsetOf(frames)
                .startsWith(frames.subList(0, firstLostIndex).toArray(String[]::new))
                .endsWith(frames.subList(firstKeptIndex, STEP_COUNT).toArray(String[]::new));
    }
}
