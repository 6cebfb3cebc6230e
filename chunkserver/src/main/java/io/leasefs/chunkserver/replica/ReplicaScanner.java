package io.leasefs.chunkserver.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFailures;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ScanReplicas;
import io.leasefs.protocol.wire.ScanResult;
import io.leasefs.protocol.wire.ScannedReplica;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs {@link ScanReplicas} commands. Confined to the server's loop. */
public final class ReplicaScanner {
    private final EventLoop loop;
    private final VolumeSet volumes;
    private final ReplicaManager replicaManager;
    private final Set<Long> runningScanIds = new HashSet<>();

    public ReplicaScanner(EventLoop loop, VolumeSet volumes, ReplicaManager replicaManager) {
        this.loop = loop;
        this.volumes = volumes;
        this.replicaManager = replicaManager;
    }

    /** Calls {@code resultHandler} once, unless a scan with the same id is running. */
    public void startScan(ScanReplicas command, Consumer<ScanResult.Builder> resultHandler) {
        if (!runningScanIds.add(command.getScanId())) {
            return;
        }
        ScanResult.Builder result = ScanResult.newBuilder().setScanId(command.getScanId());
        CompletableFuture<Void> scan = replicaManager.stopReplicas(command).thenCompose(replicas -> {
            CompletableFuture<Void> scans = completedFuture(null);
            for (StoredReplica replica : replicas) {
                scans = scans.thenCompose(_ -> scanReplica(replica, command))
                        .thenAccept(scanned -> result.addReplicas(
                                scanned.setVersion(replica.getVersion()).setPacketEpoch(replica.getPacketEpoch())));
            }
            return scans;
        });
        Runnable finishScan = () -> {
            runningScanIds.remove(command.getScanId());
            resultHandler.accept(result);
        };
        DiskTasks.handleResult(loop, scan, _ -> finishScan.run(), error -> {
            result.clearReplicas().setFailure(StoreFailures.createFailure(error));
            finishScan.run();
        });
    }

    private CompletableFuture<ScannedReplica.Builder> scanReplica(StoredReplica replica, ScanReplicas command) {
        return switch (replica) {
            case UnsealedReplica unsealed -> completedFuture(describeUnsealedReplica(unsealed));
            case SealedReplica sealed ->
                scanSealedReplica(sealed, command)
                        .exceptionallyCompose(error -> {
                            IOException cause = DiskTasks.unwrapIoException(error);
                            return cause instanceof DamagedReplicaException && !sealed.isCorrupt()
                                    ? replicaManager
                                            .markCorrupt(sealed, cause)
                                            .thenCompose(_ -> scanSealedReplica(sealed, command))
                                    : CompletableFuture.failedFuture(cause);
                        })
                        .exceptionallyCompose(
                                error -> DiskTasks.unwrapIoException(error) instanceof DamagedReplicaException
                                        ? completedFuture(ScannedReplica.newBuilder()
                                                .setIsSealed(true)
                                                .setTail(ReplicaDamage.Tail.DAMAGED)
                                                .setHasReadError(true))
                                        : CompletableFuture.failedFuture(error));
        };
    }

    private CompletableFuture<ScannedReplica.Builder> scanSealedReplica(SealedReplica replica, ScanReplicas command) {
        return DiskTasks.submitTask(
                volumes.getVolume(replica).getAttachedDisk().backgroundExecutor(),
                loop,
                () -> SealedReplicaScan.scanReplica(replica, command));
    }

    private static ScannedReplica.Builder describeUnsealedReplica(UnsealedReplica replica) {
        ScannedReplica.Builder result =
                ScannedReplica.newBuilder().setIsFenced(replica.getHeader().isFenced());
        if (!replica.getDurable().equals(Progress.getDefaultInstance())) {
            result.addIntactExtents(replica.getDurable());
        }
        ReplicaDamage damage = replica.getDamage();
        return damage == null
                ? result.setStoredExtent(replica.getDurable())
                : result.addAllIntactExtents(damage.getLaterExtentsList())
                        .setTail(damage.getTail())
                        .setHasReadError(damage.getHasReadError());
    }
}
