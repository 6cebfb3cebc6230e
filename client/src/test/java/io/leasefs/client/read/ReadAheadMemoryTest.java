package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.CaptureTime;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Compares the buffers of a stalled reader with {@code client.buffer.size}. */
class ReadAheadMemoryTest extends SimulatedClientFixture {
    private static final int BUDGET_BYTES = 1 << 20;

    @Test
    void largePacketsStayNearTheBudget() throws IOException {
        assertThat(measurePeakBytes(32 << 10)).isBetween(BUDGET_BYTES / 4L, 2L * BUDGET_BYTES);
    }

    @Test
    void smallPacketsStayNearTheBudget() throws IOException {
        assertThat(measurePeakBytes(8)).isLessThanOrEqualTo(2L * BUDGET_BYTES);
    }

    private long measurePeakBytes(int packetBytes) throws IOException {
        SimulatedClient.BlockingWriter writer = writerClient.createFile(PATH);
        for (int offset = 0; offset < BUDGET_BYTES; offset += packetBytes) {
            writer.getAsyncWriter().startPacket(new CaptureTime(1_000_000 + offset, false, false));
            writer.writeBytes(generateBytes(offset, packetBytes));
        }
        writer.closeFile();
        SimulatedClient client = cluster.createClient(
                config -> config.withStreamBufferBytes(BUDGET_BYTES).withClientBufferBytes(BUDGET_BYTES));
        AsyncReader reader = cluster.waitForResult(client.getAsyncClient().openFile(PATH));
        try (ReadCursor cursor = reader.createCursor(0, true)) {
            cursor.setExpectedEndOffset(BUDGET_BYTES);
            cluster.waitForResult(cursor.requestBytes(1));
            cluster.runFor(Duration.ofSeconds(1));
        }
        return client.getHost().getProcess().getAllocator().getPeakBytes();
    }
}
