package io.leasefs.metadata.namespace;

import com.google.common.collect.ImmutableList;
import io.leasefs.metadata.wire.SalvageRecord;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.CreateFile;
import org.jspecify.annotations.Nullable;

/**
 * The state of an open file.
 *
 * @param sessionId the holder, or {@link #NO_SESSION_ID} while the file is in recovery
 * @param openChunks the index, pipeline id and members of each open chunk, in index order
 * @param publication the create request of a file that is published on close
 * @param interruptedEpoch the file's epoch before a raise of the generation restarted its recovery, or 0. It is stored from log version 7 on
 * @param salvage null until the salvage of the file has logged a step
 */
public record Lease(
        long sessionId,
        ImmutableList<AddChunk> openChunks,
        @Nullable CreateFile publication,
        long interruptedEpoch,
        @Nullable SalvageRecord salvage) {
    public static final long NO_SESSION_ID = 0;

    /** A lease without chunks, with its elements in the indexes of open files. */
    public static final long HEAP_BYTES = 200;

    Lease(long sessionId, ImmutableList<AddChunk> openChunks, @Nullable CreateFile publication) {
        this(sessionId, openChunks, publication, 0, null);
    }

    public boolean isRevoked() {
        return sessionId == NO_SESSION_ID;
    }

    Lease withOpenChunks(ImmutableList<AddChunk> chunks) {
        return new Lease(sessionId, chunks, publication, interruptedEpoch, salvage);
    }

    Lease withPublication(CreateFile request) {
        return new Lease(sessionId, openChunks, request, interruptedEpoch, salvage);
    }

    Lease withSalvage(@Nullable SalvageRecord record) {
        return new Lease(sessionId, openChunks, publication, interruptedEpoch, record);
    }
}
