package io.leasefs.gateway.upload;

import io.leasefs.media.FrameCounter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells when the next key frame of live MPEG-TS is about to be sent, from the frame count between the last two. A plain
 * upload that is reset then continues in a new file with that key frame. After a reset at another time, the new file
 * starts with frames that cannot be decoded.
 */
final class KeyFramePredictor implements AutoCloseable {
    /** An encoder that interleaves long audio frames sends several video frames within this time. */
    private static final long MAX_BURST_GAP_NANOS = Duration.ofMillis(5).toNanos();

    private final IntConsumer predictionCounter;
    private @Nullable FrameCounter frameCounter;
    private long frameCountAtKeyFrame = -1;
    private long keyFrameInterval;
    private long frameCountAtPredictedKeyFrame;
    private boolean isKeyFrameNear;
    private long lastScanNanos;
    private long frameCountAtBurstStart;
    private long maxBurstFrameCount = 1;
    private long previousMaxBurstFrameCount = 1;

    /** {@code predictionCounter} gets 1 once the key frame interval is known, and then -1 at the close. */
    KeyFramePredictor(IntConsumer predictionCounter) {
        this.predictionCounter = predictionCounter;
    }

    /** Returns true once before each key frame, at the last safe time for a reset. The first call may be anywhere in the stream. */
    boolean scanBytes(ByteBuffer bytes, long nowNanos) {
        if (frameCounter == null) {
            frameCounter = new FrameCounter(this::addKeyFrame);
        }
        if (nowNanos - lastScanNanos > MAX_BURST_GAP_NANOS) {
            frameCountAtBurstStart = frameCounter.getFrameCount();
        }
        lastScanNanos = nowNanos;
        frameCounter.scanBytes(bytes);
        maxBurstFrameCount = Math.max(maxBurstFrameCount, frameCounter.getFrameCount() - frameCountAtBurstStart);
        long framesBeforeKeyFrame = frameCountAtKeyFrame + keyFrameInterval - frameCounter.getFrameCount() - 1;
        // The rest of this burst is in flight. Behind a proxy, the sender's next write succeeds too, and is lost.
        boolean wasKeyFrameNear = isKeyFrameNear;
        isKeyFrameNear = keyFrameInterval > 0
                && framesBeforeKeyFrame > 0
                && framesBeforeKeyFrame <= Math.max(maxBurstFrameCount, previousMaxBurstFrameCount);
        if (!isKeyFrameNear || wasKeyFrameNear) {
            return false;
        }
        frameCountAtPredictedKeyFrame = frameCountAtKeyFrame + keyFrameInterval;
        return true;
    }

    /** Returns whether the key frame that {@link #scanBytes} has last announced has not started yet. */
    boolean isPredictedKeyFramePending() {
        return frameCounter != null && frameCounter.getFrameCount() < frameCountAtPredictedKeyFrame;
    }

    private void addKeyFrame(long frameCount) {
        if (frameCountAtKeyFrame >= 0 && frameCount > frameCountAtKeyFrame + 1) {
            if (keyFrameInterval == 0) {
                predictionCounter.accept(1);
            }
            keyFrameInterval = frameCount - frameCountAtKeyFrame;
        }
        frameCountAtKeyFrame = frameCount;
        previousMaxBurstFrameCount = maxBurstFrameCount;
        maxBurstFrameCount = 1;
    }

    @Override
    public void close() {
        if (keyFrameInterval > 0) {
            predictionCounter.accept(-1);
        }
    }
}
