package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.chunkserver.ChunkServerNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.playback.Timeline;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Upload;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class FootageOutageTest {
    @Test
    void waitsForLengthOfOpenFile(@TempDir Path directory) throws Exception {
        try (var cluster = new EmbeddedCluster(false);
                LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()))) {
            var feed = new TestFeed(client, directory);
            Upload upload = feed.startUpload(feed.encodeSource(Format.MP4, 3, ""));
            upload.writeSeconds(0, 3, 0);
            var resumption = new CompletableFuture<Boolean>();
            var request = new FutureTask<>(() -> feed.footage.getTimeline(createRange(0, 3)));
            try {
                cluster.getChunkServers().forEach(server -> pauseServer(server, resumption));
                Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().start(request), Duration.ofSeconds(1));
            } finally {
                resumption.complete(true);
            }

            assertThat(request.get().spans()).extracting(Timeline.Span::end).containsExactly(TestFeed.getTime(3));
            upload.writer.closeAtEnd();
        }
    }

    /** Blocks the server's loop in a callback. The callback of a future that is already complete runs on the caller's thread instead. */
    private static void pauseServer(ChunkServerNode server, CompletableFuture<Boolean> resumption) {
        Thread caller = Thread.currentThread();
        boolean isPaused = false;
        while (!isPaused) {
            var isOnLoop = new CompletableFuture<Boolean>();
            var _ = server.fetchStatistics().thenRun(() -> {
                isOnLoop.complete(!Thread.currentThread().equals(caller));
                if (isOnLoop.join()) {
                    resumption.join();
                }
            });
            isPaused = isOnLoop.join();
        }
    }
}
