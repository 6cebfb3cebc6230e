package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.Protocols;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedLogGroup;
import io.leasefs.testkit.servers.SimulatedLogMember;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits the faults that destroy synced data to what P1 allows: any two chunk servers at any moment, or one different
 * packet on each of three, and never a majority of the metadata servers. Other faults are unlimited, offline disks included.
 */
final class FaultBudget {
    private final SimulatedLogGroup logGroup;
    private final Set<SimulatedChunkServer> damagedServers = new HashSet<>();
    private final Set<SimulatedChunkServer> serversWithOutage = new HashSet<>();

    FaultBudget(SimulatedCluster cluster) {
        logGroup = cluster.getLogGroup();
    }

    /** Returns whether {@code server} may be damaged now, and if so counts it as damaged. */
    boolean tryDamageServer(SimulatedChunkServer server) {
        int damagedCount = damagedServers.size() + (damagedServers.contains(server) ? 0 : 1);
        if (damagedCount < Protocols.REPLICA_COUNT) {
            damagedServers.add(server);
        }
        return damagedCount < Protocols.REPLICA_COUNT;
    }

    /** Returns whether each of {@code servers} may lose a different packet now. That spends the whole budget. */
    boolean tryDamagePackets(List<SimulatedChunkServer> servers) {
        return damagedServers.isEmpty() && damagedServers.addAll(servers);
    }

    void recordDiskOutage(SimulatedChunkServer server) {
        serversWithOutage.add(server);
    }

    boolean hadDiskOutage(SimulatedChunkServer server) {
        return serversWithOutage.contains(server);
    }

    int countDamagedServers() {
        return damagedServers.size();
    }

    boolean isDamaged(SimulatedChunkServer server) {
        return damagedServers.contains(server);
    }

    /** Returns whether a majority holds every committed entry without {@code member}. */
    boolean canRollBackLog(SimulatedLogMember member) {
        long currentCount = logGroup.getMembers().stream()
                .filter(other -> !other.equals(member) && other.getStoredIndex() == logGroup.getCommitIndex())
                .count();
        return currentCount > logGroup.getMembers().size() / 2;
    }
}
