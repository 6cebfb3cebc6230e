package io.leasefs.chunkserver.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.LoadVerifier.Priority;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ScanReplicas;
import io.leasefs.protocol.wire.SealReplica;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of replicas, and the only writer of the {@link ReplicaTable}. Confined to the server's loop.
 *
 * <p>Operations on one chunk run in order. While one waits for the disk, only the failure of that disk can change the
 * chunk's table entry, so each continuation checks for that alone.
 *
 * <p>Invariant: no operation judges or changes a replica whose {@linkplain UnsealedReplica#isLoadPending load is pending}, because it
 * appears empty. Such a replica is never a duplicate.
 */
public final class ReplicaManager {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);
    private static final int RETURNED_REPLICAS_PER_STEP = 512;
    private static final long RETURN_STEP_INTERVAL_NANOS = 4_000_000;

    /** A request whose replica is still unverified by then has no effect, and is repeated. A command would delay the next term. */
    private static final Duration MAX_VERIFICATION_WAIT = Duration.ofSeconds(3);

    private final EventLoop loop;
    private final VolumeSet volumes;
    private final ReplicaTable table;
    private final ChunkOperationQueue operations;
    private final DiscardListener discardListener;
    private final ReadErrorRetries readErrorRetries;
    private final LoadVerifier loadVerifier;
    private final CompletableFuture<Void> inventoryAdded;

    public ReplicaManager(
            EventLoop loop,
            VolumeSet volumes,
            ReplicaTable table,
            List<StoredReplica> inventory,
            DiscardListener discardListener) {
        this.discardListener = discardListener;
        this.loop = loop;
        this.volumes = volumes;
        this.table = table;
        this.operations = new ChunkOperationQueue(loop);
        this.readErrorRetries = new ReadErrorRetries(loop, table, operations);
        this.loadVerifier = new LoadVerifier(loop, this::publishVerifiedReplica);
        this.inventoryAdded = addLoadedReplicas(table.loadSealedReplicas(inventory));
        table.setQueryListener(replica -> DiskTasks.handleCompletion(
                loop, loadVerifier.requestVerification(replica, Priority.COMMAND), () -> {}));
        volumes.addChangeListener(this::dropReplicasIfFailed);
        volumes.setReturnListener(this::addReturnedReplicas);
        volumes.setDamageListener(this::reportDamage);
    }

    /** Completes once the table has the whole inventory. Several replicas of one chunk are verified first, to choose the primary. */
    public CompletableFuture<Void> waitForInventory() {
        return inventoryAdded;
    }

    /** Verifies the chunk's primary replica for a reader, if that is pending. The result is false if it takes too long. */
    public CompletableFuture<Boolean> verifyForRead(ChunkId chunkId) {
        return waitForVerification(chunkId, Priority.CLIENT);
    }

    /**
     * Creates an empty replica for a write stream.
     *
     * @param streamTerminator must end the stream before it returns, and detach it from the replica
     */
    public CompletableFuture<OpenReplica> createReplica(
            ReplicaHeader header, long capacityBytes, Consumer<Failure> streamTerminator) {
        ChunkId chunkId = header.chunkId();
        return submitAfterVerification(chunkId, () -> {
            StoredReplica primary = table.findReplica(chunkId);
            if (primary == null) {
                return createOnVolume(header, capacityBytes, streamTerminator);
            }
            if (primary.getChunkVersion().getGeneration()
                    < ChunkVersion.of(header.version()).getGeneration()) {
                return removePrimary(primary, "was displaced by a later generation")
                        .thenCompose(_ -> createOnVolume(header, capacityBytes, streamTerminator));
            }
            OpenReplica existing = table.findOpenReplica(chunkId);
            if (existing == null || !isReplaceable(existing, header)) {
                return failedFuture(LeaseFsException.create(
                        ErrorCode.ALREADY_EXISTS, "the server already has a replica of chunk %s", chunkId));
            }
            return discardReplica(existing.getStored(), "was replaced by a later attempt")
                    .thenCompose(_ -> createOnVolume(header, capacityBytes, streamTerminator));
        });
    }

    /**
     * Stops a replica's write stream, verifies its packets and stores the new version. Never fails.
     *
     * <p>Invariant: the stream has ended before the durable prefix is read. Otherwise a stale writer's flush could be
     * acknowledged beyond the recovered length.
     *
     * @param isSuperseded is called once, when the chunk's earlier operations have ended. If it returns true, the fence has no
     *     effect and the result is empty, as it is after {@link #MAX_VERIFICATION_WAIT}.
     */
    public CompletableFuture<Optional<FenceResult>> fenceReplica(FenceReplica command, BooleanSupplier isSuperseded) {
        var chunkId = new ChunkId(command.getFileId(), command.getChunkIndex());
        return operations.submitOperation(
                chunkId,
                () -> isSuperseded.getAsBoolean()
                        ? completedFuture(Optional.<FenceResult>empty())
                        : waitForVerification(chunkId, Priority.COMMAND)
                                .thenCompose(isVerified -> isVerified
                                        ? runFence(chunkId, command).thenApply(Optional::of)
                                        : completedFuture(Optional.empty())));
    }

    private CompletableFuture<FenceResult> runFence(ChunkId chunkId, FenceReplica command) {
        promoteDuplicate(chunkId, duplicate -> Duplicates.matchesFence(duplicate, command));

        OpenReplica replica = findFenceTarget(chunkId, command);
        if (replica == null) {
            return completedFuture(describeFence(chunkId, command));
        }
        replica.isFenced = true;
        replica.terminateStream(LeaseFsException.createFailure(
                ErrorCode.LEASE_LOST, "chunk %s was fenced at version %d", chunkId, command.getVersion()));
        boolean needsVerification = !replica.isVerified || replica.hasReadError();
        return (needsVerification ? verifyOpenReplica(replica) : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(_ -> storeVersion(replica, command.getVersion()))
                .thenApply(_ -> {
                    table.publishChange(chunkId);
                    return describeFence(chunkId, command);
                });
    }

    /**
     * Returns the replicas with {@code command}'s versions, after their write streams have ended. The unsealed ones are verified,
     * unless the scan is index-only.
     */
    CompletableFuture<List<StoredReplica>> stopReplicas(ScanReplicas command) {
        var chunkId = new ChunkId(command.getFileId(), command.getChunkIndex());
        return submitAfterVerification(chunkId, () -> {
            List<StoredReplica> replicas = Stream.concat(
                            Stream.ofNullable(table.findReplica(chunkId)), table.listDuplicates(chunkId).stream())
                    .filter(replica -> command.getVersionsList().contains(replica.getVersion()))
                    .toList();
            CompletableFuture<Void> result = completedFuture(null);
            for (UnsealedReplica replica : Iterables.filter(replicas, UnsealedReplica.class)) {
                if (isInTable(replica)) {
                    terminateStream(
                            chunkId,
                            LeaseFsException.createFailure(
                                    ErrorCode.LEASE_LOST,
                                    "chunk %s was fenced, because a restore has ended its lease",
                                    chunkId));
                }
                result = result.thenCompose(
                                _ -> command.getIsIndexOnly() ? replica.stopAppends() : replica.verifyPackets())
                        .thenRun(() -> table.publishChange(chunkId));
            }
            return result.thenApply(_ -> replicas);
        });
    }

    /** Lets a scan of the packets replace the damaged index of a primary replica or a duplicate. */
    CompletableFuture<Void> markCorrupt(SealedReplica replica, IOException cause) {
        return operations.submitOperation(replica.getChunkId(), () -> {
            if (isInTable(replica)) {
                return handleDamage(replica, cause);
            }
            return table.listDuplicates(replica.getChunkId()).contains(replica)
                    ? recordAnyError(replica, replica.markCorrupt())
                    : completedFuture(null);
        });
    }

    /**
     * Makes an open replica sealed or stale, and reports the chunk in any case. Never fails. An unverified replica is only reported, after
     * its verification in the background.
     */
    public CompletableFuture<Void> sealReplica(SealReplica command) {
        var chunkId = new ChunkId(command.getFileId(), command.getChunkIndex());
        return operations.submitOperation(chunkId, () -> {
            if (LoadVerifier.isUnverified(table.findReplica(chunkId))) {
                return completedFuture(null);
            }
            promoteDuplicate(chunkId, duplicate -> duplicate.getVersion() == command.getVersion());
            OpenReplica replica = table.findOpenReplica(chunkId);
            if (replica == null) {
                table.publishChange(chunkId);
                return completedFuture(null);
            }
            replica.terminateStream(
                    LeaseFsException.createFailure(ErrorCode.REPLICA_UNAVAILABLE, "chunk %s is sealed", chunkId));
            return replica.getStored().stopAppends().thenCompose(_ -> sealOrMarkStale(replica, command));
        });
    }

    /** Deletes the replica that {@code command} names. Never fails. */
    public CompletableFuture<Void> deleteReplica(DeleteReplica command) {
        var chunkId = new ChunkId(command.getFileId(), command.getChunkIndex());
        return operations.submitOperation(
                chunkId,
                () -> waitForVerification(chunkId, Priority.COMMAND)
                        .thenCompose(isVerified -> isVerified ? runDelete(chunkId, command) : completedFuture(null)));
    }

    private CompletableFuture<Void> runDelete(ChunkId chunkId, DeleteReplica command) {
        if (command.getReported().getIsDuplicate()) {
            return deleteDuplicate(chunkId, command.getReported());
        }
        StoredReplica replica = table.findReplica(chunkId);
        OpenReplica open = table.findOpenReplica(chunkId);
        // A leader names a pipeline for a replica that was reported without packets, as an unverified one is.
        boolean matches = command.getPipelineId() == PipelineIds.ANY_REPLICA
                || (open != null && open.hasPipelineId(command.getPipelineId()) && !hasDurablePackets(open));
        boolean isVoid = command.hasDiskFailureCount() && command.getDiskFailureCount() != table.getDiskFailureCount();
        if (replica == null || !matches || isVoid) {
            table.publishChange(chunkId);
            return completedFuture(null);
        }
        if (!command.hasReported() || Duplicates.matchesReport(replica, command.getReported())) {
            return discardReplica(replica, "was deleted");
        }
        return removePrimary(replica, "was deleted");
    }

    private static boolean hasDurablePackets(OpenReplica replica) {
        return !replica.getStored().getDurable().equals(Progress.getDefaultInstance());
    }

    /**
     * Makes a complete copy the chunk's primary replica. The copy is sealed to {@code extent} if its pipeline
     * id is {@link PipelineIds#SEALED_COPY}, and fenced otherwise. After a failure the table is unchanged, and the caller deletes the copy.
     */
    public CompletableFuture<Void> installCopy(UnsealedReplica copy, Progress extent) {
        ChunkId chunkId = copy.getChunkId();
        return submitAfterVerification(chunkId, () -> {
            if (copy.getHeader().pipelineId() == PipelineIds.SEALED_COPY) {
                return copy.sealReplica(extent.getStartOffset(), extent.getEndOffset())
                        .thenCompose(this::replaceReplica);
            }
            StoredReplica existing = table.findReplica(chunkId);
            OpenReplica open = table.findOpenReplica(chunkId);
            if (existing != null
                    && !isOfLostLog(existing, copy)
                    && (open == null || open.isStale || existing.getVersion() > copy.getVersion())) {
                return failedFuture(LeaseFsException.create(
                        ErrorCode.ALREADY_EXISTS,
                        "the recovery of chunk %s at version %d has been superseded",
                        chunkId,
                        copy.getVersion()));
            }
            return copy.fenceReplica(copy.getVersion()).thenCompose(_ -> replaceReplica(copy));
        });
    }

    /** Handles damage that a read found. Has no effect if {@code replica} was deleted, sealed or replaced since. */
    public void reportDamage(StoredReplica replica, IOException cause) {
        CompletableFuture<Void> handled = operations.submitOperation(
                replica.getChunkId(), () -> isInTable(replica) ? handleDamage(replica, cause) : completedFuture(null));
        DiskTasks.handleCompletion(loop, handled, () -> {});
    }

    private CompletableFuture<Void> handleDamage(StoredReplica replica, IOException cause) {
        if (replica instanceof SealedReplica sealed && !sealed.isCorrupt()) {
            recordError(replica, cause);
            CompletableFuture<Void> marked = sealed.markCorrupt();
            table.putSealedReplica(sealed);
            return recordAnyError(replica, marked);
        }
        OpenReplica open = table.findOpenReplica(replica.getChunkId());
        if (open == null) {
            return completedFuture(null);
        }
        if (open.getStored().getDamage() != null) {
            // Every read that hits the known damage calls this method again. Only a fence needs the exact extents.
            open.isVerified = false;
            return completedFuture(null);
        }
        recordError(replica, cause);
        open.terminateStream(createDiskFailure(cause.toString()));
        return verifyOpenReplica(open).thenRun(() -> table.publishChange(replica.getChunkId()));
    }

    private CompletableFuture<OpenReplica> createOnVolume(
            ReplicaHeader header, long capacityBytes, Consumer<Failure> streamTerminator) {
        Volume volume;
        try {
            volume = volumes.selectVolume(capacityBytes);
        } catch (LeaseFsException e) {
            return failedFuture(e);
        }
        return volume.createReplica(header)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        volume.reportError(DiskTasks.unwrapIoException(error));
                    }
                })
                .thenCompose(stored -> {
                    if (volume.isFailed()) {
                        return failedFuture(LeaseFsException.fromFailure(createVolumeFailure(volume)));
                    }
                    var replica = new OpenReplica(stored, volume, true);
                    replica.attachStream(streamTerminator);
                    table.putOpenReplica(replica);
                    return completedFuture(replica);
                });
    }

    /** A replica of an earlier generation, or of another lease in the same one, supersedes no {@code copy} and stays as a duplicate. */
    private static boolean isOfLostLog(StoredReplica existing, UnsealedReplica copy) {
        ChunkVersion version = existing.getChunkVersion();
        return version.isOfOtherHistory(copy.getChunkVersion())
                && version.getGeneration() <= copy.getChunkVersion().getGeneration();
    }

    private static boolean isReplaceable(OpenReplica existing, ReplicaHeader header) {
        ReplicaHeader old = existing.getStored().getHeader();
        boolean isEarlier =
                old.version() != header.version() ? old.version() < header.version() : old.attempt() < header.attempt();
        return isEarlier && !existing.isStale && !existing.isFenced && !existing.hasPackets();
    }

    private @Nullable OpenReplica findFenceTarget(ChunkId chunkId, FenceReplica command) {
        OpenReplica replica = table.findOpenReplica(chunkId);
        return replica != null && !replica.isStale && replica.hasPipelineId(command.getPipelineId()) ? replica : null;
    }

    /** After a read error the version is written again, because only a working disk shows that a missing file is lost. */
    private CompletableFuture<Void> storeVersion(OpenReplica replica, long version) {
        UnsealedReplica stored = replica.getStored();
        replica.mayBeOffline = replica.hasReadError();
        boolean needsWrite = stored.getVersion() < version || (stored.getVersion() == version && replica.mayBeOffline);
        return isInTable(stored) && !stored.isFailed() && needsWrite
                ? recordAnyError(stored, stored.fenceReplica(version).thenRun(() -> replica.mayBeOffline = false))
                : completedFuture(null);
    }

    private FenceResult describeFence(ChunkId chunkId, FenceReplica command) {
        FenceResult.Builder result = FenceResult.newBuilder()
                .setFileId(command.getFileId())
                .setChunkIndex(command.getChunkIndex())
                .setPipelineId(command.getPipelineId())
                .setVersion(command.getVersion());
        OpenReplica replica = findFenceTarget(chunkId, command);
        if (replica == null) {
            if (volumes.hasLostRecords() && !holdsPipeline(chunkId, command.getPipelineId())) {
                result.setIsPresent(true)
                        .setIsLostWithJournal(true)
                        .setDamage(ReplicaDamage.newBuilder().setTail(ReplicaDamage.Tail.DAMAGED));
            }
            return result.setIsOffline(volumes.mayHideReplicas()).build();
        }
        UnsealedReplica stored = replica.getStored();
        ReplicaDamage damage = stored.getDamage();
        if (damage != null) {
            result.setDamage(damage);
        }
        Progress committed = replica.findCommitted();
        if (committed != null) {
            result.setCommitted(committed);
        }
        return result.setIsPresent(true)
                .setIsContinuous(replica.isContinuous())
                .setPacketEpoch(stored.getPacketEpoch())
                .setAcknowledgedFlushPoint(stored.getAcknowledgedFlushPoint())
                .setDurable(stored.getDurable())
                .setIsVersionDurable(!stored.isFailed() && stored.getVersion() == command.getVersion())
                .setIsOffline(replica.mayBeOffline || stored.isEndProvisional())
                .build();
    }

    /** A sealed replica has no pipeline id, and matches any. */
    private boolean holdsPipeline(ChunkId chunkId, long pipelineId) {
        OpenReplica open = table.findOpenReplica(chunkId);
        return open == null ? table.findReplica(chunkId) != null : open.hasPipelineId(pipelineId);
    }

    /** A verification fails only for lack of a resource. The next fence then repeats it. */
    private CompletableFuture<Void> verifyOpenReplica(OpenReplica replica) {
        UnsealedReplica stored = replica.getStored();
        replica.isVerified = false;
        return recordAnyError(stored, stored.verifyPackets().thenRun(() -> {
            replica.isVerified = true;
            readErrorRetries.scheduleRetries(stored);
        }));
    }

    private CompletableFuture<Void> sealOrMarkStale(OpenReplica replica, SealReplica command) {
        UnsealedReplica stored = replica.getStored();
        Progress durable = stored.getDurable();
        boolean isCurrent = isInTable(stored)
                && !stored.isFailed()
                && stored.getVersion() == command.getVersion()
                && durable.getStartOffset() <= command.getStartOffset()
                && command.getStartOffset() < command.getEndOffset()
                && command.getEndOffset() <= durable.getEndOffset();
        if (!isCurrent) {
            replica.isStale = true;
            table.publishChange(stored.getChunkId());
            return completedFuture(null);
        }
        if (command.hasReportedEndOffset()
                && durable.getEndOffset() > Math.max(command.getEndOffset(), command.getReportedEndOffset())) {
            // The durable end exceeds reported_end_offset, so the cut could remove the only copy of a later chunk's
            // bytes.
            table.publishChange(stored.getChunkId());
            return completedFuture(null);
        }
        Progress extent = Progress.newBuilder()
                .setStartOffset(command.getStartOffset())
                .setEndOffset(command.getEndOffset())
                .build();
        discardListener.onDiscard(stored, extent);
        return stored.sealReplica(extent.getStartOffset(), extent.getEndOffset())
                .handle((sealedReplica, error) -> {
                    if (error != null) {
                        // On a full disk the replica stays unsealed and readable, and the leader repeats the seal.
                        recordError(stored, DiskTasks.unwrapIoException(error));
                        replica.isStale = stored.isFailed();
                        if (replica.isStale) {
                            table.publishChange(stored.getChunkId());
                        }
                    } else if (isInTable(stored)) {
                        table.putSealedReplica(sealedReplica);
                    }
                    return null;
                });
    }

    private CompletableFuture<Void> replaceReplica(StoredReplica replacement) {
        Volume volume = volumes.getVolume(replacement);
        if (volume.isFailed()) {
            return failedFuture(LeaseFsException.fromFailure(createVolumeFailure(volume)));
        }
        return makePrimary(replacement);
    }

    private CompletableFuture<Void> makePrimary(StoredReplica replica) {
        ChunkId chunkId = replica.getChunkId();
        StoredReplica existing = table.findReplica(chunkId);
        terminateStream(chunkId, createRemovalFailure(chunkId, "was displaced by another replica"));
        CompletableFuture<Void> demotion = existing == null ? completedFuture(null) : demoteReplica(existing);
        switch (replica) {
            case SealedReplica sealed -> table.putSealedReplica(sealed);
            case UnsealedReplica unsealed ->
                table.putOpenReplica(new OpenReplica(unsealed, volumes.getVolume(unsealed), false));
        }
        return demotion;
    }

    /** Lets a matching duplicate displace the primary of another log. Only a leader knows which backup or log it serves. */
    private void promoteDuplicate(ChunkId chunkId, Predicate<StoredReplica> filter) {
        StoredReplica primary = table.findReplica(chunkId);
        table.listDuplicates(chunkId).stream()
                .filter(duplicate -> primary != null
                        && !duplicate.getChunkVersion().isOfDeletedFile()
                        && duplicate.getChunkVersion().isOfOtherHistory(primary.getChunkVersion())
                        && filter.test(duplicate))
                .max(Duplicates.PREFERENCE)
                .ifPresent(duplicate -> {
                    DiskTasks.handleCompletion(loop, makePrimary(duplicate), () -> {});
                    table.removeDuplicate(duplicate);
                });
    }

    /** Keeps {@code replica} as a duplicate, and leaves its chunk without a primary. */
    private CompletableFuture<Void> removePrimary(StoredReplica replica, String reason) {
        terminateStream(replica.getChunkId(), createRemovalFailure(replica.getChunkId(), reason));
        CompletableFuture<Void> demotion = addDuplicate(replica);
        table.removeReplica(replica.getChunkId());
        return demotion;
    }

    private CompletableFuture<Void> demoteReplica(StoredReplica replica) {
        return Duplicates.isEmpty(replica) ? deleteStoredReplica(replica) : addDuplicate(replica);
    }

    /** Queued appends may still extend {@code replica}, so it is reported again after them. */
    private CompletableFuture<Void> addDuplicate(StoredReplica replica) {
        table.addDuplicate(replica);
        return replica instanceof UnsealedReplica unsealed
                ? unsealed.stopAppends().thenRun(() -> table.publishChange(replica.getChunkId()))
                : completedFuture(null);
    }

    private CompletableFuture<Void> deleteDuplicate(ChunkId chunkId, ReplicaReport report) {
        for (StoredReplica duplicate : table.listDuplicates(chunkId)) {
            if (Duplicates.matchesReport(duplicate, report)) {
                table.removeDuplicate(duplicate);
                return deleteStoredReplica(duplicate);
            }
        }
        return completedFuture(null);
    }

    /** A replica whose deletion is interrupted is reported again after the next start. */
    private CompletableFuture<Void> discardReplica(StoredReplica replica, String reason) {
        terminateStream(replica.getChunkId(), createRemovalFailure(replica.getChunkId(), reason));
        table.removeReplica(replica.getChunkId());
        return deleteStoredReplica(replica);
    }

    private CompletableFuture<Void> deleteStoredReplica(StoredReplica replica) {
        discardListener.onDiscard(replica, Progress.getDefaultInstance());
        return volumes.getVolume(replica).deleteReplica(replica);
    }

    /** Adds the replicas of a disk that has returned, in steps between which the loop serves packets. */
    private CompletableFuture<Void> addReturnedReplicas(List<StoredReplica> replicas) {
        CompletableFuture<Void> result = completedFuture(null);
        for (List<StoredReplica> step : Lists.partition(replicas, RETURNED_REPLICAS_PER_STEP)) {
            result = result.thenComposeAsync(
                    _ -> addLoadedReplicas(step), task -> loop.schedule(RETURN_STEP_INTERVAL_NANOS, task));
        }
        return result;
    }

    private CompletableFuture<Void> addLoadedReplicas(List<StoredReplica> replicas) {
        return CompletableFuture.allOf(
                replicas.stream().map(this::submitLoadedReplica).toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Void> submitLoadedReplica(StoredReplica replica) {
        return operations.submitOperation(replica.getChunkId(), () -> {
            Volume volume = volumes.getVolume(replica);
            if (replica instanceof UnsealedReplica unsealed && unsealed.isLoadPending()) {
                loadVerifier.addReplica(unsealed, volume);
            }
            StoredReplica existing = table.findReplica(replica.getChunkId());
            CompletableFuture<Void> verifications = existing == null
                    ? completedFuture(null)
                    : CompletableFuture.allOf(
                            loadVerifier.requestVerification(existing, Priority.CLIENT),
                            loadVerifier.requestVerification(replica, Priority.CLIENT));
            return verifications.thenRun(() -> {
                if (!volume.isFailed()) {
                    addLoadedReplica(replica);
                }
            });
        });
    }

    private <T> CompletableFuture<T> submitAfterVerification(
            ChunkId chunkId, Supplier<CompletableFuture<T>> operation) {
        return operations.submitOperation(
                chunkId,
                () -> loadVerifier
                        .requestVerification(table.findReplica(chunkId), Priority.CLIENT)
                        .thenCompose(_ -> operation.get()));
    }

    /** The result is false if the primary replica is still unverified after {@link #MAX_VERIFICATION_WAIT}. */
    private CompletableFuture<Boolean> waitForVerification(ChunkId chunkId, Priority priority) {
        CompletableFuture<Boolean> result = loadVerifier
                .requestVerification(table.findReplica(chunkId), priority)
                .thenApply(_ -> true);
        if (!result.isDone()) {
            loop.schedule(MAX_VERIFICATION_WAIT.toNanos(), () -> result.complete(false));
        }
        return result;
    }

    private void publishVerifiedReplica(UnsealedReplica replica) {
        if (isInTable(replica)) {
            table.putOpenReplica(new OpenReplica(replica, volumes.getVolume(replica), false));
            readErrorRetries.scheduleRetries(replica);
        }
    }

    private void addLoadedReplica(StoredReplica replica) {
        StoredReplica existing = table.findReplica(replica.getChunkId());
        CompletableFuture<Void> demotion = existing == null || Duplicates.PREFERENCE.compare(replica, existing) > 0
                ? makePrimary(replica)
                : demoteReplica(replica);
        if (existing != null) {
            DiskTasks.handleCompletion(loop, demotion, () -> {});
        }
        if (replica instanceof UnsealedReplica unsealed) {
            readErrorRetries.scheduleRetries(unsealed);
        }
    }

    private void dropReplicasIfFailed(Volume volume) {
        if (!volume.isFailed()) {
            return;
        }
        table.recordDiskFailure();
        Failure failure = createVolumeFailure(volume);
        for (StoredReplica replica : table.listReplicas()) {
            if (volume.holdsReplica(replica)) {
                terminateStream(replica.getChunkId(), failure);
                table.removeReplica(replica.getChunkId());
            }
        }
        table.listAllDuplicates().stream().filter(volume::holdsReplica).forEach(table::removeDuplicate);
    }

    private void terminateStream(ChunkId chunkId, Failure failure) {
        OpenReplica replica = table.findOpenReplica(chunkId);
        if (replica != null) {
            replica.terminateStream(failure);
        }
    }

    private boolean isInTable(StoredReplica replica) {
        return replica.equals(table.findReplica(replica.getChunkId()));
    }

    private CompletableFuture<Void> recordAnyError(StoredReplica replica, CompletableFuture<Void> operation) {
        return operation.exceptionally(error -> {
            recordError(replica, DiskTasks.unwrapIoException(error));
            return null;
        });
    }

    private void recordError(StoredReplica replica, IOException error) {
        Volume volume = volumes.getVolume(replica);
        LOG.warn("Replica of chunk {} on disk {}: {}", replica.getChunkId(), volume.getName(), error.toString());
        volume.reportError(error);
    }

    private Failure createVolumeFailure(Volume volume) {
        return createDiskFailure("disk " + volume.getName() + " has failed");
    }

    private Failure createDiskFailure(String message) {
        return Failure.newBuilder()
                .setCode(ErrorCode.IO_ERROR)
                .setMessage(message)
                .setSuspectStorageId(volumes.getState().storageId())
                .build();
    }

    private static Failure createRemovalFailure(ChunkId chunkId, String reason) {
        return LeaseFsException.createFailure(ErrorCode.REPLICA_UNAVAILABLE, "replica of chunk %s %s", chunkId, reason);
    }
}
