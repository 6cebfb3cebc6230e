package io.leasefs.cli.record;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.leasefs.cli.record.Segment.FlushTarget;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits real clips on a simulated clock. A map stands in for the cluster, and loses no acknowledged byte. */
class StreamSplitterTest {
    private static final int CLIP_SECONDS = 8;
    private static final int STEP_COUNT = 25 * CLIP_SECONDS;
    private static final FileNames NAMES = FileNames.createSeries("/%M%S", Duration.ofSeconds(3));

    private final Map<Long, ByteString> filesById = new LinkedHashMap<>();
    private final List<String> paths = new ArrayList<>();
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
        splitter = new StreamSplitter(
                spool, NAMES, Optional.empty(), () -> Instant.ofEpochMilli(nowMillis), () -> nowMillis);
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

    @Test
    void stopAfterFirstFragmentRepeatsNoFrame() throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4));
        int secondFragmentIndex = Clips.findFragment(clip.toByteArray(), 1);
        splitter.addBytes(clip.substring(0, secondFragmentIndex).asReadOnlyByteBuffer());
        splitter.requestStop();
        splitter.runTimers();
        splitter.addBytes(clip.substring(secondFragmentIndex, clip.size() / 2).asReadOnlyByteBuffer());
        finishRecording();
        restartRecorder();
        splitter.addBytes(clip.substring(clip.size() / 2).asReadOnlyByteBuffer());
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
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
