package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.pipeline.HeartbeatMonitor;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All servers are healthy, and the writer's own link is the bottleneck. */
class SlowUplinkWriterTest extends SimulatedClientFixture {
    private static final int FILE_BYTES = 10_000_000;

    SlowUplinkWriterTest() {
        super(ClusterOptions.DEFAULT
                .withServerCounts(1, 4)
                .withSettings(
                        new MetadataSettings(
                                16 << 20, Duration.ofSeconds(10), Duration.ofSeconds(30), Duration.ofSeconds(120)),
                        ClusterOptions.DEFAULT.chunkServerSettings()));
    }

    @ParameterizedTest
    @CsvSource({"1, 125000", "8, 1250000"})
    void uploadsAtTwoThirdsOfLinkRateOrMore(int fileCount, int bytesPerSecond) throws IOException {
        assertUploadsComplete(fileCount, bytesPerSecond);
    }

    @Test
    void uploadSurvivesSuddenDropOfLinkRate() throws IOException {
        for (int index = 0; index < 2; index++) {
            writerClient.writeFile("/earlier" + index, generateBytes(0, FILE_BYTES));
        }

        assertUploadsComplete(1, 125_000);
    }

    @Test
    void uploadSurvivesSuddenDropTo200KilobitsPerSecond() throws IOException {
        for (int index = 0; index < 2; index++) {
            writerClient.writeFile("/earlier" + index, generateBytes(0, FILE_BYTES));
        }

        assertUploadsComplete(1, 25_000);
    }

    private void assertUploadsComplete(int fileCount, int bytesPerSecond) throws IOException {
        var writers = new ArrayList<AsyncWriter>();
        for (int index = 0; index < fileCount; index++) {
            writers.add(writerClient.createFile(PATH + index).getAsyncWriter());
        }
        writerClient.getHost().setLinkRate(bytesPerSecond);

        var closes = new ArrayList<CompletableFuture<Long>>();
        writers.forEach(writer -> closes.add(writeNext(writer, FILE_BYTES).thenCompose(_ -> writer.close())));
        cluster.runFor(Duration.ofSeconds(3L * fileCount * FILE_BYTES / bytesPerSecond / 2));

        assertThat(closes).allSatisfy(close -> assertThat(close).isCompletedWithValue((long) FILE_BYTES));
        assertContent(PATH + 0, FILE_BYTES);
    }

    @Test
    void recordingKeepsUpOverRoundTripOfMoreThanOneSecond() throws IOException {
        cluster.getNetwork().setLatency(Duration.ofMillis(550), Duration.ofMillis(551));
        AsyncWriter writer = startRecording(writerClient, PATH);

        recordFeed(writer, 400_000, 60);

        assertThat(writer.getPosition() - writer.getFlushedLength()).isLessThan(10 * 400_000);
        assertThat(writer.getFlushedLength()).isGreaterThan(50 * 400_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 550, 400000", "0, 900, 400000", "5, 900, 400000", "0, 1200, 150000"})
    void recordingCatchesUpAfterRoundTripRisesAboveOneSecond(int earlierSeconds, int latencyMillis, int bytesPerSecond)
            throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        recordFeed(writer, bytesPerSecond, earlierSeconds);
        cluster.getNetwork().setLatency(Duration.ofMillis(latencyMillis), Duration.ofMillis(latencyMillis + 1));

        recordFeed(writer, bytesPerSecond, 120);

        assertThat(writer.getFlushedLength()).isGreaterThan((earlierSeconds + 105L) * bytesPerSecond);
    }

    @Test
    void recordingCatchesUpAfterOutage() throws IOException {
        int feedBytesPerSecond = 125_000;
        AsyncWriter writer = startRecording(writerClient, PATH);
        writerClient.getHost().setLinkRate(1.5 * feedBytesPerSecond);
        recordFeed(writer, feedBytesPerSecond, 20);
        SimulatedNetwork.Partition outage = cluster.getNetwork()
                .partitionHosts(
                        List.of(writerClient.getHost()),
                        cluster.getChunkServers().stream()
                                .map(server -> server.getHost())
                                .toList());
        recordFeed(writer, feedBytesPerSecond, 15);
        outage.removePartition();

        CompletableFuture<Long> lastFlush = recordFeed(writer, feedBytesPerSecond, 100);

        assertThat(lastFlush).isCompletedWithValue(writer.getPosition());
        assertContent(PATH, (int) writer.getPosition());
    }

    @Test
    void incompleteMessageIsNotSilenceWhileItsBytesArrive() {
        var inputCounter = new AtomicLong();
        var silence = new CompletableFuture<Void>();
        HeartbeatMonitor.startForPipeline(
                        writerClient.getHost().getProcess().createLoop(), () -> {}, () -> silence.complete(null))
                .observeInput(inputCounter::get);

        for (int seconds = 0; seconds < 10; seconds++) {
            inputCounter.incrementAndGet();
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(silence).isNotDone();

        cluster.runFor(HeartbeatMonitor.PIPELINE_SILENCE_TIMEOUT.plusSeconds(1));
        assertThat(silence).isDone();
    }

    /** Flushes once a second, and returns the last flush a second after its call. */
    private CompletableFuture<Long> recordFeed(AsyncWriter writer, int bytesPerSecond, int durationSeconds) {
        var flush = new CompletableFuture<Long>();
        for (int seconds = 0; seconds < durationSeconds; seconds++) {
            flush = writeNext(writer, bytesPerSecond).thenCompose(_ -> writer.flush());
            cluster.runFor(Duration.ofSeconds(1));
        }
        return flush;
    }
}
