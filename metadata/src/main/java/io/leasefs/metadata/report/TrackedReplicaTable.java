package io.leasefs.metadata.report;

import com.google.common.collect.Iterators;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaState;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TrackedReplica}s: those without packets in an {@link EmptyReplicaTable}, and the others as objects.
 *
 * <p>A pass visits every chunk that may need a command. It omits a chunk whose replicas are all <em>settled</em>: empty and
 * unsealed, with the pipeline id of that open chunk and a logged epoch. So its length does not depend on the number of feeds.
 *
 * <p>Invariant: a file with an empty replica that is not settled is in {@code unsettledFileIds}. Only the end of its open
 * chunk unsettles a replica, because a file's epoch never falls.
 */
final class TrackedReplicaTable {
    /** About 400 MB, or the open chunks of 350,000 feeds during a roll-over. Further empty replicas become objects. */
    private static final int MAX_EMPTY_REPLICA_COUNT = 16_000_000;

    /** Bounds the memory if nearly every replica has a file of its own. */
    private static final int MAX_UNSETTLED_FILE_COUNT = 1_000_000;

    private final Namespace namespace;
    private final EmptyReplicaTable emptyReplicas = new EmptyReplicaTable();
    private final LongLinkedOpenHashSet unsettledFileIds = new LongLinkedOpenHashSet();
    private final LinkedHashMap<ChunkId, List<TrackedReplica>> objectsByChunk = new LinkedHashMap<>();

    /** The chunks of which a replica that is not sealed was reported with packets. */
    private final NavigableSet<ChunkId> chunksWithData = new TreeSet<>();

    private int objectCount;
    private int unvisitedChunkCount;
    private int unvisitedFileCount;

    TrackedReplicaTable(Namespace namespace) {
        this.namespace = namespace;
    }

    /** Returns the number of replicas that are kept as objects. */
    int getObjectCount() {
        return objectCount;
    }

    /** Returns a new list. */
    List<TrackedReplica> listReplicas(ChunkId chunkId) {
        List<TrackedReplica> replicas = new ArrayList<>(3);
        emptyReplicas.readReplicas(chunkId, replicas);
        List<TrackedReplica> objects = objectsByChunk.get(chunkId);
        if (objects != null) {
            replicas.addAll(objects);
        }
        return replicas;
    }

    /** Adds the replica, unless it needs an object and there are {@code maxObjectCount} already. */
    boolean tryAddReplica(ChunkId chunkId, TrackedReplica replica, int maxObjectCount) {
        if (emptyReplicas.getReplicaCount() < MAX_EMPTY_REPLICA_COUNT
                && unsettledFileIds.size() < MAX_UNSETTLED_FILE_COUNT
                && emptyReplicas.tryAddReplica(replica)) {
            unsettledFileIds.add(chunkId.fileId());
            return true;
        }
        if (objectCount >= maxObjectCount) {
            return false;
        }
        objectsByChunk.computeIfAbsent(chunkId, _ -> new ArrayList<>(3)).add(replica);
        if (replica.getState() != ReplicaState.SEALED && (replica.hasData() || replica.isUnverified())) {
            chunksWithData.add(chunkId);
        }
        objectCount++;
        return true;
    }

    void removeReplicas(ChunkId chunkId, Predicate<TrackedReplica> filter) {
        emptyReplicas.removeReplicas(chunkId, filter);
        List<TrackedReplica> objects = objectsByChunk.get(chunkId);
        if (objects != null) {
            objectCount -= objects.size();
            objects.removeIf(filter);
            objectCount += objects.size();
            if (objects.isEmpty()) {
                objectsByChunk.remove(chunkId);
                chunksWithData.remove(chunkId);
            }
        }
    }

    /** Must follow the end of every open chunk. */
    void markUnsettled(long fileId) {
        if (emptyReplicas.hasFile(fileId)) {
            unsettledFileIds.add(fileId);
        }
    }

