package io.leasefs.chunkserver.report;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersions;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReportMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells one leader the extent of each sealed replica of an earlier generation. A leader counts sealed replicas by their version,
 * and only a restore can give a chunk bytes that a replica of its version lacks. Confined to the server's loop.
 */
final class ExtentReporter {
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

    /** Each read may cost a seek. */
    private static final int MAX_READS_PER_STEP = 16;

    private static final int LISTED_REPLICAS_PER_STEP = 16_384;

    private final EventLoop loop;
    private final VolumeSet volumes;
    private final ReplicaTable table;
    private final ReportConnection connection;
    private final int generation;

    /** Read from the end, because a restore changes the chunks of the newest files. */
    private final Deque<SealedReplica> replicas = new ArrayDeque<>();

    private final FenceResults.Builder extents = FenceResults.newBuilder();
    private @Nullable ChunkId lastListedChunkId;
    private int runningReadCount;
    private boolean isListed;
    private boolean isStopped;

    /** @param generation that of the leader at the other end of {@code connection} */
    ExtentReporter(EventLoop loop, VolumeSet volumes, ReplicaTable table, ReportConnection connection, int generation) {
        this.loop = loop;
        this.volumes = volumes;
        this.table = table;
        this.connection = connection;
        this.generation = generation;
        loop.schedule(STEP_INTERVAL.toNanos(), this::runStep);
    }

    /** Includes a replica that a disk has brought back, or that has displaced another. */
    void onReplicaChanged(ChunkId chunkId) {
        if (table.findReplica(chunkId) instanceof SealedReplica replica) {
            queueReplica(replica);
        }
    }

    void stop() {
        isStopped = true;
    }

    private void queueReplica(SealedReplica replica) {
        if (ChunkVersions.getGeneration(replica.getVersion()) < generation) {
            replicas.addLast(replica);
        }
    }

    private void runStep() {
        if (isStopped) {
            return;
        }
        loop.schedule(STEP_INTERVAL.toNanos(), this::runStep);
        if (extents.getSealedExtentsCount() > 0) {
            connection.queueMessage(ReportMessage.newBuilder().setFenceResults(extents.build()));
            extents.clear();
        }
        if (!isListed) {
            List<SealedReplica> page = table.listCurrentReplicas(lastListedChunkId, LISTED_REPLICAS_PER_STEP);
            page.forEach(this::queueReplica);
            isListed = page.size() < LISTED_REPLICAS_PER_STEP;
            lastListedChunkId = isListed ? null : page.getLast().getChunkId();
        }
        for (int count = runningReadCount; isListed && count < MAX_READS_PER_STEP && !replicas.isEmpty(); ) {
            SealedReplica replica = replicas.removeLast();
            if (!replica.isCorrupt() && replica.equals(table.findReplica(replica.getChunkId()))) {
                readExtent(replica);
                count++;
            }
        }
    }

    private void readExtent(SealedReplica replica) {
        runningReadCount++;
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitTask(
                        volumes.getVolume(replica).getAttachedDisk().backgroundExecutor(), loop, replica::readExtent),
                extent -> {
                    runningReadCount--;
                    addExtent(replica, extent);
                },
                error -> {
                    runningReadCount--;
                    // Damage is left to the scrubber.
                    if (!(error instanceof DamagedReplicaException)) {
                        replicas.addFirst(replica);
                    }
                });
    }

    private void addExtent(SealedReplica replica, Progress extent) {
        extents.addSealedExtents(ReplicaReport.newBuilder()
                .setFileId(replica.getChunkId().fileId())
                .setChunkIndex(replica.getChunkId().chunkIndex())
                .setVersion(replica.getVersion())
                .setDurable(extent));
    }
}
