package io.leasefs.benchmarks.lease;

import static java.util.Objects.requireNonNull;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The faults of a local cluster that accompany the death of the writers.
 *
 * @param divergesReplicas gives the first chunk server shorter replicas, and the second one replicas of an old version
 * @param killsLeader kills the leader once a third of the files is closed
 */
public record RecoveryFaults(@Nullable LocalCluster cluster, boolean divergesReplicas, boolean killsLeader) {
    /** Shorter than the time after which a writer leaves a silent pipeline. */
    private static final Duration PACKET_LOSS_TIME = Duration.ofMillis(100);

    /** A paused server that is then killed loses the packets in its sockets, which the members before it have stored. */
    void killWriters(WriterProcesses writers) throws IOException, InterruptedException {
        if (divergesReplicas) {
            getChunkServer(0).pause();
            Thread.sleep(PACKET_LOSS_TIME);
        }
        writers.killProcesses();
    }

    void prepareForExpiry() throws IOException {
        if (divergesReplicas) {
            getChunkServer(0).kill();
            getChunkServer(1).pause();
            requireNonNull(cluster).startNode(getChunkServer(0));
        }
    }

    /** Runs once a third of the files is closed. The paused server has missed the fences of those. */
    void interruptRecovery(String leaderAddress) throws IOException {
        if (killsLeader) {
            LocalCluster.killNodes(requireNonNull(cluster).getMetadataServers().stream()
                    .filter(node -> node.getAddress().equals(leaderAddress))
                    .toList());
        }
        if (divergesReplicas) {
            getChunkServer(1).resume();
        }
    }

    void restoreCluster() throws IOException {
        if (cluster != null) {
            getChunkServer(1).resume();
            cluster.start();
        }
    }

    private LocalNode getChunkServer(int index) {
        return requireNonNull(cluster).getChunkServers().get(index);
    }
}
