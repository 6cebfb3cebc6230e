package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerUsage;
import io.leasefs.testkit.Envelope;
import java.util.HashMap;
import java.util.Map;

/**
 * Judged from the wire: unless a copy is urgent, its target keeps the lesser of 8 chunks and a quarter of its capacity, by the
 * usage that the leader last received.
 */
final class HeadroomChecker {
    /** A command is sent a turn of the loop after its decision, so a heartbeat can arrive between the two. */
    private record RecentUsage(ServerUsage last, ServerUsage previous) {}

    private final SimulatedCluster cluster;
    private final Map<Long, RecentUsage> usagesByConnection = new HashMap<>();

    HeadroomChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void startChecking() {
        cluster.getNetwork().observeDeliveries(envelope -> {
            if (envelope.message() instanceof ReportMessage message && (message.hasHello() || message.hasHeartbeat())) {
                ServerUsage usage = message.hasHello()
                        ? message.getHello().getUsage()
                        : message.getHeartbeat().getUsage();
                usagesByConnection.compute(
                        envelope.connectionId(),
                        (_, recent) -> new RecentUsage(usage, recent == null ? usage : recent.last()));
            }
        });
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReportCommand command) {
                command.getCopiesList().forEach(copy -> checkCopy(envelope, copy));
            }
        });
    }

    private void checkCopy(Envelope envelope, CopyReplica copy) {
        RecentUsage recent = usagesByConnection.get(envelope.connectionId());
        checkInvariant(
                copy.getIsUrgent()
                        || (recent != null
                                && (keepsHeadroom(recent.last(), copy) || keepsHeadroom(recent.previous(), copy))),
                "repair-headroom",
                "a copy that is not urgent takes the headroom in %s",
                envelope);
    }

    private boolean keepsHeadroom(ServerUsage usage, CopyReplica copy) {
        long headroomBytes =
                Math.min(8 * cluster.getOptions().metadataSettings().chunkSizeBytes(), usage.getCapacityBytes() / 4);
        return usage.getAvailableBytes()
                        - (copy.getExtent().getEndOffset() - copy.getExtent().getStartOffset())
                >= headroomBytes;
    }
}
