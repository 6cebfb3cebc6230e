package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getSeconds;
import static io.leasefs.gateway.playback.TestFeed.getTime;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Iterables;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.Clip;
import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.Timeline;
import io.leasefs.client.playback.UnplayableFootageException;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.Conditions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timelines and clips of the Java client. */
class FootageTest extends FootageTestCase {
    @ParameterizedTest
    @EnumSource
    void startsClipAtLastKeyFrameBeforeRequestedTime(Format format) throws Exception {
        Source source = feed.encodeSource(format, 20, " -vf noise=alls=30:allf=t:enable=gt(t\\,16)");
        feed.recordFile(source, 0);

        for (double seconds : new double[] {0, 0.5, 3, 9.99, 15.2, 17.5}) {
            int second = (int) seconds;
            try (Clip clip = feed.footage.openClip(createRange(seconds, second + 1.5))) {
                assertThat(clip.getStart()).isEqualTo(getTime(second));
                assertThat(clip.getEnd()).isEqualTo(getTime(second + 2));
                assertThat(clip.getGaps()).isEmpty();
            }
            assertThat(decodeClip(seconds, second + 1.5))
                    .isEqualTo(source.frames().subList(25 * second, 25 * second + 50));
        }
    }

    @ParameterizedTest
    @EnumSource
    void joinsRestartsAndResolutionChanges(Format format) throws Exception {
        Source first = feed.encodeSource(format, 4, "");
        Source second = feed.encodeSource(format, 4, " -s 640x360 -profile:v main");
        feed.recordFile(first, 0);
        feed.recordFile(second, 60);
        feed.recordFile(first, 70);

        byte[] clip = feed.readClip(createRange(2, 72));

        assertThat(feed.decodeFrames(clip))
                .containsExactlyElementsOf(Iterables.concat(
                        first.frames().subList(50, 100),
                        second.frames(),
                        first.frames().subList(0, 50)));
        assertContinuousTimestamps(clip, 8);
        assertThat(listGapEnds(createRange(2, 72))).containsExactly(60.0, 70.0);
        try (Clip opened = feed.footage.openClip(createRange(2, 72))) {
            assertThat(opened.getGaps())
                    .isEqualTo(feed.footage.getTimeline(createRange(2, 72)).gaps());
        }
        if (Clips.hasGstreamer()) {
            assertThat(Clips.decodeWithGstreamer(
                            Files.write(directory.resolve("joined"), clip).toUri()))
                    .hasSize(200);
        }
    }

    @ParameterizedTest
    @EnumSource
    void showsPausesOfOpenAndRecoveredFile(Format format) throws Exception {
        Source source = feed.encodeSource(format, 9, "");
        Upload upload = feed.startUpload(source);
        upload.writeBeforePause(0, 3, 0, 10);
        upload.writeBeforePause(3, 6, 10, 20);
        upload.writeSeconds(6, 9, 20);

        Timeline openTimeline = feed.footage.getTimeline(TimeRange.ALL);
        client.recoverLease(upload.filePath);

        assertThat(openTimeline.spans()).extracting(Timeline.Span::isLive).containsExactly(false, false, true);
        assertThat(openTimeline.spans())
                .extracting(span -> getSeconds(span.start()))
                .containsExactly(0.0, 10.0, 20.0);
        assertThat(openTimeline.spans())
                .allSatisfy(span -> assertThat(
                                Duration.between(span.start(), span.end()).toMillis())
                        .isBetween(2000L, 3000L));
        assertThat(feed.footage.getTimeline(TimeRange.ALL).gaps()).isEqualTo(openTimeline.gaps());
        assertThat(decodeClip(1, 21)).isEqualTo(source.frames().subList(25, 175));
        assertThatThrownBy(() -> feed.footage.openClip(createRange(5, 9)))
                .isInstanceOf(NotFoundException.class)
                .hasMessageContaining("no footage");
    }

