package io.leasefs.protocol;

import io.leasefs.protocol.wire.InodeStatus;

/**
 * The identity of a replica within its chunk id: the epoch of the lease that wrote it, or of that lease's recovery, which is one
 * higher. The high 32 bits are the generation that issued the epoch.
 *
 * <p>A lost part of the log may have given the same chunk id to other bytes. Such a replica is of another <em>history</em>, and
 * the order of its version and the logged one has no meaning.
 */
public record ChunkVersion(long value) {
    /** The version with which the replicas of a deleted file are fenced. It is above every lease epoch, and of no generation. */
    public static final ChunkVersion DELETED_FILE = new ChunkVersion(Long.MAX_VALUE);

    private static final int GENERATION_SHIFT = 32;

    public static ChunkVersion of(long value) {
        return new ChunkVersion(value);
    }

    /** Returns the lowest version of {@code generation}. No client's lease has it. */
    public static ChunkVersion getFirst(int generation) {
        return new ChunkVersion((long) generation << GENERATION_SHIFT);
    }

    /** Returns the epoch of a file without the raise that started its present recovery. */
    public static ChunkVersion getWriterEpoch(InodeStatus status) {
        ChunkVersion epoch = of(status.getEpoch());
        return status.getIsRecovering() ? epoch.getRecoveredEpoch() : epoch;
    }

    /** Returns whether a restore has interrupted the file, and its salvage has not closed it yet. */
    public static boolean isSalvaging(InodeStatus status) {
        return status.getIsRecovering() && of(status.getEpoch()).isFirstOfGeneration();
    }

    public int getGeneration() {
        return (int) (value >>> GENERATION_SHIFT);
    }

    public boolean isFirstOfGeneration() {
        return equals(getFirst(getGeneration()));
    }

    public boolean isOfDeletedFile() {
        return equals(DELETED_FILE);
    }

    /** Returns the version that the recovery of a lease with this epoch assigns. */
    public ChunkVersion getRecoveryVersion() {
        return new ChunkVersion(value + 1);
    }

    /** Returns the epoch of the lease whose recovery assigns this version. */
    public ChunkVersion getRecoveredEpoch() {
        return new ChunkVersion(value - 1);
    }

    /** Returns whether a chunk that the lease {@code writerEpoch} wrote can have this version. */
    public boolean mayBeOfLease(ChunkVersion writerEpoch) {
        return equals(writerEpoch) || equals(writerEpoch.getRecoveryVersion());
    }

    /** Returns whether both versions are of one generation, and no lease can have both. Version 0 proves nothing. */
    public boolean isOfOtherLease(ChunkVersion other) {
        return provesLease()
                && other.provesLease()
                && getGeneration() == other.getGeneration()
                && !mayBeOfLease(other)
                && !other.mayBeOfLease(this);
    }

    /** Returns whether two replicas of one chunk id with these versions were issued by different logs. */
    public boolean isOfOtherHistory(ChunkVersion other) {
        return getGeneration() != other.getGeneration() || isOfOtherLease(other);
    }

    /** Release 0.2.0 stored the chunks of a restored file with the last version of a generation. */
    private boolean provesLease() {
        return value != 0 && !getRecoveryVersion().isFirstOfGeneration();
    }
}
