package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fragmented MP4 that is cut before its first boundary must not become a file. */
class TruncatedMp4HeaderTest extends SimulatedRecorder {
    private static final int OFFSET_INSIDE_MOOV = 446;

    @Test
    void separatesPartialMoovAtEndOfInput() throws Exception {
        checkEndOfInput(encodeMp4(), OFFSET_INSIDE_MOOV);
    }

    @ParameterizedTest
    @ValueSource(ints = {-4, 0, 4})
    void separatesFileTypeWithoutMoovAtEndOfInput(int distanceFromFileTypeEnd) throws Exception {
        byte[] clip = encodeMp4();
        checkEndOfInput(clip, ByteBuffer.wrap(clip).getInt() + distanceFromFileTypeEnd);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void keepsEveryByteOfMp4WithoutFragments(int missingByteCount) throws Exception {
        ByteBuffer file = ByteBuffer.allocate(16 + 200 + 200);
        file.putInt(0, 16).put(4, "ftypisom".getBytes(US_ASCII));
        file.putInt(16, 200).put(20, "mdat".getBytes(US_ASCII));
        file.putInt(216, 200).put(220, "moov".getBytes(US_ASCII));
        file.limit(file.capacity() - missingByteCount);
        host.names = new FileNames(NAMES.pattern(), 0);
        restartRecorder();
        addBytes(file.duplicate());
        finishRecording();

        assertThat(readRecordings()).containsExactly(ByteString.copyFrom(file));
    }

    @Test
    void separatesPartialFirstFragmentAtEndOfInput() throws Exception {
        byte[] clip = encodeMp4();
        checkEndOfInput(clip, Clips.findFragment(clip, 1) - 1);
    }

    @Test
    void separatesPartialMoovAtEncoderRestart() throws Exception {
        byte[] clip = encodeMp4();
        addBytes(ByteBuffer.wrap(clip, 0, OFFSET_INSIDE_MOOV));
        checkOnlyNextClipIsStored(clip);
    }

    @Test
    void separatesPartialMoovIfMpegTsFollowsCrash() throws Exception {
        addBytes(ByteBuffer.wrap(encodeMp4(), 0, OFFSET_INSIDE_MOOV));
        restartRecorder();
        checkOnlyNextClipIsStored(Clips.encodeClip(3, H264_AND_AAC + MPEG_TS));
    }

    private static byte[] encodeMp4() throws Exception {
        return Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
    }

    private void checkEndOfInput(byte[] clip, int byteCount) throws Exception {
        addBytes(ByteBuffer.wrap(clip, 0, byteCount));
        assertThat(host.endInput()).contains(".unparsed");

        assertThat(readRecordings().stream().map(ByteString::size)).isEmpty();
        assertThat(readUnparsedBytes()).isEqualTo(ByteString.copyFrom(clip, 0, byteCount));
    }

    private void checkOnlyNextClipIsStored(byte[] nextClip) throws Exception {
        addBytes(ByteBuffer.wrap(nextClip));
        finishRecording();

        assertThat(readRecordings().stream().map(ByteString::size)).containsExactly(nextClip.length);
        assertThat(readUnparsedBytes()).hasSize(OFFSET_INSIDE_MOOV);
    }
}
