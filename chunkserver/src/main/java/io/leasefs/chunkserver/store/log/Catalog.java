package io.leasefs.chunkserver.store.log;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.leasefs.chunkserver.store.CompactSortedMap;
import io.leasefs.chunkserver.store.log.BatchFormat.Batch;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.wire.AppendRecord;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one log. A record is applied only once it is durable, and replay applies the same records with the
 * same code. Only the store's loop changes the catalog; any thread may call {@link #findEntry}.
 */
final class Catalog {
    /** Compaction would not move a segment for a smaller share of padding. */
    private static final int MIN_PAYLOAD_BYTES_PER_PADDING_BYTE = 20;

    private final ConcurrentHashMap<Long, Unsealed> unsealedEntries = new ConcurrentHashMap<>();
    private final CompactSortedMap<Long, SealedLogReplica> sealedReplicas =
            new CompactSortedMap<>(SealedLogReplica::getSerialNumber);
    private final SegmentTable segments = new SegmentTable();
    private final Long2ObjectMap<Supplier<@Nullable PacketIndex>> indexSources = new Long2ObjectOpenHashMap<>();
    private final LogReplicaStore store;

    /** Null until the first checkpoint begins. */
    private @Nullable LongSet changedSerialNumbers;

    private LongConsumer sealListener = _ -> {};
    private Consumer<CatalogEntry> deletionListener = _ -> {};
    private long lastSerialNumber;

    Catalog(LogReplicaStore store) {
        this.store = store;
    }

    /** {@code listener} receives the serial number of each replica that is sealed, or moved after that. */
    void setSealListener(LongConsumer listener) {
        sealListener = listener;
    }

    /** {@code listener} receives the last entry of each replica whose deletion is durable. */
    void setDeletionListener(Consumer<CatalogEntry> listener) {
        deletionListener = listener;
    }

    /** A seal adds the sealed replica before it removes the unsealed entry, so one is found. */
    @Nullable
    CatalogEntry findEntry(long serialNumber) {
        Unsealed unsealed = unsealedEntries.get(serialNumber);
        if (unsealed != null) {
            return unsealed;
        }
        SealedLogReplica replica = sealedReplicas.findValue(serialNumber);
        return replica == null ? null : replica.createEntry();
    }

    /** Sets where {@link #findIndex} gets the index of an unsealed replica, until its seal or its removal. */
    void setIndexSource(long serialNumber, Supplier<@Nullable PacketIndex> source) {
        indexSources.put(serialNumber, source);
    }

    /** Returns an index of synced, intact packets at the start of an unsealed replica, or null if none is known. */
    @Nullable
    PacketIndex findIndex(long serialNumber) {
        Supplier<@Nullable PacketIndex> source = indexSources.get(serialNumber);
        return source == null ? null : source.get();
    }

    SealedLogReplica getSealedReplica(long serialNumber) {
        return requireNonNull(sealedReplicas.findValue(serialNumber));
    }

    List<Unsealed> listUnsealedEntries() {
        return List.copyOf(unsealedEntries.values());
    }

    /** Returns up to {@code limit} replicas in the order of their serial numbers, after {@code previousSerialNumber} unless it is null. */
    List<SealedLogReplica> listSealedReplicas(@Nullable Long previousSerialNumber, int limit) {
        return sealedReplicas.listValues(previousSerialNumber, limit);
    }

    List<SealedLogReplica> listSealedReplicas() {
        return listSealedReplicas(null, Integer.MAX_VALUE);
    }

