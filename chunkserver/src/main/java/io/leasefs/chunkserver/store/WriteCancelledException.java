package io.leasefs.chunkserver.store;

import java.io.IOException;

/** The stream of a queued write has ended, so nothing of it was stored. */
public final class WriteCancelledException extends IOException {
    public WriteCancelledException() {
        super("the write was cancelled");
    }
}
