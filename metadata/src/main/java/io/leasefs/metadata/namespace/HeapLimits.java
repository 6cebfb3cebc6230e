package io.leasefs.metadata.namespace;

/**
 * The limits of {@link MetadataState#getEstimatedHeapBytes} for a leader's heap. They decide only what the leader proposes, so
 * members with other heaps apply the same edits.
 */
public record HeapLimits(long maxHeapBytes) {
    private static final long RESERVED_HEAP_BYTES = 128 << 20;

    /** It is below the name limit, so that the entries of the trash give way before any creation is refused. */
    private static final double TRASH_LIMIT_FRACTION = 0.55;

    private static final double NAME_LIMIT_FRACTION = 0.6;
    private static final double HARD_LIMIT_FRACTION = 0.7;
    private static final double CHUNK_LIMIT_FRACTION = 0.75;

    /** The entries of deleted files may always take this much, and so may those of expired files. */
    private static final double MIN_TRASH_FRACTION = 0.025;

    /** Beyond it, each token can add only a share of the difference to the hard limit. */
    public long getNameLimitBytes() {
        return computeLimitBytes(NAME_LIMIT_FRACTION);
    }

    /** Beyond it, no name is added and no pipeline is allocated. */
    public long getHardLimitBytes() {
        return computeLimitBytes(HARD_LIMIT_FRACTION);
    }

    /** Beyond it, no chunk is added, even on a pipeline that its writer has already. */
    public long getChunkLimitBytes() {
        return computeLimitBytes(CHUNK_LIMIT_FRACTION);
    }

    /** Returns the limit of the {@linkplain TrashUsage#getEntryHeapBytes entries} of {@code usage}, which belongs to {@code state}. */
    public long getTrashLimitBytes(MetadataState state, TrashUsage usage) {
        long otherBytes = state.getEstimatedHeapBytes() - usage.getEntryHeapBytes();
        return Math.max(computeLimitBytes(MIN_TRASH_FRACTION), computeLimitBytes(TRASH_LIMIT_FRACTION) - otherBytes);
    }

    /** Returns whether the evictions are so far behind the deletions that no further entry may be added. */
    public boolean isTrashOverfull(MetadataState state) {
        TrashUsage usage = state.getNamespace().getTrash().getDeletedInodes();
        return usage.getEntryHeapBytes() > getTrashLimitBytes(state, usage) + computeLimitBytes(MIN_TRASH_FRACTION);
    }

    private long computeLimitBytes(double fraction) {
        return (long) (fraction * Math.max(maxHeapBytes / 2, maxHeapBytes - RESERVED_HEAP_BYTES));
    }
}
