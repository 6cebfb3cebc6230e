package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.log.CheckpointFiles.Copy;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.SegmentRecord;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds a catalog from the newest checkpoint and the tables of the later batches. It writes nothing. Blocks. */
final class LogLoader {
    /** The size of the sequential reads at start-up. */
    static final int READ_BYTES = 4 << 20;

    /** This limit exceeds the size of two batches. The packets after a longer gap are not searched for. */
    private static final int MAX_LOST_BYTES = 20 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(LogLoader.class);

    /**
     * What a load found.
     *
     * @param nextAddress starts a segment that was never used, or continues the spare segment of a full disk
     * @param oldestReplayAddress where the oldest intact checkpoint copy begins its replay
     * @param isCheckpointCurrent whether both copies have this format version and are past every segment
     */
    record LoadedLog(
            BatchFormat format,
            long nextAddress,
            long oldestReplayAddress,
            boolean isCheckpointCurrent,
            SegmentMarker writtenMarker,
            SegmentMarker deletedMarker,
            SegmentMarker unloggedMarker,
            UnreadBatches unreadBatches) {}

    private LogLoader() {}

    static LoadedLog loadLog(Disk disk, Catalog catalog) throws IOException {
        // The previous process may have ended between a creation or a rename and its sync.
        disk.syncDirectory(Addresses.DIRECTORY);
        List<Copy> copies = CheckpointFiles.findCopies(disk);
        Copy copy = copies.getLast();
        var format = new BatchFormat(copy.salt());
        int replaySegment = Addresses.getSegment(copy.replayAddress());
        List<String> names = disk.listDirectory(Addresses.DIRECTORY);
        var writtenMarker = new SegmentMarker(disk, SegmentMarker.WRITTEN_SUFFIX, names);
        var deletedMarker = new SegmentMarker(disk, SegmentMarker.DELETED_SUFFIX, names);
        if (deletedMarker.getSegment() > 0 && replaySegment <= deletedMarker.getSegment()) {
            throw new IOException(
                    "both checkpoints on disk %s have lost their ends: they need segment %d, and segments up to %d were reclaimed"
                            .formatted(disk.getName(), replaySegment, deletedMarker.getSegment()));
        }
        var replay = new LogReplay(disk, format, catalog, copy.replayAddress());
        int lastSegment = replaySegment;
        try {
            loadCheckpoint(disk, copy, names, catalog);
            var numbers = new TreeSet<Integer>();
            catalog.getSegments().listSegments(replaySegment).forEach(segment -> numbers.add(segment.number));
            Set<Integer> listedNumbers = Set.copyOf(numbers);
            if (writtenMarker.getSegment() >= Math.max(1, replaySegment)) {
                // No later batch would show that this segment is missing.
                numbers.add(writtenMarker.getSegment());
            }
            for (int number : numbers) {
                lastSegment = number;
                replay.replaySegment(
                        Math.max(copy.replayAddress(), Addresses.createAddress(number, 0)),
                        listedNumbers.contains(number));
            }
            replay.finishReplay();
        } catch (RuntimeException error) {
            throw new IOException("the log on disk " + disk.getName() + " has inconsistent records: " + error, error);
        }
        UnreadBatches unreadBatches = replay.getUnreadBatches();
        unreadBatches.checkErrorsPersist();
        if (!unreadBatches.addresses().isEmpty()) {
            // A later load may read the missing records, whose serial numbers must therefore stay unused.
            catalog.raiseSerialNumber((long) (lastSegment + 1) << Integer.SIZE);
        }
        var unloggedMarker = new SegmentMarker(disk, SegmentMarker.UNLOGGED_SUFFIX, names);
        if (unloggedMarker.getSegment() >= Math.max(1, replaySegment)) {
            DedicatedFiles.removeEntriesWithoutFile(disk, catalog);
        }
        long endAddress = replay.findIntactEndAddress();
        boolean continuesSpare =
                Addresses.getSegment(endAddress) == lastSegment && SpareSegment.canContinueAt(disk, names, endAddress);
        long nextAddress = continuesSpare ? endAddress : Addresses.createAddress(lastSegment + 1, 0);
        discardIncompleteEntries(catalog);
        long oldestReplayAddress = copies.getFirst().replayAddress();
        boolean isCheckpointCurrent = copies.size() == CheckpointFiles.COPY_COUNT
                && copies.stream().allMatch(other -> other.formatVersion() == CheckpointFiles.FORMAT_VERSION)
                && oldestReplayAddress == copy.replayAddress()
                && writtenMarker.getSegment() < Math.max(1, replaySegment)
                && catalog.getSegments().listSegments(replaySegment).isEmpty();
        return new LoadedLog(
                format,
                nextAddress,
                oldestReplayAddress,
                isCheckpointCurrent,
                writtenMarker,
                deletedMarker,
                unloggedMarker,
                unreadBatches);
    }

