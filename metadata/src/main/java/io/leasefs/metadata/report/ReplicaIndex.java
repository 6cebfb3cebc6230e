package io.leasefs.metadata.report;

import io.leasefs.metadata.location.LocationTable;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every reported replica, on followers as on the leader. Sealed replicas that match the log are in the
 * {@link LocationTable}; the few others are {@link TrackedReplica tracked} as reported. No command results from the
 * arrival of a report, so a report that is older or newer than the applied log causes no deletion.
 */
public final class ReplicaIndex {
    /**
     * Beyond this many tracked replicas, further sealed ones are only counted. Beyond twice as many, no further replica
     * of any kind is tracked.
     */
    private static final int MAX_TRACKED_REPLICAS = 2_000_000;

    /** Bounds the array that one replica of a deleted file can allocate. A higher chunk index is tracked. */
    private static final int MAX_DELETED_CHUNK_INDEX = 4096;

    final LocationTable locations;
    final PendingReports pendingReports = new PendingReports();

    private final MetadataState state;
    private final ServerDirectory directory;
    private final SlotTable slots;
    private final LinkedHashMap<ChunkId, List<TrackedReplica>> trackedReplicas = new LinkedHashMap<>();
    /** The tracked chunks of which a replica that is not sealed was reported with packets. */
    private final NavigableSet<ChunkId> chunksWithTrackedData = new TreeSet<>();

    private final SealedPipelines sealedPipelines = new SealedPipelines();
    private int trackedReplicaCount;

    public ReplicaIndex(MetadataState state, ServerDirectory directory, LocationStore store) {
        this.state = state;
        this.directory = directory;
        slots = directory.slots;
        locations = store.table;
    }

    /** Follows a committed change. {@code after} is null for a deleted file. */
    public void updateFile(FileInode before, @Nullable FileInode after) {
        if (after == null) {
            locations.markFileDeleted(before.id());
        } else if (after.extents().getLength() != before.extents().getLength() || !after.isOpen()) {
            locations.putFile(after);
            int lastIndex = after.extents().getCount() - 1;
            long previousVersion = before.extents().getVersion(lastIndex);
            if (!before.extents().isEmpty(lastIndex) && after.extents().getVersion(lastIndex) != previousVersion) {
                trackSealedReplicas(new ChunkId(after.id(), lastIndex), previousVersion);
            }
        }
    }

    /** Moves the replicas of a chunk out of the table, because {@code version} is no longer the logged one. */
    private void trackSealedReplicas(ChunkId chunkId, long version) {
        ReplicaReport report = ReplicaReport.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setState(ReplicaState.SEALED)
                .setVersion(version)
                .build();
        for (ReportStream holder : getReplicas(chunkId).sealedHolders()) {
            locations.removeReplica(chunkId, holder.getStorageId());
            trackReplica(chunkId, new TrackedReplica(holder, report));
        }
    }

    public ChunkReplicas getReplicas(ChunkId chunkId) {
        IntList chunkSlots = locations.getSlots(chunkId);
        List<ReportStream> holders = new ArrayList<>(chunkSlots.size());
        for (int index = 0; index < chunkSlots.size(); index++) {
            ReportStream stream = slots.findStream(chunkSlots.getInt(index));
            if (stream != null) {
                holders.add(stream);
            }
        }
        List<TrackedReplica> tracked = trackedReplicas.get(chunkId);
        return new ChunkReplicas(
                holders,
                tracked == null
                        ? List.of()
                        : tracked.stream()
                                .filter(replica -> !isSuperseded(replica, chunkSlots))
                                .toList());
    }

    /** Returns the chunks of a file that may have an unsealed, stale or corrupt replica with packets. */
    public Collection<ChunkId> listChunksWithTrackedData(long fileId) {
        return chunksWithTrackedData.subSet(new ChunkId(fileId, 0), true, new ChunkId(fileId, Integer.MAX_VALUE), true);
    }

    /** Follows the logging of a chunk, whose replicas the writer has created. */
    public void openChunk(long fileId, AddChunk chunk) {
        var chunkId = new ChunkId(fileId, chunk.getChunkIndex());
        List<TrackedReplica> replicas = trackedReplicas.getOrDefault(chunkId, List.of());
        for (long storageId : chunk.getMemberStorageIdsList()) {
            ReportStream stream = directory.findResponsiveStream(storageId);
            if (stream != null
                    && replicas.stream()
                            .noneMatch(replica -> replica.stream() == stream
                                    && replica.report().getPipelineId() == chunk.getPipelineId())) {
                pendingReports.expectReport(stream, chunkId, state.getAppliedPosition());
            }
        }
    }

