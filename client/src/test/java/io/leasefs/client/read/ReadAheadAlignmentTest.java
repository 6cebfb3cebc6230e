package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ReadAheadAlignmentTest extends SimulatedClientFixture {
    @Test
    void endsReadAheadFromUnalignedOffsetAtMultipleOfMaximumRequestLength() throws IOException {
        int length = 10 << 20;
        int startOffset = 12_345;
        writerClient.writeFile(PATH, generateBytes(0, length));
        AsyncReader reader = cluster.waitForResult(readerClient.getAsyncClient().openFile(PATH));
        byte[] actualBytes = new byte[length];

        try (ReadCursor cursor = reader.createCursor(startOffset, true)) {
            cursor.setExpectedEndOffset(length);
            cluster.waitForResult(cursor.requestBytes(5000));
            cluster.runFor(Duration.ofSeconds(5));
            int byteCount = cursor.copyBytes(ByteBuffer.wrap(actualBytes));

            assertThat(cursor.getPosition()).isEqualTo(9 << 20);
            assertThat(Arrays.copyOf(actualBytes, byteCount)).isEqualTo(generateBytes(startOffset, byteCount));
        }
    }
}
