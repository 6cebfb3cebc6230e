package io.leasefs.chunkserver.store.migration;

import io.leasefs.chunkserver.store.migration.BatchFormat.Batch;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ReadableFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the batches after a checkpoint to a catalog. Used once. Methods block.
 *
 * <p>A damaged or unreadable table is replaced by its copy in the next batch. Without an intact copy its records are
 * unknown, so every replica that was unsealed then gets an unreadable end, unless a later append shows what it lost.
 * Otherwise a lease recovery could take a truncated replica for a complete one.
 */
final class LogReplay {
    private static final Logger LOG = LoggerFactory.getLogger(LogReplay.class);
    private static final long NO_DAMAGE = Long.MAX_VALUE;

    private final Disk disk;
    private final BatchFormat format;
    private final Catalog catalog;
    private final LongSet suspectSerialNumbers = new LongOpenHashSet();

    /** Where reads have failed since {@code appliedAddress}. */
    private final LongList failedAddresses = new LongArrayList();

    /** Those of the failed reads that no copy of a table has replaced. */
    private final LongList unreadAddresses = new LongArrayList();

    /** The address after the last batch that the catalog includes. */
    private long appliedAddress;

    /** The first address from {@code appliedAddress} on at which a batch was synced, but cannot be read. */
    private long damagedAddress = NO_DAMAGE;

    LogReplay(Disk disk, BatchFormat format, Catalog catalog, long replayAddress) {
        this.disk = disk;
        this.format = format;
        this.catalog = catalog;
        this.appliedAddress = replayAddress;
    }

    /**
     * Applies the batches from {@code startAddress} to the end of its segment. Segments come in ascending order.
     *
     * @param isListed whether the directory's listing had the segment. If it is missing now, the disk may be unmounted.
     */
    void replaySegment(long startAddress, boolean isListed) throws ResourceLimitException {
        int number = Addresses.getSegment(startAddress);
        try (DiskFile file = disk.openFile(Addresses.getSegmentPath(number))) {
            if (file.getSize() > Addresses.getPosition(startAddress)) {
                syncSegment(file, number);
                // The previous process may have ended between a failed sync and its truncation.
                disk.dropCleanPages(Addresses.getSegmentPath(number));
                replayBatches(new ReadAheadFile(file, LogLoader.READ_BYTES), startAddress);
            }
        } catch (ResourceLimitException error) {
            throw error;
        } catch (IOException error) {
            if (isListed || !(error instanceof NoSuchFileException)) {
                recordReadError(startAddress, error);
            } else {
                recordDamage(startAddress, error.toString());
            }
        }
    }

    /** Valid after {@link #finishReplay}. */
    UnreadBatches getUnreadBatches() {
        return new UnreadBatches(disk, format, unreadAddresses);
    }

    /** Appends unreadable bytes to the replicas that may have lost records. Follows the last segment. */
    void finishReplay() {
        if (damagedAddress != NO_DAMAGE) {
            suspectUnsealedReplicas();
        }
        for (long serialNumber : suspectSerialNumbers.toLongArray()) {
            if (catalog.findEntry(serialNumber) instanceof Unsealed unsealed) {
                catalog.putEntry(new Unsealed(
                        serialNumber, unsealed.header(), unsealed.extents().appendLostBytes(Disk.BLOCK_BYTES)));
            }
        }
    }

    /** After a process crash the last batch may be readable but not durable. */
    private void syncSegment(DiskFile file, int number) {
        try {
            file.sync();
        } catch (IOException error) {
            LOG.error("Cannot sync segment {} on disk {}: {}", number, disk.getName(), error.toString());
            catalog.recordFailedSync(number);
        }
    }

    /** A batch that is not intact is skipped block by block. */
    private void replayBatches(ReadableFile file, long startAddress) throws IOException {
        long sizeBytes = Math.min(file.getSize(), Integer.MAX_VALUE);
        long expectedAddress = startAddress;
        long address = startAddress;
        while (Addresses.getPosition(address) < sizeBytes) {
            Batch batch = readBatch(file, address, address == expectedAddress);
            if (batch == null) {
                address += Disk.BLOCK_BYTES;
                continue;
            }
            if (address != expectedAddress) {
                // A failed or interrupted write ends its segment.
                recordDamage(expectedAddress, "it is not intact, but a later batch is");
            }
            recoverPreviousBatch(batch);
            applyBatch(batch);
            expectedAddress = batch.getEndAddress();
            address = expectedAddress;
        }
    }

    private @Nullable Batch readBatch(ReadableFile file, long address, boolean isExpected) {
        try {
            Batch batch = format.readBatch(file, address);
            if (batch == null && isExpected && !format.isTorn(file, address)) {
                recordDamage(address, "its table fails its CRC32C");
            }
            return batch;
        } catch (IOException error) {
            recordReadError(address, error);
            return null;
        }
    }

    private void recoverPreviousBatch(Batch batch) {
        if (!batch.table().hasPrevious()) {
            if (damagedAddress != NO_DAMAGE) {
                suspectUnsealedReplicas();
            }
        } else if (batch.table().getPrevious().getAddress() >= appliedAddress) {
            Batch previous = Batch.fromCopy(batch.table().getPrevious());
            boolean startsSegment = Addresses.getPosition(previous.address()) == 0;
            if (startsSegment ? damagedAddress < previous.address() : previous.address() != appliedAddress) {
                suspectUnsealedReplicas();
            }
            applyBatch(previous);
        }
    }

    private void applyBatch(Batch batch) {
        catalog.applyBatch(batch);
        for (LogRecord record : batch.table().getRecordsList()) {
            if (record.hasAppend()) {
                // The position of the append shows whether bytes are missing before it.
                suspectSerialNumbers.remove(record.getSerialNumber());
            }
        }
        appliedAddress = batch.getEndAddress();
        damagedAddress = NO_DAMAGE;
        failedAddresses.clear();
    }

    private void recordReadError(long address, IOException error) {
        failedAddresses.add(address);
        recordDamage(address, error.toString());
    }

    private void suspectUnsealedReplicas() {
        unreadAddresses.addAll(failedAddresses);
        catalog.listUnsealedEntries().forEach(entry -> suspectSerialNumbers.add(entry.serialNumber()));
    }

    private void recordDamage(long address, String reason) {
        if (address < damagedAddress) {
            damagedAddress = address;
            LOG.error(
                    "The batch at position {} of {} on disk {} is damaged: {}",
                    Addresses.getPosition(address),
                    Addresses.getSegmentPath(Addresses.getSegment(address)),
                    disk.getName(),
                    reason);
        }
    }
}
