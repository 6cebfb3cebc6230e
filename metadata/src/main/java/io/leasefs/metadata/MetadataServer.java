package io.leasefs.metadata;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.access.AccessFilter;
import io.leasefs.metadata.access.TokenConnectionLimit;
import io.leasefs.metadata.audit.AuditLog;
import io.leasefs.metadata.audit.Auditor;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.log.ClientLoad;
import io.leasefs.metadata.log.EditLog;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.log.ReadBatcher;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.StateSnapshot;
import io.leasefs.metadata.overview.NodeRegistry;
import io.leasefs.metadata.overview.OverviewCollector;
import io.leasefs.metadata.overview.OverviewPager;
import io.leasefs.metadata.raft.backup.BackupScheduler;
import io.leasefs.metadata.raft.backup.BackupSource;
import io.leasefs.metadata.report.LocationStore;
import io.leasefs.metadata.report.ReportAcceptor;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.rpc.ClientConnection;
import io.leasefs.metadata.rpc.ClientLoadMeter;
import io.leasefs.metadata.rpc.Leader;
import io.leasefs.metadata.rpc.MembershipAnnouncer;
import io.leasefs.metadata.rpc.RequestScheduler;
import io.leasefs.metadata.rpc.UpgradeFinalizer;
import io.leasefs.metadata.storage.StorageManager;
import io.leasefs.metadata.wire.Contacts;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.metadata.wire.LogState;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.security.ClusterSecrets;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReadAudit;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logic of one metadata server, confined to one event loop. Every member applies the log and receives chunk
 * server reports; a {@link Leader} exists only while this member leads.
 */
