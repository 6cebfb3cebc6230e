package io.leasefs.protocol;

/** A chunk version is a lease epoch. Its high bits hold the generation that issued it. */
public final class ChunkVersions {
    public static final int GENERATION_SHIFT = 32;

    /** The version with which the replicas of a deleted file are fenced. It is above every lease epoch, and of no generation. */
    public static final long DELETED_FILE_VERSION = Long.MAX_VALUE;

    private ChunkVersions() {}

    public static int getGeneration(long version) {
        return (int) (version >>> GENERATION_SHIFT);
    }

    /** Release 0.2.0 gave the chunks of a restored recovery the last epoch of a generation. */
    public static boolean isLastEpoch(long epoch) {
        return getGeneration(epoch + 1) != getGeneration(epoch);
    }

    /**
     * Returns whether two versions of one generation cannot belong to one chunk, whose replicas have the epoch of its lease or
     * that of the lease's recovery. Version 0 proves nothing.
     */
    public static boolean areOfDifferentLeases(long version, long otherVersion) {
        return Math.min(version, otherVersion) != 0
                && getGeneration(version) == getGeneration(otherVersion)
                && !isLastEpoch(Math.max(version, otherVersion))
                && Math.abs(version - otherVersion) > 1;
    }
}
