package io.leasefs.chunkserver.report;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.volume.Volume;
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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells one leader the extent of each sealed replica of an earlier generation. A leader counts sealed replicas by their version,
 * and only a restore can give a chunk bytes that a replica of its version lacks. Confined to the server's loop.
 *
 * <p>A check covers all replicas of the disks that have had none in this generation. It ends when the leader has answered that it counts no
 * short one.
 */
final class ExtentReporter {
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

    /** Each read may cost a seek. */
    private static final int MAX_READS_PER_STEP = 16;

    private static final int LISTED_REPLICAS_PER_STEP = 16_384;

    private enum Phase {
        IDLE,
        LOADING_MARKERS,
        LISTING,
        READING,
        AWAITING_ANSWER
    }

    private final ReportService service;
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
    private Phase phase = Phase.IDLE;
    private List<Volume> checkedVolumes = List.of();
    private long checkId;
    private boolean isStopped;

    /** @param generation that of the leader at the other end of {@code connection} */
    ExtentReporter(ReportService service, ReportConnection connection, int generation) {
        this.service = service;
        this.loop = service.loop;
        this.volumes = service.volumes;
        this.table = service.table;
        this.connection = connection;
        this.generation = generation;
        loop.execute(this::runStep);
    }

    /** Includes a replica that a disk has brought back, or that has displaced another. */
    void onReplicaChanged(ChunkId chunkId) {
        if (table.findReplica(chunkId) instanceof SealedReplica replica) {
            queueReplica(replica);
        }
    }

    void finishCheck(long finishedCheckId) {
        if (phase == Phase.AWAITING_ANSWER && finishedCheckId == checkId) {
            List<Volume> volumesWithDuplicates = listVolumesWithUncheckedDuplicates();
            for (Volume volume : checkedVolumes) {
                if (volumesWithDuplicates.contains(volume)) {
                    service.checkedGenerations.setGeneration(volume, generation);
                } else {
                    service.checkedGenerations.storeMarker(volume, generation);
                }
            }
            phase = Phase.IDLE;
        }
    }

    void stop() {
        isStopped = true;
    }

    /** A check omits duplicates, and a restart can promote one in place of a primary with the same version. */
    private List<Volume> listVolumesWithUncheckedDuplicates() {
        return table.listNonCurrentChunkIds().stream()
                .flatMap(chunkId -> table.listDuplicates(chunkId).stream())
                .filter(this::isUncheckedDuplicate)
                .map(volumes::getVolume)
                .distinct()
                .toList();
    }

    private boolean isUncheckedDuplicate(StoredReplica duplicate) {
        StoredReplica primary = table.findReplica(duplicate.getChunkId());
        return duplicate instanceof SealedReplica sealed
                && !sealed.isCorrupt()
                && ChunkVersions.getGeneration(sealed.getVersion()) < generation
                && (primary == null || primary.getVersion() == sealed.getVersion());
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
        if (phase == Phase.READING && replicas.isEmpty() && runningReadCount == 0) {
            phase = Phase.AWAITING_ANSWER;
            checkId = loop.getRandom().nextLong();
            extents.setExtentCheckId(checkId);
        }
        if (extents.getSealedExtentsCount() > 0 || extents.hasExtentCheckId()) {
            connection.queueMessage(ReportMessage.newBuilder().setFenceResults(extents.build()));
            extents.clear();
        }
        if (phase == Phase.IDLE) {
            startCheck();
        } else if (phase == Phase.LISTING) {
            listReplicas();
        }
        for (int count = runningReadCount;
                phase != Phase.LISTING && count < MAX_READS_PER_STEP && !replicas.isEmpty(); ) {
            SealedReplica replica = replicas.removeLast();
            if (!replica.isCorrupt() && replica.equals(table.findReplica(replica.getChunkId()))) {
                readExtent(replica);
                count++;
            }
        }
    }

    private void startCheck() {
        List<Volume> candidates = service.checkedGenerations.listUncheckedVolumes(generation);
        if (candidates.isEmpty()) {
            return;
        }
        phase = Phase.LOADING_MARKERS;
        CompletableFuture<?>[] loads = candidates.stream()
                .map(volume -> service.checkedGenerations.loadMarker(volume, generation))
                .toArray(CompletableFuture[]::new);
        DiskTasks.handleCompletion(loop, CompletableFuture.allOf(loads), () -> {
            checkedVolumes = service.checkedGenerations.listUncheckedVolumes(generation).stream()
                    .filter(candidates::contains)
                    .toList();
            phase = checkedVolumes.isEmpty() ? Phase.IDLE : Phase.LISTING;
        });
    }

    private void listReplicas() {
        List<SealedReplica> page = table.listCurrentReplicas(lastListedChunkId, LISTED_REPLICAS_PER_STEP);
        page.stream()
                .filter(replica -> checkedVolumes.contains(volumes.getVolume(replica)))
                .forEach(this::queueReplica);
        boolean isLastPage = page.size() < LISTED_REPLICAS_PER_STEP;
        lastListedChunkId = isLastPage ? null : page.getLast().getChunkId();
        phase = isLastPage ? Phase.READING : Phase.LISTING;
    }

    private void readExtent(SealedReplica replica) {
        runningReadCount++;
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitTask(
                        volumes.getVolume(replica).getAttachedDisk().backgroundExecutor(), loop, replica::readExtent),
                extent -> {
                    runningReadCount--;
                    // The extent of a replaced replica must not follow that of its replacement.
                    if (replica.equals(table.findReplica(replica.getChunkId()))) {
                        addExtent(replica, extent);
                    }
                },
                error -> {
                    runningReadCount--;
                    // The replica is read again, unless the verification marks it corrupt.
                    if (error instanceof DamagedReplicaException) {
                        service.commandProcessor.requestVerification(replica.getChunkId());
                    }
                    replicas.addFirst(replica);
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
