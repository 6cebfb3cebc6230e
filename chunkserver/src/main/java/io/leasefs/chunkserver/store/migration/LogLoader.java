package io.leasefs.chunkserver.store.migration;

import com.google.common.primitives.Ints;
import io.leasefs.chunkserver.store.file.ReplicaFileImport;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.migration.CheckpointFiles.Copy;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;

/** Rebuilds a catalog from the newest checkpoint and the tables of the later batches. It writes nothing. Blocks. */
final class LogLoader {
    /** The size of the sequential reads at start-up. */
    static final int READ_BYTES = 4 << 20;

    /** This limit exceeds the size of two batches. The packets after a longer gap are not searched for. */
    private static final int MAX_LOST_BYTES = 20 << 20;

    /** Names the last segment that has had a synced batch. */
    private static final String WRITTEN_SUFFIX = ".written";

    /** Names the last segment that its release may have deleted. */
    private static final String DELETED_SUFFIX = ".deleted";

    /**
     * What a load found.
     *
     * @param firstReplayedSegment where the oldest intact checkpoint copy begins its replay; every load needs the segments from there on
     */
    record LoadedLog(
            BatchFormat format, int firstReplayedSegment, IntSortedSet segments, UnreadBatches unreadBatches) {}

    private LogLoader() {}

    /** @param names the listing of the log's directory */
    static LoadedLog loadLog(Disk disk, List<String> names, Catalog catalog) throws IOException {
        List<Copy> copies = CheckpointFiles.findCopies(disk, names);
        Copy copy = copies.getLast();
        var format = new BatchFormat(copy.salt());
        int replaySegment = Addresses.getSegment(copy.replayAddress());
        int deletedSegment = findMarkedSegment(names, DELETED_SUFFIX);
        if (deletedSegment > 0 && replaySegment <= deletedSegment) {
            throw new IOException(
                    "both checkpoints on disk %s have lost their ends: they need segment %d, and segments up to %d were reclaimed"
                            .formatted(disk.getName(), replaySegment, deletedSegment));
        }
        var segments = new IntAVLTreeSet(names.stream()
                .map(Addresses::parseSegmentName)
                .filter(Objects::nonNull)
                .toList());
        var replayedSegments = new IntAVLTreeSet(segments.tailSet(replaySegment));
        int writtenSegment = findMarkedSegment(names, WRITTEN_SUFFIX);
        if (writtenSegment >= Math.max(1, replaySegment)) {
            // No later batch would show that this segment is missing.
            replayedSegments.add(writtenSegment);
        }
        var replay = new LogReplay(disk, format, catalog, copy.replayAddress());
        try {
            CheckpointFiles.readFrames(disk, copy, frame -> applyFrame(frame, catalog));
            for (int number : replayedSegments) {
                replay.replaySegment(
                        Math.max(copy.replayAddress(), Addresses.createAddress(number, 0)), segments.contains(number));
            }
            replay.finishReplay();
        } catch (RuntimeException error) {
            throw createInconsistency(disk, error);
        }
        UnreadBatches unreadBatches = replay.getUnreadBatches();
        unreadBatches.checkErrorsPersist();
        for (Unsealed entry : catalog.listUnsealedEntries()) {
            if (entry.header() == null) {
                catalog.removeEntry(entry.serialNumber());
            } else {
                catalog.putEntry(new Unsealed(
                        entry.serialNumber(),
                        entry.header(),
                        cutAtImplausibleExtent(disk, entry.serialNumber(), entry.extents())));
            }
        }
        return new LoadedLog(format, Addresses.getSegment(copies.getFirst().replayAddress()), segments, unreadBatches);
    }

    static IOException createInconsistency(Disk disk, RuntimeException cause) {
        return new IOException("the log on disk " + disk.getName() + " has inconsistent records: " + cause, cause);
    }

    /**
     * Replaces the extents from the first one that is longer than a batch and than its file and its copy with a few lost bytes. That bounds a scan
     * and a copy.
     */
    static ExtentMap cutAtImplausibleExtent(Disk disk, long serialNumber, ExtentMap extents) throws IOException {
        ExtentMap prefix = ExtentMap.EMPTY;
        for (int index = 0; index < extents.getCount(); index++) {
            long address = extents.getAddress(index);
            int length = extents.getLength(index);
            if (length > MAX_LOST_BYTES
                    && length > readFileSize(disk, Addresses.getFilePath(address, serialNumber))
                    && length > readFileSize(disk, ReplicaFileImport.getPendingPath(serialNumber))) {
                return prefix.appendLostBytes(Disk.BLOCK_BYTES);
            }
            prefix = prefix.appendExtent(address, length);
        }
        return extents;
    }

    private static long readFileSize(Disk disk, String path) throws IOException {
        try (DiskFile file = disk.openFile(path)) {
            return file.getSize();
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    private static int findMarkedSegment(List<String> names, String suffix) {
        return names.stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> Ints.tryParse(name.replace(suffix, "")))
                .filter(Objects::nonNull)
                .reduce(0, Math::max);
    }

    private static void applyFrame(Checkpoint frame, Catalog catalog) {
        catalog.addSealedReplicas(frame);
        for (LogRecord record : frame.getRecordsList()) {
            if (record.hasSeal()) {
                catalog.putEntry(new Sealed(record.getSerialNumber(), record.getSeal(), false));
            } else {
                catalog.applyRecord(record);
            }
        }
    }
}
