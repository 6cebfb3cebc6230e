package io.leasefs.chunkserver.read;

import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.ReplicaManager;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.ReplicaMarks;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.SharedByteBudget;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ReadRequest;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The accepting side of {@code Protocols.READ}. Thread-safe. It uses the server's loop only for damaged and unverified replicas. */
public final class ReadService {
    final LongAdder sentBytes = new LongAdder();
    private final SharedByteBudget budget;

    /** Copies have buffers of their own, so that clients cannot reduce them to one read at a time. */
    final SharedByteBudget copyBudget;

    private final DiskReads diskReads = new DiskReads();
    final GrantVerifier grants;
    final ReaderConnections readers;
    private final EventLoop serverLoop;
    private final VolumeSet volumes;
    private final ReplicaTable table;
    private final ReplicaManager replicaManager;

    /** @param bufferBytes the most bytes that the running reads and unsent responses of clients hold, and those of copies */
    public ReadService(
            EventLoop serverLoop,
            GrantVerifier grants,
            ReaderConnections readers,
            VolumeSet volumes,
            ReplicaTable table,
            ReplicaManager replicaManager,
            long bufferBytes) {
        this.budget = new SharedByteBudget(bufferBytes);
        this.copyBudget = new SharedByteBudget(bufferBytes);
        this.serverLoop = serverLoop;
        this.grants = grants;
        this.readers = readers;
        this.volumes = volumes;
        this.table = table;
        this.replicaManager = replicaManager;
    }

    public long getSentBytes() {
        return sentBytes.sum();
    }

    /** Accepts connections, and assigns them to {@code readLoops} in rotation. */
    public void listen(Network network, List<EventLoop> readLoops) {
        var connectionCount = new AtomicInteger();
        network.listen(
                Protocols.READ,
                () -> readLoops.get(Math.floorMod(connectionCount.getAndIncrement(), readLoops.size())),
                connection -> new ReadSession(this, budget, connection));
    }

    /** Returns the unverified response to {@code request} if it needs no disk access, and otherwise null. */
    @Nullable
    ByteBuf findCachedPackets(ReadRequest request) {
        return request.getAcceptsUnverified()
                        && request.getMarksEndOffset() == 0
                        && hasValidLength(request)
                        && findReplica(request) instanceof SealedReplica sealed
                        && !sealed.isCorrupt()
                ? sealed.findCachedPackets(request.getOffset(), request.getLength())
                : null;
    }

