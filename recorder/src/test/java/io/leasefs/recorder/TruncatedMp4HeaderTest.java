package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fragmented MP4 that is cut before its first boundary must not become a file. */
class TruncatedMp4HeaderTest extends SimulatedRecorder {
    private static final int OFFSET_INSIDE_MOOV = 446;

    @Test
    void discardsPartialMoovAtEndOfInput() throws Exception {
        checkEndOfInput(encodeMp4(), OFFSET_INSIDE_MOOV);
    }

    @ParameterizedTest
    @ValueSource(ints = {-4, 0, 4})
    void discardsFileTypeWithoutMoovAtEndOfInput(int distanceFromFileTypeEnd) throws Exception {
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
        splitter.addBytes(file.duplicate());
        finishRecording();

        assertThat(filesById.values()).containsExactly(ByteString.copyFrom(file));
    }

    @Test
    void discardsPartialFirstFragmentAtEndOfInput() throws Exception {
        byte[] clip = encodeMp4();
        checkEndOfInput(clip, Clips.findFragment(clip, 1) - 1);
    }

    @Test
    void discardsPartialMoovAtEncoderRestart() throws Exception {
        byte[] clip = encodeMp4();
        splitter.addBytes(ByteBuffer.wrap(clip, 0, OFFSET_INSIDE_MOOV));
        checkOnlyNextClipIsStored(clip);
    }

    @Test
    void discardsPartialMoovIfMpegTsFollowsCrash() throws Exception {
        splitter.addBytes(ByteBuffer.wrap(encodeMp4(), 0, OFFSET_INSIDE_MOOV));
        restartRecorder();
        checkOnlyNextClipIsStored(Clips.encodeClip(3, H264_AND_AAC + MPEG_TS));
    }

    private static byte[] encodeMp4() throws Exception {
        return Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
    }

    private void checkEndOfInput(byte[] clip, int byteCount) throws Exception {
        splitter.addBytes(ByteBuffer.wrap(clip, 0, byteCount));
        long discardedBytes = splitter.endInput(false);
        uploadSpool();

        assertThat(filesById.values().stream().map(ByteString::size)).isEmpty();
        assertThat(discardedBytes).isEqualTo(byteCount);
    }

    private void checkOnlyNextClipIsStored(byte[] nextClip) throws Exception {
        splitter.addBytes(ByteBuffer.wrap(nextClip));
        finishRecording();

        assertThat(filesById.values().stream().map(ByteString::size)).containsExactly(nextClip.length);
    }
}
