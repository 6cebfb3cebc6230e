package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.LossCheck;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the file ids that this log can have placed on a chunk server without a registration. Only a registered server gets
 * chunks, so a greater id on such a server shows that a lost part of the log has registered it.
 */
final class UnregisteredServerTable implements StateListener {
    private static final long ANY_STORAGE_ID = 0;

    private final IdAllocator idAllocator;

    /** Empty before log version 7. */
    private final Long2LongAVLTreeMap inodeIdLimitsByStorageId = new Long2LongAVLTreeMap();

    UnregisteredServerTable(IdAllocator idAllocator, List<LossCheck> checks) {
        this.idAllocator = idAllocator;
        checks.forEach(check -> inodeIdLimitsByStorageId.put(check.getStorageId(), check.getStartInodeId()));
    }

    /** Allows every id that has been issued so far on every server. */
    void resetLimits() {
        inodeIdLimitsByStorageId.clear();
        inodeIdLimitsByStorageId.put(ANY_STORAGE_ID, idAllocator.getNextInodeId());
    }

    /** Returns {@link Long#MAX_VALUE} if the limit is unknown. */
    long getInodeIdLimit(long storageId) {
        return inodeIdLimitsByStorageId.getOrDefault(
                storageId, inodeIdLimitsByStorageId.getOrDefault(ANY_STORAGE_ID, Long.MAX_VALUE));
    }

    List<LossCheck> encodeChecks() {
        return inodeIdLimitsByStorageId.long2LongEntrySet().stream()
                .map(entry -> LossCheck.newBuilder()
                        .setStorageId(entry.getLongKey())
                        .setStartInodeId(entry.getLongValue())
                        .build())
                .toList();
    }

    @Override
    public void onServerChanged(@Nullable ChunkServerRecord before, @Nullable ChunkServerRecord after) {
        if (before != null && after == null && !inodeIdLimitsByStorageId.isEmpty()) {
            inodeIdLimitsByStorageId.put(before.getStorageId(), idAllocator.getNextInodeId());
        }
    }
}
