package io.leasefs.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.testkit.Clips;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The capture times in a recorder's files, which are those of the frames' arrival whatever happens to the upload. */
class CaptureTimeTest extends SimulatedRecorder {
    @ParameterizedTest
    @ValueSource(strings = {"none", "outage", "restart", "lease", "stall", "stall restart"})
    void storesArrivalOfEachKeyFrame(String fault) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, Clips.H264_AND_AAC + " -sc_threshold 0" + Clips.MPEG_TS);
        var offsets = new ArrayList<>(Clips.findVideoFrames(clip));
        offsets.set(0, 0);
        offsets.add(clip.length);
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < STEP_COUNT; index++) {
            if (fault.startsWith("stall") && (index == 60 || index == 160)) {
                if (index == 60) {
                    if (fault.endsWith("restart")) {
                        startOutage();
                    }
                    host.node.getHost().pauseProcess();
                } else {
                    host.node.getHost().resumeProcess();
                }
            } else if (index == 60 && !fault.equals("none")) {
                startOutage();
            }
            host.pipe.writeBytes(
                    ByteString.copyFrom(clip, offsets.get(index), offsets.get(index + 1) - offsets.get(index)));
            cluster.runFor(STEP_DURATION);
        }
        if (fault.endsWith("restart")) {
            restartRecorder();
        }
        cluster.runFor(Duration.ofSeconds(fault.equals("lease") ? 120 : 1));
        finishRecording();

        var marks = new ArrayList<CaptureMark>();
        for (String path : listPaths()) {
            AsyncReader file = cluster.waitForResult(reader.getAsyncClient().openFile(path));
            List<CaptureMark> fileMarks = cluster.waitForResult(file.readCaptureMarks(0, file.getLength()));
            assertThat(fileMarks.getFirst())
                    .matches(mark -> mark.offset() == 0 && mark.time().isKeyFrame());
            assertThat(fileMarks.getLast().offset()).isEqualTo(file.getLength() - 1);
            if (!marks.isEmpty()) {
                assertThat(fileMarks.getFirst().getEpochMillis())
                        .isEqualTo(marks.getLast().getEpochMillis());
            }
            // A file ends with the tables of the next file's key frame, and that frame's mark starts at them.
            int frameOffset = Clips.findVideoFrames(reader.readFile(path)).getLast();
            fileMarks.stream()
                    .filter(mark -> !mark.time().isKeyFrame() || mark.offset() <= frameOffset)
                    .forEach(marks::add);
        }
        long startMillis = marks.getFirst().getEpochMillis();
        assertThat(marks.stream()
                        .filter(mark -> mark.time().isKeyFrame())
                        .map(mark -> Math.round((mark.getEpochMillis() - startMillis) / 40.0)))
                .containsExactly(0L, 25L, 50L, 75L, 100L, 125L, 150L, 175L);
        assertThat(marks.getLast().getEpochMillis() - startMillis).isBetween(7900L, 8000L);
    }
}