    /** Follows the seal or the deletion of an open chunk. */
    public void closeChunk(ChunkId chunkId, long pipelineId) {
        sealedPipelines.addChunk(chunkId, pipelineId);
        List<TrackedReplica> replicas = trackedReplicas.get(chunkId);
        if (replicas != null) {
            replicas.replaceAll(sealedPipelines::classifyReplica);
        }
        refreshChunk(chunkId);
    }

    /** Returns an index above every chunk of the file that has or needs a sealed replica, or 0 if there is none. */
    public int getChunkLimit(long fileId) {
        return locations.getChunkLimit(fileId);
    }

    /** Returns the logged version that all sealed holders of the chunk have reported, or 0 if their versions are unknown. */
    public long getSealedVersion(ChunkId chunkId) {
        return locations.getVersion(chunkId);
    }

    /** Returns the indexes of the file's nonempty chunks that have exactly three sealed replicas, all on responsive members. */
    public BitSet findHealthyChunks(long fileId) {
        var chunkIndexes = new BitSet();
        BitSet responsiveSlots = directory.getResponsiveMemberSlots();
        locations.visitFile(fileId, file -> {
            for (int chunkIndex = 0; chunkIndex < file.getChunkLimit(); chunkIndex++) {
                chunkIndexes.set(chunkIndex, file.isFullyReplicated(chunkIndex, responsiveSlots));
            }
        });
        return chunkIndexes;
    }

    /** Returns false for the id of a directory or a trash entry, which only a lost part of the log can have given to a file. */
    public boolean isFileDeleted(long fileId) {
        return state.isFileDeleted(fileId);
    }

    /** Returns whether the limit of the tracked replicas leaves room for all that the running slices can add early. */
    boolean hasRoomForEarlyReports() {
        return trackedReplicaCount < MAX_TRACKED_REPLICAS / 4;
    }

    public List<ChunkId> listTrackedChunks() {
        return List.copyOf(trackedReplicas.keySet());
    }

    public int getTrackedChunkCount() {
        return trackedReplicas.size();
    }

    /** Refreshes and returns the tracked chunk that this method returned least recently. There must be one. */
    public ChunkId rotateTrackedChunks() {
        Map.Entry<ChunkId, List<TrackedReplica>> entry = trackedReplicas.firstEntry();
        trackedReplicas.putLast(entry.getKey(), entry.getValue());
        refreshChunk(entry.getKey());
        return entry.getKey();
    }

    /** Drops a chunk's superseded tracked replicas, and moves those that now match the log to the table. */
    public void refreshChunk(ChunkId chunkId) {
        if (!trackedReplicas.containsKey(chunkId)) {
            return;
        }
        IntList chunkSlots = locations.getSlots(chunkId);
        untrackReplicas(
                chunkId,
                replica -> isSuperseded(replica, chunkSlots)
                        || (replica.getState() == ReplicaState.SEALED
                                && replica.stream().isOpen
                                && addSealedReplica(chunkId, replica.getVersion(), replica.stream())));
    }

    /** Returns whether {@code report} only repeats the stream's previous report of a tracked replica. */
    boolean isRepeated(ReportStream stream, ReplicaReport report) {
        List<TrackedReplica> replicas =
                trackedReplicas.getOrDefault(new ChunkId(report.getFileId(), report.getChunkIndex()), List.of());
        return replicas.contains(new TrackedReplica(stream, report))
                && replicas.stream().noneMatch(replica -> replica.stream() == stream && replica.isDuplicate());
    }

