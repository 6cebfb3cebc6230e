package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a flush still has to send decides its duration on a real network. */
class PacedWriterTest extends SimulatedClientFixture {
    private static final int MAX_MESSAGE_BYTES = 129 << 10;

    private final IntSummaryStatistics payloadLengths = new IntSummaryStatistics();
    private AsyncWriter writer;

    PacedWriterTest() {
        super(ClusterOptions.DEFAULT.withSettings(
                new MetadataSettings(16 << 20, Duration.ofSeconds(10), Duration.ofSeconds(30), Duration.ofSeconds(120)),
                ClusterOptions.DEFAULT.chunkServerSettings()));
    }

    @BeforeEach
    void startWriter() throws IOException {
        writer = startRecording(writerClient, PATH);
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.source().equals(writerClient.getHost())) {
                payloadLengths.accept(envelope.payloadLength());
            }
        });
    }

    @Test
    void sendsAllButTheLastBatchBeforeTheFlush() throws IOException {
        for (int frameCount = 1; frameCount <= 25; frameCount++) {
            cluster.waitForResult(writeNext(writer, 80_000));
            cluster.runFor(Duration.ofMillis(40));

            assertThat(payloadLengths.getSum()).isGreaterThanOrEqualTo(frameCount * 80_000L - MAX_MESSAGE_BYTES);
        }
        assertContent(PATH, 1000);
        assertThat(cluster.waitForResult(writer.flush())).isEqualTo(2_001_000);
        assertContent(PATH, 2_001_000);
    }

    @Test
    void copiesWriteOfSeveralBatchesWhollyOrNotAtAll() throws IOException {
        AsyncWriter smallWriter =
                startRecording(cluster.createClient(config -> config.withStreamBufferBytes(200_000)), "/small");

        assertThat(writeNext(smallWriter, 1 << 20)).isCompleted();
        assertThat(writeNext(smallWriter, 1 << 20).cancel(false)).isTrue();

        assertThat(cluster.waitForResult(smallWriter.flush())).isEqualTo(1000 + (1 << 20));
        assertContent("/small", 1000 + (1 << 20));
    }

    @Test
    void splitsLargeFlushSoThatMembersForwardWhileTheyReceive() throws IOException {
        flushNext(writer, 3_000_000);

        assertThat(payloadLengths.getMax()).isLessThanOrEqualTo(MAX_MESSAGE_BYTES);
        assertContent(PATH, 3_001_000);
    }
}
