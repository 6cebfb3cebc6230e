package io.leasefs.metadata.repair;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.repair.CopyRequest.Source;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.CopySource;
import io.leasefs.protocol.wire.JournalUsage;
import io.leasefs.protocol.wire.RepairControl;
import io.leasefs.protocol.wire.RepairStatus.Wait;
import io.leasefs.protocol.wire.ServerUsage;
import io.leasefs.protocol.wire.StorageStatus;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the source and the target of each copy, and limits the copies by {@link CopyPriority}, space and number. A copy takes
 * one slot on its source, one on its target and one in the cluster's {@link CopyWindow}. A server's slots are proportional to
 * its disks. The leader limits no byte rate: each target disk shares {@code copy.rate} among its copies.
 *
 * <p>An urgent copy may use further slots, so it never waits for the end of another. The window holds back neither a fenced
 * copy, which blocks a lease recovery or saves the rest of a chunk, nor the copy of a chunk that has only one source left.
 */
public final class CopyScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CopyScheduler.class);

    private static final int SLOTS_PER_DISK = 6;
    private static final int URGENT_SLOTS_PER_DISK = 8;
    private static final int FENCED_SLOTS_PER_DISK = 16;
    private static final long MIN_TIMEOUT_NANOS = 20_000_000_000L;
    private static final long TIMEOUT_NANOS_PER_BYTE = 500;

    /** Exceeds the interval between two visits of a waiting chunk. */
    private static final long WAIT_EXPIRY_NANOS = 1_000_000_000L;

    private final LeaderScope scope;
    private final Long2ObjectLinkedOpenHashMap<Copy> copiesById = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2IntOpenHashMap usedSlotsByStorageId = new Long2IntOpenHashMap();
    private final CopyWindow window = new CopyWindow();
    private final SpaceBudget budget;

    /** Until when each reason counts for which a copy that adds redundancy has not started. */
    private final Map<Wait, Long> expiryNanosByWait = new EnumMap<>(Wait.class);

    private long urgentWaitExpiryNanos = Long.MIN_VALUE;
    private long nextWindowUpdateNanos;
    private long issuedCount;
    private long copiedBytes;
    private long repairedBytes;

    public CopyScheduler(LeaderScope scope) {
        this.scope = scope;
        budget = new SpaceBudget(scope);
    }

    long getIssuedCount() {
        return issuedCount;
    }

    public SpaceBudget getBudget() {
        return budget;
    }

    /** Returns the bytes that copies have added in this term, without those that only moved a replica. */
    public long getRepairedBytes() {
        return repairedBytes;
    }

    /** Returns the first reason for which a copy that adds redundancy has recently not started. */
    public Wait getWait() {
        return expiryNanosByWait.entrySet().stream()
                .filter(entry -> scope.getNanos() < entry.getValue())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(Wait.NONE);
    }

    /** Returns whether the copy of a last replica has recently not started for lack of space. */
    public boolean isUrgentCopyWaiting() {
        return scope.getNanos() < urgentWaitExpiryNanos;
    }

    void recordWait(Wait wait) {
        expiryNanosByWait.put(wait, scope.getNanos() + WAIT_EXPIRY_NANOS);
    }

    void describeCopies(StorageStatus.Builder storage) {
        storage.setIssuedCopyCount(issuedCount)
                .getRepairBuilder()
                .setControl(getControl())
                .setWait(getWait())
                .setHeadroomBytes((long) budget.getHeadroomBytes())
                .setRunningCopyCount(copiesById.size())
                .setCopiedBytes(copiedBytes);
    }

    /** Returns whether a copy of {@code byteCount} bytes can start once a server other than {@code holders} is free. */
    public boolean hasTarget(CopyPriority priority, List<ServerState> holders, long byteCount) {
        return !isPaused(priority)
                && scope.directory().getServers().stream()
                        .anyMatch(server -> server.isUsable()
                                && scope.directory().hasSpace(server)
                                && !holders.contains(server)
                                && budget.allowsCopy(server, priority, byteCount));
    }

    /**
     * Starts a copy if {@code attempts} is ready and a source and a target are free. The view must be complete.
     *
     * @param callback gets the target's stream, or null if the copy failed; it is not called unless a copy starts
     */
    public void tryStartCopy(
            CopyPriority priority,
            CopyRequest request,
            CopyAttempts attempts,
            Consumer<@Nullable ReportStream> callback) {
        if (!attempts.isReady(scope.getNanos())) {
            return;
        }
        if (isPaused(priority)) {
            recordWait(Wait.PAUSE);
            return;
        }
        boolean isFenced = request.command().getPipelineId() != PipelineIds.SEALED_COPY;
        int slotsPerDisk =
                isFenced ? FENCED_SLOTS_PER_DISK : priority.isUrgent() ? URGENT_SLOTS_PER_DISK : SLOTS_PER_DISK;
        if (!isFenced && request.sources().size() > 1 && !window.tryAdmitCopy(copiesById.size())) {
            return;
        }
        List<Source> sources = new ArrayList<>(request.sources());
        Collections.shuffle(sources, scope.loop().getRandom());
        Source firstSource = sources.stream()
                .filter(source -> !isBusy(source.server(), slotsPerDisk))
                .min(Comparator.comparing((Source source) -> source.server().isUnstable())
                        .thenComparingDouble(source -> computeSlotsPerDisk(source.server())))
                .orElse(null);
        ServerState target = firstSource == null ? null : selectTarget(priority, request, attempts, slotsPerDisk);
        if (target != null && !isBusy(target, slotsPerDisk)) {
            Collections.swap(sources, 0, sources.indexOf(firstSource));
            startCopy(priority, request, sources, target, attempts, callback);
        }
    }

    private @Nullable ServerState selectTarget(
            CopyPriority priority, CopyRequest request, CopyAttempts attempts, int slotsPerDisk) {
        long byteCount = getByteCount(request.command());
        Predicate<ServerState> isEligible = server ->
                scope.isLive(server.getStream()) && !request.excludedServers().contains(server);
        ServerState target = scope.directory()
                .getPlacer()
                .placeCopy(
                        request.holders(),
                        isEligible.and(server -> budget.allowsCopy(server, priority, byteCount)),
                        server -> attempts.hasFailedOn(server.getStorageId()) || server.isUnstable(),
                        server -> isBusy(server, slotsPerDisk),
                        scope.loop().getRandom());
        if (target == null && priority != CopyPriority.BACKGROUND) {
            boolean hasFullCandidate = scope.directory().getServers().stream()
                    .filter(server -> server.isUsable()
                            && isEligible.test(server)
                            && !request.holders().contains(server))
                    .anyMatch(server ->
                            !scope.directory().hasSpace(server) || !budget.allowsCopy(server, priority, byteCount));
            recordWait(hasFullCandidate ? Wait.SPACE : Wait.SERVERS);
            if (hasFullCandidate && priority == CopyPriority.URGENT) {
                urgentWaitExpiryNanos = scope.getNanos() + WAIT_EXPIRY_NANOS;
            }
        }
        return target;
    }

    /** Starts a background copy from the only source of {@code request}, if it and {@code target} are free. */
    boolean tryStartCopyTo(ServerState target, CopyRequest request, Consumer<@Nullable ReportStream> callback) {
        CopyPriority priority = CopyPriority.BACKGROUND;
        return !isPaused(priority)
                && !target.isUnstable()
                && budget.allowsCopy(target, priority, getByteCount(request.command()))
                && !isBusy(request.sources().getFirst().server(), SLOTS_PER_DISK)
                && !isBusy(target, SLOTS_PER_DISK)
                && window.tryAdmitCopy(copiesById.size())
                && startCopy(priority, request, request.sources(), target, new CopyAttempts(), callback);
    }

    private boolean startCopy(
            CopyPriority priority,
            CopyRequest request,
            List<Source> sources,
            ServerState target,
            CopyAttempts attempts,
            Consumer<@Nullable ReportStream> callback) {
        Source firstSource = sources.getFirst();
        // The id is random because a connection can deliver the result of an earlier term's copy.
        CopyReplica.Builder command = request.command().toBuilder()
                .setCopyId(scope.loop().getRandom().nextLong())
                .setIsUrgent(priority.isUrgent());
        for (Source source : Iterables.concat(sources, request.fallbackSources())) {
            command.addSources(CopySource.newBuilder()
                    .setEndpoint(source.server().getReadEndpoint())
                    .setChunkIndex(source.chunkIndex())
                    .setVersion(source.version()));
        }
        if (!scope.commands().addCommand(target.getStream(), message -> message.addCopies(command))) {
            return false;
        }
        long byteCount = getByteCount(request.command());
        long deadlineNanos = scope.getNanos() + MIN_TIMEOUT_NANOS + byteCount * TIMEOUT_NANOS_PER_BYTE;
        copiesById.put(
                command.getCopyId(),
                new Copy(
                        priority,
                        firstSource.server(),
                        target.getStream(),
                        byteCount,
                        deadlineNanos,
                        attempts,
                        callback));
        budget.reserveBytes(target, byteCount);
        usedSlotsByStorageId.addTo(firstSource.server().getStorageId(), 1);
        usedSlotsByStorageId.addTo(target.getStorageId(), 1);
        target.recordAssignment();
        attempts.recordStart();
        issuedCount++;
        return true;
    }

    public void handleResult(CopyResult result) {
        Copy copy = copiesById.remove(result.getCopyId());
        if (copy == null) {
            return;
        }
        if (result.hasFailure()) {
            LOG.warn(
                    "A copy to chunk server {} failed: {}",
                    copy.target().getServer().getHello().getName(),
                    result.getFailure().getMessage());
        }
        finishCopy(copy, !result.hasFailure());
    }

    public void runPeriodicWork() {
        expireCopies();
        updateWindow();
        budget.measureSpace();
        announceRate();
    }

    /** Sends the operator's rate to each server whose heartbeat shows another one. Release 0.3.0 would never confirm it. */
    private void announceRate() {
        long bytesPerSecond = getControl().getBytesPerSecond();
        for (ServerState server : scope.directory().getServers()) {
            ServerUsage usage = server.getUsage();
            if (server.isResponsive()
                    && usage.getWorkingDiskCount() > 0
                    && usage.getCopyBytesPerSecond() != bytesPerSecond) {
                scope.commands()
                        .addCommand(server.getStream(), command -> command.setCopyBytesPerSecond(bytesPerSecond));
            }
        }
    }

    private void updateWindow() {
        if (scope.getNanos() >= nextWindowUpdateNanos) {
            boolean isCongested = window.updateSize(scope.directory().getServers().stream()
                    .filter(ServerState::isResponsive)
                    .mapToLong(server -> server.getUsage().getCommitNanos())
                    .toArray());
            // A tenth of the heartbeats shows congestion, but its end shows only in nearly all.
            nextWindowUpdateNanos = scope.getNanos()
                    + CopyWindow.UPDATE_INTERVAL_NANOS
                    + (isCongested ? scope.getAddedHeartbeatNanos() : 0);
        }
    }

    /**
     * Gives up the copies whose target fell silent, and the overdue ones that their target does not run. A running copy
     * fails by itself without progress, unless a disk hangs. If an abandoned copy still succeeds, repair deletes the surplus replica.
     */
    private void expireCopies() {
        List<Copy> expiredCopies = new ArrayList<>();
        for (var iterator = copiesById.long2ObjectEntrySet().iterator(); iterator.hasNext(); ) {
            Long2ObjectMap.Entry<Copy> entry = iterator.next();
            Copy copy = entry.getValue();
            if (!copy.target().isResponsive()
                    || (scope.getNanos() > copy.deadlineNanos() && !isRunning(entry.getLongKey(), copy))) {
                expiredCopies.add(copy);
                iterator.remove();
            }
        }
        expiredCopies.forEach(copy -> finishCopy(copy, false));
    }

    private static boolean isRunning(long copyId, Copy copy) {
        ServerUsage usage = copy.target().getServer().getUsage();
        return usage.getRunningCopyIdsList().contains(copyId) && usage.getHungDisksCount() == 0;
    }

    private void finishCopy(Copy copy, boolean isSuccess) {
        usedSlotsByStorageId.addTo(copy.source().getStorageId(), -1);
        usedSlotsByStorageId.addTo(copy.target().getStorageId(), -1);
        budget.releaseBytes(copy.target().getServer(), copy.byteCount());
        if (isSuccess) {
            copiedBytes += copy.byteCount();
            repairedBytes += copy.priority() == CopyPriority.BACKGROUND ? 0 : copy.byteCount();
            copy.attempts().recordSuccess();
        } else {
            copy.attempts().recordFailure(copy.target().getStorageId(), scope.getNanos());
        }
        copy.callback().accept(isSuccess ? copy.target() : null);
    }

    private RepairControl getControl() {
        return scope.state().getMaintenance().getRepairControl();
    }

    private boolean isPaused(CopyPriority priority) {
        return !priority.isUrgent() && getControl().getIsPaused();
    }

    private boolean isBusy(ServerState server, int slotsPerDisk) {
        return computeSlotsPerDisk(server) >= slotsPerDisk
                || (slotsPerDisk == SLOTS_PER_DISK
                        && usedSlotsByStorageId.get(server.getStorageId()) > 0
                        && isDestagingBehind(server.getUsage().getJournal()));
    }

    /**
     * Such a server takes part in one copy that is not urgent. With a journal on an SSD, flushes stay fast until it is full, so
     * the window would react too late. Destaging keeps a journal half full while it keeps up.
     */
    private static boolean isDestagingBehind(JournalUsage journal) {
        return journal.getFullDisksCount() > 0 || journal.getUsedBytes() > journal.getSizeBytes() / 3 * 2;
    }

    private double computeSlotsPerDisk(ServerState server) {
        return (double) usedSlotsByStorageId.get(server.getStorageId()) / server.getWorkingDiskCount();
    }

    private static long getByteCount(CopyReplica command) {
        return command.getExtent().getEndOffset() - command.getExtent().getStartOffset();
    }

    private record Copy(
            CopyPriority priority,
            ServerState source,
            ReportStream target,
            long byteCount,
            long deadlineNanos,
            CopyAttempts attempts,
            Consumer<@Nullable ReportStream> callback) {}
}
