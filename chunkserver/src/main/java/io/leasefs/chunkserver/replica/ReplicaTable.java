package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.store.CompactSortedMap;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ReplicaChanges;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReplicaView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The server's primary replica per chunk id, and any {@link Duplicates}. Confined to the server's loop, except for
 * {@link #findReplica} and {@link #listDuplicates}, with which reads bypass that loop.
 */
public final class ReplicaTable {
    /** Bounds how long a listing keeps readers from the sealed replicas. */
    private static final int MAX_LOCKED_COUNT = 4096;

    private final ConcurrentNavigableMap<ChunkId, OpenReplica> openReplicas = new ConcurrentSkipListMap<>();
    private final CompactSortedMap<ChunkId, SealedReplica> sealedReplicas =
            new CompactSortedMap<>(SealedReplica::getChunkId);
    private final Map<ChunkId, List<StoredReplica>> duplicates = new ConcurrentSkipListMap<>();
    private final Set<ChunkId> corruptChunkIds = new TreeSet<>();
    private final List<Consumer<ChunkId>> changeListeners = new ArrayList<>();
    private Consumer<UnsealedReplica> queryListener = _ -> {};
    private long sealedDigest;
    private int diskFailureCount;

    /** Adds a listener for every chunk whose report may have changed, or must be sent again. */
    public void addChangeListener(Consumer<ChunkId> listener) {
        changeListeners.add(listener);
    }

    /** Sets what runs for the open replica that a reader queries. */
    void setQueryListener(Consumer<UnsealedReplica> listener) {
        queryListener = listener;
    }

    /** Any thread may call it. A seal adds the sealed replica before it removes the open one, so one is found. */
    public @Nullable StoredReplica findReplica(ChunkId chunkId) {
        OpenReplica open = openReplicas.get(chunkId);
        return open != null ? open.getStored() : sealedReplicas.findValue(chunkId);
    }

    /** Any thread may call it. */
    public List<StoredReplica> listDuplicates(ChunkId chunkId) {
        return duplicates.getOrDefault(chunkId, List.of());
    }

    /** Counts the duplicates of one chunk as one replica. */
    public int getReplicaCount() {
        return openReplicas.size() + sealedReplicas.getSize() + duplicates.size();
    }

    /** Returns the greatest file id among the primary replicas, or 0. */
    public long getMaxFileId() {
        SealedReplica lastSealed = sealedReplicas.findLastValue();
        return Math.max(
                lastSealed == null ? 0 : lastSealed.getChunkId().fileId(),
                openReplicas.isEmpty() ? 0 : openReplicas.lastKey().fileId());
    }

    /** Returns the XOR digest of the current sealed replicas. */
    public long getSealedDigest() {
        return sealedDigest;
    }

    public int getDiskFailureCount() {
        return diskFailureCount;
    }

    void recordDiskFailure() {
        diskFailureCount++;
    }

    /** Returns the chunks whose replicas are unsealed, stale, corrupt or duplicates. */
    public List<ChunkId> listNonCurrentChunkIds() {
        List<ChunkId> chunkIds = new ArrayList<>(openReplicas.keySet());
        chunkIds.addAll(corruptChunkIds);
        chunkIds.addAll(duplicates.keySet());
        return chunkIds;
    }

    /** Returns up to {@code limit} current sealed replicas in order, after {@code previousChunkId} unless it is null. */
    public List<SealedReplica> listCurrentReplicas(@Nullable ChunkId previousChunkId, int limit) {
        List<SealedReplica> replicas = new ArrayList<>();
        ChunkId lastChunkId = previousChunkId;
        while (replicas.size() < limit) {
            List<SealedReplica> page =
                    sealedReplicas.listValues(lastChunkId, Math.min(limit - replicas.size(), MAX_LOCKED_COUNT));
            if (page.isEmpty()) {
                break;
            }
            page.stream().filter(replica -> !replica.isCorrupt()).forEach(replicas::add);
            lastChunkId = page.getLast().getChunkId();
        }
        return replicas;
    }

    public ReplicaReport describeReplica(ChunkId chunkId) {
        OpenReplica open = openReplicas.get(chunkId);
        SealedReplica sealed = open == null ? sealedReplicas.findValue(chunkId) : null;
        ReplicaReport.Builder report;
        if (open != null) {
            report = describeStored(open.getStored())
                    .setState(open.isStale ? ReplicaState.STALE : ReplicaState.UNSEALED);
        } else if (sealed != null) {
            report = describeStored(sealed).setState(sealed.isCorrupt() ? ReplicaState.CORRUPT : ReplicaState.SEALED);
        } else {
            report = createReport(chunkId).setState(ReplicaState.REMOVED);
        }
        ReplicaChanges.Builder duplicateReports = report.getDuplicatesBuilder();
        for (StoredReplica duplicate : listDuplicates(chunkId)) {
            duplicateReports.addReplicas(describeStored(duplicate)
                    .setState(duplicate instanceof SealedReplica ? ReplicaState.CORRUPT : ReplicaState.STALE)
                    .setIsDuplicate(true));
        }
        return report.build();
    }

    /** Returns the answer to a query for the replica of {@code pipelineId}. */
    public ReplicaView describeView(ChunkId chunkId, long pipelineId) {
        OpenReplica open = openReplicas.get(chunkId);
        if (open != null && !open.isStale && open.hasPipelineId(pipelineId)) {
            queryListener.accept(open.getStored());
            return open.describeView();
        }
        boolean isSealed = open != null ? open.isStale : sealedReplicas.findValue(chunkId) != null;
        return ReplicaView.newBuilder()
                .setState(isSealed ? ReplicaView.State.SEALED : ReplicaView.State.ABSENT)
                .build();
    }

    @Nullable
    OpenReplica findOpenReplica(ChunkId chunkId) {
        return openReplicas.get(chunkId);
    }

    List<StoredReplica> listReplicas() {
        List<StoredReplica> replicas = new ArrayList<>(sealedReplicas.listValues(null, Integer.MAX_VALUE));
        openReplicas.values().forEach(open -> replicas.add(open.getStored()));
        return replicas;
    }

    /**
     * Fills an empty table with one intact sealed replica per chunk of {@code inventory}, and returns the other replicas.
     * Sorting millions takes a tenth of the time of adding them one by one.
     */
    List<StoredReplica> loadSealedReplicas(List<StoredReplica> inventory) {
        StoredReplica[] replicas = inventory.toArray(StoredReplica[]::new);
        Arrays.parallelSort(replicas, (first, second) -> first.getChunkId().compareTo(second.getChunkId()));
        List<SealedReplica> addedReplicas = new ArrayList<>(replicas.length);
        List<StoredReplica> otherReplicas = new ArrayList<>();
        for (int index = 0; index < replicas.length; index++) {
            if (replicas[index] instanceof SealedReplica sealed
                    && !sealed.isCorrupt()
                    && (index == 0 || !sealed.getChunkId().equals(replicas[index - 1].getChunkId()))) {
                addedReplicas.add(sealed);
                sealedDigest ^= sealed.getChunkId().computeDigest();
            } else {
                otherReplicas.add(replicas[index]);
            }
        }
        sealedReplicas.appendValues(addedReplicas);
        return otherReplicas;
    }

    void putOpenReplica(OpenReplica replica) {
        ChunkId chunkId = replica.getStored().getChunkId();
        openReplicas.put(chunkId, replica);
        forgetSealedReplica(chunkId, sealedReplicas.removeValue(chunkId));
        publishChange(chunkId);
    }

    /** Also records that a replica in the table has become corrupt. */
    void putSealedReplica(SealedReplica replica) {
        ChunkId chunkId = replica.getChunkId();
        forgetSealedReplica(chunkId, sealedReplicas.putValue(replica));
        if (replica.isCorrupt()) {
            corruptChunkIds.add(chunkId);
        } else {
            sealedDigest ^= chunkId.computeDigest();
        }
        openReplicas.remove(chunkId);
        publishChange(chunkId);
    }

    void removeReplica(ChunkId chunkId) {
        openReplicas.remove(chunkId);
        forgetSealedReplica(chunkId, sealedReplicas.removeValue(chunkId));
        publishChange(chunkId);
    }

    /** Precedes the change of the primary, so that a concurrent read finds {@code replica} throughout. */
    void addDuplicate(StoredReplica replica) {
        ChunkId chunkId = replica.getChunkId();
        duplicates.put(
                chunkId,
                Stream.concat(listDuplicates(chunkId).stream(), Stream.of(replica))
                        .toList());
        publishChange(chunkId);
    }

    void removeDuplicate(StoredReplica replica) {
        ChunkId chunkId = replica.getChunkId();
        List<StoredReplica> others = listDuplicates(chunkId).stream()
                .filter(other -> !other.equals(replica))
                .toList();
        duplicates.compute(chunkId, (_, _) -> others.isEmpty() ? null : others);
        publishChange(chunkId);
    }

    List<StoredReplica> listAllDuplicates() {
        return duplicates.values().stream().flatMap(List::stream).toList();
    }

    void publishChange(ChunkId chunkId) {
        changeListeners.forEach(listener -> listener.accept(chunkId));
    }

    private static ReplicaReport.Builder createReport(ChunkId chunkId) {
        return ReplicaReport.newBuilder().setFileId(chunkId.fileId()).setChunkIndex(chunkId.chunkIndex());
    }

    private static ReplicaReport.Builder describeStored(StoredReplica replica) {
        ReplicaReport.Builder report = createReport(replica.getChunkId()).setVersion(replica.getVersion());
        if (replica instanceof UnsealedReplica unsealed) {
            report.setPipelineId(unsealed.getHeader().pipelineId())
                    .setDurable(unsealed.getDurable())
                    .setHasWriterVersion(!unsealed.getHeader().isFenced())
                    .setIsUnverified(unsealed.isLoadPending())
                    .setIsDamaged(unsealed.getDamage() != null);
        }
        return report;
    }

    private void forgetSealedReplica(ChunkId chunkId, @Nullable SealedReplica previous) {
        if (previous != null && !corruptChunkIds.remove(chunkId)) {
            sealedDigest ^= chunkId.computeDigest();
        }
    }
}
