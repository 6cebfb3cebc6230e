package io.leasefs.cli.record;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.leasefs.cli.record.Segment.FlushTarget;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits real clips on a simulated clock. A map stands in for the cluster, and loses no acknowledged byte. */
class StreamSplitterTest {
    private static final int CLIP_SECONDS = 8;
    private static final int STEP_COUNT = 25 * CLIP_SECONDS;
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final FileNames NAMES = FileNames.createSeries("/%M%S", Duration.ofSeconds(3));

    private final Map<Long, ByteString> filesById = new LinkedHashMap<>();
    private final List<String> paths = new ArrayList<>();
    private FlushSchedule.Settings flushSettings = new FlushSchedule.Settings(FlushSchedule.DEFAULT_INTERVAL, false);
    private long nowMillis;
    private SpoolDirectory spoolDirectory;
    private Spool spool;
    private StreamSplitter splitter;

    @TempDir
    private Path directory;

    @BeforeEach
    void startRecorder() throws IOException {
        spoolDirectory = SpoolDirectory.openDirectory(directory.resolve("spool"));
        spool = new Spool(spoolDirectory, "cluster", NAMES.pattern(), 1 << 20);
        splitter =
                new StreamSplitter(spool, NAMES, flushSettings, () -> Instant.ofEpochMilli(nowMillis), () -> nowMillis);
    }

    @AfterEach
    void stopRecorder() throws IOException {
        spoolDirectory.close();
    }

