package io.leasefs.chunkserver.report;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.pipeline.PipelineService;
import io.leasefs.chunkserver.replica.ReplicaManager;
import io.leasefs.chunkserver.replica.ReplicaScanner;
import io.leasefs.chunkserver.transfer.ReplicaCopier;
import io.leasefs.chunkserver.transfer.Scrubber;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ScanReplicas;
import io.leasefs.protocol.wire.SealReplica;
import io.leasefs.protocol.wire.VerifyReplica;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs the commands of the highest leader term, and refuses the others. Confined to the server's loop.
 *
 * <p>Invariant: when a term is acknowledged, it is durable and no command of a lower term can still take effect.
 * Otherwise two leaders could each delete a different surplus replica of one chunk.
 *
 * <p>Beyond the bounds below, commands are dropped; the leader repeats them.
 */
public final class CommandProcessor {
    private static final int MAX_DEFERRED_COUNT = 256;
    private static final int MAX_RUNNING_COUNT = 1 << 16;

    /** Lower than {@link #MAX_RUNNING_COUNT}, so that a backlog of deletions leaves room for fences and seals. */
    private static final int MAX_RUNNING_COUNT_FOR_DELETES = 1 << 14;

    private record DeferredCommand(ReportConnection connection, ReportCommand command) {}

    private record WaitingFence(ReportConnection connection, FenceReplica fence) {}

    private final EventLoop loop;
    private final VolumeSet volumes;
    private final ReplicaManager replicaManager;
    private final ReplicaScanner scanner;
    private final ReplicaCopier copier;
    private final Scrubber scrubber;
    private final GrantVerifier grants;
    private final PipelineService pipelineService;
    private final Queue<DeferredCommand> deferredCommands = new ArrayDeque<>();
    private final Multiset<WaitingFence> waitingFences = HashMultiset.create();
    private final PacedQueue pacedCommands;
    private int runningCount;
    private boolean isChangingTerm = true;

    public CommandProcessor(
            EventLoop loop,
            VolumeSet volumes,
            ReplicaManager replicaManager,
            ReplicaCopier copier,
            Scrubber scrubber,
            PipelineService pipelineService,
            GrantVerifier grants) {
        this.loop = loop;
        this.pacedCommands = new PacedQueue(loop);
        this.volumes = volumes;
        this.replicaManager = replicaManager;
        this.scanner = new ReplicaScanner(loop, volumes, replicaManager);
        this.copier = copier;
        this.grants = grants;
        this.scrubber = scrubber;
        this.pipelineService = pipelineService;
        // Deferred, so that the replicas of a failed volume are removed first.
        volumes.addChangeListener(_ -> loop.execute(this::tryFinishTermChange));
        volumes.addStallListener(this::failVolumeIfTermWaits);
    }

    /** Until the term is accepted, the leader can use none of the server's disks, and its view is incomplete. */
    private void failVolumeIfTermWaits(Volume hungVolume) {
        if (!deferredCommands.isEmpty()) {
            hungVolume.markFailed(new IOException("it is hung, and delays the term of a new leader"));
        }
    }

    List<Long> listRunningCopyIds() {
        return copier.listCopyIds();
    }

    long getCopyRateOverride() {
        return copier.getRateOverride();
    }

    /** Handles a command that has a term. */
    void processCommand(ReportConnection connection, ReportCommand command) {
        LeaderTerm acceptedTerm = volumes.getState().acceptedTerm();
        int termOrder = LogOrders.TERM_ORDER.compare(command.getTerm(), acceptedTerm);
        if (termOrder < 0) {
            connection.queueMessage(ReportMessage.newBuilder().setTermRejected(acceptedTerm));
            return;
        }
        volumes.advanceState(command.getTerm(), command.getPosition(), command.getClusterVersion());
        grants.recordPosition(volumes.getState().seenPosition());
        if (termOrder > 0) {
            isChangingTerm = true;
            deferredCommands.clear();
            pacedCommands.clear();
            copier.cancelCopies(_ -> true);
        }
        if (!isChangingTerm) {
            runCommand(connection, command);
        } else if (deferredCommands.size() < MAX_DEFERRED_COUNT) {
            deferredCommands.add(new DeferredCommand(connection, command));
            tryFinishTermChange();
        }
    }

