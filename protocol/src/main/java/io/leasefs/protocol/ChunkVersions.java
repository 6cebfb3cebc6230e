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
}
