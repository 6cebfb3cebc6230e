package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.store.CompactSortedMap;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The server's one replica per chunk id. Confined to the server's loop, except for {@link #findReplica}, with which
 * reads bypass that loop.
 */
public final class ReplicaTable {
    /** Bounds how long a listing keeps readers from the sealed replicas. */
    private static final int MAX_LOCKED_COUNT = 4096;

    private final ConcurrentNavigableMap<ChunkId, OpenReplica> openReplicas = new ConcurrentSkipListMap<>();
    private final CompactSortedMap<ChunkId, SealedReplica> sealedReplicas =
            new CompactSortedMap<>(SealedReplica::getChunkId);
    private final Set<ChunkId> corruptChunkIds = new TreeSet<>();
    private final List<Consumer<ChunkId>> changeListeners = new ArrayList<>();
    private long sealedDigest;

    /** Adds a listener for every chunk whose report may have changed, or must be sent again. */
    public void addChangeListener(Consumer<ChunkId> listener) {
        changeListeners.add(listener);
    }

    /** Any thread may call it. A seal adds the sealed replica before it removes the open one, so one is found. */
    public @Nullable StoredReplica findReplica(ChunkId chunkId) {
        OpenReplica open = openReplicas.get(chunkId);
        return open != null ? open.getStored() : sealedReplicas.findValue(chunkId);
    }

    public int getReplicaCount() {
        return openReplicas.size() + sealedReplicas.getSize();
    }

    /** Returns the XOR digest of the current sealed replicas. */
    public long getSealedDigest() {
        return sealedDigest;
    }

    /** Returns the chunks whose replicas are unsealed, stale or corrupt. */
    public List<ChunkId> listNonCurrentChunkIds() {
        List<ChunkId> chunkIds = new ArrayList<>(openReplicas.keySet());
        chunkIds.addAll(corruptChunkIds);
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
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setState(ReplicaState.REMOVED);
        OpenReplica open = openReplicas.get(chunkId);
        SealedReplica sealed = open == null ? sealedReplicas.findValue(chunkId) : null;
        if (open != null) {
            report.setState(open.isStale ? ReplicaState.STALE : ReplicaState.UNSEALED)
                    .setVersion(open.getStored().getVersion())
                    .setPipelineId(open.getStored().getHeader().pipelineId())
                    .setDurable(open.getStored().getDurable())
                    .setHasWriterVersion(!open.getStored().getHeader().isFenced())
                    .setIsDamaged(open.getStored().getDamage() != null);
        } else if (sealed != null) {
            report.setState(sealed.isCorrupt() ? ReplicaState.CORRUPT : ReplicaState.SEALED)
                    .setVersion(sealed.getVersion());
        }
        return report.build();
    }

    /** Returns the answer to a query for the replica of {@code pipelineId}. */
    public ReplicaView describeView(ChunkId chunkId, long pipelineId) {
        OpenReplica open = openReplicas.get(chunkId);
        if (open != null && !open.isStale && open.hasPipelineId(pipelineId)) {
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

    void publishChange(ChunkId chunkId) {
        changeListeners.forEach(listener -> listener.accept(chunkId));
    }

    private void forgetSealedReplica(ChunkId chunkId, @Nullable SealedReplica previous) {
        if (previous != null && !corruptChunkIds.remove(chunkId)) {
            sealedDigest ^= chunkId.computeDigest();
        }
    }
}
