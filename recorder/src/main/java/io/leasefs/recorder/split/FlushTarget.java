package io.leasefs.recorder.split;

import io.leasefs.recorder.wire.Checkpoint;

/**
 * An input offset at which a file can be flushed.
 *
 * @param checkpoint where a scan resumes once the flush is acknowledged
 * @param storedOffset the end of the input that the next file need not repeat then. It is below {@code offset} only if the file
 *     ends with an MP4 fragment that lists just some of its frames.
 */
public record FlushTarget(long offset, Checkpoint checkpoint, long storedOffset) {
    FlushTarget(long offset, Checkpoint checkpoint) {
        this(offset, checkpoint, offset);
    }
}
