package io.leasefs.chunkserver.store;

import io.leasefs.protocol.wire.FeedLoad;
import java.util.List;

/**
 * The state of one disk's journals.
 *
 * @param sizeBytes the size of the journal that takes new replicas, or 0 if there is none
 * @param usedBytes the part of that journal that cannot be reused yet
 * @param backlogBytes the packets that are in no replica file yet
 * @param pendingFileCount the replicas that have no file yet
 * @param delayNanos positive while writers should prefer other disks
 * @param isDegraded whether the configured journal cannot be used, so that flushes wait for the data disk
 * @param hasMissingJournal whether the load could not open a journal that may hold packets, or has lost the list of them
 * @param hasOfflineJournal whether a journal that has failed since the load holds packets, and cannot be read now
 * @param hasUsedDirectory whether the disk has had a journal in {@code journal.directory} since that was set
 * @param externalFileNames the files in {@code journal.directory} that the disk uses
 * @param feedLoad the rates of the feeds that write to the disk
 */
public record JournalStatus(
        long sizeBytes,
        long usedBytes,
        long backlogBytes,
        int pendingFileCount,
        long delayNanos,
        boolean isDegraded,
        boolean hasMissingJournal,
        boolean hasOfflineJournal,
        boolean hasUsedDirectory,
        List<String> externalFileNames,
        FeedLoad feedLoad) {
    public static final JournalStatus NONE =
            new JournalStatus(0, 0, 0, 0, 0, false, false, false, false, List.of(), FeedLoad.getDefaultInstance());

    /** Destaging keeps a journal about half full while it keeps up. */
    public static boolean isNearlyFull(long usedBytes, long sizeBytes) {
        return usedBytes > computeNearlyFullBytes(sizeBytes);
    }

    public static long computeNearlyFullBytes(long sizeBytes) {
        return sizeBytes / 8 * 7;
    }

    public boolean isNearlyFull() {
        return isNearlyFull(usedBytes, sizeBytes);
    }
}
