package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.playback.Clip;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.testkit.Programs;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A feed in a cluster with chunks so small that every search spans many. */
@Timeout(600)
abstract class FootageTestCase {
    private static EmbeddedCluster cluster;
    static LeaseFsClient client;

    @TempDir
    Path directory;

    TestFeed feed;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new EmbeddedCluster(
                false,
                1,
                new MetadataSettings(
                        MetadataSettings.MIN_CHUNK_SIZE_BYTES,
                        Duration.ofMinutes(10),
                        Duration.ofMinutes(10),
                        Duration.ofMinutes(10)));
        client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void createFeed() throws IOException {
        feed = new TestFeed(client, directory);
    }

    List<String> decodeClip(double fromSeconds, double toSeconds) throws Exception {
        return feed.decodeFrames(feed.readClip(createRange(fromSeconds, toSeconds)));
    }

    /** Returns the feed as a link to a range of time sees it. */
    Footage limitFootage(double fromSeconds, double toSeconds) throws IOException {
        return new Footage(client, feed.path, createRange(fromSeconds, toSeconds), InstantSource.system());
    }

    static byte[] readClip(Footage footage, TimeRange range) throws IOException {
        try (Clip clip = footage.openClip(range)) {
            var bytes = new ByteArrayOutputStream();
            clip.writeTo(bytes);
            return bytes.toByteArray();
        }
    }

    /** Returns the first header and the segments of a playlist, each of which {@code footage} must allow. */
    static byte[] readPlaylist(Footage footage, TimeRange range) throws IOException {
        var bytes = new ByteArrayOutputStream();
        for (Segment segment : footage.listSegments(range, true)) {
            try (LeaseFsInputStream input = client.openFile(segment.path())) {
                if (bytes.size() == 0) {
                    input.seek(segment.headerOffset());
                    bytes.write(input.readNBytes(segment.getHeaderBytes()));
                }
                assertThat(footage.isWithinLimit(segment.fileId(), segment.startOffset(), segment.endOffset()))
                        .as("%s is allowed", segment)
                        .isTrue();
                input.seek(segment.startOffset());
                byte[] segmentBytes = input.readNBytes((int) (segment.endOffset() - segment.startOffset()));
                if (segment.endSampleOffset() > 0) {
                    assertThat(segment.container()
                                    .cutFragment(
                                            ByteBuffer.wrap(segmentBytes),
                                            segment.startOffset(),
                                            segment.endSampleOffset()))
                            .isTrue();
                }
                bytes.write(segmentBytes);
            }
        }
        return bytes.toByteArray();
    }

    List<Double> listSpanStarts() throws IOException {
        return feed.footage.getTimeline(TimeRange.ALL).spans().stream()
                .map(span -> getSeconds(span.start()))
                .toList();
    }

    List<Double> listFrameTimes(byte[] clip, String stream) throws Exception {
        Path file = Files.write(directory.resolve("joined"), clip);
        return Programs.runProgram(
                        "ffprobe",
                        "-v",
                        "error",
                        "-select_streams",
                        stream,
                        "-show_entries",
                        "frame=pts_time",
                        "-of",
                        "default=nw=1:nk=1",
                        file.toString())
                .lines()
                .map(Double::valueOf)
                .toList();
    }
}
