package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getSeconds;
import static io.leasefs.gateway.playback.TestFeed.getTime;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.gateway.EmbeddedGateways;
import io.leasefs.http.PauseDetector;
import io.leasefs.http.ServerClocks;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A camera uploads each segment of 2 s when it has ended, to a gateway whose wall clock the test sets. */
@Timeout(600)
class UploadedSegmentsTest {
    private static final int SEGMENT_COUNT = 12;

    private static EmbeddedGateways gateway;
    private static volatile double nowSeconds;

    @TempDir
    Path directory;

    private TestFeed feed;

    @BeforeAll
    static void startCluster() throws Exception {
        gateway = new EmbeddedGateways(false);
        var _ = gateway.overrideSettings("", new ServerClocks(PauseDetector.PROCESS, () -> getTime(nowSeconds)));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        gateway.close();
    }

    @BeforeEach
    void createFeed() throws IOException {
        feed = new TestFeed(gateway.client, directory);
    }

    @ParameterizedTest
    @ValueSource(ints = {25, 5})
    void datesSegmentsByTheirTimestamps(int frameRate) throws Exception {
        List<byte[]> segments = encodeSegments(frameRate);
        for (int index = 0; index < 4; index++) {
            uploadSegment(segments, index, 2 * index + 2);
        }

        assertThat(feed.footage.getTimeline(TimeRange.ALL).spans()).hasSize(1);
        assertThat(feed.footage.listSegments(createRange(0, 20), true)).noneMatch(Segment::isDiscontinuity);
        assertThat(feed.decodeFrames(feed.readClip(createRange(4.5, 5.5))))
                .isEqualTo(feed.decodeFrames(segments.get(2)));
    }

    /** The first segment has the time of its upload, and no later one is dated after its upload or long before it. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void showsOnlyMissingSegmentsAsGapsWhateverTheirDelays(long seed) throws Exception {
        var random = new SplittableRandom(seed);
        List<byte[]> segments = encodeSegments(25);
        var expectedGapEnds = new ArrayList<Double>();
        double seconds = 0;
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            if (index > 0 && index < SEGMENT_COUNT - 1 && random.nextInt(5) == 0) {
                expectedGapEnds.add(2.0 * ++index);
            }
            boolean isStall = index > 0 && random.nextInt(5) == 0;
            seconds = Math.max(seconds, 2 * index + 2 + random.nextDouble(0.3) + (isStall ? 1.5 : 0));
            uploadSegment(segments, index, seconds);
        }

        assertThat(listGapEnds())
                .zipSatisfy(expectedGapEnds, (end, expected) -> assertThat(end).isCloseTo(expected, within(0.4)));
    }

    @Test
    void showsNoGapWhileCameraCatchesUp() throws Exception {
        List<byte[]> segments = encodeSegments(25);
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            uploadSegment(segments, index, index < 2 ? 2 * index + 2 : Math.max(2 * index + 2, 18 + 0.1 * index));
        }

        assertThat(listGapEnds()).isEmpty();
    }

    @Test
    void returnsToArrivalTimesAfterPauseThatTimestampsHide() throws Exception {
        List<byte[]> segments = encodeSegments(25);
        for (int index = 0; index < 8; index++) {
            uploadSegment(segments, index, 2 * index + 2 + (index < 3 ? 0 : 7));
        }

        assertThat(listGapEnds()).hasSize(1);
        assertThat(getSeconds(feed.footage
                        .getTimeline(TimeRange.ALL)
                        .spans()
                        .getLast()
                        .end()))
                .isCloseTo(23, within(0.1));
    }

    @Test
    @ExpectedFailure(
            "the frames before a file's first key frame are omitted, although the previous file has their references")
    void keepsFramesOfSegmentsThatStartBetweenKeyFrames() throws Exception {
        List<byte[]> segments = encodeSegments(25, "-g 75 -bf 0 -hls_flags split_by_time");
        for (int index = 0; index < 3; index++) {
            uploadSegment(segments, index, 2 * index + 2);
        }

        assertThat(feed.decodeFrames(feed.readClip(createRange(0, 20)))).hasSize(150);
    }

    private List<Double> listGapEnds() throws IOException {
        return feed.footage.getTimeline(TimeRange.ALL).gaps().stream()
                .map(gap -> getSeconds(gap.end()))
                .toList();
    }

    private List<byte[]> encodeSegments(int frameRate) throws Exception {
        return encodeSegments(frameRate, "-g " + 2 * frameRate);
    }

    private List<byte[]> encodeSegments(int frameRate, String options) throws Exception {
        Clips.runFfmpeg(
                "-f lavfi -i testsrc2=size=64x48:rate=%d -t %d -c:v libx264 -sc_threshold 0 %s -f hls -hls_time 2 %s"
                        .formatted(frameRate, 2 * SEGMENT_COUNT, options, directory.resolve("live.m3u8")));
        var segments = new ArrayList<byte[]>();
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            segments.add(Files.readAllBytes(directory.resolve("live" + index + ".ts")));
        }
        return segments;
    }

    private void uploadSegment(List<byte[]> segments, int index, double seconds) throws Exception {
        nowSeconds = seconds;
        var request = gateway.createRequest(feed.path + "/live" + index + ".ts")
                .PUT(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(segments.get(index))));
        assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(201);
    }
}
