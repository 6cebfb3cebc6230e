package io.leasefs.verification.client;

import static io.leasefs.client.simulation.SimulatedClientFixture.generateBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.LeaseFsOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocking calls of the Java client while chunk server processes are paused. */
@Timeout(120)
class PausedServerTest {
    private static LocalCluster cluster;
    private static ClientConfig config;

    private final LeaseFsClient client = LeaseFsClient.connect(config);

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startTemporary(ClusterSettings.DEFAULT
                .withMetadataServerCount(3)
                .withChunkServerCount(3)
                .withChunkSizeBytes(4 << 20));
        config = ClientConfig.load(cluster.getClientConfigFile());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @AfterEach
    void closeClient() {
        client.close();
        assertThat(client.getAsyncClient().getBufferedBytes()).isZero();
    }

    @Test
    void concurrentStreamsReadCorrectBytesWhileServerIsPaused() throws Exception {
        byte[] expectedBytes = writeFile("/concurrent", 13_000_001);
        int prefixBytes = 1_000_000;
        LocalNode server = cluster.getChunkServers().getFirst();
        var inputs = new ArrayList<LeaseFsInputStream>();
        for (int index = 0; index < 6; index++) {
            inputs.add(client.openFile("/concurrent"));
            assertThat(inputs.getLast().readNBytes(prefixBytes)).isEqualTo(generateBytes(0, prefixBytes));
        }

        server.pause();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            byte[] expectedSuffix = Arrays.copyOfRange(expectedBytes, prefixBytes, expectedBytes.length);
            for (Future<byte[]> suffix : inputs.stream()
                    .map(input -> executor.submit(input::readAllBytes))
                    .toList()) {
                assertThat(Arrays.mismatch(suffix.get(), expectedSuffix)).isEqualTo(-1);
            }
        } finally {
            server.resume();
            inputs.forEach(LeaseFsInputStream::close);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"call was interrupted", "stream is closed", "client is closed"})
    void blockedReadEndsWithCause(String expectedMessage) throws Exception {
        String path = "/blocked " + expectedMessage;
        writeFile(path, 1000);
        try (LeaseFsInputStream _ = client.openFile(path);
                LeaseFsInputStream input = client.openFile(path)) {
            for (LocalNode server : cluster.getChunkServers()) {
                server.pause();
            }
            var read = new FutureTask<Integer>(input::read);
            Thread thread = Thread.ofPlatform().start(read);
            assertThat(thread.join(Duration.ofMillis(5))).isFalse();

            switch (expectedMessage) {
                case "call was interrupted" -> thread.interrupt();
                case "stream is closed" -> input.close();
                default -> client.close();
            }

            assertThatThrownBy(read::get).hasMessageContaining(expectedMessage);
            assertThat(input.getPosition()).isZero();
        } finally {
            for (LocalNode server : cluster.getChunkServers()) {
                server.resume();
            }
        }
    }

    @Test
    void interruptedWriteReportsItsBytesAndLeavesStreamUsable() throws Exception {
        byte[] expectedBytes = generateBytes(0, (int) config.streamBufferBytes() + 13_000_000);
        try (LeaseFsOutputStream output = client.createFile("/interrupted")) {
            InterruptedIOException interruption;
            for (LocalNode server : cluster.getChunkServers()) {
                server.pause();
            }
            try {
                Thread.currentThread().interrupt();
                interruption = assertThrows(InterruptedIOException.class, () -> output.write(expectedBytes));
                assertThatThrownBy(output::flush).isInstanceOf(InterruptedIOException.class);
                assertThat(Thread.interrupted()).isTrue();
            } finally {
                for (LocalNode server : cluster.getChunkServers()) {
                    server.resume();
                }
            }
            assertThat(output.getPosition()).isEqualTo(interruption.bytesTransferred);
            output.write(
                    expectedBytes, interruption.bytesTransferred, expectedBytes.length - interruption.bytesTransferred);
        }

        try (LeaseFsInputStream input = client.openFile("/interrupted")) {
            assertThat(Arrays.mismatch(input.readAllBytes(), expectedBytes)).isEqualTo(-1);
        }
    }

    private byte[] writeFile(String path, int lengthBytes) throws IOException {
        byte[] bytes = generateBytes(0, lengthBytes);
        try (LeaseFsOutputStream output = client.createFile(path)) {
            output.write(bytes);
        }
        return bytes;
    }
}
