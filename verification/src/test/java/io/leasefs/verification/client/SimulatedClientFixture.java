package io.leasefs.verification.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.verification.simulation.ClusterOptions;
import io.leasefs.verification.simulation.Envelope;
import io.leasefs.verification.simulation.SimulatedClient;
import io.leasefs.verification.simulation.SimulatedCluster;
import io.leasefs.verification.simulation.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;

/** A simulated cluster with 64 KiB chunks, two clients, and the content that the tests write. */
abstract class SimulatedClientFixture {
    static final String PATH = "/feed";
    static final int CHUNK_BYTES = 64 << 10;

    final SimulatedCluster cluster;
    final SimulatedClient writerClient;
    final SimulatedClient readerClient;

    SimulatedClientFixture() {
        this(ClusterOptions.DEFAULT);
    }

    SimulatedClientFixture(ClusterOptions options) {
        cluster = SimulatedCluster.startCluster(1, options);
        writerClient = cluster.createClient();
        readerClient = cluster.createClient();
    }

    /** Returns the bytes {@code [offset, offset + length)} of one fixed, incompressible file. */
    static byte[] generateBytes(long offset, int length) {
        var bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) ChunkId.computeDigest(offset + index, 0);
        }
        return bytes;
    }

    static Predicate<Envelope> matchAcknowledgementTo(SimulatedNode node) {
        return Envelope.matchMessage(PipelineResponse.class, PipelineResponse::hasAcknowledged)
                .and(envelope -> envelope.destination().equals(node.getHost()));
    }

    static CompletableFuture<Void> writeNext(AsyncWriter writer, int length) {
        return writer.write(ByteBuffer.wrap(generateBytes(writer.getPosition(), length)));
    }

    long flushNext(AsyncWriter writer, int length) throws LeaseFsException {
        cluster.waitForResult(writeNext(writer, length));
        return cluster.waitForResult(writer.flush());
    }

    /** Returns a writer that has its reserves and has flushed 1,000 bytes. */
    AsyncWriter startRecording(SimulatedClient client, String path) throws LeaseFsException {
        AsyncWriter writer = client.createFile(path).getAsyncWriter();
        cluster.waitForResult(writer.reserveChunks());
        flushNext(writer, 1000);
        cluster.runFor(Duration.ofMillis(100));
        return writer;
    }

    void assertContent(String path, int expectedLength) throws LeaseFsException {
        assertThat(readerClient.readFile(path)).isEqualTo(generateBytes(0, expectedLength));
    }

    void assertFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
        assertThatThrownBy(() -> cluster.waitForResult(future))
                .isInstanceOfSatisfying(
                        LeaseFsException.class,
                        error -> assertThat(error.getCode())
                                .as(error.getMessage())
                                .isEqualTo(expectedCode));
    }

    Duration getSimulatedTime() {
        return Duration.ofNanos(cluster.getScheduler().getNanoTime());
    }

    @AfterEach
    void checkClientsReleaseEveryBuffer() throws LeaseFsException {
        for (SimulatedClient client : cluster.getClients()) {
            if (client.getHost().isRunning()) {
                cluster.waitForResult(client.getAsyncClient().close());
                cluster.runFor(Duration.ofSeconds(1));
                assertThat(client.getAsyncClient().getBufferedBytes()).isZero();
                assertThat(client.getHost().getProcess().getAllocator().getLiveBufferCount())
                        .isZero();
            }
        }
    }
}
