package io.leasefs.gateway.upload;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class InterruptedRecordingTest {
    @Test
    void interruptEndsWriteThatWaitsForTheBuffer() throws Exception {
        try (var cluster = new EmbeddedCluster(false);
                LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()))) {
            cluster.getChunkServers().getFirst().close();
            var writer = new RecordingWriter(client.createFile("/a"), _ -> {});
            var writes = new FutureTask<Void>(() -> {
                while (true) {
                    writer.write(ByteBuffer.allocate(1 << 20));
                }
            });
            Thread thread = Thread.ofPlatform().daemon().start(writes);
            waitUntil("the write blocks", () -> thread.getState() == Thread.State.WAITING);

            thread.interrupt();

            assertThatThrownBy(writes::get).hasCauseInstanceOf(InterruptedIOException.class);
            waitUntil("the file is closed", () -> !client.getStatus("/a").isOpen());
            assertThat(client.getStatus("/a").length()).isZero();
        }
    }
}
