package io.leasefs.chunkserver.pipeline;

import io.leasefs.protocol.wire.PipelineResponse;

/** What one write stream has told its sender about the bytes that it accepts. The {@link WriteBufferLimiter} decides the size. */
final class ReceiveWindow {
    private final WriteBufferLimiter limiter;
    private long acknowledgedBytes;
    private int windowBytes;
    private boolean isInitial = true;
    private boolean isThrottled;

    ReceiveWindow(WriteBufferLimiter limiter) {
        this.limiter = limiter;
    }

    /** Returns whether the sender should learn a new window before the next acknowledgement. */
    boolean isOutdated(boolean isPrompt, long pendingBytes) {
        setThrottled(!isPrompt);
        int newWindowBytes = limiter.computeWindowBytes(isPrompt);
        return newWindowBytes < windowBytes
                || ((isInitial || newWindowBytes > windowBytes) && pendingBytes > windowBytes / 4);
    }

    PipelineResponse.Builder announceInitialWindow(PipelineResponse.Builder response) {
        windowBytes = limiter.computeInitialWindowBytes();
        return response.setWindowBytes(windowBytes);
    }

    PipelineResponse.Builder announceWindow(PipelineResponse.Builder response, boolean isPrompt) {
        isInitial = false;
        windowBytes = limiter.computeWindowBytes(isPrompt);
        return response.setAcknowledgedBytes(acknowledgedBytes).setWindowBytes(windowBytes);
    }

    void recordAcknowledgement(long byteCount, long pendingBytes) {
        acknowledgedBytes += byteCount;
        setThrottled(isThrottled && pendingBytes > 0);
    }

    /** Counts the stream among those that share the limiter's budget, or ceases to. */
    void setThrottled(boolean newIsThrottled) {
        if (newIsThrottled != isThrottled) {
            isThrottled = newIsThrottled;
            limiter.addThrottledStreams(isThrottled ? 1 : -1);
        }
    }
}
