package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spools that reach their capacity, and disks that are far smaller than it. */
class SpoolSpaceTest extends SimulatedRecorder {
    private static final String ONE_GROUP = H264_AND_AAC + " -g " + STEP_COUNT;

    @ParameterizedTest
    @CsvSource({"16384, 1000", "7168, 30", "2048, 30", "1024, 1000"})
    void smallDiskNeverDelaysHealthyRecording(int diskKibibytes, int groupFrameCount) throws Exception {
        host.storage.diskBytes = diskKibibytes * 1024L;
        byte[] clip = startRecorderAndEncodeLargeClip(groupFrameCount);
        for (int step = 0; step < STEP_COUNT; step++) {
            addPromptStep(clip, step);
        }
        finishRecording();

        assertRecordedInOneFile(clip);
    }

    @ParameterizedTest
    @CsvSource({"10, 30", "58, 30", "58, 1000", "150, 1000"})
    void recordingContinuesIfAnotherProgramFillsTheDisk(int fillStep, int groupFrameCount) throws Exception {
        byte[] clip = startRecorderAndEncodeLargeClip(groupFrameCount);
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == fillStep) {
                host.storage.fillDisk();
            }
            addPromptStep(clip, step);
        }
        finishRecording();

        assertRecordedInOneFile(clip);
    }

    @Test
    void releasesKeyFrameIfTheDiskFillsAfterAStop() throws Exception {
        byte[] clip = startRecorderAndEncodeLargeClip(1000);
        addSteps(clip, 0, 100);
        host.requestStop();
        assertThat(host.waitForExit()).isEmpty();
        host.storage.fillDisk();

        restartRecorder();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(host.storage.getUsableBytes()).isGreaterThan(clip.length / 4);
        addSteps(clip, 100, STEP_COUNT);
        host.endInput();
        assertThat(ByteString.copyFrom(readRecordings())
                        .concat(readUnparsedBytes())
                        .equals(ByteString.copyFrom(clip)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstFlushAfterRestartFreesPartOfFullSpool(boolean isVideo) throws Exception {
        ByteString block =
                isVideo ? ByteString.copyFrom(Clips.encodeClip(1, H264_AND_AAC + MPEG_TS)) : generateBytes(0, 100_000);
        ByteString input = ByteString.copyFrom(Collections.nCopies((44 << 20) / block.size(), block));
        host.names = new FileNames(NAMES.pattern(), 0);
        host.spoolBytes = 40 << 20;
        startOutage();
        restartRecorder();
        host.pipe.writeBytes(input);
        cluster.waitUntil(() -> !host.listNotices(Notice.Kind.SPOOL_FULL).isEmpty());
        assertThat(host.storage.getUsedBytes("")).isBetween(39L << 20, 41L << 20);
        int fullCount = host.pipe.consumedCount;

        endOutage();
        restartRecorder();
        cluster.waitUntil(() -> host.pipe.consumedCount > fullCount);

        assertThat(host.flushedLengths.getLast()).isLessThan(host.spoolBytes / 2);
        finishRecording();
        assertThat(ByteString.copyFrom(readRecordings()).equals(input)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 2})
    void losesNoFrameAfterCrashInLongGroupOfPictures(int spoolToClipRatio) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, ONE_GROUP + MPEG_TS);
        recordWithLateCrash(clip, (long) spoolToClipRatio * clip.length);
        finishRecording();

        assertThat(decodeAllFiles()).containsAll(decodeFrames(clip));
    }

    /** The limit that the manual states: a spool cannot keep more than its size. */
    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4 + " -frag_duration 200000"})
    void storesRestOfGroupThatFillsTheSpoolAsUnparsedAfterCrash(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, ONE_GROUP + format);
        recordWithLateCrash(clip, clip.length * 2L / 3);
        assertThat(host.listNotices(Notice.Kind.KEY_FRAME_RELEASED)).isNotEmpty();
        addBytes(ByteBuffer.wrap(clip));
        finishRecording();

        List<ByteString> files = readRecordings();
        assertThat(files).hasSize(2);
        assertThat(files.getFirst().concat(readUnparsedBytes()).startsWith(ByteString.copyFrom(clip)))
                .isTrue();
        assertThat(decodeFrames(files.getFirst())).hasSizeBetween(125, 171);
        assertThat(decodeFrames(files.getLast())).hasSize(STEP_COUNT);
    }

    /** Each fragment has half of the capacity, and the input that the drain leaves exceeds it. */
    @ParameterizedTest
    @ValueSource(
            strings = {MPEG_TS, FRAGMENTED_MP4 + " -frag_duration 2000000", MATROSKA + " -cluster_time_limit 2000"})
    void readsInputIfEarlierInputExceedsSmallerSpool(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -b:v 1M -g 50" + format);
        addBytes(ByteBuffer.wrap(clip, 0, clip.length * 3 / 5));
        host.runDrain();
        host.spoolBytes = clip.length / 2;
        host.pipe.maxReadBytes = 4000;
        restartRecorder();
        addBytes(ByteBuffer.wrap(clip, clip.length * 3 / 5, clip.length - clip.length * 3 / 5));
        finishRecording();

        assertThat(decodeAllFiles()).containsSubsequence(decodeFrames(clip));
    }

    @Test
    void continuesIfPauseAfterFullPacketFillsSpool() throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(2, H264_AND_AAC + MPEG_TS));
        // The pause follows the full second packet of a key frame.
        int pauseOffset = Clips.findVideoFrames(clip.toByteArray()).get(25) + 2 * 188;
        ByteString nullPacket = ByteString.fromHex("471fff10" + "ff".repeat(184));
        ByteString stream = clip.substring(0, pauseOffset)
                .concat(ByteString.copyFrom(Collections.nCopies(20_000, nullPacket)))
                .concat(clip.substring(pauseOffset));
        host.spoolBytes = 1 << 20;
        host.names = new FileNames(NAMES.pattern(), 0);
        restartRecorder();
        addBytes(stream);
        finishRecording();

        assertRecordedInOneFile(stream.toByteArray());
    }

    @Test
    void waitsForUploadIfBacklogAndLargeFragmentFillSpool() throws Exception {
        byte[] clip = encodeLargeFragments("4500k");
        host.spoolBytes = 1 << 20;
        startOutage();
        restartRecorder();
        addSteps(clip, 0, STEP_COUNT);
        assertThat(host.pipe.isEmpty()).isFalse();
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @Test
    void storesFragmentsAboveSpoolSizeAsUnparsedAndFails() throws Exception {
        byte[] clip = encodeLargeFragments("16M");
        host.spoolBytes = 1 << 20;
        restartRecorder();
        addBytes(ByteBuffer.wrap(clip));

        assertThat(host.endInput()).contains("--spool-size");
        assertThat(readUnparsedBytes().equals(ByteString.copyFrom(clip))).isTrue();
        assertThat(listAlerts()).contains(FeedAlert.Kind.UNPLAYABLE);
    }

    private static byte[] encodeLargeFragments(String bitRate) throws Exception {
        return Clips.encodeClip(
                3,
                " -an -vf noise=alls=60:allf=t -c:v libx264 -preset ultrafast -g 25 -b:v %s -maxrate %s -bufsize 1M"
                                .formatted(bitRate, bitRate)
                        + FRAGMENTED_MP4);
    }

    private void recordWithLateCrash(byte[] clip, long spoolBytes) throws IOException {
        host.spoolBytes = spoolBytes;
        host.mayFlushBetweenKeyFrames = true;
        restartRecorder();
        addSteps(clip, 0, 171);
        restartRecorder();
        addSteps(clip, 171, STEP_COUNT);
    }

    /** Asserts that less than half a second of the input waits in the pipe. */
    private void addPromptStep(byte[] clip, int step) {
        addStep(clip, step);
        assertThat((long) host.pipe.consumedCount)
                .as("consumed bytes at step %d", step)
                .isGreaterThan((long) clip.length * (step - 12) / STEP_COUNT);
    }

    private void assertRecordedInOneFile(byte[] clip) throws IOException {
        assertThat(listPaths()).hasSize(1);
        assertThat(readRecordings().getFirst().equals(ByteString.copyFrom(clip)))
                .isTrue();
    }

    private byte[] startRecorderAndEncodeLargeClip(int groupFrameCount) throws Exception {
        host.spoolBytes = 4L << 30;
        host.mayFlushBetweenKeyFrames = true;
        host.names = new FileNames(NAMES.pattern(), 0);
        restartRecorder();
        return Clips.encodeClip(
                CLIP_SECONDS,
                " -an -c:v libx264 -preset ultrafast -g " + groupFrameCount
                        + " -b:v 24M -minrate 24M -maxrate 24M -bufsize 1M -x264-params nal-hrd=cbr" + MPEG_TS);
    }
}
