package io.leasefs.chunkserver.store.migration;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.chunkserver.store.CompactSortedMap;
import io.leasefs.chunkserver.store.migration.BatchFormat.Batch;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.wire.AppendRecord;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicas of one log, as its checkpoint and its later records describe them. Confined to the load. */
final class Catalog {

    private final Long2ObjectMap<Unsealed> unsealedEntries = new Long2ObjectOpenHashMap<>();
    private final CompactSortedMap<Long, SealedLogReplica> sealedReplicas =
            new CompactSortedMap<>(SealedLogReplica::getSerialNumber);
    private final Long2ObjectMap<PacketIndex> indexes = new Long2ObjectOpenHashMap<>();
    private final IntSet failedSegments = new IntOpenHashSet();
    private final MigratingStore store;

    Catalog(MigratingStore store) {
        this.store = store;
    }

    @Nullable
    CatalogEntry findEntry(long serialNumber) {
        Unsealed unsealed = unsealedEntries.get(serialNumber);
        if (unsealed != null) {
            return unsealed;
        }
        SealedLogReplica replica = sealedReplicas.findValue(serialNumber);
        return replica == null ? null : replica.createEntry();
    }

    List<Unsealed> listUnsealedEntries() {
        return List.copyOf(unsealedEntries.values());
    }

    List<SealedLogReplica> listSealedReplicas() {
        return sealedReplicas.listValues(null, Integer.MAX_VALUE);
    }

    /** Returns an index of synced, intact packets at the start of an unsealed replica, or null if the checkpoint has none. */
    @Nullable
    PacketIndex findIndex(long serialNumber) {
        return indexes.get(serialNumber);
    }

    /** The last batch of that segment may be readable but not durable. */
    void recordFailedSync(int segment) {
        failedSegments.add(segment);
    }

    boolean hasFailedSync(long[] footprint) {
        return Arrays.stream(footprint).anyMatch(usage -> failedSegments.contains(Addresses.getSegment(usage)));
    }

    void applyBatch(Batch batch) {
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
        CatalogEntry entry = findEntry(serialNumber);
        switch (record.getChangeCase()) {
            case HEADER -> {
                if (!(entry instanceof Sealed)) {
                    ExtentMap extents = entry instanceof Unsealed unsealed ? unsealed.extents() : ExtentMap.EMPTY;
                    putEntry(new Unsealed(serialNumber, record.getHeader(), extents));
                }
            }
            case EXTENTS -> {
                indexes.remove(serialNumber);
                putEntry(new Unsealed(serialNumber, null, ExtentMap.decodeExtents(record.getExtents())));
            }
            case INDEX -> {
                PacketIndex index = IndexRecords.decodeIndex(record.getIndex());
                if (entry instanceof Unsealed) {
                    indexes.put(serialNumber, index);
                }
            }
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
                    putEntry(new Sealed(serialNumber, sealed.seal(), true));
                }
            }
            case IS_DELETED -> removeEntry(serialNumber);
            case APPEND, CHANGE_NOT_SET -> throw new IllegalArgumentException("unexpected " + record.getChangeCase());
        }
    }

    /** Adds the {@code sealed_replicas} of a checkpoint frame. */
    void addSealedReplicas(Checkpoint frame) {
        List<SealedLogReplica> replicas = PackedReplicas.decodeReplicas(frame, store);
        SealedLogReplica previous = sealedReplicas.findLastValue();
        for (SealedLogReplica replica : replicas) {
            checkArgument(
                    replica.getSerialNumber() > (previous == null ? 0 : previous.getSerialNumber())
                            && !unsealedEntries.containsKey(replica.getSerialNumber()),
                    "the serial number %s is out of order",
                    replica.getSerialNumber());
            previous = replica;
        }
        sealedReplicas.appendValues(replicas);
    }

    void removeEntry(long serialNumber) {
        unsealedEntries.remove(serialNumber);
        indexes.remove(serialNumber);
        sealedReplicas.removeValue(serialNumber);
    }

    void putEntry(CatalogEntry entry) {
        long serialNumber = entry.serialNumber();
        switch (entry) {
            case Unsealed unsealed -> {
                unsealedEntries.put(serialNumber, unsealed);
                sealedReplicas.removeValue(serialNumber);
            }
            case Sealed sealed -> {
                sealedReplicas.putValue(new SealedLogReplica(store, sealed));
                unsealedEntries.remove(serialNumber);
                indexes.remove(serialNumber);
            }
        }
    }

    /** A gap before the append, which lost records leave, becomes an unreadable extent. */
    private void applyAppend(long serialNumber, AppendRecord append, long payloadAddress) {
        CatalogEntry entry = findEntry(serialNumber);
        if (entry == null) {
            entry = new Unsealed(serialNumber, null, ExtentMap.EMPTY);
        }
        if (entry instanceof Unsealed unsealed && unsealed.extents().getSizeBytes() <= append.getPosition()) {
            ExtentMap extents = unsealed.extents()
                    .appendLostBytes(Math.toIntExact(
                            append.getPosition() - unsealed.extents().getSizeBytes()))
                    .appendExtent(payloadAddress + append.getPayloadOffset(), append.getLength());
            putEntry(new Unsealed(serialNumber, unsealed.header(), extents));
        }
    }
}
