package io.leasefs.verification.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ReadResponse;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Mutates the messages of all four protocols, in both directions, while a simulated cluster runs a workload that
 * produces every kind of message. Calls may fail or give wrong results, because the peers lie. No process may throw,
 * spin or exceed a message limit, and the log must still replay to the same state.
 */
final class MessageFuzzer {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(2);
    private static final int CHUNK_BYTES = 64 << 10;
    private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT
            .withServerCounts(1, 4)
            .withSettings(
                    new MetadataSettings(
                            CHUNK_BYTES, Duration.ofSeconds(2), Duration.ofSeconds(3), Duration.ofSeconds(3)),
                    ChunkServerSettings.DEFAULT);

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, OPTIONS);
    private final AsyncClient client = cluster.createClient().getAsyncClient();

    static void runInput(FuzzInput input) throws IOException {
        var fuzzer = new MessageFuzzer();
        var rules = new MessageRewriteRules(input);
        fuzzer.cluster.getNetwork().rewriteMessages(rules);
        try {
            fuzzer.runFileOperations();
            fuzzer.runRecoveryAndRepair();
            fuzzer.replayLog();
        } catch (InvariantViolation violation) {
            // The checker sees the reports as they were sent, and the leader sees them mutated. A mutated extent
            // gives one replica offsets that no writer wrote, which the discard checker counts as bytes of the file.
            if (!violation.getInvariantName().startsWith("P6")
                    && !(rules.hasMutatedExtent()
                            && violation.getInvariantName().equals("P1-redundant-discard"))) {
                throw violation;
            }
        }
    }

    private void runFileOperations() {
        runStep(client.createDirectory("/a", true));
        runStep(client.createFile("/a/new", CreateOptions.DEFAULT.withPublishOnClose(true)))
                .ifPresent(writer -> {
                    flushBytes(writer, CHUNK_BYTES + 100);
                    runStep(writer.close());
                });
        runStep(client.renamePath("/a/new", "/a/closed", false));
        cluster.getNetwork()
                .corruptMessages(envelope -> envelope.message() instanceof ReadResponse)
                .limitMatches(1);
        readFile("/a/closed");
        runStep(client.appendFile("/a/closed")).ifPresent(writer -> {
            flushBytes(writer, 10);
            runStep(client.openFile("/a/closed")).ifPresent(reader -> {
                CompletableFuture<Long> newLength = reader.waitForData(reader.getLength());
                flushBytes(writer, 20);
                runStep(newLength);
                runStep(reader.read(CHUNK_BYTES, ByteBuffer.allocate(200)));
                reader.close();
            });
            runStep(client.getStatus("/a/closed"));
            runStep(writer.close());
        });
        runStep(client.listDirectory("/a"));
        runStep(client.listDirectoryPage("/a", "", 1, true));
        runStep(client.getChunkLocations("/a/closed", 0, Long.MAX_VALUE));
    }

    private void runRecoveryAndRepair() {
        SimulatedClient recorder = cluster.createClient();
        runStep(recorder.getAsyncClient().createFile("/a/open")).ifPresent(writer -> flushBytes(writer, 300));
        recorder.crashProcess();
        cluster.getChunkServers().get(0).restartProcess();
        cluster.getChunkServers().get(1).restartProcess();
        cluster.runFor(Duration.ofMillis(600));
        readFile("/a/open");
        runStep(client.recoverLease("/a/open"));
        cluster.getChunkServers().get(2).crashProcess();
        runStep(client.getClusterStatus());
        runStep(client.runAdminCommand(AdminRequest.newBuilder()
                .setDeclareSilentServersDead(Empty.getDefaultInstance())
                .build()));
        cluster.runFor(Duration.ofSeconds(2));
        runStep(client.deletePath("/a", true));
        runStep(client.close());
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void replayLog() throws IOException {
        SimulatedMetadataServer server = cluster.getMetadataServers().getFirst();
        long appliedIndex = server.getState().getAppliedIndex();
        MetadataStateFuzzer.assertImageRoundTrip(server.getState());
        server.restartProcess();
        cluster.waitUntil(() -> server.getState().getAppliedIndex() >= appliedIndex, Duration.ofSeconds(30));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(server.isAlive()).isTrue();
    }

    private void flushBytes(AsyncWriter writer, int byteCount) {
        runStep(writer.write(ByteBuffer.allocate(byteCount)));
        runStep(writer.flush());
    }

    private void readFile(String path) {
        runStep(client.openFile(path)).ifPresent(reader -> {
            runStep(reader.read(0, ByteBuffer.allocate(2 * CHUNK_BYTES)));
            reader.close();
        });
    }

    /** Returns the result, or nothing if the call is still pending or has failed with a proper error. */
    private <T> Optional<T> runStep(CompletableFuture<T> call) {
        try {
            return cluster.getScheduler().runUntil(call::isDone, STEP_TIMEOUT)
                    ? Optional.ofNullable(cluster.waitForResult(call))
                    : Optional.empty();
        } catch (LeaseFsException _) {
            return Optional.empty();
        }
    }
}
