package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getTime;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.Timeline;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.DrainNames;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {" -bf 0", ""})
    void joinsRecordersWhoseFragmentsDiffer(String options) throws Exception {
        Source source = recordUnalignedTakeover(options);

        assertThat(decodeClip(0, 20))
                .startsWith(source.frames().subList(0, 200).toArray(String[]::new))
                .hasSize(205);
    }

    @Test
    void listsAllFramesOfRecordersWhoseFragmentsDiffer() throws Exception {
        recordUnalignedTakeover(" -bf 0");

        assertThat(Programs.runProgram(
                                "ffprobe",
                                "-v",
                                "quiet",
                                "-show_entries",
                                "packet=size",
                                "-of",
                                "csv=p=0",
                                Files.write(directory.resolve("playlist"), readPlaylist(feed.footage, TimeRange.ALL))
                                        .toString())
                        .lines())
                .hasSize(205);
    }

    @ParameterizedTest
    @EnumSource
    void estimatesBytesOfFileThatHaveNoMarks(Format format) throws Exception {
        Source source = feed.encodeSource(format, 12, " -bf 0");
        int unitCount = source.units().size() / 12;
        String filePath = feed.path + "/mixed." + format;
        try (LeaseFsOutputStream output = client.createFile(filePath, CreateOptions.DEFAULT.withCreateParents(true))) {
            output.write(Bytes.concat(source.units().subList(0, 4 * unitCount).toArray(byte[][]::new)));
        }
        Upload upload = feed.new Upload(source, filePath, client.appendFile(filePath));
        upload.writeSeconds(4, 8, 4);
        upload.writer.closeAtEnd();
        try (LeaseFsOutputStream output = client.appendFile(filePath)) {
            output.write(Bytes.concat(
                    source.units().subList(8 * unitCount, 12 * unitCount).toArray(byte[][]::new)));
        }
        client.setModificationTime(filePath, getTime(30).toEpochMilli());

        assertThat(feed.footage.getTimeline(TimeRange.ALL).spans())
                .extracting(Timeline.Span::isEstimated)
                .containsExactly(true, false, true);
        assertThat(decodeClip(-5, 40)).isEqualTo(source.frames());
        assertThat(decodeClip(-5, 3.5))
                .startsWith(source.frames().subList(0, 75).toArray(String[]::new));
        assertThat(decodeClip(20, 40)).isEqualTo(source.frames().subList(200, 300));
    }

    @Test
    void keepsLongFootageOfRecorderWhoseClockWasAheadAtTakeover() throws Exception {
        Source source = feed.encodeSource(Format.TS, 24, " -an -bf 0 -s 64x48");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 20, 14);
        primary.writer.closeAtEnd();
        feed.recordFile(feed.remuxSource(source, 18), 18);

        assertThat(decodeClip(0, 60)).isEqualTo(source.frames());
    }

    /** The successor rolls over where the primary ends, so only its first file, which ends before the primary, has common frames. */
    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1.5, 3.5})
    void hasEachFrameOnceIfSuccessorWithEarlierTimesRollsOverAtEndOfPrimary(double skewSeconds) throws Exception {
        Source source = feed.encodeSource(Format.TS, 14, " -an -bf 0 -s 64x48");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 8, skewSeconds);
        primary.writer.closeAtEnd();
        recordRun("a.ts", feed.remuxSource(source, 5), 5, 8, true);
        recordRun("b.ts", feed.remuxSource(source, 8), 8, 14, false);

        assertThat(decodeClip(0, 60)).isEqualTo(source.frames());
    }

    /** Records the start of an MPEG-TS {@code source} into a file, which continues a roll-over unless {@code isDiscontinuity}. */
    private void recordRun(String name, Source source, int startSecond, int endSecond, boolean isDiscontinuity)
            throws IOException {
        try (LeaseFsOutputStream output = client.createFile(feed.path + "/day 0/" + name)) {
            int frameCount = 25 * (endSecond - startSecond);
            for (int index = 0; index < frameCount; index++) {
                long timeMicros = 1000 * getTime(startSecond + index / 25.0).toEpochMilli();
                if (index % 25 == 0 || index == frameCount - 1) {
                    output.startPacket(new CaptureTime(timeMicros, index % 25 == 0, isDiscontinuity && index == 0));
                }
                output.write(source.units().get(index));
            }
        }
    }

    @Test
    void hasEachFrameOnceIfClockOfSuccessorIsAhead() throws Exception {
        Source source = feed.encodeSource(Format.TS, 6, " -bf 0");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 4, 0);
        primary.writer.closeAtEnd();
        feed.recordFile(feed.remuxSource(source, 2), 8);

        assertThat(decodeClip(0, 60)).isEqualTo(source.frames());
        assertThat(decodeClip(3.5, 8.5)).isEqualTo(source.frames().subList(75, 100));
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 14})
    void keepsBothPassesOfLoopedSourceAcrossReconnection(int loopSeconds) throws Exception {
        Source loop = feed.encodeSource(Format.TS, loopSeconds, " -an -bf 0 -s 64x48");
        Path file = Files.write(directory.resolve("loop"), loop.bytes());
        Source source = feed.divideSource(
                Format.TS, 3 * loopSeconds, Clips.runFfmpeg("-stream_loop 2 -i " + file + " -c copy -f mpegts -"));
        Upload first = feed.startUpload(source);
        first.writeSeconds(0, 2 * loopSeconds - 2, 0);
        first.writer.closeAtEnd();
        int resumeSecond = 2 * loopSeconds + (loopSeconds - 4);
        feed.recordFile(feed.remuxSource(source, resumeSecond), resumeSecond);

        assertThat(decodeClip(0, 60)).hasSize(25 * (2 * loopSeconds + 2));
    }

    @ParameterizedTest
    @EnumSource
    void changesToOtherEncoderBetweenKeyFramesOfFirst(Format format) throws Exception {
        Source first = feed.encodeSource(format, 8, " -bf 0");
        Source second = feed.encodeSource(format, 8, " -bf 0 -crf 30");
        feed.recordFile(first, 0);
        feed.recordFile(second, 4.6);

        assertThat(decodeClip(0, 20))
                .containsExactlyElementsOf(Iterables.concat(
                        first.frames().subList(0, 190), second.frames().subList(75, 200)));
        if (format == Format.MP4) {
            assertThat(feed.footage.listSegments(createRange(7, 8.5), true))
                    .extracting(segment -> segment.endMillis() - segment.startMillis())
                    .containsExactly(600L, 1000L);
        }
    }

    /** The second encoder starts at a random frame, and takes over at its last key frame that is 0.1 s before the end of the first. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void hasOneFrameOfEachMomentWhereverOtherEncoderStarts(long seed) throws Exception {
        var random = new SplittableRandom(seed);
        Format format = seed % 2 == 0 ? Format.TS : Format.MP4;
        int startIndex = 25 * random.nextInt(1, 4) + random.nextInt(4, 20);
        int keyIndex = 125 + startIndex % 25;
        Source first = feed.encodeSource(format, 6, " -an -bf 0 -s 64x48");
        Source second = feed.encodeSource(format, 6, " -an -bf 0 -s 64x48 -vf vflip");
        feed.recordFile(first, 0);
        feed.recordFile(second, startIndex / 25.0);

        assertThat(decodeClip(0, 20))
                .containsExactlyElementsOf(Iterables.concat(
                        first.frames().subList(0, keyIndex), second.frames().subList(keyIndex - startIndex, 150)));
        Path playlist = Files.write(directory.resolve("playlist"), readPlaylist(feed.footage, TimeRange.ALL));
        assertThat(Programs.runProgram(
                                "ffprobe",
                                "-v",
                                "quiet",
                                "-show_entries",
                                "packet=size",
                                "-of",
                                "default=nw=1:nk=1",
                                playlist.toString())
                        .lines())
                .hasSize(startIndex + 150);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void refusesTwoCamerasInOneDirectory(int fileSeconds) throws Exception {
        recordIntoOneDirectory(8, fileSeconds, feed.path + "/a", feed.path + "/b");

        assertThatThrownBy(() -> feed.footage.openClip(createRange(0, 20))).hasMessageContaining("several feeds");
        assertThatThrownBy(() -> feed.footage.getTimeline(TimeRange.ALL)).hasMessageContaining("several feeds");
    }

    @Test
    void refusesLongOverlapInOneDirectoryWhoseFeedsAreForgotten() throws Exception {
        recordIntoOneDirectory(70, 70, "", "");

        assertThatThrownBy(() -> feed.footage.openClip(createRange(0, 20))).hasMessageContaining("several feeds");
    }

    @Test
    @ExpectedFailure(
            "a file does not store its feed, so all files of a directory count as those of its only known feed")
    void refusesTwoCamerasOfWhichOneIsForgotten() throws Exception {
        recordIntoOneDirectory(8, 8, feed.path + "/a", "");

        assertThatThrownBy(() -> feed.footage.openClip(createRange(0, 20))).hasMessageContaining("several feeds");
    }

    @Test
    @ExpectedFailure("no common frame is searched across a gap of over a minute")
    void hasEachFrameOnceIfClockOfSuccessorIsMinutesAhead() throws Exception {
        Source source = feed.encodeSource(Format.TS, 6, " -bf 0 -s 64x48");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 4, 0);
        primary.writer.closeAtEnd();
        feed.recordFile(feed.remuxSource(source, 2), 300);

        assertThat(decodeClip(0, 600)).isEqualTo(source.frames());
    }

    @Test
    void joinsLongDrainOfOtherEncoderOfOneFeed() throws Exception {
        recordIntoOneDirectory(70, 70, feed.path + "/a", DrainNames.formatName(feed.path + "/a", 7));

        assertThat(decodeClip(0, 100)).hasSize(25 * 71);
    }

    /** Records two streams without a common frame, one second apart. An empty name stands for no feed. */
    private void recordIntoOneDirectory(int seconds, int fileSeconds, String... feedNames) throws Exception {
        for (int index = 0; index < feedNames.length; index++) {
            Source source = feed.encodeSource(Format.TS, seconds, " -an -bf 0 -s 64x48 -crf " + (20 + index));
            for (int second = 0; second < seconds; second += fileSeconds) {
                String filePath = "%s/%d-%d.ts".formatted(feed.path, index, second);
                LeaseFsOutputStream output = client.createFile(filePath, CreateOptions.DEFAULT.withCreateParents(true));
                if (!feedNames[index].isEmpty()) {
                    FeedMembership.createNamed(client.getAsyncClient(), feedNames[index], output.getFileId())
                            .joinFeed()
                            .join();
                }
                Upload upload = feed.new Upload(source, filePath, output);
                upload.writeUnflushed(Arrays.copyOf(source.bytes(), 3 * 188), second + index);
                upload.writeSeconds(second, second + fileSeconds, second + index);
                upload.writer.closeAtEnd();
            }
        }
    }

    /** The successor has the frames 80 to 204, so its fragments start five frames after those of the primary. */
    private Source recordUnalignedTakeover(String options) throws Exception {
        Path stream = Files.write(
                directory.resolve("source"),
                Clips.encodeClip(9, Clips.H264_AND_AAC + " -an -sc_threshold 0 -g 40" + options + Clips.MPEG_TS));
        String muxer = " -c copy -f mp4 -movflags empty_moov+default_base_moof -frag_duration 1000000 -";
        Source source = feed.divideSource(Format.MP4, 9, Clips.runFfmpeg("-i " + stream + muxer));
        byte[] rest = Clips.runFfmpeg("-i " + stream + " -bsf:v noise=amount=0:drop=lt(n\\,80)+gte(n\\,205)" + muxer);
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 5, 0);
        client.recoverLease(primary.filePath);
        Upload successor = feed.startUpload(source);
        for (int index = 0; index < 5; index++) {
            int endOffset = index == 4 ? rest.length : Clips.findFragment(rest, index + 1);
            successor.writeBytes(
                    Arrays.copyOfRange(rest, index == 0 ? 0 : Clips.findFragment(rest, index), endOffset), 4.2 + index);
        }
        successor.writer.closeAtEnd();
        return source;
    }

    @Test
    void endsWithAppendedCopyThatHasMoreFrames() throws Exception {
        Source source = feed.encodeSource(Format.TS, 4, " -an -bf 0");
        Upload primary = feed.startUpload(source);
        primary.writeFrames(0, 85, 0.4);
        primary.writer.closeAtEnd();
        Upload successor =
                feed.new Upload(feed.remuxSource(source, 2), primary.filePath, client.appendFile(primary.filePath));
        successor.writeFrames(0, 38, 2);
        successor.writer.closeAtEnd();

        assertThat(decodeClip(0, 20)).isEqualTo(source.frames().subList(0, 88));
    }

    private void putFile(String name, Source source, double modificationSeconds) throws IOException {
        String filePath = feed.path + "/" + name;
        try (LeaseFsOutputStream output = client.createFile(filePath, CreateOptions.DEFAULT.withCreateParents(true))) {
            output.write(source.bytes());
        }
        client.setModificationTime(filePath, getTime(modificationSeconds).toEpochMilli());
    }
}
