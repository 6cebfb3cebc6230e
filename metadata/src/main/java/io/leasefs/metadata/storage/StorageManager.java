package io.leasefs.metadata.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.StateListener;
import io.leasefs.metadata.overview.RecordingMonitor;
import io.leasefs.metadata.report.FlushTracker;
import io.leasefs.metadata.report.LocationStore;
import io.leasefs.metadata.report.LocationSweeper;
import io.leasefs.metadata.report.ReplicaIndex;
import io.leasefs.metadata.report.ReplicaSetUpdater;
import io.leasefs.metadata.report.ReportListener;
import io.leasefs.metadata.report.ReportReceiver;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.work.PacedWork;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything on a metadata server that concerns chunk servers. Confined to the metadata loop.
 *
 * <p>Every member keeps the reported replicas. A {@link StorageLeader} acts on them while this member leads, and
 * holds nothing that its successor needs.
 */
public final class StorageManager {
    private static final long TICK_INTERVAL_NANOS = 250_000_000;
    private static final int TICKS_PER_TRACKED_PASS = 8;
    private static final int MAX_TRACKED_CHUNKS_PER_TICK = 8192;

    private final EventLoop loop;
    private final MetadataSettings settings;
    private final MetadataState state;
    private final ServerDirectory directory;
    private final ReplicaIndex replicas;
    private final ReportReceiver receiver;
    private final FlushTracker flushTracker;
    private final RecordingMonitor recordingMonitor;
    private final LocationSweeper sweeper;
    private final ReplicaSetUpdater replicaSetUpdater;
    private final LocationReader locationReader;
    private final PipelineAllocator allocator;
    private final PacedWork trackedChunkVisits;
    private final PauseTolerantClock clock;
    private EventLoop.Timer tickTimer;
    private int ticksUntilTrackedPass;

    private @Nullable StorageLeader leader;

    /** Takes over {@code state} and {@code locations}, which has its files, and registers a listener with the state. */
    public StorageManager(
            EventLoop loop,
            Executor workerPool,
            MetadataSettings settings,
            MetadataState state,
            LocationStore locations) {
        this.loop = loop;
        this.settings = settings;
        this.state = state;
        directory = new ServerDirectory(state, settings, locations);
        replicas = new ReplicaIndex(state, directory, locations);
        receiver = new ReportReceiver(loop, workerPool, state, directory, replicas);
        sweeper = new LocationSweeper(loop, workerPool, directory, replicas);
        replicaSetUpdater = new ReplicaSetUpdater(loop, workerPool, directory, settings.replicaSetsPerServer());
        locationReader = new LocationReader(replicas, directory);
        allocator = new PipelineAllocator(directory, settings.chunkSizeBytes());
        trackedChunkVisits = new PacedWork(loop, this::visitTrackedChunks);
        clock = new PauseTolerantClock(loop, TICK_INTERVAL_NANOS);
        tickTimer = loop.schedule(TICK_INTERVAL_NANOS, this::runTick);
        state.addListener(new ChangeListener());
        flushTracker = new FlushTracker(loop, state, directory.getTiming());
        receiver.observeFlushes(flushTracker::recordFlushes);
        recordingMonitor = new RecordingMonitor(loop, state, flushTracker);
    }

    /** Closes all report connections and cancels all timers, because an image replaces the state. */
    public void close() {
        onLeaderStop();
        tickTimer.cancel();
        trackedChunkVisits.cancelItems();
        recordingMonitor.close();
        receiver.close();
        sweeper.close();
    }

    public ConnectionListener<ReportMessage> acceptConnection(Connection<ReportCommand> connection) {
        return receiver.acceptConnection(connection);
    }

    /** Informs each chunk server of the membership that {@code source} returns, of its changes, and of this member's address. */
    public void announceMembership(Supplier<Membership> source, Supplier<String> addressSource) {
        receiver.setMembershipSource(source, addressSource);
    }

    /** Runs on every member after each whole log entry. */
    public void onEntryApplied() {
        if (leader != null && leader.getGeneration() != state.getIdAllocator().getGeneration()) {
            // The chunk servers must accept the new generation as they would a new term.
            onLeaderStart(leader.getContext());
        } else if (leader != null) {
            leader.getLostEdits().onEntryApplied();
        }
        receiver.releaseHeldMessages();
    }

    public void onLeaderStart(LeaderContext context) {
        onLeaderStop();
        leader = new StorageLeader(context, loop, settings, state, directory, replicas, sweeper, flushTracker);
        receiver.setListener(leader);
        ticksUntilTrackedPass = 0;
    }

    public void onLeaderStop() {
        if (leader != null) {
            leader.stopWork();
            leader = null;
            receiver.setListener(ReportListener.FOLLOWER);
        }
    }

