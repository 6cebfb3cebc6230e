package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts and outages while one group of pictures, or one pause within a frame, exceeds the spool. */
class RestartWithFullSpoolTest extends SimulatedRecorder {
    private static final String ONE_GROUP = H264_AND_AAC + " -g " + STEP_COUNT;
    private static final int MAX_READ_BYTES = 64 << 10;

    /** The cluster is down from {@code outageStep} to the end, which needs the space of the acknowledged frames. */
    @ParameterizedTest
    @CsvSource({"200, -1", "200, 90", "160, -1"})
    void releasesKeyFrameBeforeItFillsTheSpool(int outageStep, int crashStep) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, ONE_GROUP + MPEG_TS);
        host.spoolBytes = MAX_READ_BYTES + clip.length * 2L / 3;
        host.flushInterval = STEP_DURATION;
        host.mayFlushBetweenKeyFrames = true;
        restartRecorder();
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == outageStep) {
                startOutage();
            }
            addStep(clip, step);
            if (step == crashStep) {
                restartRecorder();
            }
        }
        cluster.runFor(STEP_DURATION);
        assertThat(host.pipe.consumedCount).isEqualTo(clip.length);
        finishRecording();

        assertThat(decodeFrames(readRecordings().getLast())).isEqualTo(decodeFrames(clip));
    }

    /** The drain leaves more than the new capacity since the only key frame. Each fragment has half of that capacity. */
    @ParameterizedTest
    @ValueSource(
            strings = {MPEG_TS, FRAGMENTED_MP4 + " -frag_duration 2000000", MATROSKA + " -cluster_time_limit 2000"})
    void continuesGroupThatExceedsSmallerSpoolAfterDrain(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, ONE_GROUP + " -b:v 1M" + format);
        int drainOffset = clip.length * 3 / 5;
        addBytes(ByteBuffer.wrap(clip, 0, drainOffset));
        host.runDrain();
        host.spoolBytes = clip.length / 2;
        host.pipe.maxReadBytes = 4000;
        restartRecorder();
        addBytes(ByteBuffer.wrap(clip, drainOffset, clip.length - drainOffset));
        finishRecording();

        assertThat(decodeFrames(readRecordings().getLast())).hasSize(STEP_COUNT);
    }

    /** The spool has released the header's bytes with the first key frame, and the second one is frame 175. */
    @ParameterizedTest
    @ValueSource(
            strings = {" -f mp4 -movflags empty_moov -frag_duration 700000", MATROSKA + " -cluster_time_limit 700"})
    void keepsHeaderOfReleasedKeyFrameThroughCrash(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -g 175 -b:v 600k" + format);
        host.spoolBytes = clip.length / 2;
        host.mayFlushBetweenKeyFrames = true;
        restartRecorder();
        addSteps(clip, 0, 150);
        assertThat(host.listNotices(Notice.Kind.KEY_FRAME_RELEASED)).isNotEmpty();
        restartRecorder();
        addSteps(clip, 150, STEP_COUNT);
        finishRecording();

        assertThat(decodeFrames(readRecordings().getLast()))
                .isEqualTo(decodeFrames(clip).subList(175, STEP_COUNT));
    }

    @Test
    void storesEveryByteIfPauseAfterFullPacketFillsSpoolAcrossRestarts() throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(2, H264_AND_AAC + MPEG_TS));
        // The pause follows the full second packet of a key frame.
        int pauseOffset = Clips.findVideoFrames(clip.toByteArray()).get(25) + 2 * 188;
        ByteString nullPacket = ByteString.fromHex("471fff10" + "ff".repeat(184));
        ByteString stream = clip.substring(0, pauseOffset)
                .concat(ByteString.copyFrom(Collections.nCopies(20_000, nullPacket)))
                .concat(clip.substring(pauseOffset));
        host.spoolBytes = 1 << 20;
        host.pipe.writeBytes(stream);
        for (int restartCount = 0; !host.pipe.isEmpty(); restartCount++) {
            assertThat(restartCount).isLessThan(10);
            startOutage();
            restartRecorder();
            cluster.runFor(Duration.ofSeconds(1));
            int fullCount = host.pipe.consumedCount;
            endOutage();
            restartRecorder();
            cluster.waitUntil(() -> host.pipe.isEmpty() || host.pipe.consumedCount > fullCount);
        }
        // The restart follows the release of the last key frame, so the rest of its group is unparsed.
        host.endInput();

        assertThat(host.storage.listFiles()).isEmpty();
        ByteString storedBytes = ByteString.copyFrom(readRecordings()).concat(readUnparsedBytes());
        assertThat(storedBytes.size()).isGreaterThanOrEqualTo(stream.size());
    }
}
