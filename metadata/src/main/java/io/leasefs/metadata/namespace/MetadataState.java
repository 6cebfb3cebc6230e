package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.ChangeLogRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.IdCounters;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.metadata.wire.LossCheck;
import io.leasefs.metadata.wire.Maintenance;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.HoldRecord;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.SessionGrant;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything that the log determines. Applying an entry reads no clock or setting and performs no I/O, so every
 * member reaches the same state. An edit whose preconditions fail yields a failure and never an exception.
 */
public final class MetadataState {
    public static final int LOG_FORMAT_VERSION = LogFormat.CURRENT_VERSION;

    private static final MetadataResponse SUCCESS = MetadataResponse.getDefaultInstance();

    private final OpenFileIndex openFiles = new OpenFileIndex();
    private final List<StateListener> listeners = new ArrayList<>(List.of(openFiles));
    private final SessionTable sessions = new SessionTable();
    private final TokenTable tokens = new TokenTable();
    private final FeedTable feeds = new FeedTable();
    private final FeedEditor feedEditor;
    private final IngestTable ingestTable;
    private final GrowingFiles growingFiles;
    private final IdAllocator idAllocator;
    private final Namespace namespace;
    private final FileEditor fileEditor;
    private final SalvagedRanges salvagedRanges;
    private final SalvageEditor salvageEditor;
    private final TrashEditor trashEditor;
    private final ClientEditor clientEditor;
    private final NamespaceLoader namespaceLoader;
    private final Retention retention;
    private final RetentionGuard retentionGuard;
    private final ChunkServerTable chunkServers;
    private final UnfencedChunkCollector unfencedChunks;
    private final UnregisteredServerTable unregisteredServers;
    private long appliedIndex;
    private int clusterVersion;
    private final MaintenanceState maintenance;
    private List<HoldRecord> holdsToLoad;

    /** Starts to load an image. {@link #linkBlock}, {@link #loadBlock} and {@link #finishLoading} complete the state. */
    public MetadataState(ImageHeader header) {
        var broadcaster = new StateBroadcaster(listeners);
        appliedIndex = header.getAppliedIndex();
        clusterVersion = header.getClusterVersion();
        idAllocator = new IdAllocator(header.getIdCounters());
        maintenance = new MaintenanceState(idAllocator, header.getMaintenance());
        namespace = new Namespace(idAllocator, broadcaster, this::getTrashEditor);
        namespace.raiseLogFormatVersion(LogFormat.getVersion(header));
        namespace.advanceExpiryClock(header.getExpiryClockMillis());
        namespace.advanceChangeClock(header.getChangeClockMillis());
        namespace.setBackupInodeIdLimit(header.getBackupInodeIdLimit());
        growingFiles = new GrowingFiles(namespace, header);
        listeners.add(growingFiles);
        var objectEditor = new ObjectEditor(namespace, idAllocator, sessions, tokens);
        fileEditor = new FileEditor(namespace, idAllocator, sessions, growingFiles, objectEditor);
        salvagedRanges = new SalvagedRanges(header.getSalvagedRangesList());
        salvageEditor = new SalvageEditor(namespace, idAllocator, fileEditor, salvagedRanges);
        trashEditor = new TrashEditor(namespace, idAllocator, fileEditor, openFiles);
        namespaceLoader = new NamespaceLoader(namespace, idAllocator, trashEditor);
        retention = new Retention(namespace);
        retentionGuard = new RetentionGuard(namespace);
        chunkServers = new ChunkServerTable(broadcaster);
        header.getServersList().forEach(chunkServers::putServer);
        header.getReplacedServersList().forEach(chunkServers::putReplacedServer);
        unregisteredServers = new UnregisteredServerTable(idAllocator, header.getUnregisteredServerChecksList());
        listeners.add(unregisteredServers);
        header.getTokensList().forEach(tokens::loadToken);
        header.getRevokedHashPrefixesList().forEach(tokens::addRevokedHashPrefix);
        header.getFeedsList().forEach(feeds::putFeed);
        ingestTable = new IngestTable(namespace, header.getIngestFeedsList());
        ingestTable.addLostFeeds(header.getLostFeedDirectoriesList());
        feedEditor = new FeedEditor(feeds, namespace, fileEditor, idAllocator, sessions, tokens);
        listeners.add(feedEditor);
        unfencedChunks = new UnfencedChunkCollector(namespace, openFiles);
        listeners.add(unfencedChunks);
        tokens.setSigningSalt(header.getSigningSalt());
        holdsToLoad = header.getHoldsList();
        namespace.getChangeLog().loadRecord(header.getChangeLog());
        header.getCompletedUploadsList().forEach(namespace.getMultipartUploads().getCompletedUploads()::addRecord);
        header.getRefusedCreationsList().forEach(namespace.getRefusedCreations()::addRecord);
        clientEditor = new ClientEditor(this, feedEditor, trashEditor, objectEditor);
    }

