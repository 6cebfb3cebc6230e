package io.leasefs.chunkserver.pipeline;

/** An open stream of a {@link PipelineSession}. */
interface SessionStream {
    /** Ends the stream without an answer, and removes it from its session. Idempotent. */
    void close();
}