    Collection<ChunkId> listChunksWithData(long fileId) {
        return chunksWithData.subSet(new ChunkId(fileId, 0), true, new ChunkId(fileId, Integer.MAX_VALUE), true);
    }

    /** Returns the chunk index of each settled replica of {@code file} on a member. */
    IntList listSettledReplicas(FileInode file) {
        return emptyReplicas.listChunkIndexes(
                file.id(),
                (chunkIndex, isStale, pipelineId, version, stream) ->
                        stream.getServer().isMember()
                                && isSettled(file, chunkIndex, isStale, pipelineId, version, stream));
    }

    /** See {@link ReplicaIndex#iterateTrackedChunks}. */
    Iterator<ChunkId> iterateChunks(LongPredicate versionFilter) {
        var objectChunkIds = new LinkedHashSet<>(objectsByChunk.keySet());
        Stream<ChunkId> otherChunkIds = Arrays.stream(emptyReplicas.listFileIds())
                .boxed()
                .flatMap(fileId -> listChunks(fileId, (_, _, _, version, _) -> versionFilter.test(version)).stream())
                .filter(chunkId -> !objectChunkIds.contains(chunkId));
        return Iterators.concat(objectChunkIds.iterator(), otherChunkIds.iterator());
    }

    void startPass() {
        unvisitedChunkCount = objectsByChunk.size();
        unvisitedFileCount = unsettledFileIds.size();
    }

    boolean isPassRunning() {
        return Math.min(unvisitedChunkCount, objectsByChunk.size()) > 0
                || Math.min(unvisitedFileCount, unsettledFileIds.size()) > 0;
    }

    /** Visits about {@code maxChunkCount} chunks, those first that were visited least recently. */
    void continuePass(int maxChunkCount, Consumer<ChunkId> visitor) {
        for (int count = 0; count < maxChunkCount && isPassRunning(); ) {
            // The two lists take turns, so that neither delays the other.
            if (unvisitedChunkCount > 0 && !objectsByChunk.isEmpty()) {
                unvisitedChunkCount--;
                Map.Entry<ChunkId, List<TrackedReplica>> entry = objectsByChunk.firstEntry();
                objectsByChunk.putLast(entry.getKey(), entry.getValue());
                visitor.accept(entry.getKey());
                count++;
            }
            if (unvisitedFileCount > 0 && !unsettledFileIds.isEmpty()) {
                unvisitedFileCount--;
                count += Math.max(1, visitFile(unsettledFileIds.removeFirstLong(), visitor));
            }
        }
        if (!isPassRunning()) {
            unvisitedChunkCount = 0;
            unvisitedFileCount = 0;
        }
    }

    /** Returns the number of visited chunks. */
    private int visitFile(long fileId, Consumer<ChunkId> visitor) {
        FileInode file = namespace.findFile(fileId);
        List<ChunkId> chunkIds = listChunks(
                fileId,
                (chunkIndex, isStale, pipelineId, version, stream) ->
                        !isSettled(file, chunkIndex, isStale, pipelineId, version, stream));
        if (!chunkIds.isEmpty()) {
            unsettledFileIds.add(fileId);
        }
        chunkIds.forEach(visitor);
        return chunkIds.size();
    }

    private List<ChunkId> listChunks(long fileId, EmptyReplicaTable.EntryFilter filter) {
        IntList chunkIndexes = emptyReplicas.listChunkIndexes(fileId, filter);
        return chunkIndexes.isEmpty()
                ? List.of()
                : new IntLinkedOpenHashSet(chunkIndexes)
                        .intStream()
                        .mapToObj(chunkIndex -> new ChunkId(fileId, chunkIndex))
                        .toList();
    }

    private static boolean isSettled(
            @Nullable FileInode file,
            int chunkIndex,
            boolean isStale,
            long pipelineId,
            long version,
            ReportStream stream) {
        AddChunk chunk = file == null || isStale || stream.isRetired ? null : file.findOpenChunk(chunkIndex);
        return file != null && chunk != null && chunk.getPipelineId() == pipelineId && version <= file.epoch();
    }
}
