package io.leasefs.simulator.feed;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The faults of a {@link FeedSimulation}. None of them ends, unless it says so. */
enum FeedFault {
    NONE,
    SERVER_KILLED,
    SERVER_PAUSED,
    RACK_CUT_OFF,
    /** A zone is cut off, and the leader is paused until another is elected. */
    ZONE_CUT_OFF,
    SLOW_DISK,
    TWO_SLOW_DISKS,
    HUNG_DISK,
    /** 5% of one server's messages wait for a retransmission of 200 ms. */
    PACKET_LOSS,
    /** Every hop takes 10 to 30 ms. */
    SLOW_NETWORK,
    /** 2% of all messages stall their connection for up to 60 ms. */
    JITTER,
    /** Every disk takes 30 ms per task. */
    OVERLOAD,
    ROLL_OVER,
    /** The leader serves calls in arrival order, at two per second for each feed of the default load. Pings are free. */
    ROLL_OVER_BUSY_LEADER,
    ROLL_OVER_LEADER_PAUSED,
    ROLL_OVER_SERVER_PAUSED,
    ROLL_OVER_RACK_CUT_OFF,
    NO_LEADER,
    /** All chunk servers are killed, and start 3 s later. Waits count from that start. */
    ALL_RESTARTED;

    private static final Duration FAILOVER_TIME = Duration.ofMillis(500);
    private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

    Duration getDuration() {
        return Duration.ofSeconds(this == NO_LEADER ? 120 : 16);
    }

    Duration getOutage() {
        return Duration.ofSeconds(this == ALL_RESTARTED ? 3 : 0);
    }

    boolean rollsOver() {
        return name().startsWith(ROLL_OVER.name());
    }

    /** Injects the fault, which hits {@code server} or its rack if it has such a target. */
    void injectFault(SimulatedCluster cluster, SimulatedChunkServer server) {
        List<SimulatedChunkServer> servers = cluster.getChunkServers();

        switch (this) {
            case NONE, ROLL_OVER -> {}
            case SERVER_KILLED -> server.crashProcess();
            case SERVER_PAUSED, ROLL_OVER_SERVER_PAUSED -> server.pauseProcess();
            case RACK_CUT_OFF, ROLL_OVER_RACK_CUT_OFF ->
                servers.stream()
                        .filter(other -> other.getFailureDomain().equals(server.getFailureDomain()))
                        .forEach(cluster::isolateNode);
            case ZONE_CUT_OFF -> {
                servers.stream()
                        .filter(other -> other.getZone().equals(server.getZone()))
                        .forEach(cluster::isolateNode);
                pauseLeader(cluster);
            }
            case SLOW_DISK, TWO_SLOW_DISKS ->
                Stream.concat(Stream.of(server), servers.stream())
                        .distinct()
                        .limit(this == SLOW_DISK ? 1 : 2)
                        .forEach(slowServer -> slowServer
                                .getDisks()
                                .getFirst()
                                .setServiceTime(FeedSimulation.SYNC_TIME.multipliedBy(15)));
            case HUNG_DISK -> server.getDisks().getFirst().stallFor(Duration.ofHours(1));
            case PACKET_LOSS -> delayMessages(cluster, server);
            case SLOW_NETWORK -> cluster.getNetwork().setLatency(Duration.ofMillis(10), Duration.ofMillis(30));
            case JITTER -> cluster.getNetwork().setStalls(0.02, Duration.ofMillis(60));
            case OVERLOAD -> servers.forEach(each -> each.getDisks().getFirst().setServiceTime(Duration.ofMillis(30)));
            case ROLL_OVER_BUSY_LEADER -> limitCallRate(cluster, 2 * FeedSimulation.FEEDS_PER_SERVER * servers.size());
            case ROLL_OVER_LEADER_PAUSED -> pauseLeader(cluster);
            case NO_LEADER -> cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
            case ALL_RESTARTED -> {
                servers.forEach(SimulatedNode::crashProcess);
                cluster.getScheduler()
                        .schedule(getOutage().toNanos(), () -> servers.forEach(SimulatedNode::startProcess));
            }
        }
    }

    private static void delayMessages(SimulatedCluster cluster, SimulatedChunkServer server) {
        cluster.getNetwork().observeSends(lost -> {
            if (lost.source().equals(server.getHost()) && cluster.getScheduler().drawChance(0.05)) {
                MessageRule rule = cluster.getNetwork()
                        .holdMessages(envelope -> envelope.connectionId() == lost.connectionId()
                                && envelope.source().equals(lost.source()));
                cluster.getScheduler().schedule(RETRANSMISSION_TIMEOUT.toNanos(), rule::removeRule);
            }
        });
    }

    private static void limitCallRate(SimulatedCluster cluster, double callsPerSecond) {
        var queueEndNanos = new AtomicLong();
        cluster.getNetwork().observeSends(call -> {
            if (call.message() instanceof MetadataRequest request && !request.hasPing()) {
                long nowNanos = cluster.getScheduler().getNanoTime();
                queueEndNanos.set(Math.max(queueEndNanos.get(), nowNanos) + (long) (1e9 / callsPerSecond));
                MessageRule rule = cluster.getNetwork().holdMessages(call::equals);
                cluster.getScheduler().schedule(queueEndNanos.get() - nowNanos, rule::removeRule);
            }
        });
    }

    private static void pauseLeader(SimulatedCluster cluster) {
        SimulatedMetadataServer leader = cluster.findLeader().orElseThrow();
        leader.pauseProcess();
        cluster.getScheduler().schedule(FAILOVER_TIME.toNanos(), () -> {
            for (SimulatedMetadataServer server : cluster.getMetadataServers()) {
                if (cluster.findLeader().filter(other -> !other.equals(leader)).isEmpty()) {
                    cluster.getLogGroup().electMember(server.getLogMember());
                }
            }
        });
    }
}
