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
import io.leasefs.protocol.wire.ServerUsage;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the source and the target of each copy, and limits how many copies run at once. A copy takes one slot on its
 * source, one on its target and one in the cluster's {@link CopyWindow}. The leader limits no byte rate: each target
 * shares its own {@code copy.rate} among its copies.
 *
 * <p>A fenced copy blocks a lease recovery or saves the rest of a chunk, so it may use further slots on a server. The
 * window holds back neither such a copy nor the repair of a chunk that has only one source left.
 */
public final class CopyScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CopyScheduler.class);

    private static final int SLOTS_PER_SERVER = 4;
    private static final int URGENT_SLOTS_PER_SERVER = 16;
    private static final long MIN_TIMEOUT_NANOS = 20_000_000_000L;
    private static final long TIMEOUT_NANOS_PER_BYTE = 500;

    private final LeaderScope scope;
    private final Long2ObjectLinkedOpenHashMap<Copy> copiesById = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2IntOpenHashMap usedSlotsByStorageId = new Long2IntOpenHashMap();
    private final CopyWindow window = new CopyWindow();
    private long nextWindowUpdateNanos;
    private long issuedCount;

    public CopyScheduler(LeaderScope scope) {
        this.scope = scope;
    }

    public long getIssuedCount() {
        return issuedCount;
    }

    /**
     * Starts a copy if {@code attempts} is ready and a source and a target are free. The view must be complete.
     *
     * @param callback gets the target's stream, or null if the copy failed; it is not called unless a copy starts
     */
    public void tryStartCopy(CopyRequest request, CopyAttempts attempts, Consumer<@Nullable ReportStream> callback) {
        if (!attempts.isReady(scope.getNanos())) {
            return;
        }
        boolean isUrgent = request.command().getPipelineId() != PipelineIds.SEALED_COPY;
        if (!isUrgent && request.sources().size() > 1 && !window.tryAdmitCopy(copiesById.size())) {
            return;
        }
        List<Source> sources = new ArrayList<>(request.sources());
        Collections.shuffle(sources, scope.loop().getRandom());
        Source firstSource = sources.stream()
                .filter(source -> !isBusy(source.server(), isUrgent))
                .findFirst()
                .orElse(null);
        if (firstSource == null) {
            return;
        }
        ServerState target = scope.directory()
                .getPlacer()
                .placeCopy(
                        request.holders(),
                        server -> scope.isLive(server.getStream())
                                && !request.excludedServers().contains(server),
                        server -> attempts.hasFailedOn(server.getStorageId()),
                        server -> isBusy(server, isUrgent),
                        scope.loop().getRandom());
        if (target == null || isBusy(target, isUrgent)) {
            return;
        }
        Collections.swap(sources, 0, sources.indexOf(firstSource));
        startCopy(request, sources, target, attempts, callback);
    }

    /** Starts a copy from the only source of {@code request}, if it and {@code target} are free. */
    boolean tryStartCopyTo(ServerState target, CopyRequest request, Consumer<@Nullable ReportStream> callback) {
        return !isBusy(request.sources().getFirst().server(), false)
                && !isBusy(target, false)
                && window.tryAdmitCopy(copiesById.size())
                && startCopy(request, request.sources(), target, new CopyAttempts(), callback);
    }

    private boolean startCopy(
            CopyRequest request,
            List<Source> sources,
            ServerState target,
            CopyAttempts attempts,
            Consumer<@Nullable ReportStream> callback) {
        Source firstSource = sources.getFirst();
        // The id is random because a connection can deliver the result of an earlier term's copy.
        CopyReplica.Builder command =
                request.command().toBuilder().setCopyId(scope.loop().getRandom().nextLong());
        for (Source source : Iterables.concat(sources, request.fallbackSources())) {
            command.addSources(CopySource.newBuilder()
                    .setEndpoint(source.server().getReadEndpoint())
                    .setChunkIndex(source.chunkIndex())
                    .setVersion(source.version()));
        }
        if (!scope.commands().addCommand(target.getStream(), message -> message.addCopies(command))) {
            return false;
        }
        long byteCount =
                command.getExtent().getEndOffset() - command.getExtent().getStartOffset();
        long deadlineNanos = scope.getNanos() + MIN_TIMEOUT_NANOS + byteCount * TIMEOUT_NANOS_PER_BYTE;
        copiesById.put(
                command.getCopyId(),
                new Copy(firstSource.server(), target.getStream(), deadlineNanos, attempts, callback));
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

    public void updateWindow() {
        if (scope.getNanos() >= nextWindowUpdateNanos) {
            nextWindowUpdateNanos = scope.getNanos() + CopyWindow.UPDATE_INTERVAL_NANOS;
            window.updateSize(scope.directory().getServers().stream()
                    .filter(ServerState::isResponsive)
                    .mapToLong(server -> server.getUsage().getCommitNanos())
                    .toArray());
        }
    }

    /**
     * Gives up the copies whose target fell silent, and the overdue ones that their target does not run. A running copy
     * fails by itself without progress, unless a disk hangs. If an abandoned copy still succeeds, repair deletes the surplus replica.
     */
    public void expireCopies() {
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
        if (isSuccess) {
            copy.attempts().recordSuccess();
        } else {
            copy.attempts().recordFailure(copy.target().getStorageId(), scope.getNanos());
        }
        copy.callback().accept(isSuccess ? copy.target() : null);
    }

    private boolean isBusy(ServerState server, boolean isUrgent) {
        return usedSlotsByStorageId.get(server.getStorageId())
                >= (isUrgent ? URGENT_SLOTS_PER_SERVER : SLOTS_PER_SERVER);
    }

    private record Copy(
            ServerState source,
            ReportStream target,
            long deadlineNanos,
            CopyAttempts attempts,
            Consumer<@Nullable ReportStream> callback) {}
}
