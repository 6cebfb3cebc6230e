package io.leasefs.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.media.scan.InputFormat;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FencedRecorderTest extends SimulatedRecorder {
    @Test
    void keepsInputWhoseNotificationIsLaterThanTheFence() throws IOException {
        host.format = InputFormat.RAW;
        restartRecorder();
        addBytes(ByteString.copyFrom(CONTENT.generateBytes(0, 1000)));
        cluster.waitUntil(() -> host.flushedLengths.contains(1000L));
        ByteString waitingInput = ByteString.copyFrom(CONTENT.generateBytes(1000, 500));
        host.pipe.writeBytesWithoutNotification(waitingInput);
        String path = cluster.waitForResult(reader.getAsyncClient().listDirectory("/"))
                .getFirst()
                .path();

        var _ = reader.recoverLease(path);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(host.waitForExit()).contains("keeps 500 unacknowledged bytes");
        host.runDrain();
        assertThat(readRecordings()).contains(waitingInput);
    }
}
