package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * A feed and its follower go through 120 s without a leader, after any earlier rate, or a roll-over to a file that was opened
 * ahead. The follower's last chunk list may be older than the writer's reserves. Rates are divided by 1,024, as the chunk size is.
 */
final class LeaderOutageScenario {
    private static final String CHECK = "leader-outage";
    private static final String PATH = "/feed";
    private static final int MAX_FLUSH_BYTES = 12_500_000 / 1024;
    private static final int OUTAGE_SECONDS = 120;
    private static final Duration HALF_SECOND = Duration.ofMillis(500);

    private final Scheduler scheduler;
    private final SimulatedCluster cluster;

    private LeaderOutageScenario(Scheduler scheduler, SimulatedCluster cluster) {
        this.scheduler = scheduler;
        this.cluster = cluster;
    }

    static void runScenario(Scheduler scheduler) throws LeaseFsException {
        var cluster = new SimulatedCluster(
                scheduler,
                ClusterOptions.DEFAULT
                        .withServerCounts(3, scheduler.getRandom().nextInt(3, 10))
                        .withZoneCount(scheduler.drawChance(0.5) ? 3 : 0));
        cluster.startServers();
        cluster.runFor(Duration.ofSeconds(3));
        new LeaderOutageScenario(scheduler, cluster).loseLeader();
    }

    private void loseLeader() throws LeaseFsException {
        SimulatedClient client = cluster.createClient();
        AsyncWriter writer = client.createFile(PATH).getAsyncWriter();
        SimulatedClient followerClient = cluster.createClient();
        int earlierFlushBytes = drawFlushBytes();
        boolean rollsOver = scheduler.drawChance(0.3);
        AsyncWriter outageWriter = rollsOver ? client.createFile(PATH + ".next").getAsyncWriter() : writer;
        // A follower that starts before the first flush lists only the first chunk.
        writer.write(ByteBuffer.wrap(cluster.generateBytes(1)));
        cluster.runFor(HALF_SECOND);
        recordFeed(
                writer,
                earlierFlushBytes,
                scheduler.drawChance(0.4) ? 0 : scheduler.getRandom().nextInt(1, 15));
        if (rollsOver) {
            cluster.waitForResult(outageWriter.reserveChunks());
        }
        AsyncReader follower =
                cluster.waitForResult(followerClient.getAsyncClient().openFile(rollsOver ? PATH + ".next" : PATH));
        follower.waitForData(outageWriter.getPosition());
        cluster.runFor(HALF_SECOND);
        cluster.getNetwork().holdMessages(Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasListChunks));
        recordFeed(writer, earlierFlushBytes, scheduler.getRandom().nextInt(1, 20));

        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        if (rollsOver) {
            writer.close();
        }
        int flushBytes = drawFlushBytes();
        for (int second = 0; second < OUTAGE_SECONDS; second++) {
            long offset = outageWriter.getPosition();
            byte[] expectedBytes = cluster.generateBytes(flushBytes);
            outageWriter.write(ByteBuffer.wrap(expectedBytes));
            awaitStep(outageWriter.flush(), "flush", second);
            var buffer = ByteBuffer.allocate(flushBytes);
            awaitStep(
                    follower.waitForData(offset + flushBytes - 1).thenCompose(_ -> readFully(follower, offset, buffer)),
                    "follower's read",
                    second);
            checkInvariant(
                    Arrays.equals(buffer.array(), expectedBytes),
                    "P4-visible-prefix",
                    "the follower has read other bytes at offset %s",
                    offset);
        }
    }

    private int drawFlushBytes() {
        return scheduler.drawChance(0.5)
                ? MAX_FLUSH_BYTES
                : scheduler.getRandom().nextInt(1, MAX_FLUSH_BYTES);
    }

    private void recordFeed(AsyncWriter writer, int flushBytes, int durationSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            writer.write(ByteBuffer.wrap(cluster.generateBytes(flushBytes)));
            writer.flush();
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    private void awaitStep(CompletableFuture<?> step, String name, int second) {
        cluster.runFor(HALF_SECOND);
        checkInvariant(
                step.isDone() && !step.isCompletedExceptionally(),
                CHECK,
                "the %s in second %s without a leader is %s",
                name,
                second,
                step.state());
    }

    private static CompletableFuture<?> readFully(AsyncReader reader, long offset, ByteBuffer buffer) {
        return reader.read(offset + buffer.position(), buffer)
                .thenCompose(count -> buffer.hasRemaining() && count > 0
                        ? readFully(reader, offset, buffer).thenApply(_ -> count)
                        : CompletableFuture.completedFuture(count));
    }
}