    /** Returns the state before the first entry: an empty root directory. */
    public static MetadataState createEmpty() {
        var state = new MetadataState(ImageHeader.newBuilder()
                .setIdCounters(IdCounters.newBuilder()
                        .setNextInodeId(Inode.ROOT_ID + 1)
                        .setNextSessionId(1))
                .build());
        state.namespaceLoader.loadInode(new DirectoryInode(Inode.ROOT_ID, Inode.NO_PARENT_ID, "", 0));
        state.finishLoading();
        return state;
    }

    /** Adds the directory entries of a block. Any thread may call it, also during {@link #loadBlock}. */
    public void linkBlock(DecodedBlock block) {
        namespaceLoader.linkInodes(block.inodes());
    }

    public void loadBlock(DecodedBlock block) {
        block.sessions().forEach(sessions::loadSession);
        block.inodes().forEach(namespaceLoader::loadInode);
    }

    public void finishLoading() {
        checkArgument(
                namespace.getInode(Inode.ROOT_ID) instanceof DirectoryInode root
                        && root.parentId() == Inode.NO_PARENT_ID,
                "the root is not a directory without a parent");
        namespaceLoader.finishLoading();
        holdsToLoad.forEach(namespace.getHolds()::addHold);
        holdsToLoad = List.of();
    }

    public StateSnapshot takeSnapshot() {
        return takeSnapshot(getMaintenance());
    }

    /** Returns a snapshot that, once it is loaded, is not served before the generation has been raised. */
    public StateSnapshot takeBackupSnapshot() {
        return takeSnapshot(
                createMaintenanceAfterLoss().setNeedsGeneration(true).build());
    }

    /** The lost edits may have kept a file from expiring, or have revoked or created a token. */
    private Maintenance.Builder createMaintenanceAfterLoss() {
        return Maintenance.newBuilder()
                .setIsExpirySuspended(true)
                .setAreUnknownTokensSuspended(getLogFormatVersion() >= LogFormat.VERSION_9)
                .setAreTokensSuspended(!tokens.listTokens("").isEmpty());
    }

    private StateSnapshot takeSnapshot(Maintenance storedMaintenance) {
        ImageHeader header = LogFormat.setVersion(namespace.getChangeLog().encodeFields(), getLogFormatVersion())
                .setAppliedIndex(appliedIndex)
                .setClusterVersion(clusterVersion)
                .setMaintenance(storedMaintenance)
                .setExpiryClockMillis(namespace.getExpiryClockMillis())
                .setIdCounters(idAllocator.encodeCounters())
                .addAllServers(chunkServers.getServers())
                .addAllReplacedServers(chunkServers.getReplacedServers())
                .addAllUnregisteredServerChecks(unregisteredServers.encodeChecks())
                .addAllTokens(tokens.listTokens(""))
                .addAllRevokedHashPrefixes(tokens.getRevokedHashPrefixes())
                .addAllFeeds(feeds.getFeeds())
                .addAllIngestFeeds(ingestTable.getFeeds())
                .addAllLostFeedDirectories(ingestTable.getLostDirectories())
                .mergeFrom(growingFiles.encodeFields())
                .setChangeClockMillis(namespace.getChangeClockMillis())
                .setBackupInodeIdLimit(namespace.getBackupInodeIdLimit())
                .setSigningSalt(tokens.getSigningSalt())
                .addAllSalvagedRanges(salvagedRanges.encodeRanges())
                .addAllHolds(namespace.getHolds().getHolds())
                .addAllCompletedUploads(
                        namespace.getMultipartUploads().getCompletedUploads().getRecords())
                .addAllRefusedCreations(namespace.getRefusedCreations().getRecords())
                .build();
        return new StateSnapshot(header, sessions.encodeSessions(), namespace.takeSnapshot());
    }

    /** Adds a listener for later changes. What exists already is not reported. */
    public void addListener(StateListener listener) {
        listeners.add(listener);
    }

    /** Returns the index of the last applied entry. While an entry is applied, it is that entry's index. */
    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns the highest version of an applied entry, whose rules then apply permanently. */
    public int getLogFormatVersion() {
        return namespace.getLogFormatVersion();
    }

