package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileName.Kind;
import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.chunkserver.store.journal.JournalSet.LoadedJournal;
import io.leasefs.chunkserver.store.journal.ReplayedReplica;
import io.leasefs.protocol.Packets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Combines the listing of a disk's replica files with the records of its journals. It writes neither, so it works on a full disk,
 * and it opens no replica file, so its time does not grow with the unsealed replicas.
 */
final class InventoryLoader {
    private static final Logger LOG = LoggerFactory.getLogger(InventoryLoader.class);

    private final FileReplicaStore store;
    private final List<StoredReplica> inventory = new ArrayList<>();
    private final Map<Long, ReplicaFileName> unsealedNames = new LinkedHashMap<>();
    private final List<UnsealedReplicaFile> unsealedReplicas = new ArrayList<>();

    /** The serial numbers that have records and a file without their journal's id. */
    private final Set<Long> completeSerialNumbers = new HashSet<>();

    private boolean hasReplicaWithEpoch;

    private InventoryLoader(FileReplicaStore store) {
        this.store = store;
    }

    static CompletableFuture<List<StoredReplica>> loadInventory(FileReplicaStore store) {
        var loader = new InventoryLoader(store);
        return store.journals
                .loadJournals()
                .thenCompose(journals -> DiskTasks.submitAction(
                                store.attachedDisk.writeExecutor(), store.loop, () -> loader.listFiles(journals))
                        .thenCompose(_ -> loader.scanReplicas(journals))
                        .thenCompose(_ -> store.journals.startJournals())
                        .thenRun(() -> loader.startPrefetch(journals)))
                .thenApply(_ -> loader.inventory);
    }

    private void startPrefetch(List<LoadedJournal> journals) {
        store.prefetchEnd = CompletableFuture.allOf(journals.stream()
                .map(loaded -> JournalPrefetch.prefetchPackets(store, loaded))
                .toArray(CompletableFuture[]::new));
    }

    private void listFiles(List<LoadedJournal> journals) throws IOException {
        List<ReplicaFileName> temporaryNames = new ArrayList<>();
        store.inventory.loadNames(name -> {
            ReplicaFileName fileName = ReplicaFileName.parseName(name);
            if (fileName == null) {
                if (!name.endsWith(ReplicaFileImport.PENDING_SUFFIX)) {
                    LOG.warn("Ignoring the unknown file {} on disk {}", name, store.disk.getName());
                }
            } else if (fileName.kind() == Kind.TEMPORARY) {
                temporaryNames.add(fileName);
            } else {
                addFile(fileName, journals);
            }
        });
        temporaryNames.forEach(this::deleteTemporaryFile);
    }

    private void addFile(ReplicaFileName fileName, List<LoadedJournal> journals) throws IOException {
        store.recordHeader(fileName.header());
        hasReplicaWithEpoch |= fileName.header().packetEpoch() != Packets.NO_EPOCH;
        if (fileName.kind().hasPipeline()) {
            unsealedNames.put(fileName.serialNumber(), fileName);
        } else {
            inventory.add(new SealedReplicaFile(store, fileName));
        }
        for (LoadedJournal loaded : journals) {
            if (loaded.journal().getId() != fileName.journalId()
                    && loaded.replicas().containsKey(fileName.serialNumber())) {
                completeSerialNumbers.add(fileName.serialNumber());
            }
        }
    }

    /** A file whose inode is unreadable cannot be deleted. It costs only its space. */
    private void deleteTemporaryFile(ReplicaFileName fileName) {
        try {
            store.disk.deleteFile(fileName.getPath());
        } catch (IOException error) {
            LOG.warn("Cannot delete {} on disk {}: {}", fileName.getPath(), store.disk.getName(), error.toString());
        }
    }

    private CompletableFuture<Void> scanReplicas(List<LoadedJournal> journals) {
        if (hasReplicaWithEpoch) {
            store.journals.recordEarlierUse();
        }
        Map<Long, Journal> journalsById = new LinkedHashMap<>();
        for (LoadedJournal loaded : journals) {
            journalsById.put(loaded.journal().getId(), loaded.journal());
            loaded.replicas().forEach((serialNumber, replayed) -> addRecords(loaded.journal(), serialNumber, replayed));
        }
        for (ReplicaFileName name : unsealedNames.values()) {
            Journal journal = journalsById.get(name.journalId());
            if (journal == null
                    && name.journalId() != ReplicaFileName.NO_JOURNAL
                    && name.journalId() != ReplicaFileName.LOST_JOURNAL) {
                store.journals.recordLostJournal();
            }
            addReplica(name, name, journal, new ReplayedReplica());
        }
        return CompletableFuture.allOf(unsealedReplicas.stream()
                .map(replica -> replica.startLoad(inventory))
                .toArray(CompletableFuture[]::new));
    }

    /** A release does not count while a file has the journal's id, which only a rollback of the data disk leaves. */
    private void addRecords(Journal journal, long serialNumber, ReplayedReplica replayed) {
        if (completeSerialNumbers.contains(serialNumber)) {
            if (!replayed.isReleased()) {
                DiskTasks.handleCompletion(
                        store.loop, store.recordRelease(journal.appendRelease(serialNumber)), () -> {});
            }
            return;
        }
        ReplicaFileName storedName = unsealedNames.remove(serialNumber);
        ReplicaHeader header = replayed.findHeader();
        if (storedName != null
                && (header == null || header.version() <= storedName.header().version())) {
            addReplica(storedName, storedName, journal, replayed);
        } else if (header != null && (storedName != null || !replayed.isReleased())) {
            var name = new ReplicaFileName(header.isFenced() ? Kind.FENCED : Kind.OPEN, serialNumber, header);
            addReplica(name.withJournal(journal.getId()), storedName, journal, replayed);
        }
    }

    private void addReplica(
            ReplicaFileName name,
            @Nullable ReplicaFileName storedName,
            @Nullable Journal journal,
            ReplayedReplica replayed) {
        var replica = new UnsealedReplicaFile(store, name, storedName);
        replica.attachRecords(journal, replayed);
        unsealedReplicas.add(replica);
    }
}
