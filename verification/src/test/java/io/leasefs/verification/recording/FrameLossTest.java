package io.leasefs.verification.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.benchmarks.video.CameraFeed.Format;
import io.leasefs.benchmarks.video.FrameCount;
import io.leasefs.benchmarks.video.NumberedVideo.DecodedFile;
import io.leasefs.benchmarks.video.RecordingTrial;
import io.leasefs.benchmarks.video.RecordingTrial.Event;
import io.leasefs.benchmarks.video.RecordingTrial.FeedResult;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Records numbered video over TLS with {@code leasefs record}, and decodes each file by itself. */
class FrameLossTest {
    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.startTemporary(ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(3)
                .withTls(true)
                .withLeaseTimeout(Duration.ofSeconds(5)));
    }

    @Test
    void losesNoFrameWhenRecorderFails() throws Exception {
        assertNoLoss(Duration.ZERO, List.of(Event.CRASH, Event.RESTART, Event.EXPIRY, Event.TAKEOVER), Format.TS);
    }

    @Test
    void losesNoFrameWhenRecorderCrashesDuringOutage() throws Exception {
        assertNoLoss(Duration.ofSeconds(6), List.of(Event.NONE, Event.CRASH), Format.MP4, Format.MKV);
    }

    @Test
    void countsLostAndDuplicatedFrames() {
        var files = List.of(new DecodedFile(List.of(0, 1, 2), true), new DecodedFile(List.of(2, -1, 5), false));
        assertThat(FrameCount.countFrames(files, 7)).isEqualTo(new FrameCount(7, 3, 1, 2, 1));
    }

    private static void assertNoLoss(Duration outage, List<Event> events, Format... formats) throws Exception {
        RecordingTrial.Result result = new RecordingTrial(cluster, outage, Duration.ofSeconds(3), 25, 500_000)
                .runTrial(events, List.of(formats));

        assertThat(result.feeds()).hasSize(events.size() * formats.length);
        for (FeedResult feed : result.feeds()) {
            assertThat(feed.frames().lostFrames()).as(result.formatText()).isZero();
            assertThat(feed.frames().fileCount()).as(result.formatText()).isGreaterThan(2);
            if (feed.event() == Event.TAKEOVER) {
                // Both recorders store all that they received, and the standby has joined between two key frames.
                assertThat(feed.frames().unplayableFileCount())
                        .as(result.formatText())
                        .isLessThanOrEqualTo(1);
                continue;
            }
            assertThat(feed.frames().unplayableFileCount())
                    .as(result.formatText())
                    .isZero();
            // After 2 s without input, the recorder flushes between key frames, and a failure then repeats up to 24
            // frames.
            assertThat(feed.frames().duplicatedFrames())
                    .as(result.formatText())
                    .isLessThanOrEqualTo(feed.longestSourcePauseMillis() < 2000 ? 0 : 24);
        }
    }
}
