package io.leasefs.metadata.namespace;

import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static io.leasefs.protocol.wire.ErrorCode.LEASE_HELD;
import static io.leasefs.protocol.wire.ErrorCode.LEASE_LOST;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.FormatMethod;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.metadata.wire.SkipChunks;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.LeaseGrant;
import io.leasefs.protocol.wire.RecoveryTicket;
import io.leasefs.protocol.wire.SealChunks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** The life cycle of a file: lease grants, chunks, seals, close, revocation and the end of a recovery. */
public final class FileEditor {
    /** Bounds the extent array of one file, and its record in an image. */
    public static final int MAX_CHUNKS_PER_FILE = 1 << 24;

    private static final String UNPUBLISHED_DIRECTORY_PREFIX = "/unpublished-";

    private final Namespace namespace;
    private final PathEditor pathEditor;
    private final IdAllocator idAllocator;
    private final SessionTable sessions;
    private final GrowingFiles growingFiles;
    private final ObjectEditor objectEditor;

    FileEditor(
            Namespace namespace,
            IdAllocator idAllocator,
            SessionTable sessions,
            GrowingFiles growingFiles,
            ObjectEditor objectEditor) {
        this.objectEditor = objectEditor;
        this.growingFiles = growingFiles;
        this.sessions = sessions;
        this.namespace = namespace;
        pathEditor = new PathEditor(namespace);
        this.idAllocator = idAllocator;
    }

    /** Returns the file of {@code lease}, or throws {@code LEASE_LOST} if that epoch is not the current one. */
    public FileInode getLeasedFile(FileLease lease) throws LeaseFsException {
        FileInode file = namespace.findLiveFile(lease.getFileId());
        if (file == null) {
            throw LeaseFsException.create(LEASE_LOST, "lease lost: file %d was deleted", lease.getFileId());
        }
        if (file.epoch() != lease.getEpoch() || file.hasEpochEnded(lease.getEpoch())) {
            throw LeaseFsException.create(
                    LEASE_LOST, "lease lost: epoch %d of file %d has ended", lease.getEpoch(), file.id());
        }
        return file;
    }

    LeaseGrant createFile(long sessionId, CreateFile request, long timeMillis, Edit edit) throws LeaseFsException {
        if (request.hasObject()) {
            ObjectEditor.validateCreation(request);
        }
        if (namespace.getLogFormatVersion() >= LogFormat.VERSION_7
                && request.getResumable()
                && !request.getPublishOnClose()
                && !request.hasPrecondition()) {
            pathEditor.removeEmptyUpload(
                    FilePath.parse(request.getPath()), sessions.getOwnerTokenHash(sessionId), timeMillis);
        }
        Namespace.Target target =
                request.hasObject() ? objectEditor.startWrite(sessionId, request) : namespace.findFileTarget(request);
        namespace.getQuotas().checkFile(request, target, null);
        // A trash entry needs the normalized path.
        CreateFile publication = request.getKeepIncomplete() || request.getResumable()
                ? request.toBuilder().setPath(target.path().toString()).build()
                : request;
        var lease = new Lease(sessionId, ImmutableList.of(), request.getPublishOnClose() ? publication : null);
        var file = new FileInode(
                idAllocator.allocateInodeId(),
                Inode.NO_PARENT_ID,
                "",
                timeMillis,
                namespace.getExpiryClockMillis(),
                edit.getTermNonce() == 0
                        ? getClockEpoch(0, timeMillis, 0)
                        : idAllocator.getCreationEpoch(edit.getTermNonce()),
                0,
                0,
                SealedExtents.EMPTY,
                lease,
                request.getResumable()
                        ? UploadEditor.createRecord(
                                request, sessions.getOwnerTokenHash(sessionId), namespace.getLogFormatVersion())
                        : null);
        if (request.getPublishOnClose()) {
            namespace.putFile(file);
        } else {
            namespace.linkFile(file, target, timeMillis);
        }
        return createGrant(file);
    }