    /** Returns one of {@link ClusterVersions}. It never falls, except by a restore of an earlier backup. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    public LogPosition getAppliedPosition() {
        return LogPosition.newBuilder()
                .setGeneration(idAllocator.getGeneration())
                .setIndex(appliedIndex)
                .build();
    }

    public Namespace getNamespace() {
        return namespace;
    }

    /**
     * Estimates the heap of all that edits can enlarge. The change log and the refused creations have fixed limits, and the
     * sessions have their own.
     */
    public long getEstimatedHeapBytes() {
        return namespace.getEstimatedHeapBytes() + feeds.getEstimatedHeapBytes() + ingestTable.getEstimatedHeapBytes();
    }

    public FileEditor getFileEditor() {
        return fileEditor;
    }

    public Retention getRetention() {
        return retention;
    }

    public RetentionGuard getRetentionGuard() {
        return retentionGuard;
    }

    private TrashEditor getTrashEditor() {
        return trashEditor;
    }

    public OpenFileIndex getOpenFiles() {
        return openFiles;
    }

    public SessionTable getSessions() {
        return sessions;
    }

    public GrowingFiles getGrowingFiles() {
        return growingFiles;
    }

    public FeedTable getFeeds() {
        return feeds;
    }

    public IngestTable getIngestTable() {
        return ingestTable;
    }

    public TokenTable getTokens() {
        return tokens;
    }

    /** Returns the name of the token that opened an existing session. */
    public String getOwnerName(long sessionId) {
        try {
            return tokens.getOwnerName(sessions.getOwnerTokenHash(sessionId));
        } catch (LeaseFsException error) {
            throw new IllegalArgumentException(error);
        }
    }

    public ChunkServerTable getChunkServers() {
        return chunkServers;
    }

    public SalvagedRanges getSalvagedRanges() {
        return salvagedRanges;
    }

    public Maintenance getMaintenance() {
        return maintenance.getRecord();
    }

    public IdAllocator getIdAllocator() {
        return idAllocator;
    }

    /** Returns whether a replica with {@code fileId} can only belong to a file that this log has created and deleted. */
    public boolean isFileDeleted(long fileId) {
        return namespace.findInode(fileId) == null
                && idAllocator.isInodeIdIssued(fileId)
                && !idAllocator.isInodeIdReissued(fileId)
                && !(getMaintenance().hasLossCheck()
                        && fileId >= getMaintenance().getLossCheck().getStartInodeId());
    }

    /** Returns whether only a lost part of the log can have placed a replica of {@code fileId} on {@code storageId}. */
    public boolean isBeyondServerLossCheck(long storageId, long fileId) {
        for (LossCheck check : getMaintenance().getServerLossChecksList()) {
            if (check.getStorageId() == storageId) {
                return fileId >= check.getStartInodeId();
            }
        }
        return fileId >= getUnregisteredInodeIdLimit(storageId);
    }

    /** Returns the lowest file id that this log cannot have placed on an unregistered server, or {@link Long#MAX_VALUE}. */
    public long getUnregisteredInodeIdLimit(long storageId) {
        return chunkServers.findServer(storageId) == null
                ? unregisteredServers.getInodeIdLimit(storageId)
                : Long.MAX_VALUE;
    }

    /**
     * Applies a committed entry and returns one response per edit.
     *
     * @throws IOException if a later release wrote the entry
     */
    public List<MetadataResponse> applyEntry(long index, LogEntry entry) throws IOException {
        return applyEntry(index, entry, EditObserver.NONE);
    }

    public List<MetadataResponse> applyEntry(long index, LogEntry entry, EditObserver observer) throws IOException {
        int version = entry.getFormatVersion();
        if (!LogFormat.READABLE_VERSIONS.contains(version)) {
            throw new IOException("log entry %d has format version %d, expected one of %s"
                    .formatted(index, version, LogFormat.READABLE_VERSIONS));
        }
        boolean startsVersion7 = getLogFormatVersion() < LogFormat.VERSION_7 && version >= LogFormat.VERSION_7;
        boolean startsVersion8 = getLogFormatVersion() < LogFormat.VERSION_8 && version >= LogFormat.VERSION_8;
        namespace.raiseLogFormatVersion(version);
        if (startsVersion7) {
            feedEditor.removeStaleFileIds();
            unregisteredServers.resetLimits();
            if (idAllocator.getGeneration() > 0) {
                feedEditor.confirmOwners();
            }
        }
        if (startsVersion8) {
            feedEditor.splitSharedFeeds();
        }
        if (appliedIndex == 0 && version >= LogFormat.VERSION_8) {
            clusterVersion = ClusterVersions.VERSION_1;
        }
        appliedIndex = index;
        namespace.advanceExpiryClock(entry.getExpiryClockMillis());
        namespace.advanceChangeClock(Math.max(entry.getTimeMillis(), entry.getChangeClockMillis()));
        var responses = new ArrayList<MetadataResponse>(entry.getEditsCount());
        for (Edit edit : entry.getEditsList()) {
            feedEditor.startEdit(edit, entry.getTimeMillis());
            try {
                // A leader of an earlier version logs the fields of a later client without knowing them.
                responses.add(applyEdit(
                        LogFormat.convertToVersion(edit, getLogFormatVersion()),
                        entry.getTimeMillis(),
                        responses.size(),
                        observer));
            } catch (LeaseFsException error) {
                responses.add(createResponse(error));
            }
            feedEditor.finishEdit();
        }
        return responses;
    }

