package io.leasefs.metadata.storage;

import io.leasefs.metadata.placement.ReplicaPlacer;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Pipeline;
import java.util.List;
import java.util.random.RandomGenerator;

/** Allocates pipelines among the responsive members. It needs their heartbeats only, not their reports. */
final class PipelineAllocator {
    private static final int MAX_SUSPECT_COUNT = 4096;

    private final ServerDirectory directory;
    private final long chunkSizeBytes;

    PipelineAllocator(ServerDirectory directory, long chunkSizeBytes) {
        this.directory = directory;
        this.chunkSizeBytes = chunkSizeBytes;
    }

    Pipeline allocatePipeline(AllocatePipeline request, long wallClockMillis, RandomGenerator random)
            throws LeaseFsException {
        if (request.getOpenPipelinesCount() > Protocols.MAX_OPEN_CHUNKS
                || Math.max(request.getSuspectStorageIdsCount(), request.getSilentStorageIdsCount())
                        > MAX_SUSPECT_COUNT) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "an allocation names at most %d open_pipelines and %d suspect_storage_ids or silent_storage_ids",
                    Protocols.MAX_OPEN_CHUNKS,
                    MAX_SUSPECT_COUNT);
        }
        ReplicaPlacer<ServerState> placer = directory.getPlacer();
        if (!placer.canPlacePipeline()) {
            throw createShortageError();
        }
        Pipeline.Builder pipeline = Pipeline.newBuilder();
        List<ServerState> members = placer.placePipeline(request, wallClockMillis, random);
        Topology topology = directory.getTopology();
        pipeline.setIsInOneDomain(topology.isInOneZone(members));
        if (topology.canOmitZone()) {
            members.stream()
                    .map(ServerState::getFailureDomain)
                    .filter(domain -> !topology.isMismatched(domain))
                    .map(domain -> topology.getZone(domain).toString())
                    .distinct()
                    .forEach(pipeline::addZones);
        }
        for (ServerState member : members) {
            member.recordAssignment();
            pipeline.addMembers(member.getHello().getEndpoint());
        }
        return pipeline.build();
    }

    private LeaseFsException createShortageError() {
        long usableCount = directory.getServers().stream()
                .filter(server -> server.isUsable() && !directory.isSuspended(server))
                .count();
        long notFullCount = directory.getServers().stream()
                .filter(server -> server.isInService() && (directory.hasSpace(server) || !server.hasWorkingDisk()))
                .count();
        // A writer takes NO_SPACE as final, so it is the answer only if the return of no server would help.
        if (usableCount < Protocols.REPLICA_COUNT || notFullCount >= Protocols.REPLICA_COUNT) {
            return LeaseFsException.create(
                    ErrorCode.NOT_ENOUGH_SERVERS,
                    "%d chunk servers are usable, and a chunk needs %d%s",
                    usableCount,
                    Protocols.REPLICA_COUNT,
                    usableCount < Protocols.REPLICA_COUNT ? "" : " with space");
        }
        return LeaseFsException.create(
                ErrorCode.NO_SPACE,
                "fewer than %d chunk servers have space for a chunk of %d bytes",
                Protocols.REPLICA_COUNT,
                chunkSizeBytes);
    }
}
