package io.leasefs.media;

import io.leasefs.media.parser.KeyFrame;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.InputFormat;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/** Counts the frames of the first video stream of MPEG-TS, from any offset on. Not thread-safe. */
public final class FrameCounter {
    private final InputParser parser;
    private long frameCount;

    /** {@code keyFrameListener} gets the frame count at the end of each key frame, which is known when the next frame starts. */
    public FrameCounter(LongConsumer keyFrameListener) {
        parser = new InputParser(new Listener(keyFrameListener), InputFormat.MPEGTS, 0);
    }

    /** Scans the remaining bytes of {@code bytes}, and does not change its position. */
    public void scanBytes(ByteBuffer bytes) {
        parser.parseBytes(bytes);
        parser.flushPendingBytes();
    }

    /** Returns how many frames have started. */
    public long getFrameCount() {
        return frameCount;
    }

    private final class Listener implements ParserListener {
        private final LongConsumer keyFrameListener;
        private long boundary;

        Listener(LongConsumer keyFrameListener) {
            this.keyFrameListener = keyFrameListener;
        }

        @Override
        public boolean needsKeyFrames() {
            return true;
        }

        @Override
        public long getBoundary() {
            return boundary;
        }

        @Override
        public void addBoundary(long offset) {
            boundary = Math.max(boundary, offset);
        }

        @Override
        public void addVideoFrames(long trackId, boolean isPrimary, long count) {
            frameCount += isPrimary ? count : 0;
        }

        @Override
        public void addKeyFrame(KeyFrame keyFrame) {
            if (keyFrame.entryPoint() != null) {
                keyFrameListener.accept(frameCount);
            }
        }
    }
}