    private MetadataResponse applyEdit(Edit edit, long timeMillis, int editIndex, EditObserver observer)
            throws IOException {
        switch (edit.getOperationCase()) {
            case CLIENT_EDIT -> {
                return sessions.applyOnce(
                        edit.getClientEdit(),
                        getLogFormatVersion(),
                        () -> unfencedChunks.collectChunks(
                                () -> clientEditor.applyEdit(edit, timeMillis, editIndex, observer)));
            }
            case RECORD_REFUSAL ->
                sessions.applyOnce(
                        edit.getRecordRefusal().getRequest(),
                        getLogFormatVersion(),
                        () -> MetadataResponse.newBuilder()
                                .setFailure(edit.getRecordRefusal().getFailure())
                                .build());
            case OPEN_SESSION -> {
                tokens.checkSessionOwner(edit.getOwnerTokenHash());
                sessions.checkCapacity(edit.getOwnerTokenHash(), getLogFormatVersion());
                long sessionId = idAllocator.allocateSessionId();
                sessions.openSession(sessionId, edit.getOwnerTokenHash(), edit.getLeaseTimeoutMillis());
                return MetadataResponse.newBuilder()
                        .setSession(SessionGrant.newBuilder().setSessionId(sessionId))
                        .build();
            }
            case END_SESSION_ID -> endSession(edit.getEndSessionId());
            case CREATE_TOKEN -> tokens.createToken(edit.getCreateToken());
            case SIGNING_SALT -> tokens.setSigningSalt(edit.getSigningSalt());
            case REVOKE_TOKEN_HASH -> revokeToken(edit.getRevokeTokenHash());
            case FINISH_RECOVERY -> fileEditor.finishRecovery(edit.getFinishRecovery(), timeMillis);
            case RECORD_GROWTH -> growingFiles.recordGrowth(edit.getRecordGrowth(), timeMillis);
            case RECLAIM_INODE_COUNT -> namespace.reclaimInodes(edit.getReclaimInodeCount());
            case EXPIRE_FILES -> retention.expireFiles(edit.getExpireFiles().getIdsList(), timeMillis);
            case PURGE_TRASH_ENTRIES ->
                trashEditor.purgeEntries(edit.getPurgeTrashEntries().getIdsList());
            case SET_TRASH_ENTRY_SIZE -> trashEditor.setEntrySize(edit.getSetTrashEntrySize());
            case REGISTER_SERVER -> chunkServers.registerServer(edit.getRegisterServer(), getLogFormatVersion());
            case START_MAINTENANCE -> chunkServers.startMaintenance(edit.getStartMaintenance(), getLogFormatVersion());
            case END_MAINTENANCE_ID -> chunkServers.endMaintenance(edit.getEndMaintenanceId());
            case SET_DECOMMISSION -> chunkServers.setDecommission(edit.getSetDecommission());
            case DECLARE_DEAD_STORAGE_ID -> chunkServers.declareServerDead(edit.getDeclareDeadStorageId());
            case REMOVE_STORAGE_ID -> chunkServers.removeServer(edit.getRemoveStorageId());
            case RAISE_GENERATION -> raiseGeneration(edit.getRaiseGeneration(), timeMillis);
            case REBALANCE_BYTES_PER_SECOND -> maintenance.setRebalanceRate(edit.getRebalanceBytesPerSecond());
            case CONTROL_REPAIR -> maintenance.controlRepair(edit.getControlRepair());
            case RAISE_CLUSTER_VERSION -> clusterVersion = Math.max(clusterVersion, edit.getRaiseClusterVersion());
            case RECORD_LOSS_GENERATION -> maintenance.recordLoss(edit.getRecordLossGeneration());
            case RESUME_EXPIRY -> maintenance.resumeExpiry();
            case RESUME_TOKENS -> maintenance.resumeTokens();
            case SET_LOSS_CHECK -> maintenance.setLossCheck(edit.getSetLossCheck());
            case SET_SERVER_LOSS_CHECKS -> maintenance.setServerLossChecks(edit.getSetServerLossChecks());
            case CREATE_SALVAGED_FILE -> salvageEditor.createFile(edit.getCreateSalvagedFile(), timeMillis);
            case RESERVE_SALVAGE_CHUNKS -> salvageEditor.reserveChunks(edit.getReserveSalvageChunks());
            case ACCEPT_SALVAGE_LOSS -> salvageEditor.acceptLoss(edit.getAcceptSalvageLoss());
            case FINISH_SALVAGE -> salvageEditor.finishSalvage(edit.getFinishSalvage(), timeMillis);
            case SET_SURVEYED_GENERATION ->
                maintenance.setSurveyedGeneration(edit.getSetSurveyedGeneration(), edit.getSkippedServerNamesList());
            case DELETE_UNKNOWN_REPLICAS_GENERATION ->
                maintenance.startUnknownReplicaDeletion(edit.getDeleteUnknownReplicasGeneration());
            case MARK_BACKUP -> namespace.setBackupInodeIdLimit(idAllocator.getNextInodeId());
            case REMOVE_LOST_PARTS ->
                namespace
                        .getMultipartUploads()
                        .removeParts(edit.getRemoveLostParts().getIdsList(), timeMillis);
            case RECORD_LOST_FEEDS ->
                ingestTable.addLostFeeds(edit.getRecordLostFeeds().getDirectoriesList());
            case CLEAR_SALVAGED_RANGES_GENERATION -> clearSalvagedRanges(edit.getClearSalvagedRangesGeneration());
            case EXPIRE_UPLOADS_BEFORE_CLOCK_MILLIS ->
                namespace.getMultipartUploads().expireUploads(edit.getExpireUploadsBeforeClockMillis());
            case ASSIGN_FEED -> ingestTable.assignFeed(edit.getAssignFeed());
            case FENCE_STOPPED_FEED -> {
                if (!ingestTable.isActive(edit.getFenceStoppedFeed())) {
                    feedEditor.revokeLeases(edit.getFenceStoppedFeed());
                }
            }
            case SKIP_CHUNKS -> fileEditor.skipChunks(edit.getSkipChunks());
            case OPERATION_NOT_SET ->
                throw new IOException("log entry " + appliedIndex + " has an edit of an unknown type");
        }
        return SUCCESS;
    }