    /** Opens only the segments whose size the checkpoint lacks, because a full disk has over 20,000. */
    private static void loadCheckpoint(Disk disk, Copy copy, List<String> names, Catalog catalog) throws IOException {
        SegmentTable segments = catalog.getSegments();
        for (String name : names) {
            Integer number = Addresses.parseSegmentName(name);
            if (number != null) {
                segments.addSegment(number);
            }
        }
        CheckpointFiles.readFrames(disk, copy, frame -> applyFrame(frame, catalog));
        for (SegmentTable.Segment segment : segments.listSegments()) {
            if (segment.sizeBytes <= 0 || segment.number >= Addresses.getSegment(copy.replayAddress())) {
                segment.sizeBytes = readSegmentSize(disk, segment.number);
            }
        }
    }

    private static void applyFrame(Checkpoint frame, Catalog catalog) {
        for (SegmentRecord record : frame.getSegmentsList()) {
            SegmentTable.Segment segment = catalog.getSegments().findSegment(record.getNumber());
            if (segment != null) {
                segment.payloadBytes = record.getPayloadBytes();
                segment.paddingBytes = record.getPaddingBytes();
                segment.sizeBytes = record.getSizeBytes();
            }
        }
        catalog.addSealedReplicas(frame);
        catalog.raiseSerialNumber(frame.getLastSerialNumber());
        for (LogRecord record : frame.getRecordsList()) {
            if (record.hasSeal()) {
                catalog.raiseSerialNumber(record.getSerialNumber());
                catalog.putEntry(new Sealed(record.getSerialNumber(), record.getSeal(), false));
            } else {
                catalog.applyRecord(record);
            }
        }
    }

    /** A segment that cannot be opened counts as full. Reading it finds the replicas that are affected. */
    private static long readSegmentSize(Disk disk, int number) throws ResourceLimitException {
        try (DiskFile file = disk.openFile(Addresses.getSegmentPath(number))) {
            return Math.min(file.getSize(), Integer.MAX_VALUE);
        } catch (ResourceLimitException error) {
            throw error;
        } catch (IOException error) {
            LOG.error("Cannot open segment {} on disk {}: {}", number, disk.getName(), error.toString());
            return Integer.MAX_VALUE;
        }
    }

    /** Drops copies that were never installed. A sealed replica that lacks a segment must not count as current. */
    private static void discardIncompleteEntries(Catalog catalog) {
        for (Unsealed entry : catalog.listUnsealedEntries()) {
            if (entry.header() == null) {
                catalog.removeEntry(entry.serialNumber());
            } else {
                catalog.putEntry(new Unsealed(
                        entry.serialNumber(),
                        entry.header(),
                        cutAtImplausibleExtent(entry.extents(), catalog.getSegments())));
            }
        }
        var cursor = new PackedLocation.Cursor();
        for (SealedLogReplica replica : catalog.listSealedReplicas()) {
            if (!catalog.getSegments().containsFootprint(cursor.moveTo(replica.getLocation()))) {
                catalog.applyRecord(
                        replica.createEntry().createRecord().setIsCorrupt(true).build());
            }
        }
    }

    /** Replaces the extents from the first one that is longer than its file with a few lost bytes. That bounds the scan. */
    private static ExtentMap cutAtImplausibleExtent(ExtentMap extents, SegmentTable segments) {
        for (int index = 0; index < extents.getCount(); index++) {
            SegmentTable.Segment segment = segments.findSegment(Addresses.getSegment(extents.getAddress(index)));
            if (extents.getLength(index) > Math.max(MAX_LOST_BYTES, segment == null ? 0 : segment.sizeBytes)) {
                return ExtentMap.decodeExtents(extents.encodeExtents(extents.getPosition(index)))
                        .appendLostBytes(Disk.BLOCK_BYTES);
            }
        }
        return extents;
    }
}