    @Test
    void rollsOverAtFirstKeyFrameOfEachPeriod() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + MPEG_TS);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
        }
        finishRecording();

        assertThat(paths).containsExactly("/0000", "/0003", "/0006");
        for (ByteString file : filesById.values()) {
            assertThat(decodeFrames(file).size()).isIn(25, 50, 75, 100);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                MPEG_TS,
                " -f mp4 -movflags frag_keyframe+empty_moov",
                FRAGMENTED_MP4 + " -frag_duration 200000",
                MATROSKA
            })
    void keepsEachFrameOnceThroughCrashesAndStops(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        var random = new Random(1);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (random.nextInt(3) > 0) {
                uploadSpool();
            }
            if (step == 60) {
                splitter.requestStop();
            }
            if (splitter.isStopped()) {
                finishRecording();
                restartRecorder();
            } else if ((step < 60 || step > 100) && random.nextInt(20) == 0) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(filesById).hasSizeGreaterThan(3);
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(ByteString.copyFrom(clip)));
    }

    @ParameterizedTest
    @CsvSource({"25,100,false,0", "175,1000,false,0", "175,1000,true,100"})
    void repeatsFramesAfterCrashOnlyIfFlushesMayFallBetweenKeyFrames(
            int keyFrameInterval, int flushMillis, boolean mayFlushBetweenKeyFrames, int minRepeatedCount)
            throws Exception {
        byte[] clip =
                Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -b:v 50k -b:a 32k -g " + keyFrameInterval + MPEG_TS);
        flushSettings = new FlushSchedule.Settings(Duration.ofMillis(flushMillis), mayFlushBetweenKeyFrames);
        restartRecorder();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
            if (step == 160) {
                restartRecorder();
            }
        }
        finishRecording();

        List<String> frames = decodeAllFiles();
        assertThat(frames).containsSubsequence(decodeFrames(ByteString.copyFrom(clip)));
        assertThat(frames.size() - STEP_COUNT).isBetween(minRepeatedCount, mayFlushBetweenKeyFrames ? 175 : 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void startsNewFileIfEncoderRestartedToo(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        for (int step = 0; step < 60; step++) {
            addStep(clip, step);
        }
        restartRecorder();
        splitter.addBytes(ByteBuffer.wrap(clip));
        finishRecording();

        List<String> clipFrames = decodeFrames(ByteString.copyFrom(clip));
        assertThat(decodeAllFiles())
                .hasSizeGreaterThanOrEqualTo(STEP_COUNT + 50)
                .endsWith(clipFrames.toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(ints = {23, 31, 40})
    void repeatsNoFrameOfMatroskaWhoseClustersEndBySize(int crashStep) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -cluster_size_limit 25000" + MATROSKA);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
            if (step == crashStep) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(ByteString.copyFrom(clip)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void stopAfterFirstFragmentRepeatsNoFrame(int idleMillis) throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4));
        int secondFragmentIndex = Clips.findFragment(clip.toByteArray(), 1);
        splitter.addBytes(clip.substring(0, secondFragmentIndex).asReadOnlyByteBuffer());
        nowMillis += idleMillis;
        splitter.requestStop();
        splitter.runTimers();
        int stopIndex = splitter.isStopped() ? secondFragmentIndex : clip.size() / 2;
        splitter.addBytes(clip.substring(secondFragmentIndex, stopIndex).asReadOnlyByteBuffer());
        finishRecording();
        restartRecorder();
        splitter.addBytes(clip.substring(stopIndex).asReadOnlyByteBuffer());
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void identifiesKeyFramesInStreamOfAnotherEncoder(String format) throws Exception {
        Path camera = Files.write(directory.resolve("camera"), Clips.encodeClip(6, H264_AND_AAC + MPEG_TS));
        String options = " -c:v copy -c:a aac" + format + " -";
        splitter.addBytes(ByteBuffer.wrap(Clips.runFfmpeg("-i " + camera + " -ss 1.5" + options)));
        splitter.endInput(false);
        var samples = new ArrayList<ByteString>();
        for (FrameGroup group : FrameGroup.listGroups(spool.getLog(), spool.listSegments(), Long.MAX_VALUE)) {
            samples.add(group.takeSample(spool.getLog()));
        }
        uploadSpool();
        restartRecorder();
        splitter.addBytes(ByteBuffer.wrap(Clips.runFfmpeg("-i " + camera + " -t 5" + options)));
        List<FrameGroup> groups = FrameGroup.listGroups(spool.getLog(), spool.listSegments(), Long.MAX_VALUE);

        assertThat(samples).hasSize(4);
        for (int index = 0; index < 3; index++) {
            assertThat(FrameGroup.findGroup(spool.getLog(), groups, samples.get(index)))
                    .contains(groups.get(index + 2));
        }
        assertThat(FrameGroup.findGroup(spool.getLog(), groups.subList(0, 5), samples.getLast()))
                .isEmpty();
        assertThat(FrameGroup.findGroup(spool.getLog(), List.of(groups.get(2), groups.get(2)), samples.getFirst()))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void findsOnlyTrueKeyFramesInStreamThatIsJoinedBeforeItsTables(int frameIndex) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + " -pat_period 0.4 -sdt_period 0.4" + MPEG_TS);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        int startOffset = frameOffsets.get(frameIndex) - 100;
        splitter.addBytes(ByteBuffer.wrap(clip, startOffset, clip.length - startOffset));

        assertThat(FrameGroup.listGroups(spool.getLog(), spool.listSegments(), Long.MAX_VALUE))
                .extracting(group -> (int) group.keyFrameOffset() + startOffset)
                .containsExactly(frameOffsets.get(25), frameOffsets.get(50));
    }

    @Test
    void keepsNewInputThatReusesOffsetsLostInPowerLoss() throws Exception {
        nowMillis += 1000;
        splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(0, 100_000)));
        uploadSpool();
        try (var channel = FileChannel.open(directory.resolve("spool/data-" + "0".repeat(18)), WRITE)) {
            channel.truncate(20_000);
        }
        // The cluster is down, so this recorder does not learn the recovered length.
        stopRecorder();
        startRecorder();
        splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(100_000, 100_000)));
        restartRecorder();
        finishRecording();

        assertThat(ByteString.copyFrom(filesById.values()).toByteArray()).isEqualTo(CONTENT.generateBytes(0, 200_000));
    }

    @Test
    void repeatsNoByteOfFileThatWasCreatedAfterRestart() throws Exception {
        splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(0, 1000)));
        restartRecorder();
        nowMillis += 1000;
        splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(1000, 1000)));
        uploadSpool();

        assertThat(requireNonNull(spool.findLiveSegment()).convertToOffset(2000))
                .isEqualTo(2000);
    }

    @Test
    void syncsOnlyInputThatStaysUnacknowledged() throws Exception {
        for (int second = 0; second < 10; second++) {
            nowMillis += 1000;
            splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(second * 1000L, 1000)));
            spool.syncOldInput();
            if (second < 5) {
                uploadSpool();
            }
            assertThat(spool.getLog().getSyncedOffset()).isEqualTo(second < 8 ? 0 : 9000);
        }
        assertThat(directory.resolve("spool/data-000000000000009000"))
                .as("the input after a sync starts a new file")
                .hasSize(1000);
    }

    @Test
    void endsAtFrameBoundaryIfPowerLossCutsEndedSegment() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + MPEG_TS);
        for (int step = 0; spool.listSegments().size() < 2; step++) {
            addStep(clip, step);
        }
        long survivingBytes = spool.listSegments().getFirst().record.getEndOffset() - 100;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("spool"), "data-*")) {
            for (Path file : files) {
                long fileOffset = Long.parseLong(file.getFileName().toString().substring("data-".length()));
                byte[] bytes = Files.readAllBytes(file);
                Files.write(file, Arrays.copyOf(bytes, Math.clamp(survivingBytes - fileOffset, 0, bytes.length)));
            }
        }
        restartRecorder();
        finishRecording();

        assertThat(filesById.values())
                .singleElement()
                .satisfies(file -> assertThat(file.size() % 188).isZero());
        assertThat(decodeAllFiles()).isNotEmpty().isSubsetOf(decodeFrames(ByteString.copyFrom(clip)));
    }

    @Test
    void refusesIndexOfAnotherVersionOrWithDamage() throws IOException {
        Path indexFile = directory.resolve("spool/index");
        byte[] index = Files.readAllBytes(indexFile);
        index[index.length - 1]++;
        Files.write(indexFile, index);
        assertThatThrownBy(spoolDirectory::readIndex).hasMessageContaining("CRC32C");
        index[11] = 2;
        Files.write(indexFile, index);
        assertThatThrownBy(spoolDirectory::readIndex).hasMessageContaining("format version 2, expected 1");
    }

    private void addStep(byte[] clip, int step) throws IOException {
        int startIndex = (int) ((long) clip.length * step / STEP_COUNT);
        int endIndex = (int) ((long) clip.length * (step + 1) / STEP_COUNT);
        nowMillis += 1000 * CLIP_SECONDS / STEP_COUNT;
        splitter.addBytes(ByteBuffer.wrap(clip, startIndex, endIndex - startIndex));
    }

    private void restartRecorder() throws Exception {
        stopRecorder();
        startRecorder();
        Segment segment = spool.waitForSegment(Duration.ofMillis(1));
        if (segment != null && segment.record.getFileId() != 0) {
            long recoveredOffset = segment.convertToOffset(filesById
                    .getOrDefault(segment.record.getFileId(), ByteString.EMPTY)
                    .size());
            spool.restartSegment(
                    segment,
                    recoveredOffset,
                    SegmentScanner.findEntryPoint(spool.getLog(), segment.record, recoveredOffset));
        }
    }

    private void finishRecording() throws Exception {
        splitter.endInput(false);
        uploadSpool();
        assertThat(spool.isDrained()).isTrue();
    }

    private void uploadSpool() throws Exception {
        for (Segment segment; (segment = spool.waitForSegment(Duration.ofMillis(1))) != null; ) {
            FlushTarget target = spool.waitForFlushTarget(segment, Duration.ofMillis(1));
            if (segment.isAcknowledged()) {
                spool.removeSegment(segment);
            } else if (target == null) {
                return;
            } else {
                flushFile(segment, target);
            }
        }
    }

    private void flushFile(Segment segment, FlushTarget target) throws IOException {
        if (segment.record.getFileId() == 0) {
            spool.changeRecord(segment, record -> record.setFileId(filesById.size() + 1L));
            spool.saveIndexIfStale();
            filesById.put(segment.record.getFileId(), segment.record.getStart().getHeader());
            paths.add(NAMES.formatPath(segment.record.getPeriodMillis(), 0));
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) (target.offset() - segment.acknowledgedOffset));
        spool.getLog().readBytes(segment.acknowledgedOffset, bytes);
        filesById.merge(segment.record.getFileId(), ByteString.copyFrom(bytes.flip()), ByteString::concat);
        spool.acknowledgeFlush(segment, target);
    }

    private List<String> decodeAllFiles() throws Exception {
        var frames = new ArrayList<String>();
        for (ByteString file : filesById.values()) {
            frames.addAll(decodeFrames(file));
        }
        return frames;
    }

    private List<String> decodeFrames(ByteString file) throws Exception {
        return Clips.decodeFrames("-i " + Files.write(directory.resolve("file"), file.toByteArray()));
    }
}
