package io.leasefs.chunkserver.transfer;

import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.ReplicaManager;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.read.ReadPool;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.CopySource;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Runs the copies that this server receives. Those to one disk share the configured rate. Confined to the server's loop. */
public final class ReplicaCopier {
    /**
     * The leader runs at most 16 copies per disk. This bounds the buffers if the leader has abandoned many slow
     * copies that are still running.
     */
    private static final int MAX_COPIES_PER_DISK = 64;

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    final EventLoop loop;
    final ByteBufAllocator allocator;
    final VolumeSet volumes;
    final ReplicaManager replicaManager;
    final GrantVerifier grants;
    final ReadPool readPool;

    private final Network network;
    private final Map<Long, CopyJob> jobsByCopyId = new LinkedHashMap<>();
    private final Map<String, RateLimiter> limitersByDiskName = new LinkedHashMap<>();
    private final long configuredBytesPerSecond;
    private final long bufferBytesPerDisk;
    private long overrideBytesPerSecond;

    public ReplicaCopier(
            EventLoop loop,
            Network network,
            ByteBufAllocator allocator,
            VolumeSet volumes,
            ReplicaManager replicaManager,
            GrantVerifier grants,
            long bytesPerSecond,
            long bufferBytesPerDisk) {
        this.bufferBytesPerDisk = bufferBytesPerDisk;
        this.loop = loop;
        this.network = network;
        this.allocator = allocator;
        this.volumes = volumes;
        this.grants = grants;
        this.replicaManager = replicaManager;
        this.readPool = new ReadPool(loop, network, READ_TIMEOUT);
        this.configuredBytesPerSecond = bytesPerSecond;
    }

    /** Returns the rate that replaces the configured one, or 0. */
    public long getRateOverride() {
        return overrideBytesPerSecond;
    }

    /** Applies to the running copies too. 0 restores the configured rate. */
    public void setRateOverride(long bytesPerSecond) {
        overrideBytesPerSecond = bytesPerSecond;
        limitersByDiskName.values().forEach(limiter -> limiter.setRate(getBytesPerSecond()));
    }

    RateLimiter getRateLimiter(Volume volume) {
        return limitersByDiskName.computeIfAbsent(volume.getName(), _ -> new RateLimiter(loop, getBytesPerSecond()));
    }

    /** Returns whether a copy to {@code volume} may request more bytes. A slow disk would otherwise hold the windows of all. */
    boolean hasBufferSpace(Volume volume) {
        return jobsByCopyId.values().stream()
                        .mapToLong(job -> job.getBufferedBytes(volume))
                        .sum()
                < bufferBytesPerDisk;
    }

    private long getBytesPerSecond() {
        return overrideBytesPerSecond > 0 ? overrideBytesPerSecond : configuredBytesPerSecond;
    }

    /** Starts a copy, or joins the unfinished one with the same copy id. The future never fails. */
    public CompletableFuture<CopyResult> copyReplica(CopyReplica command) {
        CopyJob unfinishedJob = jobsByCopyId.get(command.getCopyId());
        if (unfinishedJob != null) {
            return unfinishedJob.result;
        }
        var job = new CopyJob(this, command);
        if (jobsByCopyId.size() >= MAX_COPIES_PER_DISK * volumes.getDiskCount()) {
            job.failCopy(LeaseFsException.createFailure(
                    ErrorCode.UNAVAILABLE, "the server already has %d unfinished copies", jobsByCopyId.size()));
            return job.result;
        }
        jobsByCopyId.put(command.getCopyId(), job);
        DiskTasks.handleCompletion(loop, job.result, () -> jobsByCopyId.remove(command.getCopyId()));
        for (CopySource source : command.getSourcesList()) {
            network.addFallbackAddress(
                    source.getEndpoint().getAddress(), source.getEndpoint().getIpAddress());
        }
        job.startCopy();
        return job.result;
    }

    public List<Long> listCopyIds() {
        return List.copyOf(jobsByCopyId.keySet());
    }

    /** Fails the matching copies, except those that are already being installed. */
    public void cancelCopies(Predicate<CopyReplica> filter) {
        for (CopyJob job : List.copyOf(jobsByCopyId.values())) {
            if (filter.test(job.command)) {

                job.cancelCopy();
            }
        }
    }
}
