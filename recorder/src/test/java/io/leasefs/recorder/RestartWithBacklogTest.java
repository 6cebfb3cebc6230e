package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts on the same pipe while the spool holds input that the cluster lacks. */
class RestartWithBacklogTest extends SimulatedRecorder {
    private static final String ABSOLUTE_MP4 = " -f mp4 -movflags frag_keyframe+empty_moov";

    /** Inside the third group of pictures, which has the frames 50 to 74. */
    private static final int CRASH_STEP = 68;

    enum Damage {
        BEFORE_LAST_PAGE,
        IN_LAST_PAGE,
        TRUNCATION
    }

    static Stream<Arguments> listDamageCases() {
        return Stream.of(ABSOLUTE_MP4, MATROSKA, MPEG_TS)
                .flatMap(format -> Stream.of(Damage.values()).map(damage -> Arguments.of(format, damage)));
    }

    /** The boot id stays the same, so only the spool's checksums and lengths show the damage. */
    @ParameterizedTest
    @MethodSource("listDamageCases")
    void resumesAtKeyFrameAfterDamageInLastGroupOfBacklog(String format, Damage damage) throws Exception {
        byte[] clip = crashInOutage(format);
        long endOffset = host.pipe.consumedCount;
        switch (damage) {
            case BEFORE_LAST_PAGE -> host.storage.overwriteInputWithZeros(endOffset - 6000, 20);
            case IN_LAST_PAGE -> host.storage.overwriteInputWithZeros(endOffset - 20, 20);
            case TRUNCATION -> host.storage.truncateInput(endOffset - 6000);
        }
        restartRecorder();
        addStep(clip, CRASH_STEP);
        restartRecorder();
        addSteps(clip, CRASH_STEP + 1, STEP_COUNT);
        finishRecording();

        assertOnlyThirdGroupIsIncomplete(clip);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA})
    void keepsHeaderIfStreamPausesAfterGapAndLineFeed(String format) throws Exception {
        byte[] clip = crashInOutage(format);
        host.storage.overwriteInputWithZeros(host.pipe.consumedCount - 6000, 20);
        restartRecorder();
        addBytes(ByteString.copyFromUtf8("\n"));
        cluster.runFor(Duration.ofSeconds(3));
        addSteps(clip, CRASH_STEP, STEP_COUNT);
        finishRecording();

        assertOnlyThirdGroupIsIncomplete(clip);
    }

    @ParameterizedTest
    @ValueSource(strings = {ABSOLUTE_MP4, MATROSKA, MATROSKA + " -live 1"})
    void repeatsNoFrameOfStreamThatPausesAfterLineFeed(String format) throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format));
        startOutage();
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

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void startsNewFileIfEncoderRestartedOnTheSamePipe(String format) throws Exception {
        byte[] clip = crashInOutage(format);
        restartRecorder();
        addBytes(ByteBuffer.wrap(clip));
        finishRecording();

        assertThat(decodeAllFiles())
                .hasSizeGreaterThanOrEqualTo(STEP_COUNT + 50)
                .endsWith(decodeFrames(clip).toArray(String[]::new));
    }

    @Test
    void endsAtFrameBoundaryIfPowerLossCutsBacklogJustBeforeRollOver() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + MPEG_TS);
        startOutage();
        addSteps(clip, 0, 110);
        host.storage.syncedFilesByName.putAll(host.storage.filesByName);
        host.cutPower();
        host.storage.truncateInput(Clips.findVideoFrames(clip).get(75) - 1000);
        restartRecorder();
        finishRecording();

        assertThat(readRecordings())
                .singleElement()
                .satisfies(file -> assertThat(file.size() % 188).isZero());
        assertThat(decodeAllFiles()).hasSizeGreaterThan(50).isSubsetOf(decodeFrames(clip));
    }

    @Test
    void keepsOrderOfMp4FilesThroughCrashesStopsAndDelayedUploads() throws Exception {
        recordThroughShortOutages(ABSOLUTE_MP4);
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4 + " -frag_duration 200000", MATROSKA})
    void keepsEachFrameOnceThroughCrashesStopsAndDelayedUploads(String format) throws Exception {
        recordThroughShortOutages(format);
    }

    /** The names before {@code lastName} are unused, as after the deletion of empty or expired files. */
    @ParameterizedTest
    @CsvSource({
        "/0000_050, /0000_051",
        "/0000_050.unparsed, /0000_051",
        "/0000_999, /0000_999_0001000",
        "/0000_999_0001000, /0000_999_0001001"
    })
    void continuesAfterHighestNameOfPeriod(String lastName, String expectedName) throws Exception {
        host.node.crashProcess();
        cluster.waitForResult(reader.getAsyncClient()
                .createFile(lastName, CreateOptions.DEFAULT)
                .thenCompose(AsyncWriter::close));
        restartRecorder();
        addBytes(ByteBuffer.wrap(Clips.encodeClip(2, H264_AND_AAC + MATROSKA)));
        finishRecording();

        assertThat(listPaths()).containsExactly(lastName, expectedName);
    }

    @Test
    void namesUnparsedInputAfterRecordingsOfEarlierProcess() throws Exception {
        host.node.crashProcess();
        cluster.waitForResult(reader.getAsyncClient()
                .createFile("/0000_050", CreateOptions.DEFAULT)
                .thenCompose(AsyncWriter::close));
        restartRecorder();
        addBytes(generateBytes(0, 5000));
        addBytes(ByteBuffer.wrap(Clips.encodeClip(2, H264_AND_AAC + MATROSKA)));
        finishRecording();

        assertThat(listPaths()).hasSize(3).first().isEqualTo("/0000_050");
        assertThat(listPaths().get(1)).endsWith(".unparsed");
    }

    /** The cluster is unreachable in a third of the steps. */
    private void recordThroughShortOutages(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        host.spoolBytes = 1 << 20;
        restartRecorder();
        var random = new Random(1);
        for (int step = 0; step < STEP_COUNT; step++) {
            if (random.nextInt(3) > 0) {
                endOutage();
            } else {
                startOutage();
            }
            addStep(clip, step);
            if (step == 60) {
                host.requestStop();
            }
            if (host.hasExited()) {
                restartAfterExit();
            } else if ((step < 60 || step > 100) && random.nextInt(20) == 0) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(readRecordings()).hasSizeGreaterThan(3);
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    private byte[] crashInOutage(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        startOutage();
        addSteps(clip, 0, CRASH_STEP);
        host.node.crashProcess();
        return clip;
    }

    private void assertOnlyThirdGroupIsIncomplete(byte[] clip) throws Exception {
        List<String> frames = decodeFrames(clip);
        assertThat(decodeAllFiles())
                .isSubsetOf(frames)
                .startsWith(frames.subList(0, 50).toArray(String[]::new))
                .endsWith(frames.subList(75, STEP_COUNT).toArray(String[]::new));
    }
}
