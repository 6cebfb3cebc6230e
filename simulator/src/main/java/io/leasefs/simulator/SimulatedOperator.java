package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RepairControl;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.util.HashSet;
import java.util.Set;

/** Decommissions, recommissions and rebalances chunk servers, restricts repair, finalizes an upgrade, and repeats each command until the log agrees. */
final class SimulatedOperator implements ConnectionListener<MetadataResponse> {
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;

    private final SimulatedCluster cluster;
    private final SimulatedProcess process;
    private final EventLoop loop;
    private final Set<String> decommissionedNames = new HashSet<>();
    private boolean isRebalanceRequested;
    private boolean isFinalizationRequested;
    private RepairControl repairControl = RepairControl.getDefaultInstance();
    private boolean controlsRepair;

    SimulatedOperator(SimulatedCluster cluster) {
        this(cluster, "operator");
    }

    SimulatedOperator(SimulatedCluster cluster, String hostName) {
        this.cluster = cluster;
        process = cluster.getNetwork().addHost(hostName).startProcess();
        loop = process.createLoop();
        loop.execute(this::sendCommands);
    }

    /** Returns the action that recommissions {@code server}. */
    Runnable decommissionServer(SimulatedNode server) {
        decommissionedNames.add(server.toString());
        return () -> decommissionedNames.remove(server.toString());
    }

    /** Returns the action that lets the last rebalance end by itself. */
    Runnable startRebalancing() {
        isRebalanceRequested = true;
        return () -> isRebalanceRequested = false;
    }

    /** Pauses repair, or else lowers its rate. Returns the action that undoes both. */
    Runnable restrictRepair(boolean isPaused) {
        controlsRepair = true;
        repairControl = RepairControl.newBuilder()
                .setIsPaused(isPaused)
                .setBytesPerSecond(isPaused ? 0 : 16 << 10)
                .build();
        return () -> repairControl = RepairControl.newBuilder()
                .setIsPaused(false)
                .setBytesPerSecond(0)
                .build();
    }

    void finalizeUpgrade() {
        isFinalizationRequested = true;
    }

    @Override
    public void onMessage(MetadataResponse response, ByteBuf payload) {
        // The committed state shows whether the command took effect.
    }

    @Override
    public void onClose(Failure cause) {
        // The next round opens another connection.
    }

    private void sendCommands() {
        loop.schedule(RETRY_INTERVAL_NANOS, this::sendCommands);
        if (isFinalizationRequested
                && cluster.getCommittedState().getClusterVersion() < ClusterVersions.CURRENT_VERSION) {
            cluster.findLeader()
                    .ifPresent(leader -> sendCommand(
                            leader, AdminRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance())));
        }
        if (isRebalanceRequested && cluster.getCommittedState().getMaintenance().getRebalanceBytesPerSecond() == 0) {
            cluster.findLeader()
                    .ifPresent(leader ->
                            sendCommand(leader, AdminRequest.newBuilder().setRebalanceBytesPerSecond(1 << 20)));
        }
        if (controlsRepair
                && !cluster.getCommittedState()
                        .getMaintenance()
                        .getRepairControl()
                        .equals(repairControl)) {
            cluster.findLeader()
                    .ifPresent(leader ->
                            sendCommand(leader, AdminRequest.newBuilder().setControlRepair(repairControl)));
        }
        for (ChunkServerRecord server :
                cluster.getCommittedState().getChunkServers().getServers()) {
            boolean isRequested = decommissionedNames.contains(server.getName());
            if (isRequested != (server.getDecommissionId() != 0)) {
                AdminRequest.Builder command = isRequested
                        ? AdminRequest.newBuilder().setDecommissionServerName(server.getName())
                        : AdminRequest.newBuilder().setRecommissionServerName(server.getName());
                cluster.findLeader().ifPresent(leader -> sendCommand(leader, command));
            }
        }
    }

    private void sendCommand(SimulatedNode leader, AdminRequest.Builder command) {
        Connection<MetadataRequest> connection =
                process.connect(Protocols.METADATA, leader.getHost().getAddress(), loop, this);
        connection.send(MetadataRequest.newBuilder()
                .setToken(SimulatedCredentials.ROOT_TOKEN.revealBytes())
                .setAdmin(command)
                .build());
        loop.schedule(RETRY_INTERVAL_NANOS, connection::close);
    }
}
