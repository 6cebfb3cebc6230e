package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The streams of MPEG-TS move to other PIDs. */
class PidChangeTest extends SimulatedRecorder {
    private static final int PACKET_BYTES = 188;
    private static final String SMALL_VIDEO = H264_AND_AAC + " -s 96x64";

    private ByteString firstStream = ByteString.EMPTY;
    private ByteString secondStream = ByteString.EMPTY;

    @BeforeEach
    void encodeStreams() throws Exception {
        firstStream = ByteString.copyFrom(Clips.encodeClip(CLIP_SECONDS, SMALL_VIDEO + MPEG_TS));
        secondStream = ByteString.copyFrom(Clips.encodeClip(2, SMALL_VIDEO + " -mpegts_start_pid 300" + MPEG_TS));
    }

    @Test
    void fileBeforeChangePlaysWithItsFirstVideoStream() throws Exception {
        assertFirstFilePlays("0:v:0");
    }

    @Test
    void fileBeforeChangePlaysWithAllVideoStreams() throws Exception {
        assertFirstFilePlays("0:v");
    }

    @Test
    void stopAfterChangeLosesNoFrame() throws Exception {
        assertStopLosesNoFrame(firstStream.size() + 4 * PACKET_BYTES);
    }

    @Test
    void stopAtChangeLosesNoFrame() throws Exception {
        assertStopLosesNoFrame(firstStream.size());
    }

    private void assertFirstFilePlays(String streamSpecifier) throws Exception {
        addBytes(firstStream);
        addBytes(secondStream);
        finishRecording();

        Path file = Files.write(
                directory.resolve("first.ts"), readRecordings().getFirst().toByteArray());
        assertThat(Clips.decodeFrames("-i " + file + " -map " + streamSpecifier))
                .isEqualTo(decodeFrames(firstStream));
    }

    private void assertStopLosesNoFrame(int stopOffset) throws Exception {
        ByteString input = firstStream.concat(secondStream);
        addBytes(input.substring(0, stopOffset));
        host.requestStop();
        restartAfterExit();
        addBytes(input.substring(stopOffset));
        finishRecording();

        List<String> expectedFrames = new ArrayList<>(decodeFrames(firstStream));
        expectedFrames.addAll(decodeFrames(secondStream));
        assertThat(decodeAllFiles()).containsAll(expectedFrames);
    }
}