    @Test
    void showsMorePausesThanLeaderKeeps() throws Exception {
        int runCount = CaptureRuns.MAX_LOGGED_RUN_COUNT + 8;
        Upload upload = feed.startUpload(feed.encodeSource(Format.TS, runCount, ""));
        for (int index = 0; index < runCount; index++) {
            upload.writeSeconds(index, index + 1, 10 * index);
        }
        upload.writer.closeAtEnd();

        assertThat(listGapEnds(TimeRange.ALL))
                .isEqualTo(IntStream.range(1, runCount)
                        .mapToObj(index -> 10.0 * index)
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void usesOverlapOfTakeoverOnce(Format format) throws Exception {
        Source source = feed.encodeSource(format, 8, "");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 5, 0);
        client.recoverLease(primary.filePath);
        feed.recordFile(source, 0.03);

        assertThat(feed.footage.getTimeline(TimeRange.ALL).spans()).hasSize(1);
        assertThat(decodeClip(1, 7)).isEqualTo(source.frames().subList(25, 175));
    }

    @ParameterizedTest
    @CsvSource({"TS, -1.7", "TS, 0.4", "TS, 2.4", "MP4, -1.7", "MP4, 1.3", "MKV, -0.6", "MKV, 2.4"})
    void joinsRecordersAtSameFrameWhateverTheirTimes(Format format, double skewSeconds) throws Exception {
        Source source = feed.encodeSource(format, 9, " -bf 0");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 5, 0);
        client.recoverLease(primary.filePath);
        feed.recordFile(feed.remuxSource(source, 3), 3 + skewSeconds);

        byte[] bytes = feed.readClip(createRange(0, 20));
        assertThat(feed.decodeFrames(bytes)).isEqualTo(source.frames());
        List<Double> times = listFrameTimes(bytes, "v");
        assertThat(times.getLast() - times.getFirst()).isCloseTo(8.96, within(0.039));
        assertThat(listFrameTimes(bytes, "a")).isSorted().doesNotHaveDuplicates();
        try (Clip clip = feed.footage.openClip(createRange(0, 7))) {
            assertThat(clip.getGaps()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {-0.13, 0.05, 0.29})
    void joinsStreamsOfOnlyKeyFramesBetweenTheirMarks(double skewSeconds) throws Exception {
        Source source = feed.encodeSource(Format.TS, 5, " -g 1");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 3, 0);
        client.recoverLease(primary.filePath);
        feed.recordFile(feed.remuxSource(source, 1), 1 + skewSeconds);

        assertThat(decodeClip(0, 20)).isEqualTo(source.frames());
    }

    @Test
    void keepsFramesThatArrivedLateWhileAnotherRecorderHadLaterOnes() throws Exception {
        Source source = feed.encodeSource(Format.TS, 12, " -bf 0");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 2, 0);
        primary.writeSeconds(2, 7, 6.5);
        primary.writer.closeAtEnd();
        feed.recordFile(feed.remuxSource(source, 6), 6);

        assertThat(decodeClip(0, 20)).isEqualTo(source.frames());
    }

    @Test
    void keepsBothRunsOfRestartWithStillPicture() throws Exception {
        Source source = feed.encodeSource(Format.TS, 3, " -vf drawbox=t=fill -qp 30");
        feed.recordFile(source, 0);
        feed.recordFile(source, 3);

        assertThat(decodeClip(0, 20)).hasSize(150);
    }

    @Test
    void joinsOtherEncodingsOfOneCameraByTime() throws Exception {
        Source first = feed.encodeSource(Format.TS, 8, "");
        Source second = feed.encodeSource(Format.TS, 8, " -crf 30");
        feed.recordFile(first, 0);
        feed.recordFile(second, 1.03);

        assertThat(decodeClip(0, 20))
                .containsExactlyElementsOf(Iterables.concat(
                        first.frames().subList(0, 175), second.frames().subList(150, 200)));
    }

