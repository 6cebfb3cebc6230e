package io.leasefs.metadata.rpc;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.ingest.IngestManager;
import io.leasefs.metadata.lease.EpochSteps;
import io.leasefs.metadata.lease.LeaseClock;
import io.leasefs.metadata.lease.SessionMonitor;
import io.leasefs.metadata.lifecycle.ExpiryClock;
import io.leasefs.metadata.lifecycle.GrowthRecorder;
import io.leasefs.metadata.lifecycle.LifecycleManager;
import io.leasefs.metadata.log.EditBatcher;
import io.leasefs.metadata.log.EditLog;
import io.leasefs.metadata.log.ReadBatcher;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.HeapLimits;
import io.leasefs.metadata.namespace.Lease;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.storage.LeaderContext;
import io.leasefs.metadata.storage.StorageManager;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The unlogged state and the periodic work of one term of leadership. All of it is dropped when the term ends. */
public final class Leader implements LeaderContext {
    private static final Edit RECLAIM_EDIT =
            Edit.newBuilder().setReclaimInodeCount(512).build();

    private final long term;
    private final MetadataState state;
    private final StorageManager storage;
    private final EditBatcher editBatcher;
    private final ReadBatcher readBatcher;
    private final LeaseClock leaseClock;
    private final SessionMonitor sessionMonitor;
    private final LifecycleManager lifecycle;
    private final GrowthRecorder growthRecorder;
    private final IngestManager ingest;
    private final ChangeWatchers watchers;
    private final RequestHandler requestHandler;
    private final NamespaceBudget namespaceBudget;
    private final AllocationQueue allocations;
    private final CompletedCommands completedCommands = new CompletedCommands();
    private boolean isReclaimInFlight;

    public Leader(
            long term,
            EventLoop loop,
            EditLog editLog,
            MetadataSettings settings,
            MetadataState state,
            StorageManager storage,
            RequestScheduler scheduler) {
        this.term = term;
        this.state = state;
        this.storage = storage;
        var expiryClock = new ExpiryClock(loop, state.getNamespace().getExpiryClockMillis());
        editBatcher = new EditBatcher(
                loop,
                editLog,
                term,
                expiryClock::getMillis,
                () -> getMinFormatVersion(state, editLog),
                state.getNamespace().getChangeClockMillis());
        growthRecorder = new GrowthRecorder(loop, state, storage.getFlushTracker(), editBatcher);
        allocations = new AllocationQueue(loop, editBatcher::hasBacklog);
        readBatcher = new ReadBatcher(loop, editLog);
        leaseClock = new LeaseClock(loop, readBatcher);
        sessionMonitor = new SessionMonitor(
                state.getSessions(),
                leaseClock,
                editBatcher,
                settings.leaseTimeout(),
                connection -> scheduler.wasThrottled(
                        connection, settings.leaseTimeout().toNanos()));
        var epochSteps = new EpochSteps(state, editBatcher, loop.getRandom());
        var heapLimits = new HeapLimits(Runtime.getRuntime().maxMemory());
        // An eviction frees no space while replicas cannot be deleted, so each round would see the same shortage.
        lifecycle = new LifecycleManager(
                this,
                state,
                settings,
                heapLimits,
                expiryClock,
                () -> storage.getLeader().getRepair().canDeleteReplicas() ? storage.measureSpace() : null);
        namespaceBudget = new NamespaceBudget(state, heapLimits.maxHeapBytes(), this::isRetriedEdit);
        ingest = new IngestManager(loop, this, state);
        watchers = new ChangeWatchers(loop, state);
        requestHandler = new RequestHandler(
                term,
                settings,
                state,
                storage,
                editBatcher,
                readBatcher,
                sessionMonitor,
                epochSteps,
                lifecycle,
                ingest,
                watchers,
                completedCommands);
    }

    public void start() {
        storage.onLeaderStart(this);
        ingest.start();
        leaseClock.start(this::runPeriodicWork);
    }

    public void stop() {
        storage.onLeaderStop();
        ingest.stop();
        watchers.close();
        leaseClock.stop();
        growthRecorder.close();
        allocations.close();
        editBatcher.close();
        readBatcher.close();
    }

    public void handleRequest(Connection<?> connection, MetadataRequest request, Consumer<MetadataResponse> callback) {
        if (request.hasAllocate()) {
            allocations.addAllocation(
                    request.getAllocate(), () -> serveRequest(connection, request, callback), callback);
        } else if (request.hasRenewSessionId() && sessionMonitor.isRenewedByReports(request.getRenewSessionId())) {
            serveRequest(
                    connection,
                    request,
                    response -> callback.accept(response.toBuilder()
                            .setIsRenewedByReports(!response.hasFailure())
                            .build()));
        } else {
            serveRequest(connection, request, callback);
        }
    }

    private void serveRequest(Connection<?> connection, MetadataRequest request, Consumer<MetadataResponse> callback) {
        namespaceBudget.admitRequest(
                request,
                request.getIsRetry() ? response -> answerRequest(request, response, callback) : callback,
                admittedCallback -> requestHandler.handleRequest(connection, request, admittedCallback));
    }

