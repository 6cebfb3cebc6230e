package io.leasefs.ingest;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The spools of one ingest server. It bounds those of a feed by opening no more. Confined to the server's loop. */
final class FeedSpools {
    /** Bounds the threads of a feed whose receivers keep changing while their spools cannot be drained. */
    private static final int MAX_SPOOL_COUNT_PER_FEED = 8;

    private final IngestContext context;
    private final RandomGenerator random;
    private final BooleanSupplier isLeaderSilent;
    private final List<FeedSpool> spools = new ArrayList<>();

    /** The spools call {@code isLeaderSilent} on their own loops. */
    FeedSpools(IngestContext context, RandomGenerator random, BooleanSupplier isLeaderSilent) {
        this.isLeaderSilent = isLeaderSilent;
        this.context = context;
        this.random = random;
    }

    /** Uploads and deletes a spool that an earlier process has left. */
    void drainSpool(String name) {
        FeedSpool spool = addSpool(name, "");
        spool.recordInputEnd();
        spool.getLoop().execute(spool::drainSpool);
    }

    boolean hasRoom(String directory) {
        List<FeedSpool> feedSpools = spools.stream()
                .filter(spool -> spool.getDirectory().equals(directory))
                .toList();
        return feedSpools.size() < MAX_SPOOL_COUNT_PER_FEED
                && feedSpools.stream().mapToLong(FeedSpool::getBlockedBytes).sum()
                        < context.settings().spoolBytes();
    }

    FeedSpool createSpool(String directory) {
        return addSpool(HexFormat.of().toHexDigits(random.nextLong()), directory);
    }

    void discardInputAfter(String directory, long nanoTime) {
        for (FeedSpool spool : spools) {
            if (spool.getDirectory().equals(directory) && !spool.isClosed()) {
                spool.getLoop().execute(() -> spool.discardInputAfter(nanoTime));
            }
        }
    }

    void removeClosedSpools() {
        spools.removeIf(FeedSpool::isClosed);
    }

    boolean isEmpty() {
        return spools.isEmpty();
    }

    long getDrainBytes() {
        return spools.stream().mapToLong(FeedSpool::getDrainBytes).sum();
    }

    boolean isUploadBlocked() {
        return spools.stream().anyMatch(FeedSpool::isWaitingForCluster)
                && spools.stream().noneMatch(FeedSpool::hasRecentFlush);
    }

    /** Returns for how long an upload has waited while the cluster has acknowledged no other. */
    long getUploadStallMillis() {
        return Math.min(
                spools.stream().mapToLong(FeedSpool::getWaitMillis).max().orElse(0),
                spools.stream().mapToLong(FeedSpool::getMillisSinceFlush).min().orElse(0));
    }

    boolean hasStalledDrain() {
        return spools.stream().anyMatch(FeedSpool::isDrainStalled);
    }

    private FeedSpool addSpool(String name, String directory) {
        var spool = new FeedSpool(context, name, directory, isLeaderSilent);
        spools.add(spool);
        return spool;
    }
}
