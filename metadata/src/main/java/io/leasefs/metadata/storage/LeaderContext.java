package io.leasefs.metadata.storage;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.function.Consumer;

/** What a leader's components may do during one term. Callbacks run later on the metadata loop, never inline. */
public interface LeaderContext {
    long getTerm();

    /** Returns the lease clock, which starts at 0 in each term and advances only while a quorum confirms it. */
    long getLeaseClockNanos();

    /**
     * Logs an edit, batched with all others, and calls back exactly once: after the edit is applied, with its
     * response; or with a {@code NOT_LEADER} or {@code UNAVAILABLE} failure, after which it may still commit.
     */
    void proposeEdit(Edit edit, Consumer<MetadataResponse> callback);

    /** Passes true if this server still leads, and has applied all that was committed before the call. */
    void awaitReadBarrier(Consumer<Boolean> callback);

    /** Renews the session that holds this lease, if the epoch is the file's current one. */
    void renewLease(LeaseId lease);
}