    /**
     * Passes {@code response} to {@code callback}. If it refuses a retried edit for lack of space, this also logs it as that edit's
     * result, which the next retry gets. The client would otherwise retry, and keep the request id pending, until space is freed.
     */
    public void answerRequest(MetadataRequest request, MetadataResponse response, Consumer<MetadataResponse> callback) {
        if (request.getIsRetry()
                && request.hasEdit()
                && response.getFailure().getCode() == ErrorCode.NO_SPACE
                && !response.getIsRecordedResult()
                && state.getLogFormatVersion() >= LogFormat.VERSION_9) {
            Edit.Builder edit = Edit.newBuilder();
            edit.getRecordRefusalBuilder()
                    .setFailure(response.getFailure())
                    .getRequestBuilder()
                    .setSessionId(request.getEdit().getSessionId())
                    .setRequestId(request.getEdit().getRequestId())
                    .setLowestPendingRequestId(request.getEdit().getLowestPendingRequestId());
            editBatcher.proposeEdit(edit.build(), _ -> {});
        }
        callback.accept(response);
    }

    /** Runs a {@code command} that {@link #handleRequest} does not serve, unless {@code commandId} has a final answer in this term. */
    public void runCommandOnce(
            long commandId, Consumer<MetadataResponse> callback, Consumer<Consumer<MetadataResponse>> command) {
        completedCommands.runOnce(commandId, callback, command);
    }

    /**
     * Returns whether an earlier attempt of {@code request} has been applied or is about to be. A refusal would then tell
     * the client that an edit has failed which takes effect.
     */
    public boolean isRetriedEdit(MetadataRequest request) {
        return request.hasEdit()
                && (state.getSessions().hasResponse(request.getEdit()) || editBatcher.isPending(request.getEdit()));
    }

    /** Returns whether this leader's state may lack committed edits, in which case it serves only an operator. */
    public boolean mayLackEdits() {
        return storage.findServiceRefusal() != null;
    }

    public boolean isEditQueueLong() {
        return editBatcher.isQueueLong();
    }

    public void describeLifecycle(ClusterStatus.Builder status) {
        lifecycle.describeLifecycle(status);
        namespaceBudget.addAlerts(status);
        status.mergeFrom(ingest.getDiagnosis().summarizeFeeds());
    }

    public Iterator<FeedStatus> iterateFeeds() {
        return ingest.getDiagnosis().iterateFeeds();
    }

    /** Calls back with a success once the applied state is known to hold every committed edit. */
    public void confirmState(Consumer<MetadataResponse> callback) {
        readBatcher.awaitReadBarrier(isConfirmed -> {
            if (!isConfirmed) {
                callback.accept(Responses.NOT_LEADER);
                return;
            }
            Failure refusal = storage.findServiceRefusal();
            callback.accept(refusal == null ? Responses.SUCCESS : Responses.wrapFailure(refusal));
        });
    }

    public void onEntryApplied(LogEntry entry, List<MetadataResponse> responses) {
        // A session must get its deadline here: its proposal may have been reported as failed and still commit.
        for (MetadataResponse response : responses) {
            if (response.hasSession()) {
                sessionMonitor.renewSession(response.getSession().getSessionId());
            }
        }
        editBatcher.onEntryApplied(entry, responses);
        reclaimInodes();
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public long getLeaseClockNanos() {
        return leaseClock.getNanos();
    }

    @Override
    public void proposeEdit(Edit edit, Consumer<MetadataResponse> callback) {
        editBatcher.proposeEdit(edit, callback);
    }

    @Override
    public void awaitReadBarrier(Consumer<Boolean> callback) {
        readBatcher.awaitReadBarrier(callback);
    }

    @Override
    public void renewLease(LeaseId lease) {
        // The heads of 100,000 feeds name 500,000 leases per second, so most must not cost the lookup of their file.
        if (lease.getIsIdle() && !sessionMonitor.hasSearchingSession()) {
            return;
        }
        long sessionId = state.getOpenFiles().getSessionId(lease.getFileId());
        if (sessionId == Lease.NO_SESSION_ID
                || sessionMonitor.isRenewedInTick(sessionId)
                || (lease.getIsIdle() && !sessionMonitor.isSearchingForLeader(sessionId))) {
            return;
        }
        FileInode file = state.getNamespace().findFile(lease.getFileId());
        if (file != null && file.epoch() == lease.getEpoch()) {
            sessionMonitor.recordReport(sessionId);
        }
    }

    /** A new cluster starts with the current formats although a member has not stated its version yet. */
    private static int getMinFormatVersion(MetadataState state, EditLog editLog) {
        return state.getAppliedIndex() == 0 && editLog.getCommonFormatVersion() == 0
                ? LogFormat.CURRENT_VERSION
                : state.getLogFormatVersion();
    }

    private void runPeriodicWork() {
        if (mayLackEdits()) {
            sessionMonitor.renewAllSessions();
        } else {
            // Before log version 8, a session's end removes its unpublished files, which lost edits may have published.
            if (storage.getLeader().isLogConfirmed()
                    && (state.getLogFormatVersion() >= LogFormat.VERSION_8
                            || storage.getLeader().mayExpireFiles())) {
                sessionMonitor.expireSessions();
            }
            if (storage.getLeader().mayExpireFiles()) {
                lifecycle.runPeriodicWork();
                growthRecorder.runPeriodicWork();
            }
            reclaimInodes();
            ingest.runPeriodicWork();
        }
        storage.getLeader().runPeriodicWork();
    }

    /** Keeps one reclaim edit in flight while deleted trees remain, so that other edits interleave with the steps. */
    private void reclaimInodes() {
        if (!isReclaimInFlight && state.getNamespace().hasUnreclaimedInodes()) {
            isReclaimInFlight = true;
            editBatcher.proposeEdit(RECLAIM_EDIT, _ -> isReclaimInFlight = false);
        }
    }
}
