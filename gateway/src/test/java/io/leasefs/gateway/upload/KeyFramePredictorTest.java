package io.leasefs.gateway.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyFramePredictorTest {
    private static final long FRAME_NANOS = 40_000_000;

    /** The scan starts at frame 10. Key frames 25 and 50 give the interval, so frame 75 is the first to be predicted. */
    @ParameterizedTest
    @CsvSource({"1,73", "4,70"})
    void predictsKeyFrameEarlyEnoughForBurst(int burstFrameCount, int expectedFrameIndex) throws Exception {
        ByteBuffer clip = ByteBuffer.wrap(Clips.encodeClip(4, Clips.H264_AND_AAC + Clips.MPEG_TS));
        List<Integer> frameOffsets = Clips.findVideoFrames(clip.array());
        var predictionCount = new AtomicInteger();
        var resetIndexes = new ArrayList<Integer>();
        try (var predictor = new KeyFramePredictor(predictionCount::addAndGet)) {
            for (int index = 10; index < 90; index++) {
                int offset = frameOffsets.get(index);
                long nowNanos = (index - index % burstFrameCount) * FRAME_NANOS;
                if (predictor.scanBytes(clip.slice(offset, frameOffsets.get(index + 1) - offset), nowNanos)) {
                    resetIndexes.add(index);
                }
            }
            assertThat(predictionCount).hasValue(1);
        }
        assertThat(predictionCount).hasValue(0);
        assertThat(resetIndexes).containsExactly(expectedFrameIndex);
    }
}
