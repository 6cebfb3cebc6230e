package io.leasefs.metadata.report;

import io.leasefs.metadata.location.LocationTable;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Every reported replica, on followers as on the leader. Sealed replicas that match the log are in the
 * {@link LocationTable}; the others are {@link TrackedReplica tracked} as reported. No command results from the
 * arrival of a report, so a report that is older or newer than the applied log causes no deletion.
 */
public final class ReplicaIndex {
    /**
     * Beyond this many tracked replicas that are objects, further sealed ones are only counted. Beyond twice as many, no
     * further replica that needs an object is tracked.
     */
    private static final int MAX_TRACKED_REPLICAS = 2_000_000;

    /** Bounds the array that one replica of a deleted file can allocate. A higher chunk index is tracked. */
    private static final int MAX_DELETED_CHUNK_INDEX = 4096;

    final LocationTable locations;
    final PendingReports pendingReports = new PendingReports();

    private final MetadataState state;
    private final ServerDirectory directory;
    private final SlotTable slots;
    private final TrackedReplicaTable trackedReplicas;
    private final SealedPipelines sealedPipelines = new SealedPipelines();

    /** What a report has changed. */
    enum ReportEffect {
        /** Nothing: it repeats the stream's previous report of a tracked replica. */
        NONE,
        /** It is the first report of an empty replica that a current writer has created, which needs no command. */
        CREATED,
        CHANGED,
        /** The replica must be tracked, and the limit is reached. */
        REFUSED
    }

    public ReplicaIndex(MetadataState state, ServerDirectory directory, LocationStore store) {
        this.state = state;
        this.directory = directory;
        slots = directory.slots;
        locations = store.table;
        trackedReplicas = new TrackedReplicaTable(state.getNamespace());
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
        List<TrackedReplica> tracked = trackedReplicas.listReplicas(chunkId);
        tracked.removeIf(replica -> isSuperseded(replica, chunkSlots));
        return new ChunkReplicas(holders, tracked);
    }

    /** Returns whether each open chunk of {@code file} has three empty replicas of its pipeline on members. Otherwise, {@link ChunkHolders} may still find three. */
    public boolean hasAllOpenReplicas(FileInode file) {
        IntList chunkIndexes = trackedReplicas.listSettledReplicas(file);
        for (AddChunk chunk : file.getOpenChunks()) {
            int replicaCount = 0;
            for (int index = 0; index < chunkIndexes.size(); index++) {
                replicaCount += chunkIndexes.getInt(index) == chunk.getChunkIndex() ? 1 : 0;
            }
            if (replicaCount < Protocols.REPLICA_COUNT) {
                return false;
            }
        }
        return true;
    }

    /** Returns the chunks of a file that may have an unsealed, stale or corrupt replica with packets. */
    public Collection<ChunkId> listChunksWithTrackedData(long fileId) {
        return trackedReplicas.listChunksWithData(fileId);
    }

    /** Follows the logging of a chunk, whose replicas the writer has created. */
    public void openChunk(long fileId, AddChunk chunk) {
        var chunkId = new ChunkId(fileId, chunk.getChunkIndex());
        LongList unreportedIds = new LongArrayList(chunk.getMemberStorageIdsList());
        for (TrackedReplica replica : trackedReplicas.listReplicas(chunkId)) {
            if (replica.stream().isOpen && replica.report().getPipelineId() == chunk.getPipelineId()) {
                unreportedIds.rem(replica.stream().getStorageId());
            }
        }
        for (long storageId : unreportedIds) {
            ReportStream stream = directory.findResponsiveStream(storageId);
            if (stream != null) {
                pendingReports.expectReport(stream, chunkId, state.getAppliedPosition());
            }
        }
    }

