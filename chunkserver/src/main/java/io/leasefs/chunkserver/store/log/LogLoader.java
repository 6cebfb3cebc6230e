package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.SegmentRecord;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds a catalog from the newest checkpoint and the tables of the later batches. It writes nothing. Blocks. */
final class LogLoader {
    /** The size of the sequential reads at start-up. */
    static final int READ_BYTES = 4 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(LogLoader.class);

    /**
     * What a load found.
     *
     * @param nextSegment above every segment number that was ever used
     * @param oldestReplayAddress where the oldest intact checkpoint copy begins its replay
     * @param needsCheckpoint whether a copy is damaged or batches were replayed
     */
    record LoadedLog(BatchFormat format, int nextSegment, long oldestReplayAddress, boolean needsCheckpoint) {}

    private LogLoader() {}

    static LoadedLog loadLog(Disk disk, Catalog catalog) throws IOException {
        // The previous process may have ended between a creation or a rename and its sync.
        disk.syncDirectory(Addresses.DIRECTORY);
        List<Checkpoint> checkpoints = CheckpointFiles.readCheckpoints(disk).stream()
                .sorted(Comparator.comparingLong(Checkpoint::getReplayAddress))
                .toList();
        Checkpoint checkpoint = checkpoints.getLast();
        var format = new BatchFormat(checkpoint.getSalt());
        long replayAddress = checkpoint.getReplayAddress();
        int lastSegment = Addresses.getSegment(replayAddress);
        boolean hasReplayedBatch = false;
        try {
            loadCheckpoint(disk, checkpoint, catalog);
            var replay = new LogReplay(disk, format, catalog, replayAddress);
            for (SegmentTable.Segment segment : catalog.getSegments().listSegments()) {
                lastSegment = Math.max(lastSegment, segment.number);
                long startAddress = Math.max(replayAddress, Addresses.createAddress(segment.number, 0));
                if (startAddress < Addresses.createAddress(segment.number, segment.sizeBytes)) {
                    replay.replaySegment(startAddress);
                    hasReplayedBatch = true;
                }
            }
            replay.finishReplay();
        } catch (RuntimeException error) {
            throw new IOException("the log on disk " + disk.getName() + " has inconsistent records: " + error, error);
        }
        discardIncompleteEntries(catalog);
        return new LoadedLog(
                format,
                lastSegment + 1,
                checkpoints.getFirst().getReplayAddress(),
                hasReplayedBatch || checkpoints.size() < CheckpointFiles.COPY_COUNT);
    }

    private static void loadCheckpoint(Disk disk, Checkpoint checkpoint, Catalog catalog) throws IOException {
        Map<Integer, Long> payloadBytesBySegment = checkpoint.getSegmentsList().stream()
                .collect(Collectors.toMap(SegmentRecord::getNumber, SegmentRecord::getPayloadBytes));
        for (String name : disk.listDirectory(Addresses.DIRECTORY)) {
            Integer number = Addresses.parseSegmentName(name);
            if (number != null) {
                SegmentTable.Segment segment = catalog.getSegments().addSegment(number);
                segment.payloadBytes = payloadBytesBySegment.getOrDefault(number, 0L);
                segment.sizeBytes = readSegmentSize(disk, number);
            }
        }
        catalog.raiseSerialNumber(checkpoint.getLastSerialNumber());
        for (LogRecord record : checkpoint.getRecordsList()) {
            if (record.hasSeal()) {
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
        for (CatalogEntry entry : catalog.listEntries()) {
            if (entry instanceof Unsealed unsealed && unsealed.header() == null) {
                catalog.removeEntry(entry.serialNumber());
            } else if (entry instanceof Sealed && !catalog.getSegments().containsFootprint(entry.computeFootprint())) {
                catalog.applyRecord(entry.createRecord().setIsCorrupt(true).build());
            }
        }
    }
}