    LeaseGrant appendFile(long sessionId, FilePath path, long timeMillis, Edit edit) throws LeaseFsException {
        FileInode file = namespace.resolveFile(path);
        if (namespace.getLogFormatVersion() >= LogFormat.VERSION_7) {
            // A caller that gets LEASE_HELD may fence the writer, which is in vain under a hold.
            namespace.getHolds().checkNotHeld(file);
        }
        if (file.isOpen()) {
            throw LeaseFsException.create(
                    LEASE_HELD, "%s is %s", path, file.isRecovering() ? "in lease recovery" : "open for writing");
        }
        return grantLease(file.withUpload(null), new Lease(sessionId, ImmutableList.of(), null), timeMillis, edit);
    }

    LeaseGrant grantLease(FileInode closedFile, Lease lease, long timeMillis, Edit edit) throws LeaseFsException {
        namespace.getHolds().checkNotHeld(closedFile);
        FileInode file =
                closedFile.withLease(getGrantEpoch(closedFile, timeMillis, edit), closedFile.chunkCount(), lease);
        namespace.putFile(file);
        return createGrant(file);
    }

    private long getGrantEpoch(FileInode file, long timeMillis, Edit edit) {
        if (edit.getTermNonce() == 0) {
            return getClockEpoch(file.epoch(), timeMillis, edit.getEpochStep());
        }
        return file.id() == edit.getSteppedFileId()
                ? idAllocator.getEpochAfter(file.epoch())
                : idAllocator.getSteppedEpoch(file.epoch(), edit.getTermNonce());
    }

    private long getClockEpoch(long previousEpoch, long timeMillis, int epochStep) {
        return namespace.getLogFormatVersion() >= LogFormat.VERSION_7
                ? idAllocator.getEpochAfter(previousEpoch, timeMillis, epochStep)
                : idAllocator.getEpochAfter(previousEpoch);
    }

    void addChunks(long sessionId, AddChunks request) throws LeaseFsException {
        FileInode file = getOwnFile(sessionId, request.getLease());
        for (AddChunk chunk : request.getChunksList()) {
            file = addChunk(file, chunk);
        }
        namespace.putFile(file);
    }

    private static FileInode addChunk(FileInode file, AddChunk request) throws LeaseFsException {
        checkEdit(
                request.getChunkIndex() == file.chunkCount(),
                "chunk_index is %d, expected %d",
                request.getChunkIndex(),
                file.chunkCount());
        checkEdit(file.chunkCount() < MAX_CHUNKS_PER_FILE, "a file has at most %d chunks", MAX_CHUNKS_PER_FILE);
        checkEdit(
                file.getOpenChunks().size() < Protocols.MAX_OPEN_CHUNKS,
                "a file has at most %d open chunks",
                Protocols.MAX_OPEN_CHUNKS);
        List<Long> members = request.getMemberStorageIdsList();
        checkEdit(
                request.getPipelineId() != 0
                        && members.size() == Protocols.REPLICA_COUNT
                        && new HashSet<>(members).size() == members.size(),
                "a chunk needs a nonzero pipeline_id and %d distinct members",
                Protocols.REPLICA_COUNT);
        ImmutableList<AddChunk> openChunks = ImmutableList.<AddChunk>builder()
                .addAll(file.getOpenChunks())
                .add(request)
                .build();
        return file.withLease(
                file.epoch(), file.chunkCount() + 1, getLease(file).withOpenChunks(openChunks));
    }

    void sealChunks(long sessionId, SealChunks request, long timeMillis) throws LeaseFsException {
        FileInode file = getOwnFile(sessionId, request.getLease());
        var openChunks = new ArrayList<>(file.getOpenChunks());
        SealedExtents extents = applySeals(file, request.getSealsList(), openChunks, false, Map.of());
        long openCapacityBytes = openChunks.size() * MetadataSettings.MAX_CHUNK_SIZE_BYTES;
        checkEdit(
                request.getFlushPoint() >= 0 && request.getFlushPoint() <= extents.getLength() + openCapacityBytes,
                "flush_point %d lies beyond the chunks of the file",
                request.getFlushPoint());
        namespace.putFile(file.withContent(
                growingFiles.advanceModificationTime(file, timeMillis),
                Math.max(file.flushPoint(), request.getFlushPoint()),
                extents,
                getLease(file).withOpenChunks(ImmutableList.copyOf(openChunks)),
                getCaptureRuns(request)));
        objectEditor.recordActivity(getLease(file).publication());
    }

