package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one disk back into service after it was missing or has failed. It loads the disk into a new {@link Volume},
 * exactly as a restart would. It never formats. Confined to the server's loop.
 */
final class VolumeRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(VolumeRestorer.class);
    private static final long POLL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofMinutes(5).toNanos();

    /** Counts from the first failed check. The leader purges the trash for the space of a disk that is not back within the grace. */
    private static final long MAX_FIRST_POLL_NANOS = Protocols.DISK_OUTAGE_GRACE.toNanos() / 2;

    /** A disk that fails sooner after its return continues its last outage, with that start time and backoff. */
    private static final long STABLE_PERIOD_NANOS = Duration.ofMinutes(10).toNanos();

    private final EventLoop loop;
    private final VolumeSet volumes;
    private final AttachedDisk device;
    private long outageStartNanos;
    private long returnNanos;
    private long backoffNanos;
    private String lastProblem = "";

    VolumeRestorer(EventLoop loop, VolumeSet volumes, AttachedDisk device) {
        this.loop = loop;
        this.volumes = volumes;
        this.device = device;
        this.returnNanos = loop.getNanoTime() - STABLE_PERIOD_NANOS;
    }

    /** Valid while the disk is out of service. */
    long getOutageNanos() {
        return loop.getNanoTime() - outageStartNanos;
    }

    /** Polls the disk until a new volume has replaced {@code failedVolume}. */
    void restoreVolume(Volume failedVolume) {
        if (loop.getNanoTime() - returnNanos >= STABLE_PERIOD_NANOS) {
            outageStartNanos = loop.getNanoTime();
            backoffNanos = 0;
        }
        retryAfterRelease(failedVolume, failedVolume, MAX_FIRST_POLL_NANOS - failedVolume.getOutageNanos());
    }

    /** Loading reads much and may fail every time, so it backs off. Polling a missing disk is cheap, and does not. */
    private void retryAfterRelease(Volume failedVolume, Volume lastUser, long maxDelayNanos) {
        long delayNanos = Math.max(POLL_INTERVAL_NANOS, backoffNanos);
        backoffNanos = Math.min(2 * delayNanos, MAX_BACKOFF_NANOS);
        long pollDelayNanos = Math.clamp(maxDelayNanos, POLL_INTERVAL_NANOS, delayNanos);
        DiskTasks.handleCompletion(
                loop, lastUser.releaseDisk(), () -> loop.schedule(pollDelayNanos, () -> pollDisk(failedVolume)));
    }

    private void pollDisk(Volume failedVolume) {
        ServerState serverState = volumes.getState();
        CompletableFuture<ServerState> read = DiskTasks.submitTask(device.writeExecutor(), loop, () -> {
            ServerState mergedState = StorageFormatter.mergeStates(
                    serverState.clusterId(), serverState, device.disk(), StateFile.readState(device.disk()));
            device.disk().lockDirectory();
            return mergedState;
        });
        DiskTasks.handleResult(loop, read, state -> loadVolume(failedVolume, state), error -> {
            logProblem(error);
            loop.schedule(POLL_INTERVAL_NANOS, () -> pollDisk(failedVolume));
        });
    }

    private void loadVolume(Volume failedVolume, ServerState state) {
        volumes.advanceState(state.acceptedTerm(), state.seenPosition(), state.clusterVersion());
        Volume volume = volumes.createVolume(device);
        CompletableFuture<List<StoredReplica>> load =
                volume.storeFirstState(volumes.getState()).thenCompose(_ -> volume.loadReplicas());
        DiskTasks.handleResult(
                loop,
                load,
                replicas -> {
                    LOG.info("Disk {} is back in service with {} replicas", volume.getName(), replicas.size());
                    returnNanos = loop.getNanoTime();
                    lastProblem = "";
                    volumes.replaceVolume(failedVolume, volume, replicas);
                },
                _ -> retryAfterRelease(failedVolume, volume, MAX_BACKOFF_NANOS));
    }

    private void logProblem(IOException error) {
        if (!lastProblem.equals(error.toString())) {
            lastProblem = error.toString();
            LOG.warn("Waiting for disk {}: {}", device.disk().getName(), lastProblem);
        }
    }
}