    /** Starts a disk task for {@code request}, whose result arrives on {@code loop}. */
    CompletableFuture<ByteBuf> startRead(EventLoop loop, ReadRequest request) throws LeaseFsException {
        if (!hasValidLength(request)) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "read length %d is not between 1 and %d",
                    request.getLength(),
                    Protocols.MAX_READ_BYTES);
        }
        StoredReplica replica = findReplica(request);
        if (isUnverified(replica)) {
            return retryAfterVerification(loop, request, () -> startRead(loop, request));
        }
        CompletableFuture<ByteBuf> result = replica == null ? null : readReplica(loop, replica, request);
        for (StoredReplica duplicate :
                table.listDuplicates(new ChunkId(request.getFileId(), request.getChunkIndex()))) {
            if (matchesRequest(duplicate, request)) {
                result = result == null
                        ? readReplica(loop, duplicate, request)
                        : result.exceptionallyCompose(_ -> readReplica(loop, duplicate, request));
            }
        }
        if (result == null) {
            throw createUnavailable(request);
        }
        return result;
    }

    /** Reads the capture marks that {@code request} asks for, with the end of the range that they cover. */
    CompletableFuture<ReplicaMarks> startMarkRead(EventLoop loop, ReadRequest request) throws LeaseFsException {
        StoredReplica replica = findReplica(request);
        if (replica == null) {
            throw createUnavailable(request);
        }
        if (isUnverified(replica)) {
            return retryAfterVerification(loop, request, () -> startMarkRead(loop, request));
        }
        Volume volume = volumes.getVolume(replica);
        // The index of a corrupt replica may have been rebuilt without some packets.
        if (request.getMayRefuse()
                && (volume.getMonitor().isSlow() || (replica instanceof SealedReplica sealed && sealed.isCorrupt()))) {
            throw LeaseFsException.create(ErrorCode.READ_REFUSED, "the replica is corrupt, or its disk is slow");
        }
        DiskTasks.Task<ReplicaMarks> task = () -> {
            ReplicaMarks stored = replica.readCaptureMarks();
            long endOffset = stored.marks()
                    .limitEndOffset(
                            request.getOffset(),
                            Math.min(
                                    request.getMarksEndOffset(), stored.extent().getEndOffset()));
            if (request.getOffset() < stored.extent().getStartOffset() || request.getOffset() >= endOffset) {
                throw createUnavailable(request);
            }
            return new ReplicaMarks(
                    stored.extent().toBuilder().setEndOffset(endOffset).build(),
                    stored.marks().copyRange(request.getOffset(), endOffset));
        };
        CompletableFuture<ReplicaMarks> result =
                DiskTasks.submitTask(volume.getScheduler().getReadExecutor(replica), loop, task);
        volume.failOnOutage(loop, result);
        return result.exceptionallyCompose(error ->
                CompletableFuture.failedFuture(handleError(replica, request, DiskTasks.unwrapIoException(error))));
    }

    private static boolean isUnverified(@Nullable StoredReplica replica) {
        return replica instanceof UnsealedReplica unsealed && unsealed.isLoadPending();
    }

    /** Neither error tells the reader that the replica lacks the bytes. */
    private <T> CompletableFuture<T> retryAfterVerification(
            EventLoop loop, ReadRequest request, DiskTasks.Task<CompletableFuture<T>> read) throws LeaseFsException {
        var chunkId = new ChunkId(request.getFileId(), request.getChunkIndex());
        if (request.getMayRefuse()) {
            throw createUnverified(ErrorCode.READ_REFUSED, chunkId);
        }
        return CompletableFuture.supplyAsync(() -> replicaManager.verifyForRead(chunkId), serverLoop)
                .thenCompose(result -> result)
                .thenComposeAsync(
                        isVerified -> {
                            try {
                                return isVerified
                                        ? read.call()
                                        : CompletableFuture.failedFuture(
                                                createUnverified(ErrorCode.UNAVAILABLE, chunkId));
                            } catch (IOException e) {
                                return CompletableFuture.failedFuture(e);
                            }
                        },
                        loop);
    }

    private CompletableFuture<ByteBuf> readReplica(EventLoop loop, StoredReplica replica, ReadRequest request) {
        return diskReads
                .submitRead(loop, volumes.getVolume(replica), replica, request)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        handleError(replica, request, DiskTasks.unwrapIoException(error))));
    }

    private IOException handleError(StoredReplica replica, ReadRequest request, IOException error) {
        if (error instanceof DamagedReplicaException) {
            if (!replica.equals(table.findReplica(replica.getChunkId()))) {
                return createUnavailable(request);
            }
            serverLoop.execute(() -> replicaManager.reportDamage(replica, error));
        }
        return error;
    }

    private @Nullable StoredReplica findReplica(ReadRequest request) {
        StoredReplica replica = table.findReplica(new ChunkId(request.getFileId(), request.getChunkIndex()));
        return replica != null && matchesRequest(replica, request) ? replica : null;
    }

    private static boolean hasValidLength(ReadRequest request) {
        return request.getLength() > 0 && request.getLength() <= Protocols.MAX_READ_BYTES;
    }

    /** A sealed replica has no pipeline id. A log has one pipeline per chunk, but another generation or a lost log may use the same chunk id. */
    private boolean matchesRequest(StoredReplica replica, ReadRequest request) {
        if (request.getPipelineId() == PipelineIds.MATCH_BY_VERSION) {
            return replica.getVersion() == request.getVersion();
        }
        return switch (replica) {
            case SealedReplica _ ->
                replica.getChunkVersion().getGeneration()
                                == (request.getVersion() == 0
                                        ? request.getGrant().getGeneration()
                                        : ChunkVersion.of(request.getVersion()).getGeneration())
                        && !replica.getChunkVersion().isOfOtherLease(ChunkVersion.of(request.getVersion()));
            case UnsealedReplica unsealed -> unsealed.getHeader().pipelineId() == request.getPipelineId();
        };
    }

    private static LeaseFsException createUnverified(ErrorCode code, ChunkId chunkId) {
        return LeaseFsException.create(
                code, "the server has not verified its replica of chunk %s since its start", chunkId);
    }

    private static LeaseFsException createUnavailable(ReadRequest request) {
        return LeaseFsException.create(
                ErrorCode.REPLICA_UNAVAILABLE,
                "the server has no replica of chunk %d/%d with version %d or pipeline id %x",
                request.getFileId(),
                request.getChunkIndex(),
                request.getVersion(),
                request.getPipelineId());
    }
}