    void closeFile(long sessionId, SealChunks request, long timeMillis) throws LeaseFsException {
        FileInode file = getOwnFile(sessionId, request.getLease());
        SealedExtents extents =
                applySeals(file, request.getSealsList(), new ArrayList<>(file.getOpenChunks()), true, Map.of());
        long length = request.getFlushPoint();
        checkEdit(
                length == extents.getLength() && length >= file.flushPoint(),
                "flush_point %d must equal the sealed length %d and be at least the logged flush point %d",
                length,
                extents.getLength(),
                file.flushPoint());
        FileInode closedFile = createClosedFile(file, extents, length, timeMillis, getCaptureRuns(request))
                .withUpload(file.upload() == null ? null : UploadEditor.COMPLETE);
        CreateFile publication = getLease(file).publication();
        if (publication == null) {
            namespace.putFile(closedFile);
            return;
        }
        try {
            if (publication.hasObject()) {
                objectEditor.publishFile(sessionId, closedFile, publication, timeMillis);
            } else {
                namespace.publishFile(closedFile, publication, timeMillis);
            }
        } catch (LeaseFsException error) {
            if (publication.getKeepIncomplete()) {
                namespace.putFile(closedFile.withUpload(null));
                moveIncompleteToTrash(file.id(), publication);
            } else {
                namespace.removeFile(file);
            }
            throw error;
        }
    }

    RecoveryTicket startRecovery(FilePath path) throws LeaseFsException {
        FileInode file = namespace.resolveFile(path);
        long fileId = file.id();
        if (file.upload() != null && !file.upload().getIsComplete()) {
            // The caller takes the file over, so its upload must not resume.
            namespace.putFile(file.withUpload(null));
        }
        revokeLease(fileId);
        return RecoveryTicket.newBuilder()
                .setFileId(fileId)
                .setEpoch(requireNonNull(namespace.findFile(fileId)).epoch())
                .build();
    }

    void abandonLease(long sessionId, FileLease lease) {
        FileInode file = namespace.findFile(lease.getFileId());
        if (file != null
                && file.epoch() == lease.getEpoch()
                && file.lease() != null
                && file.lease().sessionId() == sessionId) {
            revokeLease(file.id());
        }
    }

    /** Puts a file that has a writer into recovery. A repeated call must not restart a running recovery. */
    void revokeLease(long fileId) {
        revokeLease(fileId, false);
    }

    /**
     * A session can expire in an old copy of the log, whose lost edits have published the file. From log version 8 on, an
     * unpublished file therefore moves to the trash, which is not purged until the chunk servers have confirmed the log.
     */
    void revokeLeaseOfEndedSession(long fileId) {
        revokeLease(fileId, namespace.getLogFormatVersion() >= LogFormat.VERSION_8);
    }

    private void revokeLease(long fileId, boolean keepsUnpublishedFile) {
        FileInode file = requireNonNull(namespace.findFile(fileId));
        Lease lease = file.lease();
        if (lease == null || lease.isRevoked()) {
            return;
        }
        CreateFile publication = lease.publication();
        if (file.isRemovedOnRevocation() && !keepsUnpublishedFile) {
            namespace.removeFile(file);
            return;
        }
        startEpoch(file, new Lease(Lease.NO_SESSION_ID, lease.openChunks(), null));
        if (publication != null) {
            moveIncompleteToTrash(fileId, file.isRemovedOnRevocation() ? normalizePath(publication) : publication);
        }
    }

    private static CreateFile normalizePath(CreateFile publication) {
        try {
            return publication.toBuilder()
                    .setPath(FilePath.parse(publication.getPath()).toString())
                    .build();
        } catch (LeaseFsException error) {
            throw new IllegalStateException("the creation accepted this path", error);
        }
    }

    private void moveIncompleteToTrash(long fileId, CreateFile publication) {
        FileInode file = requireNonNull(namespace.findFile(fileId));
        namespace.moveToTrash(file, publication.getPath(), DeletionCause.INCOMPLETE, file.modificationTimeMillis());
    }

