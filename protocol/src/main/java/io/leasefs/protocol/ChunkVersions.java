package io.leasefs.protocol;

/** A chunk version is a lease epoch. Its high bits hold the generation that issued it. */
public final class ChunkVersions {
    public static final int GENERATION_SHIFT = 32;

    private ChunkVersions() {}

    public static int getGeneration(long version) {
        return (int) (version >>> GENERATION_SHIFT);
    }
}
