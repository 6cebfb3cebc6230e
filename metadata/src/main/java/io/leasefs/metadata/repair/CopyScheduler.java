package io.leasefs.metadata.repair;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.repair.CopyRequest.Source;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.CopySource;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the source and target of each copy, and limits the number and byte rate of the copies that a server takes
 * part in, so that flushes keep most of its disks and network. A copy for a lease recovery blocks a file, so it has
 * a higher count limit and no rate limit. The cluster's {@link CopyWindow} holds back neither such a copy nor the
 * repair of a chunk that has only one source left.
 */
public final class CopyScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CopyScheduler.class);

    private static final int MAX_REPAIR_COPIES_PER_SERVER = 4;
    private static final int MAX_COPIES_PER_SERVER = 16;

    /** 50 MB/s per server, for what it sends and receives together. */
    private static final long REPAIR_NANOS_PER_BYTE = 20;

    private static final long REPAIR_BURST_NANOS = 250_000_000;
    private static final long MIN_TIMEOUT_NANOS = 20_000_000_000L;
    private static final long TIMEOUT_NANOS_PER_BYTE = 500;

    private final LeaderScope scope;
    private final Long2ObjectLinkedOpenHashMap<Copy> copiesById = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectOpenHashMap<ServerBudget> budgetsByStorageId = new Long2ObjectOpenHashMap<>();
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
        boolean isRecovery = request.command().getPipelineId() != 0;
        if (!isRecovery && request.sources().size() > 1 && !window.tryAdmitCopy(copiesById.size())) {
            return;
        }
        List<Source> sources = new ArrayList<>(request.sources());
        Collections.shuffle(sources, scope.loop().getRandom());
        Source firstSource = sources.stream()
                .filter(source -> !isBusy(source.server(), isRecovery))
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
                        server -> isBusy(server, isRecovery),
                        scope.loop().getRandom());
        if (target == null || isBusy(target, isRecovery)) {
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
        chargeServer(firstSource.server(), byteCount);
        chargeServer(target, byteCount);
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

    /** Gives up the copies that timed out or whose target fell silent. One that still succeeds is a surplus. */
    public void expireCopies() {
        List<Copy> expiredCopies = new ArrayList<>();
        for (var iterator = copiesById.values().iterator(); iterator.hasNext(); ) {
            Copy copy = iterator.next();
            if (!copy.target().isResponsive() || scope.getNanos() > copy.deadlineNanos()) {
                expiredCopies.add(copy);
                iterator.remove();
            }
        }
        expiredCopies.forEach(copy -> finishCopy(copy, false));
    }

    private void finishCopy(Copy copy, boolean isSuccess) {
        getBudget(copy.source()).activeCopyCount--;
        getBudget(copy.target().getServer()).activeCopyCount--;
        if (isSuccess) {
            copy.attempts().recordSuccess();
        } else {
            copy.attempts().recordFailure(copy.target().getStorageId(), scope.getNanos());
        }
        copy.callback().accept(isSuccess ? copy.target() : null);
    }

    private boolean isBusy(ServerState server, boolean isRecovery) {
        ServerBudget budget = getBudget(server);
        if (isRecovery) {
            return budget.activeCopyCount >= MAX_COPIES_PER_SERVER;
        }
        return budget.activeCopyCount >= MAX_REPAIR_COPIES_PER_SERVER
                || budget.chargedUntilNanos > scope.getNanos() + REPAIR_BURST_NANOS;
    }

    private void chargeServer(ServerState server, long byteCount) {
        ServerBudget budget = getBudget(server);
        budget.activeCopyCount++;
        budget.chargedUntilNanos =
                Math.max(budget.chargedUntilNanos, scope.getNanos()) + byteCount * REPAIR_NANOS_PER_BYTE;
    }

    private ServerBudget getBudget(ServerState server) {
        return budgetsByStorageId.computeIfAbsent(server.getStorageId(), _ -> new ServerBudget());
    }

    private record Copy(
            ServerState source,
            ReportStream target,
            long deadlineNanos,
            CopyAttempts attempts,
            Consumer<@Nullable ReportStream> callback) {}

    private static final class ServerBudget {
        int activeCopyCount;
        long chargedUntilNanos;
    }
}