    /** Returns the components of the current term and generation. This server must lead. */
    public StorageLeader getLeader() {
        return requireNonNull(leader, "this server does not lead");
    }

    public @Nullable StorageLeader findLeader() {
        return leader;
    }

    public ServerDirectory getDirectory() {
        return directory;
    }

    public LocationReader getLocationReader() {
        return locationReader;
    }

    /** Returns why this leader must not serve clients, or null. Sessions do not expire meanwhile. */
    public @Nullable Failure findServiceRefusal() {
        return leader == null ? null : leader.findServiceRefusal();
    }

    /** Picks the members of a new chunk. The caller has checked the lease. */
    public Pipeline allocatePipeline(AllocatePipeline request) throws LeaseFsException {
        if (leader != null && leader.getLostEdits().isCheckEnding()) {
            throw LeaseFsException.create(
                    ErrorCode.UNAVAILABLE, "the leader is checking its log against the chunk servers");
        }
        return allocator.allocatePipeline(request, loop.getWallClockMillis(), loop.getRandom());
    }

    /** Returns the {@code ip_address} that a chunk server has reported, or no bytes. */
    public ByteString findIpAddress(long storageId) {
        ServerState server = directory.findServer(storageId);
        return server == null ? ByteString.EMPTY : server.getReadEndpoint().getIpAddress();
    }

    /** Returns null while a chunk server has not reported. */
    public @Nullable ClusterSpace measureSpace() {
        return ClusterSpace.measureSpace(
                state.getChunkServers(),
                directory,
                settings.chunkSizeBytes(),
                leader == null ? 0 : leader.getRepairFraction());
    }

    /** See {@link ReportReceiver#isLogBehind}. */
    public boolean isLogBehind() {
        return receiver.isLogBehind();
    }

    public int countReportedServers() {
        return directory.countReportedServers();
    }

    public FlushTracker getFlushTracker() {
        return flushTracker;
    }

    public RecordingMonitor getRecordingMonitor() {
        return recordingMonitor;
    }

    private void runTick() {
        tickTimer = loop.schedule(TICK_INTERVAL_NANOS, this::runTick);
        receiver.advanceClock(clock.advanceClock());
        sweeper.startPendingSweep();
        replicaSetUpdater.startPendingUpdate();
        advanceTrackedPass();
        recordingMonitor.runPeriodicWork();
    }

    /** Revisits the tracked chunks in passes, which repeats every command whose effect was not reported. */
    private void advanceTrackedPass() {
        if (--ticksUntilTrackedPass <= 0 && !replicas.isPassRunning()) {
            ticksUntilTrackedPass = TICKS_PER_TRACKED_PASS;
            replicas.startPass();
        }
        trackedChunkVisits.handleItems(MAX_TRACKED_CHUNKS_PER_TICK);
    }

    /** Returns whether the pass has more chunks. */
    private boolean visitTrackedChunks(int maxChunkCount) {
        replicas.continuePass(maxChunkCount, chunkId -> {
            if (leader != null) {
                leader.visitTrackedChunk(chunkId);
            }
        });
        return replicas.isPassRunning();
    }

    private final class ChangeListener implements StateListener {
        @Override
        public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
            if (after != null) {
                for (AddChunk chunk : after.getOpenChunks()) {
                    if (before == null || before.findOpenChunk(chunk.getChunkIndex()) == null) {
                        replicas.openChunk(after.id(), chunk);
                    }
                }
            }
            if (before != null) {
                replicas.updateFile(before, after);
                closeChunks(before, after);
            }
            if (leader != null) {
                leader.onFileChanged(before, after);
            }
        }

        private void closeChunks(FileInode before, @Nullable FileInode after) {
            for (AddChunk chunk : before.getOpenChunks()) {
                if (after == null || after.findOpenChunk(chunk.getChunkIndex()) == null) {
                    var chunkId = new ChunkId(before.id(), chunk.getChunkIndex());
                    replicas.closeChunk(chunkId, chunk.getPipelineId());
                    notifyRepair(chunkId);
                }
            }
            for (int index = before.getSalvage().getFirstChunkIndex(); before.isChunkReserved(index); index++) {
                if (after == null || !after.isChunkReserved(index)) {
                    var chunkId = new ChunkId(before.id(), index);
                    replicas.refreshChunk(chunkId);
                    notifyRepair(chunkId);
                }
            }
        }

        @Override
        public void onServerChanged(@Nullable ChunkServerRecord before, @Nullable ChunkServerRecord after) {
            long storageId = requireNonNull(after != null ? after : before).getStorageId();
            directory.updateRegistration(storageId);
            if (leader != null) {
                leader.onServerChanged(storageId);
            }
        }

        private void notifyRepair(ChunkId chunkId) {
            if (leader != null) {
                leader.getRepair().onChunkChanged(chunkId);
            }
        }
    }
}