    /** Follows the seal or the deletion of an open chunk. */
    public void closeChunk(ChunkId chunkId, long pipelineId) {
        sealedPipelines.addChunk(chunkId, pipelineId);
        trackedReplicas.markUnsettled(chunkId.fileId());
        for (TrackedReplica replica : trackedReplicas.listReplicas(chunkId)) {
            if (replica.report().getPipelineId() != pipelineId) {
                trackedReplicas.removeReplicas(chunkId, replica::equals);
                trackedReplicas.tryAddReplica(chunkId, sealedPipelines.classifyReplica(replica), Integer.MAX_VALUE);
            }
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

    /** Returns the indexes of the file's nonempty chunks that have exactly three sealed replicas, all on responsive members that are not decommissioned, and in two zones if there are several. */
    public BitSet findHealthyChunks(long fileId) {
        var chunkIndexes = new BitSet();
        BitSet servingSlots = directory.getServingSlots();
        SlotZones zones = directory.getSlotZones();
        locations.visitFile(fileId, file -> {
            for (int chunkIndex = 0; chunkIndex < file.getChunkLimit(); chunkIndex++) {
                chunkIndexes.set(
                        chunkIndex,
                        file.isFullyReplicated(chunkIndex, servingSlots) && !zones.isConcentrated(file, chunkIndex));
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
        return trackedReplicas.getObjectCount() < MAX_TRACKED_REPLICAS / 4;
    }

    /** Returns each chunk that has a tracked replica from now until the iterator reaches it, with a version that matches {@code versionFilter}, and possibly others. The index may change meanwhile. */
    public Iterator<ChunkId> iterateTrackedChunks(LongPredicate versionFilter) {
        return trackedReplicas.iterateChunks(versionFilter);
    }

    /** Starts a pass over the tracked chunks, without the open ones whose replicas are as their writer created them. */
    public void startPass() {
        trackedReplicas.startPass();
    }

    public boolean isPassRunning() {
        return trackedReplicas.isPassRunning();
    }

    /** Refreshes and visits about {@code maxChunkCount} chunks of the pass. */
    public void continuePass(int maxChunkCount, Consumer<ChunkId> visitor) {
        trackedReplicas.continuePass(maxChunkCount, chunkId -> {
            refreshChunk(chunkId);
            visitor.accept(chunkId);
        });
    }

    /** Drops a chunk's superseded tracked replicas, and moves those that now match the log to the table. */
    public void refreshChunk(ChunkId chunkId) {

        IntList chunkSlots = locations.getSlots(chunkId);
        trackedReplicas.removeReplicas(
                chunkId,
                replica -> isSuperseded(replica, chunkSlots)
                        || (replica.getState() == ReplicaState.SEALED
                                && replica.stream().isOpen
                                && addSealedReplica(chunkId, replica.getVersion(), replica.stream())));
    }

    /** Replaces what is known about one chunk on the stream's server. */
    ReportEffect applyReport(ReportStream stream, ReplicaReport report) {
        var chunkId = new ChunkId(report.getFileId(), report.getChunkIndex());
        var replica = new TrackedReplica(stream, report);
        List<TrackedReplica> previousReplicas = trackedReplicas.listReplicas(chunkId);
        previousReplicas.removeIf(
                other -> other.stream() != stream && other.stream().getStorageId() != stream.getStorageId());
        if (previousReplicas.contains(replica)
                && previousReplicas.stream().noneMatch(other -> other.stream() == stream && other.isDuplicate())) {
            return ReportEffect.NONE;
        }
        pendingReports.recordReport(stream, chunkId);
        if (previousReplicas.isEmpty() && isCreatedByWriter(replica)) {
            return trackReplica(chunkId, replica) ? ReportEffect.CREATED : ReportEffect.REFUSED;
        }
        return replaceReplicas(chunkId, replica, previousReplicas) ? ReportEffect.CHANGED : ReportEffect.REFUSED;
    }

    /** Returns whether an empty replica has the epoch of its file's writer, and belongs to an open chunk or to one that the writer may still log. */
    private boolean isCreatedByWriter(TrackedReplica replica) {
        ReplicaReport report = replica.report();
        if (report.getState() != ReplicaState.UNSEALED
                || replica.hasData()
                || report.getDuplicates().getReplicasCount() > 0) {
            return false;
        }
        FileInode file = state.getNamespace().findFile(report.getFileId());
        // The location table can have a replica only at an index up to which the file has or had sealed bytes.
        if (file == null
                || file.epoch() != report.getVersion()
                || file.hasEpochEnded(file.epoch())
                || report.getChunkIndex() < locations.getChunkLimit(file.id())) {
            return false;
        }
        AddChunk chunk = report.getChunkIndex() < file.chunkCount() ? file.findOpenChunk(report.getChunkIndex()) : null;
        return chunk == null
                ? report.getChunkIndex() >= file.chunkCount()
                : chunk.getPipelineId() == report.getPipelineId();
    }

    /** Returns false if the limit is reached. {@code previousReplicas} are the tracked ones of the same server. */
    private boolean replaceReplicas(ChunkId chunkId, TrackedReplica replica, List<TrackedReplica> previousReplicas) {
        ReportStream stream = replica.stream();
        ReplicaReport report = replica.report();
        boolean isSealed = report.getState() == ReplicaState.SEALED;
        boolean wasSealed = locations.getSlots(chunkId).contains(stream.slot);
        for (TrackedReplica previous : previousReplicas) {
            wasSealed |= previous.stream() == stream && previous.getState() == ReplicaState.SEALED;
        }
        if (!previousReplicas.isEmpty()) {
            trackedReplicas.removeReplicas(
                    chunkId,
                    other -> other.stream().getStorageId() == stream.getStorageId()
                            && (report.hasDuplicates() || !other.isDuplicate()));
        }
        for (ReplicaReport duplicate : report.getDuplicates().getReplicasList()) {
            if (!trackReplica(chunkId, new TrackedReplica(stream, duplicate))) {
                return false;
            }
        }
        if (isSealed != wasSealed) {
            stream.sealedDigest ^= chunkId.computeDigest();
        }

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
        if (isSealed && trackedReplicas.getObjectCount() >= MAX_TRACKED_REPLICAS && !needsTracking(chunkId)) {
            stream.untrackedReplicaCount++;
            return true;
        }
        return trackReplica(chunkId, sealedPipelines.classifyReplica(replica));
    }

    private boolean trackReplica(ChunkId chunkId, TrackedReplica replica) {
        return trackedReplicas.tryAddReplica(chunkId, replica, 2 * MAX_TRACKED_REPLICAS);
    }

    /**
     * After a restore, the replicas of newer files can fill the limit. Those of known files get further room, and
     * those of open chunks come first, because those files would otherwise close short.
     */
    private boolean needsTracking(ChunkId chunkId) {
        FileInode file = state.getNamespace().findFile(chunkId.fileId());
        return file != null
                && (trackedReplicas.getObjectCount() < MAX_TRACKED_REPLICAS * 3 / 2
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
}
