package io.leasefs.client;

import static io.leasefs.client.simulation.SimulatedClientFixture.generateBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests what the simulator cannot: threads, interrupts and the stream classes, on real sockets. */
@Timeout(120)
class BlockingClientTest {
    private static EmbeddedCluster cluster;
    private static ClientConfig config;

    private final LeaseFsClient client = LeaseFsClient.connect(config);

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new EmbeddedCluster(false, 3);
        config = ClientConfig.load(cluster.writeClientConfigFile());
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
    void asynchronousCallsTakeEffectInCallOrder() throws Exception {
        LeaseFsOutputStream output = client.createFile("/ordered");

        var firstWrite = output.writeAsync(ByteBuffer.wrap(generateBytes(0, 1000)));
        var flushedLength = output.flushAsync();
        var secondWrite = output.writeAsync(ByteBuffer.wrap(generateBytes(1000, 500)));
        var closedLength = output.closeAsync();

        assertThat(flushedLength.get()).isEqualTo(1000);
        assertThat(closedLength.get()).isEqualTo(1500);
        assertThat(firstWrite).isCompleted();
        assertThat(secondWrite).isCompleted();
        try (LeaseFsInputStream input = client.openFile("/ordered")) {
            assertThat(input.readAllBytes()).isEqualTo(generateBytes(0, 1500));
        }
    }

    @Test
    void streamsRoundTripLargeFile() throws IOException {
        byte[] expectedBytes = generateBytes(0, 40_000_001);
        try (LeaseFsOutputStream output = client.createFile("/large")) {
            output.write(expectedBytes[0]);
            output.write(expectedBytes, 1, 100_000);
            output.write(ByteBuffer.wrap(expectedBytes, 100_001, 39_900_000).asReadOnlyBuffer());
        }

        try (LeaseFsInputStream input = client.openFile("/large")) {
            assertThat(Arrays.mismatch(input.readAllBytes(), expectedBytes)).isEqualTo(-1);
            input.seek(7);
            assertThat(input.read()).isEqualTo(Byte.toUnsignedInt(expectedBytes[7]));
            var range = new byte[12_000_000];
            input.readFully(3_000_001, range, 0, range.length);
            assertThat(Arrays.mismatch(range, generateBytes(3_000_001, range.length)))
                    .isEqualTo(-1);
            assertThat(input.getPosition()).isEqualTo(8);
            assertThat(input.skip(Long.MAX_VALUE)).isEqualTo(expectedBytes.length - 8);
            assertThat(input.read()).isEqualTo(-1);
            assertThatThrownBy(() -> input.seek(expectedBytes.length + 1)).isInstanceOf(EOFException.class);
            assertThatThrownBy(() -> input.readFully(expectedBytes.length - 1, range, 0, 2))
                    .isInstanceOf(EOFException.class);
        }
    }

    @Test
    void concurrentWritesStayContiguousUnderBackPressure() throws Exception {
        int recordBytes = 1_200_000;
        try (LeaseFsClient smallClient = LeaseFsClient.connect(config.withStreamBufferBytes(1 << 20));
                LeaseFsOutputStream output = smallClient.createFile("/shared");
                ExecutorService executor = Executors.newFixedThreadPool(4)) {
            var tasks = new ArrayList<Future<?>>();
            for (int recordIndex = 0; recordIndex < 16; recordIndex++) {
                var bytes = new byte[recordBytes];
                Arrays.fill(bytes, (byte) recordIndex);
                tasks.add(executor.submit(() -> {
                    output.write(bytes);
                    assertThat(output.flushAsync().get() % recordBytes).isZero();
                    return null;
                }));
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }

        var recordValues = new HashSet<Byte>();
        try (LeaseFsInputStream input = client.openFile("/shared")) {
            while (input.available() > 0) {
                byte[] bytes = input.readNBytes(recordBytes);
                assertThat(Arrays.mismatch(bytes, 0, recordBytes - 1, bytes, 1, recordBytes))
                        .isEqualTo(-1);
                recordValues.add(bytes[0]);
            }
        }
        assertThat(recordValues).hasSize(16);
    }

    @Test
    void followingStreamReadsUntilFileCloses() throws Exception {
        LeaseFsOutputStream output = client.createFile("/followed");
        try (LeaseFsInputStream input = client.openFile("/followed");
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            input.setFollowing(true);
            Thread.currentThread().interrupt();
            assertThatThrownBy(input::read).isInstanceOf(InterruptedIOException.class);
            assertThat(Thread.interrupted()).isTrue();
            Future<byte[]> content = executor.submit(input::readAllBytes);

            for (int offset = 0; offset < 10_000_000; offset += 100_000) {
                output.write(generateBytes(offset, 100_000));
                output.flush();
            }
            output.close();

            assertThat(Arrays.mismatch(content.get(), generateBytes(0, 10_000_000)))
                    .isEqualTo(-1);
        }
    }

    @Test
    void closingClientEndsBlockedAndLaterCalls() throws Exception {
        LeaseFsOutputStream output = client.createFile("/open");
        output.write(1);
        LeaseFsInputStream input = client.openFile("/open");
        input.setFollowing(true);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Integer> read = executor.submit(() -> input.read());

            client.close();

            // The read ends with the client, or with the recovery of the aborted stream if that is faster.
            assertThat(catchThrowable(() -> assertThat(read.get()).isEqualTo(-1)))
                    .satisfiesAnyOf(
                            error -> assertThat(error).isNull(),
                            error -> assertThat(error).hasMessageContaining("client is closed"));
        }
        assertThatThrownBy(output::close).hasMessageContaining("client is closed");
        assertThatThrownBy(() -> client.getStatus("/")).hasMessageContaining("client is closed");
    }

    @Test
    void abortedStreamIsNeverPublishedAndItsCloseThrows() throws IOException {
        LeaseFsOutputStream output = client.createFile("/aborted", CreateOptions.DEFAULT.withPublishOnClose(true));
        output.write(1);
        output.flush();

        output.abort();

        assertThatThrownBy(output::close).isInstanceOf(LeaseLostException.class);
        assertThatThrownBy(() -> client.getStatus("/aborted")).isInstanceOf(NotFoundException.class);
    }

    @Test
    void wrongClusterIdFailsWithoutWaitingForTimeout() {
        try (LeaseFsClient otherClient = LeaseFsClient.connect(
                ClientConfig.create("other", config.metadataAddresses()).withOperationTimeout(Duration.ofHours(1)))) {
            assertThatThrownBy(() -> otherClient.createDirectory("/x", false))
                    .isInstanceOfSatisfying(
                            LeaseFsException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.HANDSHAKE_REJECTED));
        }
    }
}
