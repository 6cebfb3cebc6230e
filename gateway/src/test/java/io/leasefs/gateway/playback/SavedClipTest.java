package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.Clip;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SavedClipTest extends FootageTestCase {
    @ParameterizedTest
    @EnumSource(Format.class)
    void savedClipKeepsCaptureTimes(Format format) throws Exception {
        Source source = feed.encodeSource(format, 5, "");
        feed.recordFile(source, 0);
        feed.recordFile(source, 20);
        TimeRange range = createRange(1.5, 23.5);
        String path = "/" + UUID.randomUUID();

        try (Clip clip = feed.footage.openClip(range);
                LeaseFsOutputStream output = client.createFile(path)) {
            clip.saveTo(output);
        }

        var saved = new Footage(client, path);
        assertThat(saved.getTimeline(range).gaps())
                .isEqualTo(feed.footage.getTimeline(range).gaps());
        try (var input = client.openFile(path)) {
            assertThat(input.readAllBytes()).isEqualTo(feed.readClip(range));
        }
        assertThat(feed.decodeFrames(readClip(saved, createRange(2.5, 3.5)))).isEqualTo(decodeClip(2.5, 3.5));
        assertThat(feed.decodeFrames(readClip(saved, createRange(3.5, 21.5)))).isEqualTo(decodeClip(3.5, 21.5));
    }
}
