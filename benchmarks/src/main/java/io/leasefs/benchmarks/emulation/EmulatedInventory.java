package io.leasefs.benchmarks.emulation;

import static io.leasefs.protocol.Protocols.REPLICA_COUNT;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.report.SliceWriter;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.SealedSlice;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The replicas of one emulated chunk server: those of the {@link SyntheticPlacement}, and the changes since. Thread-safe. */
final class EmulatedInventory {
    private static final int STRIPES_PER_SLICE = ChunkServerSettings.DEFAULT.sliceReplicaCount() / REPLICA_COUNT;

    private final SyntheticNamespace namespace;
    private final int serverIndex;
    private final int serverCount;
    private final int stripeCount;

    /** The generated replicas that were removed or replaced, at bit {@code stripe * REPLICA_COUNT + replicaIndex}. */
    private final BitSet removedReplicas = new BitSet();

    private final NavigableMap<ChunkId, ReplicaReport> addedReplicas = new TreeMap<>();

    /** Encoded ahead, because real servers would encode on their own processors. */
    private final Map<Integer, SealedSlice> slicesByIndex = new HashMap<>();

    private long sealedDigest;
    private long replicaCount;

    EmulatedInventory(SyntheticNamespace namespace, int serverIndex) {
        this.namespace = namespace;
        this.serverIndex = serverIndex;
        serverCount = namespace.getSize().chunkServerCount();
        stripeCount = (int) Math.ceilDiv(namespace.getChunkNumberLimit(), serverCount);
        for (int sliceIndex = 0; sliceIndex < getSliceCount(); sliceIndex++) {
            for (var reader = new SliceReader(getSlice(sliceIndex)); reader.readReplica(); replicaCount++) {
                sealedDigest ^= ChunkId.computeDigest(reader.getFileId(), reader.getChunkIndex());
            }
        }
    }

    int getSliceCount() {
        return Math.ceilDiv(stripeCount, STRIPES_PER_SLICE);
    }

    synchronized long getSealedDigest() {
        return sealedDigest;
    }

    synchronized long getReplicaCount() {
        return replicaCount;
    }

    static ReplicaReport.Builder createReport(ChunkId chunkId, ReplicaState state) {
        return ReplicaReport.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setState(state)
                .setVersion(SyntheticNamespace.EPOCH);
    }

    /** Returns the state of a chunk on this server, which is {@code REMOVED} if it has no replica. */
    synchronized ReplicaReport describeReplica(ChunkId chunkId) {
        ReplicaReport replica = addedReplicas.get(chunkId);
        return replica != null
                ? replica
                : createReport(chunkId, findGeneratedBit(chunkId) < 0 ? ReplicaState.REMOVED : ReplicaState.SEALED)
                        .build();
    }

    synchronized void putReplica(ReplicaReport replica) {
        var chunkId = new ChunkId(replica.getFileId(), replica.getChunkIndex());
        ReplicaState previousState = describeReplica(chunkId).getState();
        if ((previousState == ReplicaState.SEALED) != (replica.getState() == ReplicaState.SEALED)) {
            sealedDigest ^= chunkId.computeDigest();
        }
        for (int sliceIndex = 0; sliceIndex < getSliceCount(); sliceIndex++) {
            if (chunkId.compareTo(getSliceStart(sliceIndex + 1)) < 0) {
                slicesByIndex.remove(sliceIndex);
                break;
            }
        }
        replicaCount -= previousState == ReplicaState.REMOVED ? 0 : 1;
        int generatedBit = findGeneratedBit(chunkId);
        if (generatedBit >= 0) {
            removedReplicas.set(generatedBit);
        }
        if (replica.getState() == ReplicaState.REMOVED) {
            addedReplicas.remove(chunkId);
        } else {
            addedReplicas.put(chunkId, replica);
            replicaCount++;
        }
    }

    synchronized List<ReplicaReport> listNonCurrentReplicas() {
        return addedReplicas.values().stream()
                .filter(replica -> replica.getState() != ReplicaState.SEALED)
                .toList();
    }

