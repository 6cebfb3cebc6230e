package io.leasefs.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.recorder.Segment.FlushTarget;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.SeededContent;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Splits real clips on a simulated clock. A map stands in for the cluster, and loses no acknowledged byte. */
abstract class SimulatedRecorder {
    static final int CLIP_SECONDS = 8;
    static final int STEP_COUNT = 25 * CLIP_SECONDS;
    static final SeededContent CONTENT = new SeededContent(1);
    static final FileNames NAMES = FileNames.createSeries("/%M%S", Duration.ofSeconds(3));

    final Map<Long, ByteString> filesById = new LinkedHashMap<>();
    final List<String> paths = new ArrayList<>();
    FlushSchedule.Settings flushSettings = new FlushSchedule.Settings(FlushSchedule.DEFAULT_INTERVAL, false);
    long spoolBytes = 1 << 20;
    long nowMillis;
    long lastFileId;
    SpoolDirectory spoolDirectory;
    Spool spool;
    StreamSplitter splitter;

    @TempDir
    Path directory;

    @BeforeEach
    void startRecorder() throws IOException {
        spoolDirectory = openSpoolDirectory();
        spool = new Spool(spoolDirectory, "cluster", NAMES.pattern(), spoolBytes);
        splitter = new StreamSplitter(spool, NAMES, flushSettings, this::readWallClock, () -> nowMillis);
    }

    @AfterEach
    void stopRecorder() throws IOException {
        spoolDirectory.close();
    }

    SpoolDirectory openSpoolDirectory() throws IOException {
        return SpoolDirectory.openDirectory(directory.resolve("spool"));
    }

    Instant readWallClock() {
        return Instant.ofEpochMilli(nowMillis);
    }

    void addStep(byte[] clip, int step) throws IOException {
        int startIndex = (int) ((long) clip.length * step / STEP_COUNT);
        int endIndex = (int) ((long) clip.length * (step + 1) / STEP_COUNT);
        nowMillis += 1000 * CLIP_SECONDS / STEP_COUNT;
        splitter.addBytes(ByteBuffer.wrap(clip, startIndex, endIndex - startIndex));
    }

    void restartRecorder() throws Exception {
        stopRecorder();
        startRecorder();
        for (Segment segment : spool.listSegments()) {
            if (segment.record.getFileId() != 0) {
                long recoveredOffset = segment.convertToOffset(filesById
                        .getOrDefault(segment.record.getFileId(), ByteString.EMPTY)
                        .size());
                spool.restartSegment(
                        segment,
                        recoveredOffset,
                        SegmentScanner.findEntryPoint(spool.getLog(), segment.record, recoveredOffset));
            }
        }
    }

    void finishRecording() throws Exception {
        splitter.endInput(false);
        uploadSpool();
        assertThat(spool.isDrained()).isTrue();
    }

    void uploadSpool() throws Exception {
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

    void flushFile(Segment segment, FlushTarget target) throws Exception {
        if (segment.record.getFileId() == 0) {
            long fileId = ++lastFileId;
            spool.changeRecord(segment, record -> record.setFileId(fileId));
            spool.waitUntilIndexSaved();
            filesById.put(segment.record.getFileId(), segment.record.getStart().getHeader());
            paths.add(NAMES.formatPath(segment.record.getPeriodMillis(), 0));
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) (target.offset() - segment.acknowledgedOffset));
        spool.getLog().verifyBytes(segment.acknowledgedOffset, target.offset());
        spool.getLog().readBytes(segment.acknowledgedOffset, bytes);
        filesById.merge(segment.record.getFileId(), ByteString.copyFrom(bytes.flip()), ByteString::concat);
        spool.acknowledgeFlush(segment, target);
    }

    List<String> decodeAllFiles() throws Exception {
        var frames = new ArrayList<String>();
        for (ByteString file : filesById.values()) {
            frames.addAll(decodeFrames(file));
        }
        return frames;
    }

    List<String> decodeFrames(ByteString file) throws Exception {
        return Clips.decodeFrames("-i " + Files.write(directory.resolve("file"), file.toByteArray()));
    }
}
