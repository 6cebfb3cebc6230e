package io.leasefs.client.write;

import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.Pipeline;
import java.util.ArrayList;
import java.util.List;

/** The request that carries out a {@code decision} of the {@code planner} in {@code state}, and the use of its response. It performs no I/O. */
public record ChunkAllocation(ReservePlanner planner, ReservePlanner.State state, ReservePlanner.Decision decision) {
    /** A pipeline on which the writer creates a chunk. */
    public record Target(Pipeline pipeline, ChunkPlacement placement) {}

    /** Returns the request without its lease. It asks for one pipeline only, unless the writer {@code allowsSeries}. */
    public AllocatePipeline.Builder createRequest(boolean allowsSeries) {
        AllocatePipeline.Builder request = AllocatePipeline.newBuilder()
                .setOmittedZone(decision.omittedZone())
                .addAllSuspectStorageIds(state.suspectIds());
        if (allowsSeries) {
            request.setLaterPipelineCount(decision.regularCount() - 1).setNeedsStandbys(decision.needsStandbys());
        }
        for (ReservePlanner.Chunk chunk : state.chunks()) {
            if (!chunk.isReservedStandby()) {
                Pipeline.Builder pipeline = request.addOpenPipelinesBuilder();
                chunk.placement()
                        .memberIds()
                        .forEach(storageId -> pipeline.addMembersBuilder().setStorageId(storageId));
            }
        }
        return request;
    }

    /** Returns the useful pipelines of {@code response}, in the order of their chunks. */
    public List<Target> selectTargets(Pipeline response, long nowNanos) {
        Target first = createTarget(response, !decision.omittedZone().isEmpty());
        boolean isAccepted = switch (decision.action()) {
            case SEEK_ALTERNATIVE -> planner.isImprovement(state, first.placement, nowNanos);
            case SEEK_STANDBY -> planner.isStandby(state, first.placement, decision.omittedZone(), nowNanos);
            case CREATE, NONE -> true;
        };
        if (!isAccepted) {
            return List.of();
        }
        var targets = new ArrayList<>(List.of(first));
        response.getLaterPipelinesList().stream()
                .limit(decision.regularCount() - 1)
                .forEach(pipeline -> targets.add(createTarget(pipeline, false)));
        for (Pipeline pipeline : response.getStandbyPipelinesList()) {
            Target standby = createTarget(pipeline, true);
            if (listCommonZones(targets).stream()
                    .anyMatch(zone -> ReservePlanner.outlastsZone(standby.placement, zone, state.suspectIds()))) {
                targets.add(standby);
            }
        }
        return targets;
    }

    private List<String> listCommonZones(List<Target> targets) {
        var chunks = new ArrayList<>(state.chunks());
        targets.forEach(target -> chunks.add(new ReservePlanner.Chunk(target.placement, true)));
        return ReservePlanner.listCommonZones(chunks);
    }

    private static Target createTarget(Pipeline pipeline, boolean omitsZone) {
        return new Target(pipeline, ChunkPlacement.fromPipeline(pipeline, omitsZone));
    }
}
