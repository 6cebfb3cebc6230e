package io.leasefs.simulator;

import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;

/** The faults of a randomized run. Each seed enables a random subset. */
enum FaultKind {
    CRASH(SimulatedNode.class),
    POWER_LOSS(SimulatedNode.class),
    /** Cuts the power of a failure domain, of all chunk servers, of all metadata servers, or of all servers. */
    CORRELATED_POWER_LOSS(SimulatedChunkServer.class),
    PAUSE(SimulatedNode.class),
    /** Restarts or pauses a server again and again, with short uptimes. */
    FLAPPING(SimulatedChunkServer.class),
    PARTITION(SimulatedNode.class),
    /** Cuts a zone off, with its metadata servers. In a cluster without zones it cuts off a rack. */
    ZONE_PARTITION(SimulatedChunkServer.class),
    ONE_WAY_PARTITION(SimulatedNode.class),
    CONNECTION_RESET(SimulatedNode.class),
    WALL_CLOCK_JUMP(SimulatedNode.class),
    MESSAGE_STALLS(SimulatedNode.class),
    PAYLOAD_BIT_FLIPS(SimulatedChunkServer.class),
    DISK_STALL(SimulatedChunkServer.class),
    DISK_FULL(SimulatedChunkServer.class),
    /** Shrinks the disks of all servers, until each has room for a few chunks. */
    CLUSTER_FULL(SimulatedChunkServer.class),
    FAILED_SYNC(SimulatedChunkServer.class),
    BIT_ROT(SimulatedChunkServer.class),
    DISK_FAILURE(SimulatedChunkServer.class),
    /** Takes a disk offline, with or without a restart of its server, and returns it intact. */
    DISK_OUTAGE(SimulatedChunkServer.class),
    /** Empties a data directory under a running server. */
    DISK_REMOVAL(SimulatedChunkServer.class),
    DISK_WIPE(SimulatedChunkServer.class),
    DISK_ROLLBACK(SimulatedChunkServer.class),
    /** Stalls or fills the journal device, or fails its next syncs. */
    JOURNAL_DEGRADATION(SimulatedChunkServer.class),
    /** Fails, wipes, rolls back or damages the journal device, or deletes the journals of a data disk. */
    JOURNAL_LOSS(SimulatedChunkServer.class),
    /** Decommissions a server, and later recommissions it. */
    DECOMMISSION(SimulatedChunkServer.class),
    /** Starts rebalancing again whenever it has ended. */
    REBALANCE(SimulatedChunkServer.class),
    /** Pauses repair or lowers its rate, and later undoes that. */
    REPAIR_CONTROL(SimulatedChunkServer.class),
    ELECTION(SimulatedMetadataServer.class),
    /** Cuts a member off from the other members only. If it leads, it keeps acting as a leader. */
    LOG_ISOLATION(SimulatedMetadataServer.class),
    APPLY_STALL(SimulatedMetadataServer.class),
    PROPOSAL_LOSS(SimulatedMetadataServer.class),
    LOG_FULL(SimulatedMetadataServer.class),
    /** Restarts a member with an empty or old disk. */
    LOG_ROLLBACK(SimulatedMetadataServer.class);

    private final Class<? extends SimulatedNode> targetType;

    FaultKind(Class<? extends SimulatedNode> targetType) {
        this.targetType = targetType;
    }

    boolean isApplicableTo(SimulatedNode node) {
        return targetType.isInstance(node);
    }
}
