package io.leasefs.metadata.report;

import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import io.leasefs.metadata.location.FileLocations;
import io.leasefs.metadata.location.LocationTable;
import io.leasefs.metadata.work.WorkerTasks;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Scans the location table on a worker, in bounded steps. A sweep clears retired slots and, for a leader, finds the
 * chunks with too few or too many replicas and the deleted files. It runs only after an event that can change many
 * chunks at once, so an idle cluster never sweeps.
 *
 * <p>Findings rest on the membership at the start of the sweep. They only nominate chunks, which the leader judges
 * against the current state, and every later change of the membership requests another sweep.
 */
public final class LocationSweeper {
    private static final int MAX_CHUNKS_PER_STEP = 1 << 20;
    private static final int MAX_FINDINGS_PER_STEP = 256;

    /** Receives the findings of a sweep, on the loop. */
    public interface FindingListener {
        void onSweepStart();

        /**
         * Reports a sealed chunk with more or fewer sealed replicas on members than it needs, one to move, or one with a single reachable replica.
         *
         * @param missingCount how many such replicas it lacks, which is negative for a surplus
         */
        void onChunkFound(ChunkId chunkId, int missingCount);

        void onDeletedFileFound(long fileId);
    }

    private final EventLoop loop;
    private final Executor workerPool;
    private final ServerDirectory directory;
    private final SlotTable slots;
    private final LocationTable locations;
    private @Nullable FindingListener listener;
    private boolean isRequested;
    private boolean isRunning;
    private boolean isClosed;

    public LocationSweeper(EventLoop loop, Executor workerPool, ServerDirectory directory, ReplicaIndex replicas) {
        this.loop = loop;
        this.workerPool = workerPool;
        this.directory = directory;
        this.slots = directory.slots;
        this.locations = replicas.locations;
    }

    public void setListener(@Nullable FindingListener newListener) {
        listener = newListener;
        requestSweep();
    }

    /** Requests a sweep that starts after this call, if a listener is set. */
    public void requestSweep() {
        isRequested = listener != null;
    }

    /** Returns whether a sweep is needed or running, so that chunks may lack replicas without having been found. */
    public boolean isSweepPending() {
        return isRunning || isRequested || slots.hasRetiredSlots();
    }

    /** Starts a sweep if one is needed and none is running. */
    public void startPendingSweep() {
        if (isRunning || !(isRequested || slots.hasRetiredSlots())) {
            return;
        }
        isRequested = false;
        isRunning = true;
        if (listener != null) {
            listener.onSweepStart();
        }
        runStep(new Sweep());
    }

    /** Starts a scan for the chunks that depend on the servers that match {@code isStopping}. */
    public AvailabilityScan startAvailabilityScan(Predicate<ServerState> isStopping) {
        return new AvailabilityScan(loop, workerPool, directory, locations, isStopping);
    }

    public void close() {
        isClosed = true;
    }

    private void runStep(Sweep sweep) {
        WorkerTasks.runOnWorker(workerPool, loop, sweep::scanFiles, findings -> {
            if (isClosed) {
                return;
            }
            findings.offlineReplicas.forEach(directory.getOfflineDisks()::recordLoss);
            if (listener != null) {
                for (int index = 0; index < findings.chunkIds.size(); index++) {
                    listener.onChunkFound(findings.chunkIds.get(index), findings.missingCounts.getInt(index));
                }
                findings.deletedFileIds.forEach(listener::onDeletedFileFound);
            }
            if (sweep.isFinished()) {
                slots.releaseSlots(sweep.retiredSlots);
                isRunning = false;
            } else {
                runStep(sweep);
            }
        });
    }

    private static final class Findings {
        final List<ChunkId> chunkIds = new ArrayList<>();
        final IntList missingCounts = new IntArrayList();
        final LongList deletedFileIds = new LongArrayList();
        final Multimap<ServerState, ChunkId> offlineReplicas =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        long scannedChunkCount;

        boolean isFull() {
            return scannedChunkCount >= MAX_CHUNKS_PER_STEP
                    || chunkIds.size() + deletedFileIds.size() + offlineReplicas.size() >= MAX_FINDINGS_PER_STEP;
        }
    }

