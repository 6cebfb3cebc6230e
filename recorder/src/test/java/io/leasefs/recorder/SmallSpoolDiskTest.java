package io.leasefs.recorder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The spool's disk is far smaller than its capacity. */
class SmallSpoolDiskTest extends SimulatedRecorder {
    private long diskBytes = 16 << 20;

    @Override
    SpoolDirectory openSpoolDirectory() throws IOException {
        Path path = Files.createDirectories(directory.resolve("spool"));
        return new SpoolDirectory(path, FileChannel.open(path.resolve("lock"), CREATE, WRITE)) {
            @Override
            long getUsableBytes() {
                return diskBytes
                        - Arrays.stream(Objects.requireNonNull(path.toFile().listFiles()))
                                .mapToLong(File::length)
                                .sum();
            }
        };
    }

    @Test
    void releasesKeyFrameBeforeAcknowledgedInputFillsTheDisk() throws Exception {
        byte[] clip = startRecorderAndEncodeClip();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
            assertThat(spoolDirectory.getUsableBytes()).as("at step %d", step).isPositive();
        }
        finishRecording();

        assertThat(filesById.values()).containsExactly(ByteString.copyFrom(clip));
    }

    @Test
    void releasesKeyFrameIfTheDiskFillsDuringAPause() throws Exception {
        diskBytes = 1L << 30;
        byte[] clip = startRecorderAndEncodeClip();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
        }

        diskBytes -= spoolDirectory.getUsableBytes();
        splitter.runTimers();

        assertThat(spoolDirectory.getUsableBytes()).isGreaterThan(clip.length / 2);
        finishRecording();
        assertThat(filesById.values()).containsExactly(ByteString.copyFrom(clip));
    }

    @Test
    void releasesKeyFrameIfTheDiskFillsAfterAStop() throws Exception {
        diskBytes = 1L << 30;
        byte[] clip = startRecorderAndEncodeClip();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
        }
        splitter.requestStop();
        nowMillis += FlushSchedule.MAX_KEY_FRAME_WAIT_MILLIS;
        splitter.runTimers();
        splitter.endInput(false);
        uploadSpool();

        diskBytes -= spoolDirectory.getUsableBytes();
        restartRecorder();
        for (int tick = 0; tick < 30; tick++) {
            nowMillis += 1000;
            splitter.runTimers();
            uploadSpool();
        }

        assertThat(spoolDirectory.getUsableBytes()).as("usable bytes").isGreaterThan(clip.length / 2);
        finishRecording();
        assertThat(filesById).hasSize(1);
    }

    @Test
    @ExpectedFailure("a group of pictures of at most 4 MiB keeps the whole data file that has its key frame")
    void releasesShortGroupThatSpansTwoDataFiles() throws Exception {
        diskBytes = 1L << 30;
        byte[] clip = startRecorderAndEncodeClip(30);
        for (int step = 0; step < 58; step++) {
            addStep(clip, step);
            uploadSpool();
        }

        diskBytes -= spoolDirectory.getUsableBytes();
        nowMillis += FlushSchedule.MAX_KEY_FRAME_WAIT_MILLIS;
        splitter.runTimers();
        uploadSpool();
        splitter.runTimers();

        assertThat(spoolDirectory.getUsableBytes()).as("usable bytes").isGreaterThan(1 << 20);
    }

    private byte[] startRecorderAndEncodeClip() throws Exception {
        return startRecorderAndEncodeClip(1000);
    }

    private byte[] startRecorderAndEncodeClip(int groupFrameCount) throws Exception {
        spoolBytes = 4L << 30;
        flushSettings = new FlushSchedule.Settings(FlushSchedule.DEFAULT_INTERVAL, true);
        restartRecorder();
        return Clips.encodeClip(
                CLIP_SECONDS,
                " -an -c:v libx264 -preset ultrafast -g " + groupFrameCount
                        + " -b:v 24M -minrate 24M -maxrate 24M -bufsize 1M" + " -x264-params nal-hrd=cbr"
                        + Clips.MPEG_TS);
    }
}