    private void revokeToken(ByteString secretHash) {
        if (tokens.removeToken(secretHash)) {
            if (getLogFormatVersion() >= LogFormat.VERSION_7) {
                tokens.recordRevocation(secretHash);
            }
            for (long sessionId : sessions.listOwnedSessionIds(secretHash)) {
                endSession(sessionId);
            }
        }
    }

    private void clearSalvagedRanges(int generation) {
        if (generation == idAllocator.getGeneration()) {
            salvagedRanges.clearRanges();
            maintenance.endSalvage();
        }
    }

    private void raiseGeneration(int generation, long timeMillis) {
        long inodeIdLimit = idAllocator.getNextInodeId();
        if (!idAllocator.raiseGeneration(generation)) {
            return;
        }
        namespace.markAllPathsChanged(timeMillis);
        namespace.getChangeLog().loadRecord(ChangeLogRecord.getDefaultInstance());
        idAllocator.addReissuedInodeIds(maintenance.findFirstReissuedId(inodeIdLimit), inodeIdLimit);
        if (getLogFormatVersion() >= LogFormat.VERSION_7) {
            unregisteredServers.resetLimits();
        }
        maintenance.setRecord(createMaintenanceAfterLoss().build());
        for (long fileId : openFiles.listFileIds(Lease.NO_SESSION_ID)) {
            fileEditor.restartRecovery(fileId, timeMillis);
        }
        for (long sessionId : sessions.listSessionIds()) {
            for (long fileId : openFiles.listFileIds(sessionId)) {
                fileEditor.restartRecovery(fileId, timeMillis);
            }
            endSession(sessionId);
        }
    }

    private void endSession(long sessionId) {
        if (sessions.endSession(sessionId)) {
            for (long fileId : openFiles.listFileIds(sessionId)) {
                fileEditor.revokeLeaseOfEndedSession(fileId);
            }
        }
    }

    private static MetadataResponse createResponse(LeaseFsException error) {
        return MetadataResponse.newBuilder().setFailure(error.getFailure()).build();
    }
}
