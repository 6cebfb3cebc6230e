package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getTime;
import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.Timeline;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The live end of a feed. A follower's clock stays at second 3. */
class FollowedFootageTest extends FootageTestCase {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final FutureTask<Boolean> follower = new FutureTask<>(() -> {
        createFootage(3).followFeed(output);
        return true;
    });
    private Source source;

    @BeforeEach
    void encodeSource() throws Exception {
        source = feed.encodeSource(Format.MP4, 12, "");
    }

    @AfterEach
    void stopFollower() {
        follower.cancel(true);
    }

    @Test
    void followsSuccessorThatAppendsToSameFile() throws Exception {
        Upload primary = startFollowedUpload();
        primary.writeSeconds(3, 5, 3);
        primary.writer.closeAtEnd();
        waitForFragmentCount(3);
        Upload standby =
                feed.new Upload(feed.remuxSource(source, 5), primary.filePath, client.appendFile(primary.filePath));
        standby.writeSeconds(0, 7, 5);
        standby.writer.closeAtEnd();

        assertThat(decodeOutput()).isEqualTo(source.frames().subList(50, 300));
    }

    @Test
    void repeatsAtMostOneGroupIfSuccessorStartsBeforeCurrentFile() throws Exception {
        Upload primary = startFollowedUpload();
        primary.writeSeconds(3, 8, 3);
        Upload standby = feed.startUpload(source);
        standby.writeSeconds(0, 12, -0.05);
        standby.writer.closeAtEnd();
        primary.writer.closeAtEnd();

        assertThat(decodeOutput())
                .containsSubsequence(source.frames().subList(50, 300))
                .hasSizeLessThanOrEqualTo(250 + 25);
    }

    @Test
    void followsNextFileAfterRecorderClockStepsBack() throws Exception {
        Upload upload = startFollowedUpload();
        upload.writeSeconds(3, 6, -60);
        Upload next = feed.startUpload(feed.remuxSource(source, 6));
        next.writeSeconds(0, 6, -57);
        next.writer.closeAtEnd();
        upload.writer.closeAtEnd();

        assertThat(decodeOutput()).isEqualTo(source.frames().subList(50, 300));
    }

    @Test
    void keepsTimelineLiveUntilFirstFlushOfNextFile() throws Exception {
        feed.recordFile(source, 0);
        assertThat(createFootage(16).getTimeline(createRange(10, 16)).gaps()).hasSize(1);
        feed.startUpload(source);

        Timeline timeline = createFootage(16).getTimeline(createRange(10, 16));
        assertThat(timeline.gaps()).isEmpty();
        assertThat(timeline.spans()).singleElement().matches(Timeline.Span::isLive);
        assertThat(createFootage(60).getTimeline(createRange(10, 16)).gaps()).hasSize(1);
    }

    @Test
    void reservesMemoryOfClipAndPlaylistByTheirFiles() throws Exception {
        for (int index = 0; index < 4; index++) {
            feed.recordFile(source, 20 * index);
        }
        var reservedBytes = new AtomicLong();
        Footage footage = feed.footage.withMemoryBudget(byteCount -> {
            if (reservedBytes.addAndGet(byteCount) > 64 << 10) {
                throw new IOException("the budget is exhausted");
            }
        });

        assertThat(footage.listSegments(createRange(0, 12), true)).hasSize(12);
        reservedBytes.set(0);
        assertThatThrownBy(() -> footage.listSegments(TimeRange.ALL, true)).hasMessage("the budget is exhausted");
        reservedBytes.set(0);
        assertThatThrownBy(() -> readClip(footage, TimeRange.ALL)).hasMessage("the budget is exhausted");
    }

    private Footage createFootage(double nowSeconds) throws IOException {
        return new Footage(client, feed.path, TimeRange.ALL, InstantSource.fixed(getTime(nowSeconds)));
    }

    /** The follower starts with the third fragment. */
    private Upload startFollowedUpload() throws Exception {
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 3, 0);
        Thread.ofPlatform().start(follower);
        waitForFragmentCount(1);
        return upload;
    }

    private void waitForFragmentCount(int fragmentCount) throws Exception {
        waitUntil(
                fragmentCount + " fragments have arrived",
                () -> output.toString(ISO_8859_1).split("mdat", -1).length > fragmentCount);
    }

    /** Waits for the last samples of the source, which precede an index whose last field is its size. */
    private List<String> decodeOutput() throws Exception {
        byte[] bytes = source.bytes();
        int endOffset = bytes.length - ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES);
        var suffix = new String(bytes, endOffset - 100, 100, ISO_8859_1);
        waitUntil(
                "the last fragment has arrived",
                () -> output.toString(ISO_8859_1).endsWith(suffix));
        return feed.decodeFrames(output.toByteArray());
    }
}