    /** The cursor of one sweep. It is created on the loop, and one thread at a time uses it. */
    private final class Sweep {
        final IntList retiredSlots = slots.takeRetiredSlots();
        private final BitSet retiredSlotSet = new BitSet();
        private final IntPredicate isSlotRetired = retiredSlotSet::get;
        private final BitSet nonMemberSlots = slots.selectSlots(server -> !server.isMember());
        private final BitSet decommissionedSlots = slots.selectSlots(ServerState::isDecommissioned);
        private final BitSet servingSlots = slots.selectSlots(server -> server.isInService() && !server.isAbsent());
        private final BitSet absentSlots = slots.selectSlots(ServerState::isAbsent);
        private final BitSet reachableSlots = slots.selectSlots(server -> server.isMember() && !server.isUnreachable());
        private final boolean collectsFindings = listener != null;
        private final SlotZones zones = directory.getSlotZones();
        private final IntArrayList chunkSlots = new IntArrayList();
        /** The retired slots of servers that have restarted or reconnected with a disk offline. */
        private final Int2ObjectMap<ServerState> offlineServersBySlot = new Int2ObjectOpenHashMap<>();

        private int nextShardIndex;
        private long[] fileIds = LongArrays.EMPTY_ARRAY;
        private int nextFileIndex;

        Sweep() {
            retiredSlots.forEach(slot -> {
                retiredSlotSet.set(slot);
                ServerState server = directory.findServer(slots.getSlotOwners()[slot]);
                if (server != null && directory.getOfflineDisks().hasOfflineDisk(server)) {
                    offlineServersBySlot.put(slot, server);
                }
            });
        }

        boolean isFinished() {
            return nextFileIndex == fileIds.length && nextShardIndex == LocationTable.SHARD_COUNT;
        }

        Findings scanFiles() {
            var findings = new Findings();
            while (!isFinished() && !findings.isFull()) {
                if (nextFileIndex == fileIds.length) {
                    fileIds = locations.listFileIds(nextShardIndex++);
                    nextFileIndex = 0;
                } else {
                    long fileId = fileIds[nextFileIndex++];
                    locations.visitFile(fileId, file -> scanFile(fileId, file, findings));
                }
            }
            return findings;
        }

        private void findOfflineReplicas(ChunkId chunkId, FileLocations file, Findings findings) {
            file.readSlots(chunkId.chunkIndex(), chunkSlots);
            chunkSlots.forEach(slot -> {
                ServerState server = offlineServersBySlot.get(slot);
                if (server != null) {
                    findings.offlineReplicas.put(server, chunkId);
                }
            });
        }

        private void scanFile(long fileId, FileLocations file, Findings findings) {
            int chunkLimit = file.getChunkLimit();
            findings.scannedChunkCount += chunkLimit;
            for (int chunkIndex = 0; chunkIndex < chunkLimit; chunkIndex++) {
                if (file.isFullyReplicated(chunkIndex, servingSlots)
                        && !(collectsFindings && zones.isConcentrated(file, chunkIndex))) {
                    continue;
                }
                if (!offlineServersBySlot.isEmpty()) {
                    findOfflineReplicas(new ChunkId(fileId, chunkIndex), file, findings);
                }
                file.removeReplicas(chunkIndex, isSlotRetired, chunkSlots);
                if (!collectsFindings || file.isDeleted()) {
                    continue;
                }
                int replicaCount = 0;
                int reachableCount = 0;
                boolean hasAbsentHolder = false;
                boolean mustMove = false;
                boolean isInOneDomain = !chunkSlots.isEmpty() && zones.isConcentrated(file, chunkIndex);
                for (int index = 0; index < chunkSlots.size(); index++) {
                    replicaCount += nonMemberSlots.get(chunkSlots.getInt(index)) ? 0 : 1;
                    reachableCount += reachableSlots.get(chunkSlots.getInt(index)) ? 1 : 0;
                    hasAbsentHolder |= absentSlots.get(chunkSlots.getInt(index));
                    mustMove |= decommissionedSlots.get(chunkSlots.getInt(index));
                }
                if (hasAbsentHolder && reachableCount == 1) {
                    replicaCount = 1;
                }
                int expectedCount = file.needsReplicas(chunkIndex) ? Protocols.REPLICA_COUNT : 0;
                if (replicaCount != expectedCount || mustMove || isInOneDomain) {
                    findings.chunkIds.add(new ChunkId(fileId, chunkIndex));
                    findings.missingCounts.add(expectedCount - replicaCount);
                }
            }
            if (collectsFindings && file.isDeleted()) {
                findings.deletedFileIds.add(fileId);
            }
        }
    }
}
