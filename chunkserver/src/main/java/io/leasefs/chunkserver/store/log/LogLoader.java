package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.BatchFormat.Batch;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.SegmentRecord;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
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
            for (SegmentTable.Segment segment : catalog.getSegments().listSegments()) {
                lastSegment = Math.max(lastSegment, segment.number);
                long startAddress = Math.max(replayAddress, Addresses.createAddress(segment.number, 0));
                if (startAddress < Addresses.createAddress(segment.number, segment.sizeBytes)) {
                    replaySegment(disk, format, startAddress, catalog);
                    hasReplayedBatch = true;
                }
            }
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
                try (DiskFile file = disk.openFile(Addresses.getSegmentPath(number))) {
                    segment.sizeBytes = Math.min(file.getSize(), Integer.MAX_VALUE);
                }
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

    /** A torn or damaged batch is skipped block by block, so that it costs only its own records. */
    private static void replaySegment(Disk disk, BatchFormat format, long startAddress, Catalog catalog)
            throws IOException {
        int number = Addresses.getSegment(startAddress);
        try (DiskFile file = disk.openFile(Addresses.getSegmentPath(number))) {
            // After a process crash the last batch may be readable but not durable.
            try {
                file.sync();
            } catch (IOException error) {
                LOG.error("Cannot sync segment {} on disk {}: {}", number, disk.getName(), error.toString());
                catalog.getSegments().addSegment(number).hasFailedSync = true;
            }
            long sizeBytes = Math.min(file.getSize(), Integer.MAX_VALUE);
            var bufferedFile = new ReadAheadFile(file, READ_BYTES);
            long address = startAddress;
            while (Addresses.getPosition(address) < sizeBytes) {
                Batch batch = format.readBatch(bufferedFile, address);
                if (batch == null) {
                    address += Disk.BLOCK_BYTES;
                } else {
                    catalog.applyBatch(batch);
                    address = batch.getEndAddress();
                }
            }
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
