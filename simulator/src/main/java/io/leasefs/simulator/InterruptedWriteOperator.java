package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ReportMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Ends the one wait that P1 permits within the fault budget: a member is lost, and every remaining replica has invalid bytes
 * that an interrupted write may have left. The other checkers still require every acknowledged byte.
 */
final class InterruptedWriteOperator {
    private static final long POLL_INTERVAL_NANOS = 5_000_000_000L;

    /** A member that has not answered may have an intact replica. */
    private static final FenceResult NO_ANSWER =
            FenceResult.newBuilder().setIsPresent(true).build();

    private final SimulatedCluster cluster;
    private final Map<Long, Map<String, FenceResult>> lastAnswersByPipelineId = new HashMap<>();

    InterruptedWriteOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReportMessage report) {
                for (FenceResult answer : report.getFenceResults().getResultsList()) {
                    lastAnswersByPipelineId
                            .computeIfAbsent(answer.getPipelineId(), _ -> new HashMap<>())
                            .put(envelope.source().getName(), answer);
                }
            }
        });
    }

    /** Polls for as long as {@code client} runs. */
    void startPolling(SimulatedClient client) {
        cluster.getScheduler().schedule(POLL_INTERVAL_NANOS, () -> {
            if (!client.isAlive()) {
                return;
            }
            cluster.getCommittedState().getNamespace().iterateFiles().forEachRemaining(file -> {
                if (file.isRecovering() && file.getOpenChunks().stream().anyMatch(this::isUndecidable)) {
                    var _ = client.getAsyncClient()
                            .runAdminCommand(AdminRequest.newBuilder()
                                    .setAcceptDataLossFileId(file.id())
                                    .build());
                }
            });
            startPolling(client);
        });
    }

    private boolean isUndecidable(AddChunk chunk) {
        Map<String, FenceResult> answers = lastAnswersByPipelineId.getOrDefault(chunk.getPipelineId(), Map.of());
        List<FenceResult> replicas = cluster.getChunkServers().stream()
                .filter(server ->
                        !server.isDestroyed() && chunk.getMemberStorageIdsList().contains(server.getStorageId()))
                .map(server -> answers.getOrDefault(server.getHost().getName(), NO_ANSWER))
                .filter(answer -> (answer.getIsPresent() && !answer.getIsLostWithJournal()) || answer.getIsOffline())
                .toList();
        return replicas.size() < Protocols.REPLICA_COUNT
                && replicas.stream().allMatch(FenceResult::hasDamage)
                && replicas.stream()
                        .map(FenceResult::getDamage)
                        .anyMatch(damage ->
                                damage.getTail() == ReplicaDamage.Tail.INVALID || damage.getUnsyncedHoleCount() > 0);
    }
}
