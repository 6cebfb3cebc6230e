package io.leasefs.chunkserver.transfer;

import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.ReplicaManager;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.read.ReadPool;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Runs the copies that this server receives, a few at a time and at a bounded rate. Confined to the server's loop. */
public final class ReplicaCopier {
    private static final int MAX_RUNNING_COUNT = 8;
    private static final int MAX_COPY_COUNT = 4096;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    final EventLoop loop;
    final ByteBufAllocator allocator;
    final VolumeSet volumes;
    final ReplicaManager replicaManager;
    final GrantVerifier grants;
    final ReadPool readPool;
    final RateLimiter rateLimiter;

    private final Map<Long, CopyJob> jobsByCopyId = new LinkedHashMap<>();
    private final Deque<CopyJob> queuedJobs = new ArrayDeque<>();
    private int runningCount;

    public ReplicaCopier(
            EventLoop loop,
            Network network,
            ByteBufAllocator allocator,
            VolumeSet volumes,
            ReplicaManager replicaManager,
            GrantVerifier grants,
            long bytesPerSecond) {
        this.loop = loop;
        this.allocator = allocator;
        this.volumes = volumes;
        this.grants = grants;
        this.replicaManager = replicaManager;
        this.readPool = new ReadPool(loop, network, READ_TIMEOUT);
        this.rateLimiter = new RateLimiter(loop, bytesPerSecond);
    }

    /** Starts a copy, or joins the unfinished one with the same copy id. The future never fails. */
    public CompletableFuture<CopyResult> copyReplica(CopyReplica command) {
        CopyJob unfinishedJob = jobsByCopyId.get(command.getCopyId());
        if (unfinishedJob != null) {
            return unfinishedJob.result;
        }
        var job = new CopyJob(this, command);
        if (jobsByCopyId.size() >= MAX_COPY_COUNT) {
            job.failCopy(LeaseFsException.createFailure(
                    ErrorCode.UNAVAILABLE, "the server already has %d unfinished copies", MAX_COPY_COUNT));
            return job.result;
        }
        jobsByCopyId.put(command.getCopyId(), job);
        DiskTasks.handleCompletion(loop, job.result, () -> jobsByCopyId.remove(command.getCopyId()));
        // A lease recovery waits for its copy; repair does not.
        if (command.getPipelineId() != 0) {
            queuedJobs.addFirst(job);
        } else {
            queuedJobs.addLast(job);
        }
        startJobs();
        return job.result;
    }

    /** Fails the matching copies, except those that are already being installed. */
    public void cancelCopies(Predicate<CopyReplica> filter) {
        for (CopyJob job : List.copyOf(jobsByCopyId.values())) {
            if (filter.test(job.command)) {
                queuedJobs.remove(job);
                job.cancelCopy();
            }
        }
    }

    private void startJobs() {
        while (runningCount < MAX_RUNNING_COUNT && !queuedJobs.isEmpty()) {
            CopyJob job = queuedJobs.remove();
            runningCount++;
            DiskTasks.handleCompletion(loop, job.result, () -> {
                runningCount--;
                loop.execute(this::startJobs);
            });
            job.startCopy();
        }
    }
}