    private void tryFinishTermChange() {
        if (!isChangingTerm || runningCount > 0 || !volumes.isTermDurable()) {
            return;
        }
        isChangingTerm = false;
        while (!deferredCommands.isEmpty()) {
            DeferredCommand deferred = deferredCommands.remove();
            runCommand(deferred.connection(), deferred.command());
        }
    }

    private void runCommand(ReportConnection connection, ReportCommand command) {
        connection.acknowledgeTerm(command.getTerm());
        Runnable changeSender = command.getIsDeferred() ? () -> {} : connection::expediteChanges;
        changeSender.run();
        if (command.hasDecommissionId()) {
            pipelineService.setDecommissionId(command.getDecommissionId());
        }
        if (command.getEndedPipelineIdsCount() > 0) {
            pipelineService.endPipelines(Set.copyOf(command.getEndedPipelineIdsList()));
        }
        if (command.hasCopyBytesPerSecond()) {
            copier.setRateOverride(command.getCopyBytesPerSecond());
        }
        for (SealReplica seal : command.getSealsList()) {
            pacedCommands.addCommand(
                    seal,
                    () -> runOperation(
                            MAX_RUNNING_COUNT,
                            () -> replicaManager.sealReplica(seal).thenRun(changeSender)));
        }
        for (FenceReplica fence : command.getFencesList()) {
            // A leader of release 0.3.0 queries sealed replicas without a pipeline id, and would take an answer for
            // their loss.
            if (fence.getPipelineId() != 0) {
                runOperation(MAX_RUNNING_COUNT, () -> fenceReplica(connection, fence));
            }
        }
        for (ScanReplicas scan : command.getScansList()) {
            // A scan changes no replica, so a new term need not wait for it.
            scanner.startScan(
                    scan,
                    result -> connection.queueMessage(ReportMessage.newBuilder().setScanResult(result)));
        }
        for (DeleteReplica delete : command.getDeletesList()) {
            pacedCommands.addCommand(delete, () -> deleteReplica(delete, changeSender));
        }
        for (CopyReplica copy : command.getCopiesList()) {
            pacedCommands.addCommand(copy, () -> runOperation(MAX_RUNNING_COUNT, () -> copyReplica(connection, copy)));
        }
        for (VerifyReplica verification : command.getVerificationsList()) {
            scrubber.requestVerification(new ChunkId(verification.getFileId(), verification.getChunkIndex()));
        }
    }

    /** The leader repeats a fence faster than a damaged replica may be scanned, so only the last of equal waiting fences runs. */
    private CompletableFuture<Void> fenceReplica(ReportConnection connection, FenceReplica fence) {
        var waitingFence = new WaitingFence(connection, fence);
        waitingFences.add(waitingFence);
        return replicaManager
                .fenceReplica(fence, () -> waitingFences.remove(waitingFence, 1) > 1)
                .thenAccept(result -> result.ifPresent(connection::queueFenceResult));
    }

    private CompletableFuture<Void> copyReplica(ReportConnection connection, CopyReplica copy) {
        return copier.copyReplica(copy)
                .thenAccept(result ->
                        connection.queueMessage(ReportMessage.newBuilder().setCopyResult(result)));
    }

    private void deleteReplica(DeleteReplica delete, Runnable changeSender) {
        runOperation(
                MAX_RUNNING_COUNT_FOR_DELETES,
                () -> replicaManager.deleteReplica(delete).thenRun(changeSender));
        if (delete.getPipelineId() == PipelineIds.ANY_REPLICA
                && !delete.getReported().getIsDuplicate()) {
            copier.cancelCopies(
                    copy -> copy.getFileId() == delete.getFileId() && copy.getChunkIndex() == delete.getChunkIndex());
        }
    }

    private void runOperation(int maxRunningCount, Supplier<CompletableFuture<Void>> operation) {
        if (runningCount < maxRunningCount) {
            runningCount++;
            DiskTasks.handleCompletion(loop, operation.get(), () -> {
                runningCount--;
                tryFinishTermChange();
            });
        }
    }
}
