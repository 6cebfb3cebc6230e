package io.leasefs.cli.record;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** Fragmented MP4 that is cut before its first boundary must not become a file. */
class TruncatedMp4HeaderTest extends SimulatedRecorder {
    private static final int OFFSET_INSIDE_MOOV = 446;

    @Test
    @ExpectedFailure("MP4 counts as truncated only after its moov box")
    void discardsPartialMoovAtEndOfInput() throws Exception {
        checkEndOfInput(encodeMp4(), OFFSET_INSIDE_MOOV);
    }

    @Test
    void discardsPartialFirstFragmentAtEndOfInput() throws Exception {
        byte[] clip = encodeMp4();
        checkEndOfInput(clip, Clips.findFragment(clip, 1) - 1);
    }

    @Test
    @ExpectedFailure("MP4 counts as truncated only after its moov box")
    void discardsPartialMoovAtEncoderRestart() throws Exception {
        byte[] clip = encodeMp4();
        splitter.addBytes(ByteBuffer.wrap(clip, 0, OFFSET_INSIDE_MOOV));
        checkOnlyNextClipIsStored(clip);
    }

    @Test
    @ExpectedFailure("new input counts as the continuation of a restored stream whose header is incomplete")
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
