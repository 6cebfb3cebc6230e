package io.leasefs.chunkserver.store.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.file.ReplicaFileImport;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.migration.LogLoader.LoadedLog;
import io.leasefs.chunkserver.wire.HeaderRecord;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Progress;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Combines the log, its markers and the pending files into the replicas that the log still has. Used once. Methods block. */
final class InventoryLoader {
    /**
     * @param migrationOrder the serial numbers in the order of the replicas' first ranks
     * @param garbagePaths the files that belong to no replica
     */
    record Inventory(LoadedLog log, LogSpace space, LongList migrationOrder, List<String> garbagePaths) {}

    private final MigratingStore store;
    private final Disk disk;
    private final List<String> names;
    private final Catalog catalog;
    private final Markers.Changes changes;
    private final LongArrayList serialNumbers = new LongArrayList();
    private final LongArrayList firstRanks = new LongArrayList();

    /** Each replica takes its files out of these sets. */
    private final LongSet pendingFiles = new LongOpenHashSet();

    private final LongSet dedicatedFiles = new LongOpenHashSet();

    /** @param names the listing of the log's directory */
    InventoryLoader(MigratingStore store, List<String> names) {
        this.store = store;
        this.disk = store.attachedDisk.disk();
        this.names = names;
        this.catalog = new Catalog(store);
        this.changes = store.markers.loadMarkers(names);
    }

    /** Adds the replicas to the store. From then on, earlier releases refuse the disk. */
    Inventory loadInventory(EventLoop maintenanceLoop) throws IOException {
        LoadedLog log = LogLoader.loadLog(disk, names, catalog);
        dedicatedFiles.addAll(DedicatedFiles.listSerialNumbers(disk, names));
        CheckpointFiles.hideFromEarlierReleases(disk, names);
        store.createFileDirectory();
        pendingFiles.addAll(store.fileImport.listPendingFiles());
        var space = new LogSpace(maintenanceLoop, store.attachedDisk, log.segments(), log.firstReplayedSegment());
        List<LogReplica> replicas = new ArrayList<>(catalog.listSealedReplicas());
        catalog.listUnsealedEntries().forEach(entry -> replicas.add(createReplica(entry, log.format())));
        replicas.sort(Comparator.comparingLong(LogReplica::getSerialNumber));
        try {
            replicas.removeIf(replica -> !addReplica(replica, log, space));
        } catch (RuntimeException error) {
            throw LogLoader.createInconsistency(disk, error);
        }
        store.replicas.appendValues(replicas);
        preloadPackets(replicas);
        long[] order = serialNumbers.toLongArray();
        LongArrays.radixSort(firstRanks.toLongArray(), order);
        List<String> garbagePaths = Stream.concat(
                        pendingFiles.longStream().mapToObj(ReplicaFileImport::getPendingPath),
                        dedicatedFiles.longStream().mapToObj(DedicatedFiles::getPath))
                .toList();
        return new Inventory(log, space, LongArrayList.wrap(order), garbagePaths);
    }

    private LogReplica createReplica(Unsealed entry, BatchFormat format) {
        long serialNumber = entry.serialNumber();
        HeaderRecord record = requireNonNull(entry.header());
        var header = new ReplicaHeader(
                entry.getChunkId(),
                record.getVersion(),
                Packets.NO_EPOCH,
                record.getAttempt(),
                record.getPipelineId(),
                record.getIsFenced());
        if (changes.fenceVersions().containsKey(serialNumber)) {
            header = header.withFence(changes.fenceVersions().get(serialNumber));
        }
        Progress sealedExtent = changes.sealedExtents().get(serialNumber);
        return sealedExtent != null
                ? new SealedLogReplica(store, entry, header.version(), sealedExtent)
                : new UnsealedLogReplica(store, entry, header, format, catalog.hasFailedSync(entry.computeFootprint()));
    }

    /** Returns false if the replica was deleted or installed. A full disk deletes files without a marker. */
    private boolean addReplica(LogReplica replica, LoadedLog log, LogSpace space) {
        long serialNumber = replica.getSerialNumber();
        long[] usages = replica.createEntry().computeFootprint();
        Footprint footprint = Footprint.fromUsages(usages, serialNumber);
        boolean isStarted = store.markers.isCopied(footprint.firstRank());
        boolean isDedicated = footprint.lastRank() > Addresses.NO_FILE_RANK;
        if (changes.removed().contains(serialNumber)
                || (isStarted
                        ? !pendingFiles.contains(serialNumber)
                        : isDedicated && !dedicatedFiles.contains(serialNumber))) {
            return false;
        }
        pendingFiles.remove(serialNumber);
        if (isDedicated) {
            dedicatedFiles.remove(serialNumber);
        }
        if (replica instanceof SealedLogReplica sealed
                && (changes.corrupt().contains(serialNumber)
                        || (sealed.hasStoredIndex() && lacksSegment(usages, log)))) {
            sealed.restoreCorruptMark();
        }
        space.addUsages(usages, 1);
        serialNumbers.add(serialNumber);
        firstRanks.add(footprint.firstRank());
        return true;
    }

    private boolean lacksSegment(long[] usages, LoadedLog log) {
        return Arrays.stream(usages)
                .mapToInt(Addresses::getSegment)
                .anyMatch(segment -> segment < 0
                        || (!store.markers.isCopied(segment) && !log.segments().contains(segment)));
    }

    /** Verifies the unsealed replicas in one sweep. Each later continues alone from its first damaged or copied extent, if any. */
    private void preloadPackets(List<LogReplica> replicas) {
        var sweep = new ExtentSweep(disk, LogLoader.READ_BYTES);
        for (UnsealedLogReplica replica : Iterables.filter(replicas, UnsealedLogReplica.class)) {
            ExtentMap extents = replica.restoreCheckpointedIndex(catalog.findIndex(replica.getSerialNumber()));
            if (!store.markers.isCopied(Footprint.fromReplica(replica).firstRank())) {
                sweep.addConsumer(extents, replica::preloadPackets);
            }
        }
        sweep.readExtents();
    }
}
