package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.testkit.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadClassTest extends SimulatedClientFixture {
    @Test
    void demandReadPassesQueuedReadAhead() throws IOException {
        int length = 4 << 20;
        writerClient.writeFile(PATH, generateBytes(0, length));
        AsyncReader reader = cluster.waitForResult(readerClient.getAsyncClient().openFile(PATH));
        // Only read-ahead starts beyond the first block. A held request holds those behind it on its connection.
        cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(ReadRequest.class, request -> request.getOffset() >= 1 << 20));

        try (ReadCursor export = reader.createCursor(0, true);
                ReadCursor seek = reader.createCursor(100_000, false)) {
            export.setExpectedEndOffset(length);
            export.requestBytes(5000);
            cluster.runFor(Duration.ofSeconds(1));
            CompletableFuture<?> demand = seek.requestBytes(5000);
            cluster.runFor(Duration.ofMillis(40));

            assertThat(demand).isCompleted();
            ByteBuffer bytes = ByteBuffer.allocate(5000);
            seek.copyBytes(bytes);
            assertThat(bytes.array()).isEqualTo(generateBytes(100_000, 5000));
        }
    }
}
