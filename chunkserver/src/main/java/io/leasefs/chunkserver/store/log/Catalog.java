package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.BatchFormat.Batch;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.wire.AppendRecord;
import io.leasefs.chunkserver.wire.LogRecord;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one log. A record is applied only once it is durable, and replay applies the same records with the
 * same code. Only the store's loop changes the catalog; any thread may call {@link #findEntry}.
 */
final class Catalog {
    private final ConcurrentHashMap<Long, CatalogEntry> entries = new ConcurrentHashMap<>();
    private final SegmentTable segments = new SegmentTable();
    private long lastSerialNumber;

    @Nullable
    CatalogEntry findEntry(long serialNumber) {
        return entries.get(serialNumber);
    }

    List<CatalogEntry> listEntries() {
        return List.copyOf(entries.values());
    }

    SegmentTable getSegments() {
        return segments;
    }

    long getLastSerialNumber() {
        return lastSerialNumber;
    }

    long allocateSerialNumber() {
        return ++lastSerialNumber;
    }

    void raiseSerialNumber(long serialNumber) {
        lastSerialNumber = Math.max(lastSerialNumber, serialNumber);
    }

    void applyBatch(Batch batch) {
        SegmentTable.Segment segment = segments.addSegment(Addresses.getSegment(batch.payloadAddress()));
        segment.sizeBytes = Math.max(segment.sizeBytes, Addresses.getPosition(batch.getEndAddress()));
        segment.payloadBytes += batch.payloadBytes();
        for (LogRecord record : batch.table().getRecordsList()) {
            if (record.hasAppend()) {
                applyAppend(record.getSerialNumber(), record.getAppend(), batch.payloadAddress());
            } else {
                applyRecord(record);
            }
        }
    }

    /** Applies any record but an append. */
    void applyRecord(LogRecord record) {
        long serialNumber = record.getSerialNumber();
        raiseSerialNumber(serialNumber);
        CatalogEntry entry = entries.get(serialNumber);
        switch (record.getChangeCase()) {
            case HEADER -> {
                if (!(entry instanceof Sealed)) {
                    ExtentMap extents = entry instanceof Unsealed unsealed ? unsealed.extents() : ExtentMap.EMPTY;
                    entries.put(serialNumber, new Unsealed(serialNumber, record.getHeader(), extents));
                }
            }
            case EXTENTS -> putEntry(new Unsealed(serialNumber, null, ExtentMap.decodeExtents(record.getExtents())));
            case SEAL -> {
                if (entry != null) {
                    putEntry(new Sealed(
                            serialNumber, record.getSeal(), entry instanceof Sealed sealed && sealed.isCorrupt()));
                }
            }
            case MOVE -> {
                if (entry instanceof Unsealed unsealed) {
                    putEntry(new Unsealed(
                            serialNumber, unsealed.header(), unsealed.extents().moveExtents(record.getMove())));
                }
            }
            case IS_CORRUPT -> {
                if (entry instanceof Sealed sealed) {
                    entries.put(serialNumber, new Sealed(serialNumber, sealed.seal(), true));
                }
            }
            case IS_DELETED -> removeEntry(serialNumber);
            case APPEND, CHANGE_NOT_SET -> throw new IllegalArgumentException("unexpected " + record.getChangeCase());
        }
    }

    /** Stores {@code entry}, and moves the references of any previous entry to its bytes. */
    void putEntry(CatalogEntry entry) {
        segments.addFootprint(entry.computeFootprint(), 1);
        releaseEntry(entries.put(entry.serialNumber(), entry));
    }

    void removeEntry(long serialNumber) {
        releaseEntry(entries.remove(serialNumber));
    }

    private void releaseEntry(@Nullable CatalogEntry entry) {
        if (entry != null) {
            segments.addFootprint(entry.computeFootprint(), -1);
        }
    }

    /** A gap before the append, which lost records leave, becomes an unreadable extent. */
    private void applyAppend(long serialNumber, AppendRecord append, long payloadAddress) {
        raiseSerialNumber(serialNumber);
        CatalogEntry entry = entries.get(serialNumber);
        if (entry == null) {
            entry = new Unsealed(serialNumber, null, ExtentMap.EMPTY);
        }
        if (entry instanceof Unsealed unsealed && unsealed.extents().getSizeBytes() <= append.getPosition()) {
            ExtentMap extents = unsealed.extents()
                    .appendLostBytes(Math.toIntExact(
                            append.getPosition() - unsealed.extents().getSizeBytes()))
                    .appendExtent(payloadAddress + append.getPayloadOffset(), append.getLength());
            entries.put(serialNumber, new Unsealed(serialNumber, unsealed.header(), extents));
            segments.addLiveBytes(Addresses.getSegment(payloadAddress), append.getLength());
        }
    }
}
