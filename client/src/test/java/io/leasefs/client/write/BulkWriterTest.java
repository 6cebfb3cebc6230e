package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream without flushes sends to its next chunk before the full one has acknowledged its packets. */
class BulkWriterTest extends SimulatedClientFixture {
    private long sentBytes;

    @BeforeEach
    void countSentBytes() {
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.source().equals(writerClient.getHost())) {
                sentBytes += envelope.payloadLength();
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "1, true", "1, false"})
    void keepsEveryByteIfEitherOverlappingChunkFails(int chunkIndex, boolean isCrash) throws IOException {
        int lengthBytes = 6 * CHUNK_BYTES + 1;
        CompletableFuture<Long> closed = closeWithStalledFirstChunk(lengthBytes, Duration.ofMillis(80));

        if (isCrash) {
            getTail(chunkIndex).crashProcess();
        } else {
            getTail(chunkIndex).pauseProcess();
        }

        assertThat(cluster.waitForResult(closed)).isEqualTo(lengthBytes);
        assertContent(PATH, lengthBytes);
    }

    @Test
    void flushPointNeverOvertakesUnacknowledgedChunk() throws IOException {
        CompletableFuture<Long> closed = closeWithStalledFirstChunk(2 * CHUNK_BYTES, Duration.ofSeconds(1));
        assertThat(readerClient.readFile(PATH)).isEmpty();
        assertThat(closed).isNotDone();

        getTail(0).crashProcess();
        writerClient.crashProcess();

        assertThat(readerClient.recoverLease(PATH)).isZero();
    }

    /** Returns once chunk 1 has received packets, while chunk 0 has acknowledged none. */
    private CompletableFuture<Long> closeWithStalledFirstChunk(int lengthBytes, Duration stall) throws IOException {
        AsyncWriter writer = writerClient.createFile(PATH).getAsyncWriter();
        cluster.waitForResult(writer.reserveChunks());
        getTail(0).getDisks().forEach(disk -> disk.stallFor(stall));
        writeNext(writer, CHUNK_BYTES + CHUNK_BYTES / 2);
        writeNext(writer, lengthBytes - (int) writer.getPosition());
        CompletableFuture<Long> closed = writer.close();
        cluster.runFor(Duration.ofMillis(20));
        assertThat(sentBytes).isGreaterThan(CHUNK_BYTES + CHUNK_BYTES / 2);
        return closed;
    }

    private SimulatedChunkServer getTail(int chunkIndex) {
        return cluster.getMembers(cluster.getFile(PATH).getOpenChunks().get(chunkIndex))
                .getLast();
    }
}
