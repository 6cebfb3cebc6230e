package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;

/**
 * No failover, pause or outage of the servers expires the session of a live client that has used it. It applies only
 * to runs in which no fault separates a client from a serving leader.
 */
final class LiveLeaseChecker {
    private final SimulatedCluster cluster;
    private final Map<Long, SimulatedProcess> processesBySessionId = new HashMap<>();

    LiveLeaseChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void startChecking() {
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request) {
                if (request.hasEdit()) {
                    processesBySessionId.put(
                            request.getEdit().getSessionId(), envelope.source().getProcess());
                } else if (request.hasCloseSessionId()) {
                    processesBySessionId.remove(request.getCloseSessionId());
                }
            }
        });
        cluster.observeEdits((edit, _) -> {
            SimulatedProcess process = processesBySessionId.get(edit.getEndSessionId());
            checkInvariant(
                    process == null || !process.isAlive(),
                    "live-lease",
                    "session %d of a live client expired",
                    edit.getEndSessionId());
        });
    }
}
