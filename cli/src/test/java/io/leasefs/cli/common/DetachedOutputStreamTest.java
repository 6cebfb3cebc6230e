package io.leasefs.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DetachedOutputStreamTest {
    @Test
    void queuesAndThenCountsLinesWhileTheTargetIsBlocked() throws IOException, InterruptedException {
        var release = new CompletableFuture<Boolean>();
        var lines = new LinkedBlockingQueue<String>();
        var output = new DetachedOutputStream(line -> {
            release.join();
            lines.add(new String(line, UTF_8));
        });
        int keptCount = DetachedOutputStream.QUEUE_CAPACITY + 1;

        for (int number = 0; number < keptCount + 7; number++) {
            output.write(Integer.toString(number).getBytes(UTF_8));
        }
        release.complete(true);

        for (int number = 0; number < keptCount; number++) {
            assertThat(lines.take()).isEqualTo(Integer.toString(number));
        }
        output.write("last".getBytes(UTF_8));
        assertThat(lines.take()).startsWith("7 log lines were dropped");
        assertThat(lines.take()).isEqualTo("last");
    }
}
