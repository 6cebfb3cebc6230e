package io.leasefs.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.report.LocationStore;
import io.leasefs.metadata.storage.LeaderContext;
import io.leasefs.metadata.storage.StorageManager;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.report.SliceWriter;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReplicaChanges;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ScanReplicas;
import io.leasefs.protocol.wire.ScanResult;
import io.leasefs.protocol.wire.ScannedReplica;
import io.leasefs.protocol.wire.SealChunks;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader with an empty log, and a scripted chunk server that holds a replica from a lost log. */
class MetadataLossTest {
    private static final ChunkId LOST_CHUNK = new ChunkId(7, 0);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedProcess leaderProcess = network.addHost("metadata").startProcess();
    private final EventLoop loop = leaderProcess.createLoop();
    private final MetadataState state = MetadataState.createEmpty();
    private final List<ReportCommand> commands = new ArrayList<>();
    private StorageManager storage;
    private Connection<ReportMessage> connection;
    private EventLoop chunkServerLoop;
    private long leaseClockNanos;
    private long sealedDigest = LOST_CHUNK.computeDigest();
    private boolean isConnectionClosed;
    private long term = 1;
    private long storageId = 1;
    private boolean hasReplica = true;
    private boolean hasQuorum = true;
    private boolean isReportWithheld;
    private ChunkId lostChunk = LOST_CHUNK;
    private long replicaVersion = 1;

    private LogPosition seenPosition =
            LogPosition.newBuilder().setGeneration(2).setIndex(50).build();

    @BeforeEach
    void startLeader() {
        loop.execute(() -> {
            storage = new StorageManager(
                    loop, leaderProcess.createWorkerPool(1000), MetadataSettings.DEFAULT, state, new LocationStore());
            leaderProcess.listen(Protocols.REPORT, () -> loop, storage::acceptConnection);
            storage.onLeaderStart(new SingleMemberContext());
        });
        scheduler.runFor(Duration.ofMillis(100));
    }

    private void connectChunkServer(long maxFileId) {
        SimulatedProcess process = network.addHost("chunk" + storageId).startProcess();
        chunkServerLoop = process.createLoop();
        chunkServerLoop.execute(() -> {
            connection = process.connect(
                    Protocols.REPORT, leaderProcess.getHost().getAddress(), chunkServerLoop, new ScriptedServer());
            sendMessage(ReportMessage.newBuilder()
                    .setHello(ServerHello.newBuilder()
                            .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                            .setName("chunk" + storageId)
                            .setMaxFileId(maxFileId)
                            .setEndpoint(ServerEndpoint.newBuilder()
                                    .setStorageId(storageId)
                                    .setAddress("chunk:7000"))));
        });
        runTicks();
    }

    @Test
    void refusesServiceUntilOperatorAcceptsLossAndThenKeepsUnknownReplica() {
        connectChunkServer(0);
        assertThat(storage.findServiceRefusal().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).containsExactly("metadata_loss");
        assertThat(commands).noneMatch(ReportCommand::hasTerm);

        acceptMetadataLoss();

        assertThat(storage.findServiceRefusal()).isNull();
        assertThat(commands).anyMatch(command -> command.getTerm().getGeneration() == 3);
        assertThat(getStatus().getStorage().getIsViewComplete()).isTrue();
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isOne();
        assertThat(commands).allMatch(command -> command.getDeletesCount() == 0);
    }

    @Test
    void closesConnectionWhoseDigestDiffers() {
        connectChunkServer(0);
        acceptMetadataLoss();
        assertThat(isConnectionClosed).isFalse();

        sealedDigest = 0;
        runTicks();

        assertThat(isConnectionClosed).isTrue();
    }

