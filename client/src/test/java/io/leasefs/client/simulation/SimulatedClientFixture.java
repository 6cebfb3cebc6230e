package io.leasefs.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;

/** A simulated cluster with 64 KiB chunks, two clients, and the content that the tests write. */
public abstract class SimulatedClientFixture {
    public static final String PATH = "/feed";
    public static final int CHUNK_BYTES = 64 << 10;

    public final SimulatedCluster cluster;
    public final SimulatedClient writerClient;
    public final SimulatedClient readerClient;

    public SimulatedClientFixture() {
        this(ClusterOptions.DEFAULT);
    }

    public SimulatedClientFixture(ClusterOptions options) {
        this(options, 1);
    }

    public SimulatedClientFixture(ClusterOptions options, long seed) {
        cluster = SimulatedCluster.startCluster(seed, options);
        writerClient = cluster.createClient();
        readerClient = cluster.createClient();
    }

    /** Returns the bytes {@code [offset, offset + length)} of one fixed, incompressible file. */
    public static byte[] generateBytes(long offset, int length) {
        var bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) ChunkId.computeDigest(offset + index, 0);
        }
        return bytes;
    }

    public static Predicate<Envelope> matchAcknowledgementTo(SimulatedNode node) {
        return Envelope.matchMessage(PipelineResponse.class, PipelineResponse::hasAcknowledged)
                .and(envelope -> envelope.destination().equals(node.getHost()));
    }

    public static CompletableFuture<Void> writeNext(AsyncWriter writer, int length) {
        return writer.write(ByteBuffer.wrap(generateBytes(writer.getPosition(), length)));
    }

    public long flushNext(AsyncWriter writer, int length) throws LeaseFsException {
        cluster.waitForResult(writeNext(writer, length));
        return cluster.waitForResult(writer.flush());
    }

    /** Returns a writer that has its reserves and has flushed 1,000 bytes. */
    public AsyncWriter startRecording(SimulatedClient client, String path) throws LeaseFsException {
        AsyncWriter writer = client.createFile(path).getAsyncWriter();
        cluster.waitForResult(writer.reserveChunks());
        flushNext(writer, 1000);
        cluster.runFor(Duration.ofMillis(100));
        return writer;
    }

    public void assertContent(String path, int expectedLength) throws LeaseFsException {
        assertThat(readerClient.readFile(path)).isEqualTo(generateBytes(0, expectedLength));
    }

    public void assertFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
        assertThatThrownBy(() -> cluster.waitForResult(future))
                .isInstanceOfSatisfying(
                        LeaseFsException.class,
                        error -> assertThat(error.getCode())
                                .as(error.getMessage())
                                .isEqualTo(expectedCode));
    }

    public Duration getSimulatedTime() {
        return Duration.ofNanos(cluster.getScheduler().getNanoTime());
    }

    @AfterEach
    public void checkClientsReleaseEveryBuffer() throws LeaseFsException {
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
