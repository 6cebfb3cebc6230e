package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One read has a key frame, the end of its stream, and the header and first fragment of the next encoder's stream. */
class EncoderRestartDuringStopTest extends SimulatedRecorder {
    private static final String SMALL_STREAM = H264_AND_AAC + " -s 160x120 -b:a 32k";

    @Test
    void startsFileAtEncoderRestartDuringStop() throws Exception {
        checkEncoderRestart(true);
    }

    @Test
    void startsFileAtEncoderRestartWithoutStop() throws Exception {
        checkEncoderRestart(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void drainsEachStreamOfRemainderToItsOwnFile(int missingByteCount) throws Exception {
        byte[] clip = Clips.encodeClip(3, SMALL_STREAM + FRAGMENTED_MP4);
        ByteString firstStream = ByteString.copyFrom(clip, 0, Clips.findFragment(clip, 2) - missingByteCount);
        ByteString secondStream = ByteString.copyFrom(clip, 0, Clips.findFragment(clip, 1));
        addBytes(secondStream);
        host.requestStop();
        addBytes(firstStream.substring(secondStream.size()).concat(secondStream));
        assertThat(host.waitForExit()).isEmpty();

        host.runDrain();
        host.runDrain();

        List<String> expectedFrames = new ArrayList<>(decodeFrames(missingByteCount == 0 ? firstStream : secondStream));
        expectedFrames.addAll(decodeFrames(secondStream));
        assertThat(readRecordings()).hasSize(missingByteCount == 0 ? 3 : 2);
        assertThat(decodeAllFiles()).isEqualTo(expectedFrames);
    }

    @Test
    void splitsRemainderAfterHeaderText() throws Exception {
        byte[] clip = Clips.encodeClip(3, SMALL_STREAM + FRAGMENTED_MP4);
        ByteString stream = ByteString.copyFrom(clip);
        int headerBytes = Clips.findFragment(clip, 0);
        int stopOffset = Clips.findFragment(clip, 1);

        recordWithStop(
                stream.substring(0, stopOffset),
                stream.substring(0, headerBytes)
                        .concat(ByteString.copyFromUtf8("Redistribute latency...\n"))
                        .concat(stream.substring(headerBytes, stopOffset)),
                stream.substring(stopOffset));

        assertThat(decodeAllFiles()).hasSize(100).endsWith(decodeFrames(stream).toArray(String[]::new));
    }

    @Test
    void splitsRemainderAtProgramChange() throws Exception {
        byte[] firstClip = Clips.encodeClip(2, SMALL_STREAM + Clips.MPEG_TS);
        byte[] secondClip = Clips.encodeClip(2, SMALL_STREAM + " -mpegts_start_pid 300" + Clips.MPEG_TS);
        ByteString firstStream = ByteString.copyFrom(firstClip);
        ByteString secondStream = ByteString.copyFrom(secondClip);
        int stopOffset = Clips.findVideoFrames(firstClip).get(24);
        int resumeOffset = secondClip.length / 188 / 4 * 188;

        recordWithStop(
                firstStream.substring(0, stopOffset),
                firstStream.substring(stopOffset).concat(secondStream.substring(0, resumeOffset)),
                secondStream.substring(resumeOffset));

        assertThat(readRecordings()).hasSize(3);
        List<String> expectedFrames = new ArrayList<>(decodeFrames(firstStream));
        expectedFrames.addAll(decodeFrames(secondStream));
        assertThat(decodeAllFiles()).isEqualTo(expectedFrames);
    }

    private void recordWithStop(ByteString bytesBeforeStop, ByteString lastRead, ByteString bytesAfterRestart)
            throws Exception {
        addBytes(bytesBeforeStop);
        host.requestStop();
        addBytes(lastRead);
        assertThat(host.waitForExit()).isEmpty();
        restartRecorder();
        addBytes(bytesAfterRestart);
        finishRecording();
    }

    private void checkEncoderRestart(boolean isStopRequested) throws Exception {
        byte[] firstClip = Clips.encodeClip(3, SMALL_STREAM + FRAGMENTED_MP4);
        byte[] secondClip = Clips.encodeClip(2, SMALL_STREAM + FRAGMENTED_MP4);
        int stopOffset = Clips.findFragment(firstClip, 2);
        int resumeOffset = Clips.findFragment(secondClip, 1);
        addBytes(ByteBuffer.wrap(firstClip, 0, stopOffset));
        if (isStopRequested) {
            host.requestStop();
        }
        addBytes(ByteString.copyFrom(firstClip)
                .substring(stopOffset)
                .concat(ByteString.copyFrom(secondClip, 0, resumeOffset)));
        if (isStopRequested) {
            restartAfterExit();
        }
        addBytes(ByteBuffer.wrap(secondClip, resumeOffset, secondClip.length - resumeOffset));
        finishRecording();

        ByteString lastFile = readRecordings().getLast();
        assertThat(lastFile.size()).as("size of the last file").isEqualTo(secondClip.length);
        assertThat(decodeFrames(lastFile)).isEqualTo(decodeFrames(secondClip));
    }
}