    /** The chunk server has forgotten its log position in a restart, or the log has since passed that position and id. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0, 7, 20", "10, 0, 20"})
    void detectsLossThatTheCurrentLogPositionDoesNotShow(long seenIndex, long maxFileId, int fileCount) {
        seenPosition = LogPosition.newBuilder().setIndex(seenIndex).build();
        var context = new SingleMemberContext();
        context.proposeEdit(
                Edit.newBuilder().setOpenSession(Empty.getDefaultInstance()).build(), session -> {
                    for (int index = 1; index <= fileCount; index++) {
                        context.proposeEdit(
                                Edit.newBuilder()
                                        .setClientEdit(EditRequest.newBuilder()
                                                .setSessionId(
                                                        session.getSession().getSessionId())
                                                .setRequestId(index)
                                                .setCreate(
                                                        CreateFile.newBuilder().setPath("/" + index)))
                                        .build(),
                                response -> assertThat(response.hasFailure()).isFalse());
                    }
                });
        scheduler.runFor(Duration.ofMillis(100));

        connectChunkServer(maxFileId);

        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).contains("metadata_loss");
        acceptMetadataLoss();
        assertThat(storage.findServiceRefusal()).isNull();
    }

    /** The log has passed the server's position and file id by the start of the next term. */
    @Test
    void nextLeaderKeepsRefusingService() {
        seenPosition = LogPosition.newBuilder().setIndex(10).build();
        createDirectories(20, false);
        isReportWithheld = true;
        sealedDigest = 0;
        connectChunkServer(0);
        assertThat(storage.findServiceRefusal()).isNotNull();

        loop.execute(() -> storage.onLeaderStart(new SingleMemberContext()));
        runTicks();

        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).contains("metadata_loss");
        acceptMetadataLoss();
        assertThat(storage.findServiceRefusal()).isNull();
    }

    @Test
    void detectsAndKeepsReplicaWhoseFileIdWasReissuedToADirectory() {
        seenPosition = LogPosition.getDefaultInstance();
        createDirectories(20, false);
        loop.execute(() -> storage.onLeaderStart(new SingleMemberContext()));
        lostChunk = new ChunkId(7, 0);
        sealedDigest = lostChunk.computeDigest();

        connectChunkServer(7);

        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).contains("metadata_loss");
        acceptMetadataLoss();
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isOne();
        assertThat(commands).allMatch(command -> command.getDeletesCount() == 0);
    }

    @Test
    void deposedLeaderReportsNoLoss() {
        hasQuorum = false;

        connectChunkServer(0);

        assertThat(storage.findServiceRefusal().getCode()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).doesNotContain("metadata_loss");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void keepsReplicaWithReissuedIdAcrossFailoverAndAcceptedLoss(boolean failsOverBeforeContact, boolean isIdDeleted) {
        seenPosition = LogPosition.getDefaultInstance();
        createDirectories(20, isIdDeleted);
        if (failsOverBeforeContact) {
            startNextTerm();
        }
        connectChunkServer(LOST_CHUNK.fileId());
        startNextTerm();
        runTicks();

        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).contains("metadata_loss");
        acceptMetadataLoss();
        startNextTerm();
        runTicks();

        assertThat(storage.findServiceRefusal()).isNull();
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isOne();
        assertThat(commands).allMatch(command -> command.getDeletesCount() == 0);
    }

    @Test
    void intactLogEndsItsCheckBeforeChunkServerGetsPosition() {
        seenPosition = LogPosition.getDefaultInstance();
        hasReplica = false;
        sealedDigest = 0;
        createDirectories(20, false);
        startNextTerm();
        long checkedIndex = state.getAppliedIndex();

        connectChunkServer(0);

        assertThat(commands)
                .filteredOn(ReportCommand::hasTerm)
                .isNotEmpty()
                .allMatch(command -> command.getPosition().getIndex() > checkedIndex);
        seenPosition = state.getAppliedPosition();
        runTicks();
        startNextTerm();
        runTicks();
        assertThat(storage.findServiceRefusal()).isNull();
    }

    @Test
    void detectsReplicaWithTheIdOfADirectory() {
        hideLossByServerWithoutReplicas(false);

        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).contains("metadata_loss");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void keepsReplicaOfRegisteredServerThatConnectsAfterUninvolvedOne(boolean connectsBeforeEdits, boolean failsOver) {
        startWithAbsentServer(connectsBeforeEdits, failsOver);
        hasReplica = true;
        sealedDigest = LOST_CHUNK.computeDigest();

        connectChunkServer(LOST_CHUNK.fileId());

        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).contains("metadata_loss");
        acceptMetadataLoss();
        assertThat(storage.findServiceRefusal()).isNull();
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isOne();
        assertThat(commands).allMatch(command -> command.getDeletesCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void intactLogEndsCheckOfAbsentServerBeforeItGetsPosition(boolean failsOver) {
        startWithAbsentServer(true, failsOver);
        long checkedIndex = state.getAppliedIndex();
        commands.clear();

        connectChunkServer(0);

        assertThat(state.getMaintenance().getServerLossChecksList()).isEmpty();
        assertThat(commands)
                .filteredOn(ReportCommand::hasTerm)
                .isNotEmpty()
                .allMatch(command -> command.getPosition().getIndex() > checkedIndex);
        seenPosition = state.getAppliedPosition();
        runTicks();
        startNextTerm();
        runTicks();
        assertThat(storage.findServiceRefusal()).isNull();
    }

    @Test
    void deletesOwnReplicaOfDeletedFileWithReissuedId() {
        FileLease lease = createFileWithReissuedId();
        acceptLossWithReplica(lease.getEpoch());

        deleteFile();
        runTicks();

        assertThat(listDeletes())
                .isNotEmpty()
                .allMatch(delete -> delete.getReported().getVersion() == lease.getEpoch());
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isZero();
    }

    /** The deleted file's own replica keeps its entry in the location table while the lost one is reported. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void countsLostReplicaOfDeletedFileWithReissuedId(boolean isDeletedBeforeReport, boolean isHolderUnregistered) {
        FileLease lease = createFileWithReissuedId();
        replicaVersion = lease.getEpoch();
        reportReplica(ReplicaState.SEALED);
        runTicks();
        if (isDeletedBeforeReport) {
            deleteFile();
        }
        // The first server's stream stays in the table, and falls silent.
        storageId = isHolderUnregistered ? 3 : 2;
        acceptLossWithReplica(lease.getEpoch() + 1);
        if (!isDeletedBeforeReport) {
            deleteFile();
        }
        runTicks();

        assertReplicaIsKeptUntilCommand();
    }

    @Test
    void deletesUnsealedReplicaOfReissuedIdInCurrentGenerationOnCommand() {
        createFileWithReissuedId();
        deleteFile();
        acceptLossWithReplica(1);
        replicaVersion =
                ChunkVersion.getFirst(state.getIdAllocator().getGeneration()).value();

        reportReplica(ReplicaState.UNSEALED);
        runTicks();

        assertReplicaIsKeptUntilCommand();
    }

    private void assertReplicaIsKeptUntilCommand() {
        assertThat(getStatus().getStorage().getIsViewComplete()).isTrue();
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isOne();
        runAdminCommand(AdminRequest.newBuilder().setSkipAbsentSalvageServers(Empty.getDefaultInstance()));
        assertThat(listDeletes()).isEmpty();

        runAdminCommand(AdminRequest.newBuilder().setDeleteUnknownReplicas(Empty.getDefaultInstance()));

        assertThat(listDeletes())
                .isNotEmpty()
                .allMatch(delete -> delete.getReported().getVersion() == replicaVersion);
    }

    /** Closes "/file" with one chunk while registered server 2 is absent. Server 1 is connected, and has no replica yet. */
    private FileLease createFileWithReissuedId() {
        startWithAbsentServer(true, false);
        storageId = 1;
        long sessionId = commitEdit(Edit.newBuilder().setOpenSession(Empty.getDefaultInstance()))
                .getSession()
                .getSessionId();
        EditRequest.Builder request = EditRequest.newBuilder().setSessionId(sessionId);
        FileLease lease = commitEdit(Edit.newBuilder()
                        .setClientEdit(request.setRequestId(1)
                                .setCreate(CreateFile.newBuilder().setPath("/file"))))
                .getEditResult()
                .getLease()
                .getLease();
        commitEdit(Edit.newBuilder()
                .setClientEdit(request.setRequestId(2)
                        .setAddChunks(AddChunks.newBuilder()
                                .setLease(lease)
                                .addChunks(AddChunk.newBuilder()
                                        .setPipelineId(9)
                                        .addAllMemberStorageIds(List.of(1L, 4L, 5L))))));
        commitEdit(Edit.newBuilder()
                .setClientEdit(request.setRequestId(3)
                        .setClose(SealChunks.newBuilder()
                                .setLease(lease)
                                .setFlushPoint(10)
                                .addSeals(ChunkSeal.newBuilder().setEndOffset(10)))));
        lostChunk = new ChunkId(lease.getFileId(), 0);
        return lease;
    }

    /** Connects a server that holds the chunk with {@code version}: server 2, unless {@code storageId} is higher. */
    private void acceptLossWithReplica(long version) {
        storageId = Math.max(storageId, 2);
        hasReplica = true;
        replicaVersion = version;
        sealedDigest = lostChunk.computeDigest();
        connectChunkServer(lostChunk.fileId());
        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).contains("metadata_loss");
        commands.clear();
        acceptMetadataLoss();
        declareOtherServersDead();
    }

    private void declareOtherServersDead() {
        for (long otherId = 1; otherId < storageId; otherId++) {
            commitEdit(Edit.newBuilder().setDeclareDeadStorageId(otherId));
        }
        runTicks();
    }

    private void deleteFile() {
        long sessionId = commitEdit(Edit.newBuilder().setOpenSession(Empty.getDefaultInstance()))
                .getSession()
                .getSessionId();
        commitEdit(Edit.newBuilder()
                .setClientEdit(EditRequest.newBuilder()
                        .setSessionId(sessionId)
                        .setRequestId(1)
                        .setDelete(Delete.newBuilder().setPath("/file").setPermanent(true))));
    }

    private List<DeleteReplica> listDeletes() {
        return commands.stream()
                .flatMap(command -> command.getDeletesList().stream())
                .toList();
    }

    private void reportReplica(ReplicaState replicaState) {
        chunkServerLoop.execute(() -> {
            sealedDigest = replicaState == ReplicaState.SEALED ? lostChunk.computeDigest() : 0;
            sendMessage(ReportMessage.newBuilder()
                    .setChanges(ReplicaChanges.newBuilder()
                            .addReplicas(ReplicaReport.newBuilder()
                                    .setFileId(lostChunk.fileId())
                                    .setState(replicaState)
                                    .setVersion(replicaVersion))));
        });
    }

    /** Issues and deletes ids while registered server 2 is absent. Server 1 connects, and has no replica. */
    private void startWithAbsentServer(boolean connectsBeforeEdits, boolean failsOver) {
        seenPosition = LogPosition.getDefaultInstance();
        hasReplica = false;
        sealedDigest = 0;
        registerSecondServer();
        startNextTerm();
        if (connectsBeforeEdits) {
            connectChunkServer(0);
        }
        createDirectories(20, true);
        if (!connectsBeforeEdits) {
            connectChunkServer(0);
        }
        if (failsOver) {
            startNextTerm();
        }
        storageId = 2;
    }

    @Test
    void detectsLossAfterFailoverThatFollowsOnlyUninvolvedChunkServer() {
        hideLossByServerWithoutReplicas(true);

        assertLossIsDetectedAndReplicaKept();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void detectsLossThatOnlyDeadOrRemovedServerShows(boolean isRemoved) {
        registerSecondServer();
        commitEdit(
                isRemoved
                        ? Edit.newBuilder().setRemoveStorageId(2)
                        : Edit.newBuilder().setDeclareDeadStorageId(2));
        startNextTerm();

        hideLossByServerWithoutReplicas(true);

        assertLossIsDetectedAndReplicaKept();
    }

    @Test
    void removedServerReturnsWithReplicaOfEarlierFileWithoutAlert() {
        registerSecondServer();
        createDirectories(20, true);
        commitEdit(Edit.newBuilder().setRemoveStorageId(2));
        seenPosition = LogPosition.getDefaultInstance();
        hasReplica = false;
        sealedDigest = 0;
        connectChunkServer(0);
        startNextTerm();
        hasReplica = true;
        sealedDigest = LOST_CHUNK.computeDigest();
        storageId = 2;

        connectChunkServer(LOST_CHUNK.fileId());

        assertThat(storage.findServiceRefusal()).isNull();
    }

    private void assertLossIsDetectedAndReplicaKept() {
        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).contains("metadata_loss");
        startNextTerm();
        acceptMetadataLoss();
        declareOtherServersDead();
        assertThat(storage.findServiceRefusal()).isNull();
        assertThat(getStatus().getStorage().getIsViewComplete()).isTrue();
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isOne();
        assertThat(listDeletes()).isEmpty();
    }

    private void registerSecondServer() {
        commitEdit(Edit.newBuilder()
                .setRegisterServer(ChunkServerRecord.newBuilder()
                        .setStorageId(2)
                        .setName("chunk2")
                        .setAddress("chunk:7000")));
    }

    /** The lost replica's server first connects after another server has ended the check, and after a failover. */
    private void hideLossByServerWithoutReplicas(boolean isIdDeleted) {
        seenPosition = LogPosition.getDefaultInstance();
        createDirectories(20, isIdDeleted);
        hasReplica = false;
        sealedDigest = 0;
        connectChunkServer(0);
        startNextTerm();
        hasReplica = true;
        sealedDigest = LOST_CHUNK.computeDigest();
        storageId++;
        connectChunkServer(LOST_CHUNK.fileId());
    }

    private void createDirectories(int count, boolean deletesEach) {
        long sessionId = commitEdit(Edit.newBuilder().setOpenSession(Empty.getDefaultInstance()))
                .getSession()
                .getSessionId();
        for (int index = 1; index <= count; index++) {
            EditRequest.Builder request = EditRequest.newBuilder().setSessionId(sessionId);
            commitEdit(Edit.newBuilder()
                    .setClientEdit(request.setRequestId(2L * index - 1)
                            .setMakeDirectory(MakeDirectory.newBuilder().setPath("/" + index))));
            if (deletesEach) {
                commitEdit(Edit.newBuilder()
                        .setClientEdit(request.setRequestId(2L * index)
                                .setDelete(
                                        Delete.newBuilder().setPath("/" + index).setPermanent(true))));
                commitEdit(Edit.newBuilder().setReclaimInodeCount(1));
            }
        }
    }

    private MetadataResponse commitEdit(Edit.Builder edit) {
        var responses = new ArrayList<MetadataResponse>();
        new SingleMemberContext().proposeEdit(edit.build(), responses::add);
        scheduler.runFor(Duration.ofMillis(10));
        assertThat(responses.getFirst().hasFailure()).isFalse();
        return responses.getFirst();
    }

    private void startNextTerm() {
        term++;
        loop.execute(() -> storage.onLeaderStart(new SingleMemberContext()));
        scheduler.runFor(Duration.ofMillis(100));
    }

    private void acceptMetadataLoss() {
        runAdminCommand(AdminRequest.newBuilder().setAcceptMetadataLoss(Empty.getDefaultInstance()));
    }

    private void runAdminCommand(AdminRequest.Builder request) {
        loop.execute(() -> storage.getLeader()
                .getAdminCommands()
                .runCommand(
                        request.build(),
                        response -> assertThat(response.hasFailure()).isFalse()));
        runTicks();
    }

    private void runTicks() {
        for (int tickIndex = 0; tickIndex < 50; tickIndex++) {
            scheduler.runFor(Duration.ofMillis(100));
            leaseClockNanos += 100_000_000;
            loop.execute(() -> storage.getLeader().runPeriodicWork());
            chunkServerLoop.execute(() -> sendMessage(ReportMessage.newBuilder()
                    .setHeartbeat(ServerHeartbeat.newBuilder().setSealedDigest(sealedDigest))));
        }
    }

    private ClusterStatus getStatus() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        storage.getLeader().describeStorage(status);
        return status.build();
    }

    private void sendMessage(ReportMessage.Builder message) {
        connection.send(message.setSeenPosition(seenPosition).build());
    }

    private final class ScriptedServer implements ConnectionListener<ReportCommand> {
        @Override
        public void onMessage(ReportCommand command, ByteBuf payload) {
            commands.add(command);
            if (command.hasTerm()) {
                sendMessage(ReportMessage.newBuilder().setTermAccepted(command.getTerm()));
            }
            if (command.getSealsCount() > 0 && hasReplica) {
                reportReplica(ReplicaState.SEALED);
            }
            for (ScanReplicas scan : command.getScansList()) {
                sendMessage(ReportMessage.newBuilder()
                        .setScanResult(ScanResult.newBuilder()
                                .setScanId(scan.getScanId())
                                .addReplicas(ScannedReplica.newBuilder().setVersion(replicaVersion))));
            }
            if (command.getPullSliceCount() > 0 && !isReportWithheld) {
                var slice = new SliceWriter();
                if (hasReplica) {
                    slice.addReplica(lostChunk.fileId(), lostChunk.chunkIndex(), replicaVersion);
                }
                sendMessage(ReportMessage.newBuilder().setSlice(slice.buildSlice(true)));
            }
        }

        @Override
        public void onClose(Failure cause) {
            isConnectionClosed = true;
        }
    }

    /** Commits each edit in the next turn of the loop. */
    private final class SingleMemberContext implements LeaderContext {
        @Override
        public long getTerm() {
            return term;
        }

        @Override
        public long getLeaseClockNanos() {
            return leaseClockNanos;
        }

        @Override
        public void proposeEdit(Edit edit, Consumer<MetadataResponse> callback) {
            LogEntry entry = LogEntry.newBuilder()
                    .setFormatVersion(MetadataState.LOG_FORMAT_VERSION)
                    .addEdits(edit)
                    .build();
            loop.execute(() -> {
                try {
                    List<MetadataResponse> responses = state.applyEntry(state.getAppliedIndex() + 1, entry);
                    storage.onEntryApplied();
                    callback.accept(responses.getFirst());
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
            });
        }

        @Override
        public void awaitReadBarrier(Consumer<Boolean> callback) {
            loop.execute(() -> callback.accept(hasQuorum));
        }

        @Override
        public void renewLease(LeaseId lease) {}
    }
}