    /**
     * Puts an open file into recovery at the first epoch of a new generation. The lost log may have published an
     * unnamed file, so it is kept under {@link #UNPUBLISHED_DIRECTORY_PREFIX}.
     */
    void restartRecovery(long fileId, long timeMillis) {
        FileInode file = requireNonNull(namespace.findFile(fileId));
        Lease lease = getLease(file);
        long interruptedEpoch = file.isSalvaging() || namespace.getLogFormatVersion() < LogFormat.VERSION_7
                ? lease.interruptedEpoch()
                : file.epoch();
        file = startEpoch(
                file.withUpload(null),
                new Lease(
                        Lease.NO_SESSION_ID,
                        lease.openChunks(),
                        null,
                        interruptedEpoch,
                        SalvageEditor.restartSalvage(file)));
        if (lease.publication() != null) {
            try {
                namespace.linkFile(
                        file,
                        namespace.findFileTarget(CreateFile.newBuilder()
                                .setPath(findUnpublishedPath(fileId))
                                .setCreateParents(true)
                                .build()),
                        timeMillis);
            } catch (LeaseFsException _) {
                namespace.removeFile(file);
            }
        }
    }

    /** From log version 9 on, avoids a name that a user has taken. */
    private String findUnpublishedPath(long fileId) throws LeaseFsException {
        String prefix = UNPUBLISHED_DIRECTORY_PREFIX + idAllocator.getGeneration();
        for (int number = 1; ; number++) {
            String directory = number == 1 ? prefix : prefix + "-" + number;
            String path = directory + "/" + fileId;
            boolean isTaken = namespace.findPath(FilePath.parse(directory)) instanceof FileInode
                    || namespace.findPath(FilePath.parse(path)) != null;
            if (!isTaken || namespace.getLogFormatVersion() < LogFormat.VERSION_9) {
                return path;
            }
        }
    }

    /** The skipped chunks are empty. An epoch of this generation keeps their replicas unknown instead of stale. */
    void skipChunks(SkipChunks request) {
        FileInode file = namespace.findFile(request.getFileId());
        int chunkCount = request.getChunkCount();
        if (file == null || chunkCount <= file.chunkCount() || chunkCount > MAX_CHUNKS_PER_FILE) {
            return;
        }
        if (file.isRecovering()) {
            namespace.putFile(file.withLease(file.epoch(), chunkCount, file.lease()));
        } else if (!file.isOpen()) {
            namespace.putFile(file.withLease(idAllocator.getEpochAfter(file.epoch()), chunkCount, null));
        }
    }

    void finishRecovery(FinishRecovery request, long timeMillis) throws LeaseFsException {
        FileInode file = namespace.findFile(request.getFileId());
        if (file == null || !file.isRecovering() || file.epoch() != request.getEpoch()) {
            throw LeaseFsException.create(
                    LEASE_LOST, "file %d is not in recovery at epoch %d", request.getFileId(), request.getEpoch());
        }
        SealedExtents extents = applySeals(
                file,
                request.getSealsList(),
                new ArrayList<>(file.getOpenChunks()),
                true,
                request.getVersionsByChunkIndexMap());
        long length = request.getLength();
        long minLength = request.getAcceptsLoss() ? 0 : file.flushPoint();
        checkEdit(
                length >= minLength && length <= extents.getLength(),
                "length %d must be between %d and the sealed length %d",
                length,
                minLength,
                extents.getLength());
        boolean cutsSealedChunk =
                length < file.extents().getLength() && length > extents.getStartOffset(extents.findChunk(length));
        if (request.getAcceptsLoss() && cutsSealedChunk && namespace.getLogFormatVersion() >= LogFormat.VERSION_8) {
            // A backup may list the whole chunk. Its restore must not take the shorter copies for current replicas.
            extents = extents.truncateTo(length).renewLastVersion(file.epoch());
        }
        FileInode closedFile = createClosedFile(file, extents, length, timeMillis);
        namespace.putFile(request.getIsEndUnproven() ? closedFile.withUnprovenEnd() : closedFile);
    }

    /** Closes a file without its writer, which has not summarized the capture times after the logged flush point. */
    FileInode createClosedFile(FileInode file, SealedExtents extents, long length, long timeMillis) {
        List<CaptureRun> runs = namespace.getLogFormatVersion() >= LogFormat.VERSION_8 && length > file.flushPoint()
                ? List.of(CaptureRuns.createUnreadRun(file.listCaptureRuns(), file.flushPoint(), length, timeMillis))
                : List.of();
        return createClosedFile(file, extents, length, timeMillis, runs);
    }

