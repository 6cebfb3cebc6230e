package io.leasefs.chunkserver.store;

/** The free space that packets may not use. Indexes and the migration need it. */
public final class DiskReserve {
    private static final int SMALL_DISK_DIVISOR = 20;
    private static final long NORMAL_RESERVE_BYTES = 1L << 30;

    /** Keeps the reserve at four segments or more of a log that is migrated, whose segments grew with the capacity. */
    private static final int LARGE_DISK_DIVISOR = 4096;

    private DiskReserve() {}

    public static long computeReserveBytes(long capacityBytes) {
        return Math.clamp(NORMAL_RESERVE_BYTES, capacityBytes / LARGE_DISK_DIVISOR, capacityBytes / SMALL_DISK_DIVISOR);
    }
}
