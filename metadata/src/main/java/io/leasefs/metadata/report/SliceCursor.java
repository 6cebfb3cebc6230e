package io.leasefs.metadata.report;

import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.SealedSlice;
import java.util.ArrayList;
import java.util.List;

/** One slice of a full report, and the outcome of its replicas so far. One thread at a time uses it. */
final class SliceCursor {
    final SliceReader reader;
    final int slot;
    final boolean isEmpty;

    /** The replicas that the logged extents do not confirm, which were not recorded. */
    final List<ReplicaReport> unmatchedReplicas = new ArrayList<>();

    /** The XOR of the digests of the replicas that were new for the slot. */
    long digestChange;

    /** Creates a cursor at the first replica. */
    SliceCursor(SealedSlice slice, int slot) {
        this.reader = new SliceReader(slice);
        this.slot = slot;
        this.isEmpty = !reader.readReplica();
    }
}
