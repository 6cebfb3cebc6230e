package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getTime;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that cover the same time. */
class OverlappingFootageTest extends FootageTestCase {
    @ParameterizedTest
    @CsvSource({"0, true", "0.3, true", "0.3, false"})
    void hasEachFrameOnceIfSuccessorAppends(double delaySeconds, boolean isClosed) throws Exception {
        Source source = feed.encodeSource(Format.TS, 6, " -bf 0");
        Upload primary = feed.startUpload(source);
        primary.writeFrames(0, 82, 0);
        primary.writer.closeAtEnd();
        Upload successor =
                feed.new Upload(feed.remuxSource(source, 3), primary.filePath, client.appendFile(primary.filePath));
        successor.writeSeconds(0, 3, 3 + delaySeconds);
        if (isClosed) {
            successor.writer.closeAtEnd();
        }

        assertThat(decodeClip(0, 5)).isEqualTo(source.frames().subList(0, 125));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "0, 1"})
    void endsWithCopyThatHasMoreFramesAndEarlierTimes(int slowSecond, int fastSecond) throws Exception {
        Source source = feed.encodeSource(Format.TS, 4, " -an -bf 0");
        Upload slow = feed.startUpload(feed.remuxSource(source, slowSecond));
        slow.writeFrames(0, 85 - 25 * slowSecond, slowSecond + 0.4);
        slow.writer.closeAtEnd();
        Upload fast = feed.startUpload(feed.remuxSource(source, fastSecond));
        fast.writeFrames(0, 88 - 25 * fastSecond, fastSecond);
        fast.writer.closeAtEnd();

        assertThat(decodeClip(0, 20)).isEqualTo(source.frames().subList(0, 88));
    }

    @Test
    void omitsUploadedFileWhoseTimeHasMarkedFootage() throws Exception {
        Source source = feed.encodeSource(Format.TS, 8, "");
        feed.recordFile(source, 0);
        putFile("archive/old.mp4", feed.encodeSource(Format.MP4, 4, " -vf vflip"), 6);

        assertThat(decodeClip(0, 20)).isEqualTo(source.frames());
    }

    @Test
    void keepsUnmarkedFileThatWasClosedAfterItsSuccessorBegan() throws Exception {
        Source old = feed.encodeSource(Format.TS, 4, " -vf vflip");
        Source source = feed.encodeSource(Format.TS, 8, "");
        putFile("old.ts", old, 6);
        feed.recordFile(source, 0);

        assertThat(decodeClip(-20, 20)).containsExactlyElementsOf(Iterables.concat(old.frames(), source.frames()));
        assertThat(decodeClip(1, 20)).isEqualTo(source.frames().subList(25, 200));
    }

    @Test
    void estimatesEachFileByItsOwnTimestamps() throws Exception {
        Source small = feed.encodeSource(Format.TS, 10, " -an -s 64x48");
        Source large = feed.encodeSource(Format.TS, 10, " -an");
        for (int index = 0; index < 34; index++) {
            putFile(index + ".ts", index == 20 ? large : small, 10 * (index + 1));
        }

        assertThat(feed.footage.getTimeline(TimeRange.ALL).gaps()).isEmpty();
    }

    @Test
    void refusesTwoCamerasWithShortFiles() throws Exception {
        List<Source> sources =
                List.of(feed.encodeSource(Format.TS, 3, ""), feed.encodeSource(Format.TS, 3, " -vf vflip"));
        for (int index = 0; index < 8; index++) {
            String filePath = "%s/camera %d/%d.ts".formatted(feed.path, index % 2, index);
            Upload upload = feed
            .new Upload(
                    sources.get(index % 2),
                    filePath,
                    client.createFile(filePath, CreateOptions.DEFAULT.withCreateParents(true)));
            upload.writeSeconds(0, 3, 1.5 * index);
            upload.writer.closeAtEnd();
        }

        assertThatThrownBy(() -> feed.footage.openClip(createRange(0, 20))).hasMessageContaining("several feeds");
    }

    @Test
    void refusesTwoCamerasWithoutMarks() throws Exception {
        Source source = feed.encodeSource(Format.TS, 10, " -an -s 64x48");
        for (int index = 0; index < 3; index++) {
            putFile("first day/%d.ts".formatted(index), source, 10 + index);
            putFile("second day/%d.ts".formatted(index), source, 13 + index);
        }
        assertThat(listSpanStarts()).as("a spool that was uploaded late").hasSize(1);

        for (int index = 0; index < 6; index++) {
            putFile("camera %d/%d.ts".formatted(index % 2, index), source, 100 + 5 * index);
        }

        assertThatThrownBy(() -> feed.footage.openClip(createRange(50, 200))).hasMessageContaining("several feeds");
    }

    private void putFile(String name, Source source, double modificationSeconds) throws IOException {
        String filePath = feed.path + "/" + name;
        try (LeaseFsOutputStream output = client.createFile(filePath, CreateOptions.DEFAULT.withCreateParents(true))) {
            output.write(source.bytes());
        }
        client.setModificationTime(filePath, getTime(modificationSeconds).toEpochMilli());
    }
}