public final class MetadataServer implements LogStateMachine, OverviewCollector.Source, BackupSource {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataServer.class);
    private static final Duration LOG_CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

    /** Lets the heads report the flushes that preceded the request for a backup. */
    private static final Duration BACKUP_DELAY = Protocols.REPORT_HEARTBEAT_INTERVAL.multipliedBy(2);

    private static final Duration BACKUP_RETRY_DELAY = Duration.ofMillis(100);
    private static final String LOST_REVOCATION_MESSAGE =
            "the leader's log may lack this token's revocation; use the root token";

    private final EventLoop loop;
    private final NodeRegistry nodeRegistry;
    private final Executor workerPool;
    private final Network network;
    private final EditLog editLog;
    private final MetadataSettings settings;
    private final UpgradeFinalizer upgradeFinalizer;
    private final AccessFilter accessFilter;
    private final AuditLog auditLog;
    private final TokenConnectionLimit connectionLimit;
    private final Auditor auditor;
    private final RequestScheduler scheduler;
    private final ClientLoadMeter loadMeter;
    private final Set<ClientConnection> refusedConnections = new LinkedHashSet<>();
    private final ReportAcceptor reportAcceptor =
            new ReportAcceptor(connection -> getStorage().acceptConnection(connection));
    private MetadataState state = MetadataState.createEmpty();
    private LocationStore locations = new LocationStore();
    private @Nullable StorageManager storage;
    private @Nullable Leader leader;
    private @Nullable BackupScheduler backupScheduler;
    private long clientRequestCount;

    /** Any thread may construct the server. It first uses {@code editLog} after {@link #start}. */
    public MetadataServer(
            EventLoop loop,
            Executor workerPool,
            Network network,
            EditLog editLog,
            MetadataSettings settings,
            ClusterSecrets secrets,
            AuditLog auditLog) {
        this.auditLog = auditLog;
        this.connectionLimit = new TokenConnectionLimit(loop, network.getDescriptorLimit());
        this.auditor = new Auditor(auditLog, loop::getWallClockMillis, loop);
        this.loop = loop;
        this.nodeRegistry = new NodeRegistry(loop);
        this.scheduler = new RequestScheduler(loop, () -> leader != null && leader.isEditQueueLong());
        this.loadMeter = new ClientLoadMeter(loop);
        this.workerPool = workerPool;
        this.network = network;
        this.editLog = editLog;
        this.settings = settings;
        this.upgradeFinalizer =
                new UpgradeFinalizer(editLog, this::getState, () -> getStorage().getDirectory());
        this.accessFilter = new AccessFilter(
                secrets,
                auditor,
                connectionLimit,
                new ReadBatcher(loop, editLog),
                loop::getWallClockMillis,
                this::getState,
                this::confirmState,
                this::handleRequest);
    }

    /** Accepts clients and chunk servers. Must be called on the loop. */
    public void start() {
        var membershipAnnouncer = new MembershipAnnouncer(loop, editLog);
        network.listen(
                Protocols.METADATA,
                () -> loop,
                connection -> connectionLimit.trackConnection(
                        connection,
                        new ClientConnection(
                                connection,
                                editLog,
                                refusedConnections,
                                membershipAnnouncer,
                                scheduler,
                                loadMeter,
                                upgradeFinalizer.trackConnection(connection),
                                (request, callback) -> accessFilter.handleRequest(connection, request, callback))));
        network.listen(Protocols.REPORT, () -> loop, reportAcceptor::acceptConnection);
    }

    /** Returns the applied state, which an image may replace. Only the loop's thread may use it. */
    public MetadataState getState() {
        return state;
    }

    @Override
    public void applyEntry(long index, ByteString data) throws IOException {
        StorageManager currentStorage = getStorage();
        LogEntry entry = LogEntry.parseFrom(data);
        List<MetadataResponse> responses = state.applyEntry(index, entry, auditor.observeEntry(state, entry));
        currentStorage.onEntryApplied();
        // A damaged image is never installed, and the member may then be refilled from the log alone.
        reportAcceptor.resumeAccepting();
        if (leader != null) {
            leader.onEntryApplied(entry, responses);
        }
    }

    @Override
    public void onLeaderStart(long term) {
        onLeaderStop();
        LOG.info("Leading in term {} from index {}", term, state.getAppliedIndex());
        leader = new Leader(term, loop, editLog, settings, state, getStorage(), scheduler);
        leader.start();
        reportAcceptor.resumeAccepting();
        refusedConnections.forEach(connection -> connection.announceElection(term));
        refusedConnections.clear();
    }

    @Override
    public void onLeaderStop() {
        if (leader != null) {
            LOG.info("No longer leading in term {}", leader.getTerm());
            leader.stop();
            leader = null;
        }
    }

    @Override
    public Contacts getContacts() {
        return Contacts.newBuilder()
                .setChunkServerCount(storage == null ? 0 : countResponsiveServers())
                .setClientRequestCount(clientRequestCount)
                .build();
    }

    @Override
    public ClientLoad getClientLoad() {
        return loadMeter.getLoad();
    }

    /** The connection of a server whose packets are dropped stays open long after it has fallen silent. */
    private int countResponsiveServers() {
        return (int) getStorage().getDirectory().getServers().stream()
                .map(ServerState::getStream)
                .filter(stream -> stream.isResponsive() && stream.isReportComplete())
                .count();
    }

    @Override
    public int getGeneration() {
        return state.getIdAllocator().getGeneration();
    }

    @Override
    public int getGenerationAfterLoss() {
        return leader == null ? 0 : getStorage().getLeader().getAdminCommands().getGenerationAfterLoss();
    }

    @Override
    public LogState getLogState() {
        if (leader == null) {
            return LogState.LOG_STATE_UNKNOWN;
        }
        Failure refusal = getStorage().findServiceRefusal();
        if (refusal == null) {
            // Only chunk servers can reveal a loss.
            return getStorage().countReportedServers() > 0 ? LogState.INTACT : LogState.LOG_STATE_UNKNOWN;
        }
        return refusal.getCode() == ErrorCode.NOT_LEADER ? LogState.LOG_STATE_UNKNOWN : LogState.LOST_ENTRIES;
    }

    @Override
    public FrozenImage freezeImage() {
        StateSnapshot snapshot = state.takeSnapshot();
        return output -> {
            ImageWriter.writeImage(snapshot, output);
            // A start replays no entry that the image covers, so it could not record those events again.
            auditLog.flushEvents().join();
        };
    }

    @Override
    public Runnable readImage(InputStream input) throws IOException {
        // The old state is dropped first, so that the heap need not hold two states. That is safe, because a member
        // that reads an image applies no entry before it is installed.
        loop.execute(() -> {
            reportAcceptor.suspendAccepting();
            replaceState(MetadataState.createEmpty(), new LocationStore());
        });
        var loadedLocations = new LocationStore();
        MetadataState loadedState = ImageReader.readImage(input, workerPool, loadedLocations::addFile);
        return () -> {
            replaceState(loadedState, loadedLocations);
            reportAcceptor.resumeAccepting();
        };
    }

    private void replaceState(MetadataState newState, LocationStore newLocations) {
        onLeaderStop();
        // Reported replicas refer to the replaced state. The chunk servers reconnect and report again.
        if (storage != null) {
            storage.close();
            storage = null;
        }
        state = newState;
        locations = newLocations;
    }

    private StorageManager getStorage() {
        if (storage == null) {
            storage = new StorageManager(loop, workerPool, settings, state, locations);
            storage.announceMembership(
                    editLog::getMembership, () -> editLog.getStatus().getAddress());
        }
        return storage;
    }

    private void confirmState(Consumer<MetadataResponse> callback) {
        if (leader == null) {
            callback.accept(Responses.NOT_LEADER);
        } else {
            leader.confirmState(callback);
        }
    }

    /** Serves a request that {@link AccessFilter} has authorized. */
    private void handleRequest(Connection<?> connection, MetadataRequest request, Consumer<MetadataResponse> callback) {
        if (!request.hasGetStatus() && !request.hasAdmin()) {
            clientRequestCount++;
        }
        Failure serviceRefusal = leader == null ? null : getStorage().findServiceRefusal();
        if (!upgradeFinalizer.admitRequest(connection, request)) {
            callback.accept(UpgradeFinalizer.CLIENT_OUTDATED);
        } else if (isStaleFollower() && !request.hasPing() && hasCreatedToken(request)) {
            callback.accept(AccessFilter.createStaleTokenRefusal("this follower is behind the chunk servers"));
        } else if (request.hasGetStatus() && serviceRefusal != null && hasCreatedToken(request)) {
            // Until a quorum confirms the loss, the report may only mean that this leader has been deposed.
            callback.accept(
                    serviceRefusal.getCode() == ErrorCode.NOT_LEADER
                            ? Responses.NOT_LEADER
                            : Responses.wrapFailure(LeaseFsException.createFailure(
                                    ErrorCode.UNAUTHENTICATED, "%s", LOST_REVOCATION_MESSAGE)));
        } else if (request.hasGetStatus()) {
            callback.accept(Responses.computeResponse(() -> MetadataResponse.newBuilder()
                    .setClusterStatus(
                            request.getIsServerStatusOnly() ? describeServer().build() : describeCluster())
                    .build()));
        } else if (request.getAdmin().hasForgetGatewayName()) {
            nodeRegistry.forgetNode(request.getAdmin().getForgetGatewayName());
            callback.accept(Responses.SUCCESS);
        } else if (request.getAdmin().hasOverrideVoteGate() && hasCreatedToken(request)) {
            callback.accept(Responses.wrapFailure(LeaseFsException.createFailure(
                    ErrorCode.PERMISSION_DENIED,
                    "permission denied: this server's log may lack this token's revocation; use the root token")));
        } else if (request.getAdmin().hasOverrideVoteGate()) {
            editLog.overrideVoteGate();
            callback.accept(Responses.SUCCESS);
        } else if (request.getAdmin().getReadBackup().getOffset() != 0) {
            editLog.readBackupPart(request.getAdmin().getReadBackup(), callback);
        } else if (request.getAdmin().hasReadAudit() && (serviceRefusal == null || !hasCreatedToken(request))) {
            readAudit(request.getAdmin().getReadAudit(), callback);
        } else if (leader == null || (request.getCommandTerm() != 0 && request.getCommandTerm() != leader.getTerm())) {
            callback.accept(Responses.NOT_LEADER);
        } else if (request.hasAdmin() && serviceRefusal != null && hasCreatedToken(request)) {
            callback.accept(Responses.wrapFailure(
                    LeaseFsException.createFailure(ErrorCode.UNAVAILABLE, "%s", LOST_REVOCATION_MESSAGE)));
        } else if (request.getAdmin().hasReadBackup()) {
            freezeBackup(
                    (_, image) -> editLog.startBackup(request.getAdmin().getReadBackup(), image, callback),
                    failure -> callback.accept(Responses.wrapFailure(failure)));
        } else if (request.getAdmin().hasTransferLeadershipAddress()) {
            leader.runCommandOnce(
                    request.getCommandId(),
                    callback,
                    resultHandler -> editLog.transferLeadership(
                            request.getAdmin().getTransferLeadershipAddress(), resultHandler));
        } else if (request.getAdmin().hasFinalizeUpgrade()) {
            upgradeFinalizer.finalizeUpgrade(leader, callback);
        } else if (request.getAdmin().hasSetMembers()) {
            leader.runCommandOnce(
                    request.getCommandId(),
                    callback,
                    resultHandler -> editLog.setMembers(
                            request.getAdmin().getSetMembers().getAddressesList(), resultHandler));
        } else if (request.getAdmin().hasAcceptMetadataLoss()) {
            leader.handleRequest(connection, request, response -> {
                if (response.hasFailure()) {
                    callback.accept(response);
                } else {
                    editLog.fenceLostEntries(() -> callback.accept(response));
                }
            });
        } else if (isGrowth(request) && editLog.isOutOfSpace() && !leader.isRetriedEdit(request)) {
            leader.answerRequest(request, Responses.LOG_DISK_FULL, callback);
        } else {
            leader.handleRequest(connection, request, callback);
        }
    }

    /** A read barrier does not reveal this if the leader's log is an old copy too. */
    private boolean isStaleFollower() {
        return leader == null
                && getStorage().isLogBehind()
                && !editLog.getLeaderAddress().isEmpty();
    }

    private boolean hasCreatedToken(MetadataRequest request) {
        return state.getTokens().findToken(Token.computeHash(request.getToken())) != null;
    }

    private void readAudit(ReadAudit request, Consumer<MetadataResponse> callback) {
        auditLog.readPart(request)
                .thenApply(
                        part -> MetadataResponse.newBuilder().setAuditPart(part).build())
                .exceptionally(error -> Responses.wrapFailure(LeaseFsException.createFailure(
                        ErrorCode.IO_ERROR, "cannot read the audit log: %s", error.getMessage())))
                .thenAcceptAsync(callback, loop);
    }

    void startBackups(BackupScheduler scheduler) {
        backupScheduler = scheduler;
        scheduler.start();
    }

    @Override
    public boolean isLeader() {
        return leader != null;
    }

    @Override
    public void freezeBackup(BiConsumer<LogPosition, FrozenImage> onImage, Consumer<Failure> onFailure) {
        long deadlineNanos = loop.getNanoTime() + LOG_CONFIRMATION_TIMEOUT.toNanos();
        Runnable freezer = () -> loop.schedule(
                BACKUP_DELAY.toNanos() + getStorage().getFlushTracker().getAddedDelayNanos(),
                () -> tryFreezeBackup(deadlineNanos, onImage, onFailure));
        // Without the salt, a restore would invalidate the S3 keys and links that are first issued after this backup.
        if (leader != null
                && getStorage().findServiceRefusal() == null
                && state.getTokens().getSigningSalt().isEmpty()) {
            leader.proposeEdit(
                    Edit.newBuilder()
                            .setSigningSalt(Token.generateToken().computeHash())
                            .build(),
                    _ -> freezer.run());
        } else {
            freezer.run();
        }
    }

    /** Refuses an image that may lack acknowledged edits, because it could replace a complete backup. */
    private void tryFreezeBackup(
            long deadlineNanos, BiConsumer<LogPosition, FrozenImage> onImage, Consumer<Failure> onFailure) {
        Leader currentLeader = leader;
        if (currentLeader == null) {
            onFailure.accept(Responses.NOT_LEADER.getFailure());
            return;
        }
        currentLeader.awaitReadBarrier(isConfirmed -> {
            if (!isConfirmed || !currentLeader.equals(leader)) {
                onFailure.accept(Responses.NOT_LEADER.getFailure());
                return;
            }
            Failure refusal = getStorage().findServiceRefusal();
            String backupRefusal = getStorage().getLeader().findBackupRefusal();
            if (refusal != null) {
                onFailure.accept(refusal);
            } else if (backupRefusal == null) {
                freezeMarkedState(currentLeader, onImage, onFailure);
            } else if (loop.getNanoTime() - deadlineNanos < 0) {
                loop.schedule(BACKUP_RETRY_DELAY.toNanos(), () -> tryFreezeBackup(deadlineNanos, onImage, onFailure));
            } else {
                onFailure.accept(LeaseFsException.createFailure(ErrorCode.UNAVAILABLE, "%s", backupRefusal));
            }
        });
    }

    /**
     * First logs that the existing manifests are in a backup, so that their replacement keeps their bytes. A manifest that is created after
     * that edit cannot be published before the edit's response.
     */
    private void freezeMarkedState(
            Leader currentLeader, BiConsumer<LogPosition, FrozenImage> onImage, Consumer<Failure> onFailure) {
        Runnable freezer = () -> {
            StateSnapshot snapshot = getStorage().getLeader().takeBackupSnapshot();
            onImage.accept(state.getAppliedPosition(), output -> ImageWriter.writeImage(snapshot, output));
        };
        if (state.getLogFormatVersion() < LogFormat.VERSION_9
                || state.getNamespace().getBackupInodeIdLimit()
                        == state.getIdAllocator().getNextInodeId()) {
            freezer.run();
            return;
        }
        currentLeader.proposeEdit(
                Edit.newBuilder().setMarkBackup(Empty.getDefaultInstance()).build(), response -> {
                    if (response.hasFailure()) {
                        onFailure.accept(response.getFailure());
                    } else if (!currentLeader.equals(leader)) {
                        onFailure.accept(Responses.NOT_LEADER.getFailure());
                    } else {
                        freezer.run();
                    }
                });
    }

    private static boolean isGrowth(MetadataRequest request) {
        return request.hasAllocate()
                || request.getEdit().hasCreate()
                || request.getEdit().hasMakeDirectory()
                || request.getEdit().getObject().hasStartUpload()
                || request.getEdit().getObject().hasPutDirectory();
    }

    NodeRegistry getNodeRegistry() {
        return nodeRegistry;
    }

    @Override
    public OverviewPager startOverview() {
        return new OverviewPager(
                describeCluster(),
                getStorage().getRecordingMonitor(),
                leader == null ? Collections.emptyIterator() : leader.iterateFeeds());
    }

    private ClusterStatus.Builder describeServer() {
        return ClusterStatus.newBuilder()
                .setServer(editLog.getStatus().toBuilder()
                        .setIsLeader(leader != null)
                        .setReportedServerCount(getStorage().countReportedServers())
                        .setAppliedIndex(state.getAppliedIndex()));
    }

    @Override
    public ClusterStatus describeCluster() {
        ClusterStatus.Builder status = describeServer();
        nodeRegistry.describeNodes(status);
        if (backupScheduler != null) {
            backupScheduler.describeBackups(status);
        }
        if (leader != null) {
            status.setFileCount(state.getNamespace().getFileCount()
                            - state.getNamespace().getTrash().getFileCount())
                    .setOpenFileCount(state.getOpenFiles().getOpenFileCount())
                    .setSessionCount(state.getSessions().getSessionCount());
            getStorage().getLeader().describeStorage(status);
            leader.describeLifecycle(status);
            upgradeFinalizer.addAlerts(status);
            status.mergeFrom(getStorage().getRecordingMonitor().summarizeProblems());
        }
        return status.build();
    }
}
