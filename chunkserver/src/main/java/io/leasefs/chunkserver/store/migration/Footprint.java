package io.leasefs.chunkserver.store.migration;

/**
 * The files that hold a replica's packets and its index. A sealed replica's index is in the last one, because it was written after the packets.
 *
 * @param firstRank the least {@linkplain Addresses#getRank rank} of those files. Once it is copied, the replica has a file of its own.
 */
record Footprint(long firstRank, long lastRank, long sizeBytes) {
    static Footprint fromUsages(long[] usages, long serialNumber) {
        long firstRank = Long.MAX_VALUE;
        long lastRank = Long.MIN_VALUE;
        long sizeBytes = 0;
        for (long usage : usages) {
            if (Addresses.isLost(usage)) {
                continue;
            }
            long rank = Addresses.getRank(usage, serialNumber);
            firstRank = Math.min(firstRank, rank);
            lastRank = Math.max(lastRank, rank);
            sizeBytes += Addresses.getPosition(usage);
        }
        return firstRank > lastRank
                ? new Footprint(Addresses.NO_FILE_RANK, Addresses.NO_FILE_RANK, 0)
                : new Footprint(firstRank, lastRank, sizeBytes);
    }

    static Footprint fromReplica(LogReplica replica) {
        return fromUsages(replica.createEntry().computeFootprint(), replica.getSerialNumber());
    }
}
