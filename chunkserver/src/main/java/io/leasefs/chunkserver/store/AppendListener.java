package io.leasefs.chunkserver.store;

import io.leasefs.protocol.wire.Progress;
import java.io.IOException;

/** Receives the results of a replica's appends on the store's event loop. */
public interface AppendListener {
    void onDurable(Progress durable);

    /**
     * Reports that the queued packets were dropped and that the replica accepts no more. It has failed, unless
     * {@code cause} is a {@link io.leasefs.protocol.disk.DiskFullException} from a write.
     */
    void onAppendFailure(IOException cause);
}
