package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One file: what its writers wrote and had acknowledged, and what a reader that follows it has seen. */
final class Recording {
    private static final long READ_RETRY_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    private final SimulatedCluster cluster;
    private final long fileId;
    private final Set<Long> flushPoints = new HashSet<>(List.of(0L));
    private final ByteArrayOutputStream seenBytes = new ByteArrayOutputStream();
    private SimulatedClient client;
    private AsyncWriter writer;
    private byte[] writtenBytes = {};
    private long acknowledgedLength;
    private long seenLength;

    Recording(SimulatedCluster cluster, SimulatedClient client, AsyncWriter writer) {
        this.cluster = cluster;
        this.client = client;
        this.writer = writer;
        fileId = writer.getFileId();
    }

    long getFileId() {
        return fileId;
    }

    ChunkId getChunkId(int chunkIndex) {
        return new ChunkId(fileId, chunkIndex);
    }

    FileInode getFile() {
        return cluster.getFile(fileId);
    }

    SimulatedClient getClient() {
        return client;
    }

    /** Returns the head, middle and tail of the lowest open chunk. */
    List<SimulatedChunkServer> getPipeline() {
        return cluster.getMembers(getFile().getOpenChunks().getFirst());
    }

    byte[] getWrittenBytes() {
        return writtenBytes;
    }

    long getAcknowledgedLength() {
        return acknowledgedLength;
    }

    /** Writes {@code byteCount} random bytes without a flush, and returns them. */
    byte[] writeBytes(int byteCount) {
        byte[] bytes = cluster.generateBytes(byteCount);
        writtenBytes = Bytes.concat(writtenBytes, bytes);
        var _ = writer.write(ByteBuffer.wrap(bytes));
        return bytes;
    }

    CompletableFuture<Long> startFlush(int byteCount) {
        writeBytes(byteCount);
        return trackFlush(writer.flush());
    }

    void flushBytes(int byteCount) throws LeaseFsException {
        assertThat(cluster.waitForResult(startFlush(byteCount))).isEqualTo(writtenBytes.length);
    }

    CompletableFuture<Long> startClose() {
        return trackFlush(writer.close());
    }

    void closeFile() throws LeaseFsException {
        assertThat(cluster.waitForResult(startClose())).isEqualTo(writtenBytes.length);
    }

    /** Continues the closed file at {@code path} with a writer of {@code nextClient}. */
    void appendFrom(SimulatedClient nextClient, String path) throws LeaseFsException {
        writer = nextClient.appendFile(path).getAsyncWriter();
        client = nextClient;
        writtenBytes = Arrays.copyOf(writtenBytes, (int) writer.getPosition());
    }

    /** Reads every byte as soon as it is visible, until the file is closed. A failed read is repeated. */
    void followFile(AsyncReader reader) {
        int offset = seenBytes.size();
        var buffer = ByteBuffer.allocate(1 << 16);
        var _ = reader.waitForData(offset)
                .thenCompose(length -> {
                    seenLength = Math.max(seenLength, length);
                    return length > offset ? reader.read(offset, buffer) : CompletableFuture.completedFuture(0);
                })
                .whenComplete((byteCount, error) -> {
                    if (error != null) {
                        cluster.getScheduler().schedule(READ_RETRY_DELAY_NANOS, () -> followFile(reader));
                    } else if (byteCount > 0) {
                        seenBytes.write(buffer.array(), 0, byteCount);
                        followFile(reader);
                    }
                });
    }

    /** Checks the bytes of the closed file against every acknowledgement and everything that the follower saw. */
    void checkContent(byte[] bytes) {
        assertThat((long) bytes.length)
                .as("the length of file %d", fileId)
                .isGreaterThanOrEqualTo(acknowledgedLength)
                .isGreaterThanOrEqualTo(seenLength)
                .isIn(flushPoints);
        checkBytes(0, bytes);
        checkBytes(0, seenBytes.toByteArray());
    }

    void checkBytes(long offset, byte[] bytes) {
        assertThat(Arrays.mismatch(bytes, Arrays.copyOfRange(writtenBytes, (int) offset, (int) offset + bytes.length)))
                .as("the first wrong byte of file %d after offset %d", fileId, offset)
                .isNegative();
    }

    private CompletableFuture<Long> trackFlush(CompletableFuture<Long> flush) {
        flushPoints.add((long) writtenBytes.length);
        return flush.thenApply(length -> {
            acknowledgedLength = Math.max(acknowledgedLength, length);
            return length;
        });
    }
}
