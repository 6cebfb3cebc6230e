package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedLogGroup;
import io.leasefs.testkit.servers.SimulatedLogMember;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the faults that destroy synced data to what P1 allows: at most two chunk servers are damaged in a run, and
 * never a majority of the metadata servers. Other faults are unlimited.
 *
 * <p>A recovery may keep unacknowledged bytes that only two servers hold. P1 does not cover the loss of both, so two
 * servers may be damaged only while a third holds the longest fenced replica of every chunk.
 */
final class FaultBudget {
    private final SimulatedLogGroup logGroup;
    private final Set<SimulatedHost> damagedHosts = new HashSet<>();
    private final Map<ChunkId, Map<SimulatedHost, Long>> fencedEndOffsets = new HashMap<>();

    FaultBudget(SimulatedCluster cluster) {
        logGroup = cluster.getLogGroup();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReportMessage message) {
                message.getFenceResults().getResultsList().forEach(result -> recordFence(envelope.source(), result));
            }
        });
    }

    /** Returns whether {@code server} may be damaged now, and if so counts it as damaged. */
    boolean tryDamageServer(SimulatedChunkServer server) {
        var hosts = new HashSet<>(damagedHosts);
        hosts.add(server.getHost());
        boolean isAllowed = hosts.size() == 1
                || (hosts.size() < Protocols.REPLICA_COUNT
                        && fencedEndOffsets.values().stream().allMatch(offsets -> hasLongestOutside(offsets, hosts)));
        if (isAllowed) {
            damagedHosts.add(server.getHost());
        }
        return isAllowed;
    }

    boolean isDamaged(SimulatedChunkServer server) {
        return damagedHosts.contains(server.getHost());
    }

    /** Returns whether a majority holds every committed entry without {@code member}. */
    boolean canRollBackLog(SimulatedLogMember member) {
        long currentCount = logGroup.getMembers().stream()
                .filter(other -> !other.equals(member) && other.getStoredIndex() == logGroup.getCommitIndex())
                .count();
        return currentCount > logGroup.getMembers().size() / 2;
    }

    private void recordFence(SimulatedHost host, FenceResult result) {
        if (result.getDurable().getEndOffset() > result.getDurable().getStartOffset()) {
            fencedEndOffsets
                    .computeIfAbsent(new ChunkId(result.getFileId(), result.getChunkIndex()), _ -> new HashMap<>())
                    .put(host, result.getDurable().getEndOffset());
        }
    }

    private static boolean hasLongestOutside(Map<SimulatedHost, Long> endOffsets, Set<SimulatedHost> hosts) {
        long maxEndOffset = Collections.max(endOffsets.values());
        return endOffsets.entrySet().stream()
                .anyMatch(entry -> entry.getValue() == maxEndOffset && !hosts.contains(entry.getKey()));
    }
}