    @Test
    void refusesParentOfTwoCameras() throws Exception {
        Source source = feed.encodeSource(Format.TS, 8, "");
        feed.recordFile(source, 0);
        feed.recordFile(source, 20);
        feed.recordFile(source, 0.5);
        assertThat(feed.footage.getTimeline(TimeRange.ALL).spans()).hasSize(2);

        feed.recordFile(feed.encodeSource(Format.TS, 8, " -vf vflip"), 21);

        assertThatThrownBy(() -> feed.footage.getTimeline(TimeRange.ALL))
                .hasMessageContainingAll("several feeds", "day 0/1.ts", "day 1/3.ts");
    }

    @Test
    void joinsAtKeyFrameInsideFragment() throws Exception {
        Source fragmented = feed.divideSource(
                Format.MP4,
                9,
                Clips.runFfmpeg("-i "
                        + Files.write(
                                directory.resolve("source"),
                                Clips.encodeClip(9, Clips.H264_AND_AAC + " -an -sc_threshold 0 -g 40" + Clips.MPEG_TS))
                        + " -c copy -f mp4 -movflags empty_moov+default_base_moof -frag_duration 1000000 -"));
        Upload primary = feed.startUpload(fragmented);
        primary.writeSeconds(0, 6, 0);
        client.recoverLease(primary.filePath);
        feed.recordFile(fragmented, 0.03);

        assertThat(decodeClip(3.1, 8)).isEqualTo(fragmented.frames().subList(40, 200));
    }

    @Test
    void keepsFramesBetweenBackwardClockStepAndNextKeyFrame() throws Exception {
        Source source = feed.encodeSource(Format.TS, 6, " -g 50");
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 3, 0);
        upload.writeSeconds(3, 6, -10);
        upload.writer.closeAtEnd();