    private static List<CaptureRun> getCaptureRuns(SealChunks request) throws LeaseFsException {
        long endOffset = 0;
        for (CaptureRun run : request.getCaptureRunsList()) {
            checkEdit(
                    run.getStartOffset() >= endOffset
                            && run.getEndOffset() > run.getStartOffset()
                            && run.getStartMillis() >= 0
                            && run.getEndMillis() >= run.getStartMillis(),
                    "the capture run at offset %d is empty, out of order or has invalid times",
                    run.getStartOffset());
            endOffset = run.getEndOffset();
        }
        checkEdit(
                request.getCaptureRunsCount() <= CaptureRuns.MAX_LOGGED_RUN_COUNT,
                "an edit has at most %d capture_runs",
                CaptureRuns.MAX_LOGGED_RUN_COUNT);
        return request.getCaptureRunsList();
    }

    private FileInode createClosedFile(
            FileInode file, SealedExtents extents, long length, long timeMillis, List<CaptureRun> runs) {
        return file.withContent(
                        growingFiles.advanceModificationTime(file, timeMillis),
                        length,
                        extents.truncateTo(length),
                        null,
                        runs)
                .withChangeTime(Math.max(file.changeTimeMillis(), namespace.getChangeClockMillis()))
                .withRetentionStart(namespace.getExpiryClockMillis());
    }

    private FileInode startEpoch(FileInode file, Lease lease) {
        FileInode after = file.withLease(idAllocator.getEpochAfter(file.epoch()), file.chunkCount(), lease);
        namespace.putFile(after);
        return after;
    }

    private FileInode getOwnFile(long sessionId, FileLease lease) throws LeaseFsException {
        FileInode file = getLeasedFile(lease);
        checkEdit(getLease(file).sessionId() == sessionId, "file %d is leased to another session", file.id());
        return file;
    }

    /**
     * Returns the extents after {@code seals}, and removes the sealed chunks from {@code openChunks}.
     *
     * @param isFinal whether the chunks without a seal become empty, so that a later nonempty seal may skip them
     */
    private static SealedExtents applySeals(
            FileInode file,
            List<ChunkSeal> seals,
            List<AddChunk> openChunks,
            boolean isFinal,
            Map<Integer, Long> versionsByChunkIndex)
            throws LeaseFsException {
        SealedExtents extents = file.extents();
        int previousIndex = -1;
        for (ChunkSeal seal : seals) {
            int chunkIndex = seal.getChunkIndex();
            checkEdit(
                    chunkIndex > previousIndex && openChunks.removeIf(chunk -> chunk.getChunkIndex() == chunkIndex),
                    "chunk %d is not open, or its seal is out of order",
                    chunkIndex);
            previousIndex = chunkIndex;
            if (seal.getStartOffset() == seal.getEndOffset()) {
                continue;
            }
            checkEdit(
                    isFinal || openChunks.isEmpty() || openChunks.getFirst().getChunkIndex() > chunkIndex,
                    "chunk %d is sealed before a lower open chunk",
                    chunkIndex);
            checkEdit(
                    seal.getStartOffset() == extents.getLength()
                            && seal.getEndOffset() > seal.getStartOffset()
                            && seal.getEndOffset() - seal.getStartOffset() <= MetadataSettings.MAX_CHUNK_SIZE_BYTES,
                    "extent [%d, %d) of chunk %d must start at the sealed length %d and fit in a chunk",
                    seal.getStartOffset(),
                    seal.getEndOffset(),
                    chunkIndex,
                    extents.getLength());
            extents = extents.appendChunk(
                    chunkIndex, seal.getEndOffset(), versionsByChunkIndex.getOrDefault(chunkIndex, file.epoch()));
        }
        return extents;
    }

    private static Lease getLease(FileInode openFile) {
        return requireNonNull(openFile.lease());
    }

    private static LeaseGrant createGrant(FileInode file) {
        return LeaseGrant.newBuilder()
                .setLease(FileLease.newBuilder().setFileId(file.id()).setEpoch(file.epoch()))
                .setLength(file.flushPoint())
                .setNextChunkIndex(file.chunkCount())
                .build();
    }

    @FormatMethod
    static void checkEdit(boolean condition, String format, Object... arguments) throws LeaseFsException {
        if (!condition) {
            throw LeaseFsException.create(INVALID_ARGUMENT, format, arguments);
        }
    }
}