    synchronized SealedSlice getSlice(int sliceIndex) {
        return slicesByIndex.computeIfAbsent(sliceIndex, this::createSlice);
    }

    private SealedSlice createSlice(int sliceIndex) {
        var addedEntries = new ArrayDeque<>(addedReplicas
                .subMap(getSliceStart(sliceIndex), getSliceStart(sliceIndex + 1))
                .entrySet());
        addedEntries.removeIf(entry -> entry.getValue().getState() != ReplicaState.SEALED);
        var slice = new SliceWriter();
        LongArrayList chunkNumbers = listGeneratedChunks(sliceIndex);
        for (int index = 0; index < chunkNumbers.size(); index++) {
            ChunkId chunkId = SyntheticNamespace.getChunkId(chunkNumbers.getLong(index));
            while (!addedEntries.isEmpty() && addedEntries.element().getKey().compareTo(chunkId) < 0) {
                addReplica(slice, addedEntries.remove().getValue());
            }
            slice.addReplica(chunkId.fileId(), chunkId.chunkIndex(), SyntheticNamespace.EPOCH);
        }
        addedEntries.forEach(entry -> addReplica(slice, entry.getValue()));
        return slice.buildSlice(sliceIndex == getSliceCount() - 1);
    }

    private static void addReplica(SliceWriter slice, ReplicaReport replica) {
        slice.addReplica(replica.getFileId(), replica.getChunkIndex(), replica.getVersion());
    }

    private ChunkId getSliceStart(int sliceIndex) {
        return sliceIndex == getSliceCount()
                ? new ChunkId(Long.MAX_VALUE, 0)
                : SyntheticNamespace.getChunkId((long) sliceIndex * STRIPES_PER_SLICE * serverCount);
    }

    /** Returns the numbers of the generated chunks in one slice that this server still has, in ascending order. */
    private LongArrayList listGeneratedChunks(int sliceIndex) {
        int startStripe = sliceIndex * STRIPES_PER_SLICE;
        int endStripe = Math.min(stripeCount, startStripe + STRIPES_PER_SLICE);
        long limit = namespace.getChunkNumberLimit();
        var chunkNumbers = new LongArrayList((endStripe - startStripe) * REPLICA_COUNT);
        for (int stripe = startStripe; stripe < endStripe; stripe++) {
            long first = findRemainingChunk(stripe, 0, limit);
            long second = findRemainingChunk(stripe, 1, limit);
            long third = findRemainingChunk(stripe, 2, limit);
            long lowest = Math.min(first, Math.min(second, third));
            long highest = Math.max(first, Math.max(second, third));
            chunkNumbers.add(lowest);
            chunkNumbers.add(first + second + third - lowest - highest);
            chunkNumbers.add(highest);
            while (!chunkNumbers.isEmpty() && chunkNumbers.topLong() >= limit) {
                chunkNumbers.popLong();
            }
        }
        return chunkNumbers;
    }

    private long findRemainingChunk(int stripe, int replicaIndex, long valueIfRemoved) {
        return removedReplicas.get(stripe * REPLICA_COUNT + replicaIndex)
                ? valueIfRemoved
                : namespace.getPlacement().findChunkNumber(serverIndex, stripe, replicaIndex);
    }

    /** Returns the index in {@code removedReplicas} of a generated replica that this server still has, or -1. */
    private int findGeneratedBit(ChunkId chunkId) {
        long chunkNumber = namespace.findChunkNumber(chunkId);
        for (int replicaIndex = 0; chunkNumber >= 0 && replicaIndex < REPLICA_COUNT; replicaIndex++) {
            if (namespace.getPlacement().findServer(chunkNumber, replicaIndex) == serverIndex) {
                int bit = (int) (chunkNumber / serverCount) * REPLICA_COUNT + replicaIndex;
                return removedReplicas.get(bit) ? -1 : bit;
            }
        }
        return -1;
    }
}