    /**
     * Replaces what is known about one chunk on the stream's server.
     *
     * @return false if the replica must be tracked and the limit is reached
     */
    boolean applyReport(ReportStream stream, ReplicaReport report) {
        var chunkId = new ChunkId(report.getFileId(), report.getChunkIndex());
        pendingReports.recordReport(stream, chunkId);
        if (report.hasDuplicates() && !applyDuplicates(stream, chunkId, report)) {
            return false;
        }
        boolean isSealed = report.getState() == ReplicaState.SEALED;
        boolean wasSealed = hasReportedSealed(stream, chunkId);
        if (isSealed != wasSealed) {
            stream.sealedDigest ^= chunkId.computeDigest();
        }
        untrackReplicas(
                chunkId, replica -> replica.stream().getStorageId() == stream.getStorageId() && !replica.isDuplicate());
        if (isSealed && addSealedReplica(chunkId, report.getVersion(), stream)) {
            return true;
        }
        locations.removeReplica(chunkId, stream.getStorageId());
        if (report.getState() == ReplicaState.REMOVED) {
            // An unsealed replica may have missed packets, so it is not worth waiting for.
            if (wasSealed) {
                directory.getOfflineDisks().recordLoss(stream.getServer(), chunkId);
            }
            return true;
        }
        if (isSealed && trackedReplicaCount >= MAX_TRACKED_REPLICAS && !needsTracking(chunkId)) {
            stream.untrackedReplicaCount++;
            return true;
        }
        return trackReplica(chunkId, sealedPipelines.classifyReplica(new TrackedReplica(stream, report)));
    }

    private boolean applyDuplicates(ReportStream stream, ChunkId chunkId, ReplicaReport report) {
        untrackReplicas(
                chunkId, replica -> replica.isDuplicate() && replica.stream().getStorageId() == stream.getStorageId());
        for (ReplicaReport duplicate : report.getDuplicates().getReplicasList()) {
            if (!trackReplica(chunkId, new TrackedReplica(stream, duplicate))) {
                return false;
            }
        }
        return true;
    }

    private boolean trackReplica(ChunkId chunkId, TrackedReplica replica) {
        if (trackedReplicaCount >= 2 * MAX_TRACKED_REPLICAS) {
            return false;
        }
        trackedReplicas.computeIfAbsent(chunkId, _ -> new ArrayList<>(3)).add(replica);
        if (replica.getState() != ReplicaState.SEALED && replica.hasData()) {
            chunksWithTrackedData.add(chunkId);
        }
        trackedReplicaCount++;
        return true;
    }

    /**
     * After a restore, the replicas of newer files can fill the limit. Those of known files get further room, and
     * those of open chunks come first, because those files would otherwise close short.
     */
    private boolean needsTracking(ChunkId chunkId) {
        FileInode file = state.getNamespace().findFile(chunkId.fileId());
        return file != null
                && (trackedReplicaCount < MAX_TRACKED_REPLICAS * 3 / 2
                        || file.findOpenChunk(chunkId.chunkIndex()) != null
                        || file.isChunkReserved(chunkId.chunkIndex()));
    }

    /** The tracked report of a primary removes its server from the table, so a slot of that server comes from a later slice. */
    private boolean isSuperseded(TrackedReplica replica, IntList chunkSlots) {
        long[] slotOwners = slots.getSlotOwners();
        for (int index = 0; index < chunkSlots.size() && !replica.isDuplicate(); index++) {
            if (slotOwners[chunkSlots.getInt(index)] == replica.stream().getStorageId()) {
                return true;
            }
        }
        return replica.stream().isRetired;
    }

    private boolean hasReportedSealed(ReportStream stream, ChunkId chunkId) {
        for (TrackedReplica replica : trackedReplicas.getOrDefault(chunkId, List.of())) {
            if (replica.stream() == stream && replica.getState() == ReplicaState.SEALED) {
                return true;
            }
        }
        return locations.getSlots(chunkId).contains(stream.slot);
    }

    private boolean addSealedReplica(ChunkId chunkId, long version, ReportStream stream) {
        if (locations.addReplica(chunkId, version, stream.slot)) {
            return true;
        }
        if (chunkId.chunkIndex() <= MAX_DELETED_CHUNK_INDEX
                && isFileDeleted(chunkId.fileId())
                && !state.isBeyondServerLossCheck(stream.getStorageId(), chunkId.fileId())) {
            locations.addDeletedReplica(chunkId, stream.slot);
            return true;
        }
        return false;
    }

    private void untrackReplicas(ChunkId chunkId, Predicate<TrackedReplica> filter) {
        List<TrackedReplica> replicas = trackedReplicas.get(chunkId);
        if (replicas != null) {
            trackedReplicaCount -= replicas.size();
            replicas.removeIf(filter);
            trackedReplicaCount += replicas.size();
            if (replicas.isEmpty()) {
                trackedReplicas.remove(chunkId);
                chunksWithTrackedData.remove(chunkId);
            }
        }
    }
}
