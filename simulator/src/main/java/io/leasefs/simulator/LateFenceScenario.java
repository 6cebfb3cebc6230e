package io.leasefs.simulator;

import static io.leasefs.testkit.Envelope.matchMessage;
import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import com.google.common.primitives.Bytes;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * A flush is committed in one chunk, and hedged to the next on only two servers. The third server gets its fence after the
 * leader has decided the seals, so its report is outdated. Random faults do not reach that order, so it has its own cluster.
 */
final class LateFenceScenario {
    private static final String PATH = "/recording";
    private static final int MAX_FLUSH_BYTES = 10_000;
    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);
    private static final Predicate<Envelope> APPEND = matchMessage(PipelineRequest.class, PipelineRequest::hasAppend);

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;

    private LateFenceScenario(SimulatedCluster cluster) {
        this.cluster = cluster;
        network = cluster.getNetwork();
    }

    static void runScenario(Scheduler scheduler) throws LeaseFsException {
        var cluster =
                new SimulatedCluster(scheduler, ClusterOptions.DEFAULT.withServerCounts(1, Protocols.REPLICA_COUNT));
        cluster.startServers();
        new LateFenceScenario(cluster).recoverBehindLateFence();
    }

    private void recoverBehindLateFence() throws LeaseFsException {
        SimulatedClient writerClient = cluster.createClient();
        SimulatedClient.BlockingWriter writer = writerClient.createFile(PATH);
        byte[] firstBytes = drawBytes();
        byte[] hedgedBytes = drawBytes();
        writer.writeAndFlush(firstBytes);
        cluster.runFor(SETTLING_TIME);
        SimulatedNode lateServer = hedgeFlushToTwoServers(writer, hedgedBytes);
        writerClient.crashProcess();
        cluster.runFor(SETTLING_TIME);
        // The full report after a restart has the replica's true end, but still the writer's version.
        lateServer.restartProcess();
        cluster.runFor(SETTLING_TIME);

        // Without reads no copy can give the hedge's chunk its third replica.
        network.dropMessages(matchMessage(ReadRequest.class, _ -> true));
        MessageRule heldFences =
                network.holdMessages(matchMessage(ReportCommand.class, command -> command.getFencesCount() > 0)
                        .and(envelope -> envelope.destination().equals(lateServer.getHost())));
        SimulatedClient readerClient = cluster.createClient();
        readerClient.recoverLease(PATH);
        cluster.runFor(SETTLING_TIME);
        heldFences.removeRule();
        cluster.runFor(SETTLING_TIME);
        network.removeRules();

        checkInvariant(
                Arrays.equals(readerClient.readFile(PATH), Bytes.concat(firstBytes, hedgedBytes)),
                "P1-durability",
                "%s lacks a committed flush after a late fence",
                PATH);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
    }

    /** Returns the tail of the hedge's pipeline, which does not get the packets. */
    private SimulatedNode hedgeFlushToTwoServers(SimulatedClient.BlockingWriter writer, byte[] bytes)
            throws LeaseFsException {
        network.dropMessages(matchMessage(PipelineResponse.class, PipelineResponse::hasAcknowledged)
                .and(envelope -> cluster.getNode(envelope.destination()) instanceof SimulatedClient));
        List<Envelope> sentAppends = new ArrayList<>();
        network.observeSends(envelope -> {
            if (APPEND.test(envelope)) {
                sentAppends.add(envelope);
            }
        });
        int tailAppendIndex = 2 * Protocols.REPLICA_COUNT - 1;
        network.dropMessages(APPEND.and(_ -> sentAppends.size() > tailAppendIndex));
        writer.writeBytes(bytes);
        var _ = writer.getAsyncWriter().flush();
        cluster.waitUntil(() -> sentAppends.size() > tailAppendIndex);
        return cluster.getNode(sentAppends.get(tailAppendIndex).destination());
    }

    private byte[] drawBytes() {
        return cluster.generateBytes(cluster.getScheduler().getRandom().nextInt(1, MAX_FLUSH_BYTES));
    }
}
