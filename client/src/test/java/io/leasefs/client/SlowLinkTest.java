package io.leasefs.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parallel copies of a recursive {@code put} or {@code get} share a slow link to a healthy cluster. */
class SlowLinkTest extends SimulatedClientFixture {
    private static final int SERVER_COUNT = 3;

    SlowLinkTest() {
        super(ClusterOptions.DEFAULT
                .withServerCounts(1, SERVER_COUNT)
                .withSettings(
                        new MetadataSettings(
                                64 << 20, Duration.ofSeconds(60), Duration.ofMinutes(5), Duration.ofHours(1)),
                        ClusterOptions.DEFAULT.chunkServerSettings()));
    }

    @Test
    void oneUploadCompletes() {
        assertUploadsComplete(1, 3200 << 10);
    }

    @Test
    @ExpectedFailure("the wait for the client's own link counts against flush.timeout")
    void parallelUploadsComplete() {
        assertUploadsComplete(16, 200 << 10);
    }

    @Test
    void oneDownloadCompletes() throws IOException {
        assertDownloadsComplete(1, 2000 << 10);
    }

    @Test
    void parallelDownloadsComplete() throws IOException {
        assertDownloadsComplete(16, 2000 << 10);
    }

    /** A server starts a read only when its earlier responses have left, which takes longer than a grant lasts. */
    @ParameterizedTest
    @CsvSource({"16, 2000", "12, 4000"})
    void downloadsOutlastTheirGrants(int fileCount, int fileKibibytes) throws IOException {
        cluster.getNetwork().setHighWatermarkBytes(64 << 10);
        assertDownloadsComplete(fileCount, fileKibibytes << 10);
    }

    /** Each of 16 streams has the share that each of 128 has at 2 Mbit/s. */
    private void assertUploadsComplete(int fileCount, int fileBytes) {
        writerClient.getHost().setLinkRate(250_000.0 / 8);

        assertCopiesComplete(
                fileCount,
                index -> writerClient
                        .getAsyncClient()
                        .createFile(PATH + index)
                        .thenCompose(writer -> writeNext(writer, fileBytes).thenCompose(_ -> writer.close())));
    }

    /** The client has one loop, and so one connection per server, because a simulated link does not interleave connections. */
    private void assertDownloadsComplete(int fileCount, int fileBytes) throws IOException {
        for (int index = 0; index < fileCount; index++) {
            writerClient.writeFile(PATH + index, generateBytes(0, fileBytes));
        }
        cluster.runFor(Duration.ofSeconds(5));
        SimulatedProcess process = cluster.getNetwork().addHost("downloader").startProcess();
        var client = new AsyncClient(
                List.of(process.createLoop()), process, process.getAllocator(), readerClient.getConfig());
        // The simulator limits only senders, so each server gets an equal share of a downlink of 500 kbit/s.
        cluster.getChunkServers().forEach(server -> server.getHost().setLinkRate(62_500.0 / SERVER_COUNT));

        assertCopiesComplete(
                fileCount,
                index -> client.openFile(PATH + index)
                        .thenCompose(reader -> reader.read(0, ByteBuffer.allocate(fileBytes))));
    }

    private void assertCopiesComplete(int fileCount, IntFunction<CompletableFuture<?>> copyStarter) {
        List<CompletableFuture<?>> copies =
                IntStream.range(0, fileCount).mapToObj(copyStarter).toList();
        var firstFailure = new CompletableFuture<@Nullable Throwable>();
        copies.forEach(copy -> copy.exceptionally(error -> {
            firstFailure.complete(error);
            return null;
        }));
        CompletableFuture.allOf(copies.toArray(CompletableFuture[]::new)).thenRun(() -> firstFailure.complete(null));
        cluster.waitUntil(firstFailure::isDone, Duration.ofHours(1));

        assertThat(firstFailure.resultNow()).isNull();
    }
}
