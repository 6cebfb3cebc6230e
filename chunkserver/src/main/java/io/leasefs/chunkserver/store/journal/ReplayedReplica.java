package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.store.ReplicaHeader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the retained records of one journal say about one replica. */
public final class ReplayedReplica {
    final List<JournalExtent> extents = new ArrayList<>();

    @Nullable
    ReplicaHeader header;

    long headerAddress = Journal.NO_ADDRESS;
    long syncedBytes;
    boolean isReleased;

    /** Returns the extents in ascending order. The replica's file had all earlier bytes when their records were trimmed. */
    public List<JournalExtent> getExtents() {
        return extents;
    }

    /** Returns the latest header, or null if the name of the replica's file has replaced it. */
    public @Nullable ReplicaHeader findHeader() {
        return header;
    }

    /** Returns the batch with the latest header, or {@link Journal#NO_ADDRESS}. */
    public long getHeaderAddress() {
        return headerAddress;
    }

    /** Returns the position below which later records prove that the bytes were synced. */
    public long getSyncedBytes() {
        return syncedBytes;
    }

    public boolean isReleased() {
        return isReleased;
    }
}