    /** Returns the replicas that were created, changed or removed since the last call. */
    LongSet takeChangedSerialNumbers() {
        LongSet serialNumbers = requireNonNullElseGet(changedSerialNumbers, LongSet::of);
        changedSerialNumbers = new LongOpenHashSet();
        return serialNumbers;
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
        long paddingBytes = batch.getEndAddress() - batch.address() - batch.payloadBytes();
        // A move joins small appends and drops their padding. Other batches would be padded again.
        boolean isCommitOnly = batch.payloadBytes() == 0 && batch.table().getRecordsCount() == 0;
        Batch causingBatch = isCommitOnly ? Batch.fromCopy(batch.table().getPrevious()) : batch;
        if (paddingBytes > causingBatch.payloadBytes() / MIN_PAYLOAD_BYTES_PER_PADDING_BYTE
                && causingBatch.table().getRecordsList().stream().anyMatch(LogRecord::hasAppend)) {
            segment.paddingBytes += paddingBytes;
        }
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
        CatalogEntry entry = findEntry(serialNumber);
        switch (record.getChangeCase()) {
            case HEADER -> {
                if (!(entry instanceof Sealed)) {
                    ExtentMap extents = entry instanceof Unsealed unsealed ? unsealed.extents() : ExtentMap.EMPTY;
                    storeEntry(new Unsealed(serialNumber, record.getHeader(), extents));
                }
            }
            case EXTENTS -> {
                indexSources.remove(serialNumber);
                putEntry(new Unsealed(serialNumber, null, ExtentMap.decodeExtents(record.getExtents())));
            }
            case INDEX -> {
                PacketIndex index = IndexRecords.decodeIndex(record.getIndex());
                if (entry instanceof Unsealed) {
                    setIndexSource(serialNumber, () -> index);
                }
            }
            case SEAL -> {
                if (entry != null) {
                    putEntry(new Sealed(
                            serialNumber, record.getSeal(), entry instanceof Sealed sealed && sealed.isCorrupt()));
                    sealListener.accept(serialNumber);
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
                    storeEntry(new Sealed(serialNumber, sealed.seal(), true));
                }
            }
            case IS_DELETED -> {
                if (entry != null) {
                    removeEntry(serialNumber);
                    deletionListener.accept(entry);
                }
            }
            case APPEND, CHANGE_NOT_SET -> throw new IllegalArgumentException("unexpected " + record.getChangeCase());
        }
    }

    /** Stores {@code entry}, and moves the references of any previous entry to its bytes. */
    void putEntry(CatalogEntry entry) {
        segments.addFootprint(entry.computeFootprint(), 1);
        releaseEntry(findEntry(entry.serialNumber()));
        storeEntry(entry);
    }

    /** Adds the {@code sealed_replicas} of a checkpoint frame. */
    void addSealedReplicas(Checkpoint frame) {
        List<SealedLogReplica> replicas = PackedReplicas.decodeReplicas(frame, store);
        var cursor = new PackedLocation.Cursor();
        for (SealedLogReplica replica : replicas) {
            checkArgument(
                    replica.getSerialNumber() > lastSerialNumber,
                    "the serial number %s is out of order",
                    replica.getSerialNumber());
            lastSerialNumber = replica.getSerialNumber();
            for (cursor.moveTo(replica.getLocation()); cursor.hasNextUsage(); ) {
                long usage = cursor.readUsage();
                segments.addLiveBytes(Addresses.getSegment(usage), Addresses.getPosition(usage));
            }
        }
        sealedReplicas.appendValues(replicas);
    }

    void removeEntry(long serialNumber) {
        releaseEntry(findEntry(serialNumber));
        unsealedEntries.remove(serialNumber);
        indexSources.remove(serialNumber);
        sealedReplicas.removeValue(serialNumber);
        recordChange(serialNumber);
    }

    private void storeEntry(CatalogEntry entry) {
        long serialNumber = entry.serialNumber();
        switch (entry) {
            case Unsealed unsealed -> {
                if (unsealedEntries.put(serialNumber, unsealed) == null) {
                    sealedReplicas.removeValue(serialNumber);
                }
            }
            case Sealed sealed -> {
                SealedLogReplica replica = sealedReplicas.findValue(serialNumber);
                if (replica == null) {
                    sealedReplicas.putValue(new SealedLogReplica(store, sealed));
                    unsealedEntries.remove(serialNumber);
                    indexSources.remove(serialNumber);
                } else {
                    replica.updateEntry(sealed);
                }
            }
        }
        recordChange(serialNumber);
    }

    private void recordChange(long serialNumber) {
        if (changedSerialNumbers != null) {
            changedSerialNumbers.add(serialNumber);
        }
    }

    private void releaseEntry(@Nullable CatalogEntry entry) {
        if (entry != null) {
            segments.addFootprint(entry.computeFootprint(), -1);
        }
    }

    /** A gap before the append, which lost records leave, becomes an unreadable extent. */
    private void applyAppend(long serialNumber, AppendRecord append, long payloadAddress) {
        raiseSerialNumber(serialNumber);
        CatalogEntry entry = findEntry(serialNumber);
        if (entry == null) {
            entry = new Unsealed(serialNumber, null, ExtentMap.EMPTY);
        }
        if (entry instanceof Unsealed unsealed && unsealed.extents().getSizeBytes() <= append.getPosition()) {
            ExtentMap extents = unsealed.extents()
                    .appendLostBytes(Math.toIntExact(
                            append.getPosition() - unsealed.extents().getSizeBytes()))
                    .appendExtent(payloadAddress + append.getPayloadOffset(), append.getLength());
            storeEntry(new Unsealed(serialNumber, unsealed.header(), extents));
            segments.addLiveBytes(Addresses.getSegment(payloadAddress), append.getLength());
        }
    }
}
