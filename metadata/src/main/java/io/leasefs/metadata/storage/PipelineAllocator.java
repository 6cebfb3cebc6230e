package io.leasefs.metadata.storage;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.ReserveLimits;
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
        if (Integer.compareUnsigned(request.getLaterPipelineCount(), ReserveLimits.MAX_LATER_PIPELINES) > 0) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "later_pipeline_count is %s, and the limit is %d",
                    Integer.toUnsignedString(request.getLaterPipelineCount()),
                    ReserveLimits.MAX_LATER_PIPELINES);
        }
        if (!directory.getPlacer().canPlacePipeline()) {
            throw createShortageError();
        }
        Pipeline lastPipeline = placePipeline(request, wallClockMillis, random);
        Pipeline.Builder result = lastPipeline.toBuilder();
        AllocatePipeline.Builder nextRequest = request.toBuilder().addOpenPipelines(lastPipeline);
        for (int index = 1; index <= request.getLaterPipelineCount(); index++) {
            nextRequest
                    .clearPreferredStorageIds()
                    .addAllPreferredStorageIds(
                            Iterables.skip(request.getPreferredStorageIdsList(), index * Protocols.REPLICA_COUNT));
            lastPipeline = placePipeline(nextRequest.build(), wallClockMillis, random);
            result.addLaterPipelines(lastPipeline);
            nextRequest.addOpenPipelines(lastPipeline);
        }
        if (request.getNeedsStandbys() && lastPipeline.getZonesCount() == Protocols.REPLICA_COUNT) {
            nextRequest.clearPreferredStorageIds();
            for (String zone : lastPipeline.getZonesList()) {
                if (result.getStandbyPipelinesList().stream()
                        .allMatch(standby -> standby.getZonesList().contains(zone))) {
                    result.addStandbyPipelines(
                            placePipeline(nextRequest.setOmittedZone(zone).build(), wallClockMillis, random));
                }
            }
        }
        return result.build();
    }

    private Pipeline placePipeline(AllocatePipeline request, long wallClockMillis, RandomGenerator random) {
        Pipeline.Builder pipeline = Pipeline.newBuilder();
        List<ServerState> members = directory.getPlacer().placePipeline(request, wallClockMillis, random);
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