        assertThat(decodeClip(-20, 20)).isEqualTo(source.frames());
    }

    @Test
    void keepsFootageOfRecorderWhoseClockWasAheadAtTakeover() throws Exception {
        Source source = feed.encodeSource(Format.TS, 20, " -bf 0");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 4, 14);
        primary.writer.closeAtEnd();
        feed.recordFile(feed.remuxSource(source, 3), 3);

        assertThat(decodeClip(0, 30)).containsAll(source.frames());
    }

    @Test
    void ordersFileThatWasOpenedAheadOfBackwardClockStep() throws Exception {
        Source source = feed.encodeSource(Format.TS, 6, " -bf 0");
        Upload next = feed.startUpload(feed.remuxSource(source, 4));
        Upload first = feed.startUpload(source);
        first.writeSeconds(0, 3, 0);
        first.writeSeconds(3, 4, -10);
        first.writer.closeAtEnd();
        next.writeSeconds(0, 2, -9);
        next.writer.closeAtEnd();

        assertThat(decodeClip(-20, 20)).isEqualTo(source.frames());
    }

    @Test
    void endsWithCopyThatHasMoreFramesOfSameTime() throws Exception {
        Source source = feed.encodeSource(Format.TS, 4, " -an -bf 0");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 3, 0);
        primary.writer.closeAtEnd();
        Source rest = feed.remuxSource(source, 1);
        Upload copy = feed.startUpload(rest);
        copy.writeSeconds(0, 2, 1);
        copy.writer.write(ByteBuffer.wrap(rest.units().get(50)));
        copy.writer.closeAtEnd();

        assertThat(decodeClip(0, 20)).isEqualTo(source.frames().subList(0, 76));
    }

    @ParameterizedTest
    @CsvSource({"0, -0.005", "0, 0.005", "2.5, -0.005", "2.5, 0.005"})
    void endsWithLongerCopyThatStartsBeforeClip(double fromSeconds, double skewSeconds) throws Exception {
        Source source = feed.encodeSource(Format.TS, 4, " -an -bf 0");
        Upload primary = feed.startUpload(source);
        primary.writeSeconds(0, 3, 0.007);
        primary.writer.closeAtEnd();
        Upload copy = feed.startUpload(source);
        copy.writeSeconds(0, 3, 0.007 + skewSeconds);
        copy.writer.write(ByteBuffer.wrap(source.units().get(75)));
        copy.writer.closeAtEnd();

        List<String> expectedFrames = source.frames().subList(25 * (int) fromSeconds, 76);
        assertThat(decodeClip(fromSeconds, 20)).isEqualTo(expectedFrames);
        assertThat(decodeSegments(source, createRange(fromSeconds, 20))).isEqualTo(expectedFrames);
    }

    @ParameterizedTest
    @ValueSource(ints = {25, 26, 42})
    void listsAllFramesAroundPauseInStreamOfOnePacketPerFrame(int resumeIndex) throws Exception {
        Source source = recordSmallFramesWithPause(resumeIndex);

        assertThat(decodeSegments(source, createRange(0, 20))).isEqualTo(source.frames());
    }

    @Test
    void startsClipAtKeyFrameOfOnePacketBeforePause() throws Exception {
        Source source = recordSmallFramesWithPause(26);

        assertThat(decodeClip(1, 20)).isEqualTo(source.frames().subList(25, 75));
    }

    @Test
    void keepsFootageOfBothSidesOfBackwardClockStepInOrder() throws Exception {
        Source source = feed.encodeSource(Format.TS, 10, "");
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 5, 0);
        upload.writeSeconds(5, 10, -1);
        upload.writer.closeAtEnd();

        assertThat(decodeClip(-5, 20)).isEqualTo(source.frames());
        assertThat(decodeClip(1, 2))
                .containsExactlyElementsOf(Iterables.concat(
                        source.frames().subList(25, 50), source.frames().subList(175, 200)));
    }

    @ParameterizedTest
    @EnumSource
    void estimatesTimesOfFileWithoutMarks(Format format) throws Exception {
        Source source = feed.encodeSource(format, 20, "");
        String filePath = feed.path + "/old." + format;
        for (String path : List.of(filePath, filePath + ".unparsed")) {
            try (LeaseFsOutputStream output = client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true))) {
                output.write(source.bytes());
            }
        }
        client.setModificationTime(filePath, getTime(20).toEpochMilli());

        assertThat(feed.footage.getTimeline(TimeRange.ALL).spans())
                .singleElement()
                .satisfies(span -> {
                    assertThat(span.isEstimated()).isTrue();
                    assertThat(getSeconds(span.start())).isBetween(-1.0, 1.0);
                });
        List<String> frames = Clips.parseFrames(new String(
                Clips.runFfmpeg(
                        "-v fatal -i " + Files.write(directory.resolve("old"), feed.readClip(createRange(10, 12)))
                                + " -vsync passthrough -f framecrc -"),
                UTF_8));
        assertThat(frames)
                .containsSubsequence(source.frames().subList(260, 280))
                .hasSizeLessThan(250);
    }

    @ParameterizedTest
    @EnumSource
    void findsFootageOfResumedUpload(Format format) throws Exception {
        Source source = feed.encodeSource(format, 8, "");
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 3, 0);
        upload.writer.closeAtEnd();
        Upload resumed = feed.new Upload(source, upload.filePath, client.appendFile(upload.filePath));
        resumed.writeSeconds(3, 8, 3);
        resumed.writer.closeAtEnd();

        assertThat(decodeClip(1, 7)).isEqualTo(source.frames().subList(25, 175));
        assertThat(decodeClip(5.5, 7)).isEqualTo(source.frames().subList(125, 175));
    }

    @Test
    void refusesClipAcrossChangeOfCodec() throws Exception {
        feed.recordFile(feed.encodeSource(Format.MP4, 2, ""), 0);
        feed.recordFile(feed.encodeSource(Format.MP4, 2, " -ar 8000"), 10);

        assertThatThrownBy(() -> feed.footage.openClip(createRange(0, 20)))
                .isInstanceOf(UnplayableFootageException.class)
                .hasMessageContaining("8000 Hz at 2026-03-01T12:00:");
    }

    @Test
    void refusesClipAcrossChangeOfVideoCodecInTransportStream() throws Exception {
        feed.recordFile(feed.encodeSource(Format.TS, 2, ""), 0);
        feed.recordFile(feed.encodeSource(Format.TS, 2, " -c:v mpeg2video -sc_threshold 1e9"), 10);

        assertThatThrownBy(() -> feed.footage.openClip(createRange(0, 20)))
                .isInstanceOf(UnplayableFootageException.class)
                .hasMessageContaining("the video changes");
    }

    @Test
    void followsFeedAcrossFiles() throws Exception {
        Source source = feed.encodeSource(Format.MP4, 4, "");
        double startSeconds = getSeconds(Instant.now()) - 3;
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 2, startSeconds);
        var bytes = new ByteArrayOutputStream();
        var task = new FutureTask<>(() -> {
            feed.footage.followFeed(bytes);
            return true;
        });
        Thread.ofPlatform().start(task);
        try {
            Conditions.waitUntil("the follower has started", () -> bytes.size() > 0);
            upload.writeSeconds(2, 4, startSeconds + 2);
            upload.writer.closeAtEnd();
            feed.recordFile(source, startSeconds + 4);
            Conditions.waitUntil(
                    "all fragments have arrived",
                    () -> bytes.toString(ISO_8859_1).split("mdat").length == 8
                            && Arrays.equals(
                                    bytes.toByteArray(),
                                    bytes.size() - 100,
                                    bytes.size(),
                                    source.bytes(),
                                    findLastDataEnd(source) - 100,
                                    findLastDataEnd(source)));
        } finally {
            task.cancel(true);
        }

        assertThat(feed.decodeFrames(bytes.toByteArray()))
                .containsExactlyElementsOf(Iterables.concat(source.frames().subList(25, 100), source.frames()));
    }

    /** The file ends with an index, whose last field is its size. */
    private static int findLastDataEnd(Source source) {
        return source.bytes().length - ByteBuffer.wrap(source.bytes()).getInt(source.bytes().length - Integer.BYTES);
    }

    /** Decodes the byte ranges of a playlist whose files all have a prefix of {@code source}. */
    private List<String> decodeSegments(Source source, TimeRange range) throws Exception {
        var bytes = new ByteArrayOutputStream();
        for (Segment segment : feed.footage.listSegments(range, true)) {
            bytes.write(
                    source.bytes(), (int) segment.startOffset(), (int) (segment.endOffset() - segment.startOffset()));
        }
        return feed.decodeFrames(bytes.toByteArray());
    }

    /** Records 75 frames, with a pause until second 8 before frame {@code resumeIndex}. A key frame and its tables have three packets. */
    private Source recordSmallFramesWithPause(int resumeIndex) throws Exception {
        Source source = feed.encodeSource(
                Format.TS,
                3,
                " -an -bf 0 -vf scale=32:32,geq=lum=16+2*N:cb=128:cr=128 -sdt_period 100 -pat_period 100");
        Upload upload = feed.startUpload(source);
        upload.writeFrames(0, resumeIndex, 0);
        upload.writeFrames(resumeIndex, 75, 8);
        upload.writer.closeAtEnd();
        return source;
    }

    private List<Double> listGapEnds(TimeRange range) throws IOException {
        return feed.footage.getTimeline(range).gaps().stream()
                .map(gap -> getSeconds(gap.end()))
                .toList();
    }

    private void assertContinuousTimestamps(byte[] clip, int seconds) throws Exception {
        for (String stream : List.of("v", "a")) {
            List<Double> times = listFrameTimes(clip, stream);
            assertThat(times).isSorted().doesNotHaveDuplicates();
            assertThat(times.getLast() - times.getFirst()).isBetween(seconds - 0.5, seconds + 1.0);
        }
    }
}
