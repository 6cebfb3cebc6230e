package io.leasefs.benchmarks.scale;

import com.google.common.base.Stopwatch;
import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** An edit, a read with locations, a chunk allocation and a lease recovery, which a real client sends at once and retries. */
final class ServiceProbe {
    static final long FILE_NUMBER = SyntheticNamespace.DELETED_FILE_COUNT;
    private static final Executor POLL_DELAY = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);

    private final ScaleCluster cluster;
    private final LocationChecker locations;
    private final Stopwatch timeSinceFault;
    private final CompletableFuture<TimedResult<MetadataClient.EditOutcome>> edit;
    private final CompletableFuture<TimedResult<MetadataResponse>> read;
    private final CompletableFuture<TimedResult<MetadataResponse>> allocation;
    private final CompletableFuture<TimedResult<InodeStatus>> recovery;

    private record TimedResult<T>(T value, double seconds) {}

    /** Pauses or kills {@code leader}, and sends the requests. Lease 0 allocates, and the lease {@code recoveredLeaseIndex} is recovered. */
    static ServiceProbe failLeader(
            ScaleCluster cluster, LocationChecker locations, LocalNode leader, boolean isPause, int recoveredLeaseIndex)
            throws IOException {
        var timeSinceFault = Stopwatch.createStarted();
        if (isPause) {
            leader.pause();
        } else {
            // LocalNode.kill returns only when the kernel has freed the whole heap.
            ProcessHandle.of(leader.findPid().orElseThrow()).orElseThrow().destroyForcibly();
        }
        return new ServiceProbe(cluster, locations, timeSinceFault, recoveredLeaseIndex);
    }

    private ServiceProbe(
            ScaleCluster cluster, LocationChecker locations, Stopwatch timeSinceFault, int recoveredLeaseIndex) {
        this.cluster = cluster;
        this.locations = locations;
        this.timeSinceFault = timeSinceFault;
        MetadataClient client = cluster.client;
        FileLease.Builder lease = FileLease.newBuilder()
                .setFileId(cluster.namespace.getOpenFileId(0))
                .setEpoch(SyntheticNamespace.EPOCH);
        String recoveredPath = SyntheticNamespace.getOpenFilePath(recoveredLeaseIndex);
        edit = addTime(client.applyEdit(EditRequest.newBuilder()
                .setMakeDirectory(MakeDirectory.newBuilder().setPath("/probe-" + recoveredLeaseIndex))));
        read = addTime(client.callLeader(locations.createRequest(FILE_NUMBER)));
        allocation = addTime(client.callLeader(MetadataRequest.newBuilder()
                .setAllocate(AllocatePipeline.newBuilder().setLease(lease))));
        recovery = addTime(client.applyEdit(EditRequest.newBuilder().setRecoverPath(recoveredPath))
                .thenCompose(_ -> pollUntilClosed(recoveredPath)));
    }

    /** Waits for the responses, and checks them. */
    ServiceTimes waitForService() throws IOException {
        ScaleCluster.waitForResult(CompletableFuture.allOf(edit, read, allocation, recovery));
        locations.checkFile(FILE_NUMBER, read.join().value().getChunkList());
        Pipeline pipeline = allocation.join().value().getPipeline();
        if (Set.copyOf(pipeline.getMembersList()).size() != Protocols.REPLICA_COUNT) {
            throw new IOException("expected a pipeline of three distinct servers, got " + pipeline);
        }
        long recoveredLength = recovery.join().value().getLength();
        if (recoveredLength != SyntheticNamespace.OPEN_FILE_LENGTH) {
            throw new IOException("the recovered length is %d, expected %d"
                    .formatted(recoveredLength, SyntheticNamespace.OPEN_FILE_LENGTH));
        }
        return new ServiceTimes(
                edit.join().seconds(),
                read.join().seconds(),
                allocation.join().seconds(),
                recovery.join().seconds());
    }

    private CompletableFuture<InodeStatus> pollUntilClosed(String path) {
        return cluster.client
                .callLeader(MetadataRequest.newBuilder().setStatPath(path))
                .thenApply(MetadataResponse::getStatus)
                .thenCompose(status -> status.getIsOpen()
                        ? CompletableFuture.completedFuture(path).thenComposeAsync(this::pollUntilClosed, POLL_DELAY)
                        : CompletableFuture.completedFuture(status));
    }

    private <T> CompletableFuture<TimedResult<T>> addTime(CompletableFuture<T> future) {
        return future.thenApply(value -> new TimedResult<>(value, ScaleCluster.getSeconds(timeSinceFault)));
    }
}
