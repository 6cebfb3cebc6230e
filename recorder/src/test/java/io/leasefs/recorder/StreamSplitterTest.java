package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.leasefs.recorder.wire.SpoolPosition;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamSplitterTest extends SimulatedRecorder {
    private static final String UNALIGNED_MP4 = " -f mp4 -movflags empty_moov -frag_duration 700000";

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
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4 + " -frag_duration 200000", " -cluster_size_limit 5000" + MATROSKA})
    void stopBeforeFirstReadAfterCrashWaitsForKeyFrame(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
            if (step == 65) {
                restartRecorder();
                splitter.requestStop();
                splitter.runTimers();
            }
            if (splitter.isStopped()) {
                finishRecording();
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(ByteString.copyFrom(clip)));
    }

    @Test
    void stopAfterCrashEndsOnceInputIsIdle() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + MPEG_TS);
        for (int step = 0; step < 65; step++) {
            addStep(clip, step);
        }
        restartRecorder();
        splitter.requestStop();
        nowMillis += 2000;
        splitter.runTimers();

        assertThat(splitter.isStopped()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstFlushAfterRestartFreesPartOfFullSpool(boolean isVideo) throws Exception {
        byte[] block = isVideo ? Clips.encodeClip(1, H264_AND_AAC + MPEG_TS) : CONTENT.generateBytes(0, 100_000);
        spoolBytes = 40 << 20;
        restartRecorder();
        ByteString input = ByteString.EMPTY;
        while (spool.hasSpace()) {
            splitter.addBytes(ByteBuffer.wrap(block));
            input = input.concat(ByteString.copyFrom(block));
        }
        restartRecorder();
        nowMillis += 1000;
        splitter.runTimers();
        Segment segment = requireNonNull(spool.findLiveSegment());

        flushFile(segment, requireNonNull(spool.waitForFlushTarget(segment, Duration.ofMillis(1))));

        assertThat(segment.acknowledgedOffset).isLessThan(spoolBytes / 2);
        assertThat(spool.hasSpace()).isTrue();
        finishRecording();
        assertThat(List.copyOf(filesById.values()).equals(List.of(input))).isTrue();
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
    @ValueSource(booleans = {false, true})
    void rollsOverAtKeyFramesInsideFragments(boolean isClusterDown) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + UNALIGNED_MP4);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (!isClusterDown) {
                uploadSpool();
            } else if (step % 10 == 0) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(filesById).hasSize(3);
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(ByteString.copyFrom(clip)));
    }

    @Test
    void repeatsLessThanOneFragmentPerCrashIfKeyFramesAreInsideFragments() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + UNALIGNED_MP4);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
            if (step == 70 || step == 130) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles())
                .containsSubsequence(decodeFrames(ByteString.copyFrom(clip)))
                .hasSizeLessThan(STEP_COUNT + 2 * 18);
    }

    /** Each read has a video and an audio fragment, in the order that {@code firstReadFragmentCount} determines. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repeatsNoFrameAfterCrashIfEachTrackHasItsOwnFragments(int firstReadFragmentCount) throws Exception {
        byte[] clip = Clips.encodeClip(
                CLIP_SECONDS, H264_AND_AAC + " -f mp4 -movflags frag_keyframe+separate_moof+empty_moov");
        int crashOffset = Clips.findFragment(clip, 11) + 200;
        int offset = 0;
        for (int index = firstReadFragmentCount; offset < crashOffset; index += 2) {
            int endOffset = Math.min(Clips.findFragment(clip, index), crashOffset);
            nowMillis += 1000;
            splitter.addBytes(ByteBuffer.wrap(clip, offset, endOffset - offset));
            uploadSpool();
            offset = endOffset;
        }
        restartRecorder();
        splitter.addBytes(ByteBuffer.wrap(clip, offset, clip.length - offset));
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(ByteString.copyFrom(clip)));
    }

    @Test
    void removesIndexOfWholeStreamFromLastFile() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + FRAGMENTED_MP4);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
        }
        finishRecording();

        assertThat(ByteString.copyFrom(clip).toStringUtf8().contains("mfra")).isTrue();
        assertThat(filesById.values()).noneMatch(file -> file.toStringUtf8().contains("mfra"));
    }

    @Test
    void keepsHeaderOfStreamWithoutSecondKeyFrame() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -g 1000 -b:v 600k" + UNALIGNED_MP4);
        spoolBytes = clip.length;
        flushSettings = new FlushSchedule.Settings(FlushSchedule.DEFAULT_INTERVAL, true);
        restartRecorder();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
        }

        SpoolPosition checkpoint =
                requireNonNull(spool.findLiveSegment()).record.getCheckpoint();
        assertThat(checkpoint.getOffset()).isPositive();
        assertThat(checkpoint.getHeader().toStringUtf8()).contains("moov");
    }

    /** Groups of one fragment precede the stop, so the next fragment is wrongly predicted to start with a key frame. */
    @Test
    void stopInsideLongGroupOfPicturesWaitsForKeyFrame() throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(
                CLIP_SECONDS,
                H264_AND_AAC + " -g 1000 -force_key_frames 0,1,2,3,6" + FRAGMENTED_MP4 + " -frag_duration 1000000"));
        int offset = 0;
        for (int fragmentIndex = 1; fragmentIndex < CLIP_SECONDS; fragmentIndex++) {
            int endOffset = Clips.findFragment(clip.toByteArray(), fragmentIndex);
            nowMillis += 1000;
            splitter.addBytes(clip.substring(offset, endOffset).asReadOnlyByteBuffer());
            offset = endOffset;
            if (fragmentIndex == 4) {
                splitter.requestStop();
                splitter.runTimers();
            }
            if (splitter.isStopped()) {
                finishRecording();
                restartRecorder();
            }
        }
        splitter.addBytes(clip.substring(offset).asReadOnlyByteBuffer());
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @ParameterizedTest
    @ValueSource(strings = {FRAGMENTED_MP4, MATROSKA})
    void startsNewFileIfEncoderRestartsInsideWrite(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        for (int step = 0; step < 60 + STEP_COUNT; step++) {
            addStep(clip, step < 60 ? step : step - 60);
            uploadSpool();
        }
        finishRecording();

        assertThat(decodeAllFiles())
                .hasSizeGreaterThanOrEqualTo(50 + STEP_COUNT)
                .endsWith(decodeFrames(ByteString.copyFrom(clip)).toArray(String[]::new));
    }

    static Stream<Arguments> listFormatChanges() {
        return Stream.of(FRAGMENTED_MP4, MATROSKA)
                .flatMap(format -> Stream.of(60, STEP_COUNT)
                        .flatMap(stepCount -> Stream.of(
                                Arguments.of(MPEG_TS, format, stepCount), Arguments.of(format, MPEG_TS, stepCount))));
    }

    @ParameterizedTest
    @MethodSource("listFormatChanges")
    void startsNewFileIfEncoderRestartsWithAnotherFormat(String firstFormat, String secondFormat, int firstStepCount)
            throws Exception {
        byte[] firstClip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + firstFormat);
        byte[] secondClip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + secondFormat);
        for (int step = 0; step < firstStepCount + STEP_COUNT; step++) {
            addStep(
                    step < firstStepCount ? firstClip : secondClip,
                    step < firstStepCount ? step : step - firstStepCount);
            uploadSpool();
            if (step == firstStepCount + 90) {
                restartRecorder();
            }
        }
        finishRecording();

        List<String> frames = decodeAllFiles();
        List<String> secondFrames = decodeFrames(ByteString.copyFrom(secondClip));
        assertThat(frames).endsWith(secondFrames.toArray(String[]::new));
        assertThat(frames.subList(0, frames.size() - secondFrames.size()))
                .hasSizeGreaterThanOrEqualTo(firstStepCount == STEP_COUNT ? STEP_COUNT : 50)
                .isSubsetOf(decodeFrames(ByteString.copyFrom(firstClip)));
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 930, 1580, 1690, 2200})
    void discardsTornPacketOfVeryShortTransportStream(int byteCount) throws Exception {
        byte[] clip = Clips.encodeClip(1, H264_AND_AAC + MATROSKA);
        splitter.addBytes(ByteBuffer.wrap(Clips.encodeClip(1, H264_AND_AAC + MPEG_TS), 0, byteCount));
        splitter.addBytes(ByteBuffer.wrap(clip));
        finishRecording();

        assertThat(filesById.values()).extracting(ByteString::size).containsExactly(clip.length);
    }

    @ParameterizedTest
    @CsvSource({"655, true", "655, false", "400, true", "930, true", "1690, true"})
    void discardsTornPacketOfVeryShortStreamWithTimestampPrefixes(int byteCount, boolean isOtherStreamNext)
            throws Exception {
        byte[] transportStream = Clips.encodeClip(1, H264_AND_AAC + " -mpegts_m2ts_mode 1" + MPEG_TS);
        byte[] clip = Clips.encodeClip(1, H264_AND_AAC + MATROSKA);
        splitter.addBytes(ByteBuffer.wrap(transportStream, 0, byteCount));
        if (isOtherStreamNext) {
            splitter.addBytes(ByteBuffer.wrap(clip));
        }

        assertThat(splitter.endInput(false)).isEqualTo(isOtherStreamNext ? 0 : byteCount);
        uploadSpool();
        assertThat(filesById.values())
                .extracting(ByteString::size)
                .isEqualTo(isOtherStreamNext ? List.of(clip.length) : List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void continuesStreamAfterDrains(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            for (int count = 0; count < 2 && Set.of(5, 60, 61, 130).contains(step); count++) {
                restartRecorder();
                splitter.suspendInput();
                finishRecording();
                spool.deleteIfEmpty();
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).containsSubsequence(decodeFrames(ByteString.copyFrom(clip)));
    }

    @Test
    void keepsTransportStreamThatCarriesMp4HeaderInOneFile() throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + MPEG_TS);
        byte[] payload = Clips.encodeClip(1, H264_AND_AAC + FRAGMENTED_MP4);
        ByteString nullPacket = ByteString.fromHex("471fff10").concat(ByteString.copyFrom(payload, 0, 184));
        int offset = Clips.findVideoFrames(clip).get(30);
        ByteString stream = ByteString.copyFrom(List.of(
                ByteString.copyFrom(clip, 0, offset),
                nullPacket,
                ByteString.copyFrom(clip, offset, clip.length - offset)));
        splitter.addBytes(stream.asReadOnlyByteBuffer());
        finishRecording();

        assertThat(filesById.values()).containsExactly(stream);
    }

    @Test
    @ExpectedFailure("if MP4 fragments do not start at key frames, the file after a crash repeats part of a fragment")
    void repeatsNoFrameAfterCrashIfKeyFramesAreInsideFragments() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + UNALIGNED_MP4);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
            if (step == 70 || step == 130) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).hasSize(STEP_COUNT);
    }

    @Test
    void losesNoFrameAfterCrashInLongGroupOfPictures() throws Exception {
        checkCrashInLongGroupOfPictures(8);
    }

    @Test
    void losesNoFrameAfterCrashInGroupOfPicturesAboveQuarterOfSpool() throws Exception {
        checkCrashInLongGroupOfPictures(2);
    }

    @Test
    @ExpectedFailure(
            "if a group of pictures fills seven eighths of the spool, the file after a crash starts between key frames")
    void losesNoFrameAfterCrashInGroupOfPicturesThatFillsTheSpool() throws Exception {
        checkCrashInLongGroupOfPictures(1);
    }

    /** The cluster is down from {@code outageStep} to the end, which needs the space of the acknowledged frames. */
    @ParameterizedTest
    @CsvSource({"200, -1", "200, 90", "200, 150", "160, -1"})
    void releasesKeyFrameBeforeItFillsTheSpool(int outageStep, int crashStep) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -g " + STEP_COUNT + MPEG_TS);
        spoolBytes = SpoolLog.MAX_APPEND_BYTES + clip.length * 2L / 3;
        flushSettings = new FlushSchedule.Settings(Duration.ofMillis(40), true);
        restartRecorder();
        for (int step = 0; step < STEP_COUNT; step++) {
            assertThat(splitter.mayReadInput()).as("space at step %d", step).isTrue();
            addStep(clip, step);
            if (step < outageStep) {
                uploadSpool();
            }
            if (step == crashStep) {
                restartRecorder();
            }
        }
        finishRecording();

        ByteString lastFile = Iterables.getLast(filesById.values());
        assertThat(lastFile.endsWith(ByteString.copyFrom(clip).substring(clip.length * 3 / 4)))
                .isTrue();
        assertThat(lastFile.size() >= clip.length).isEqualTo(crashStep < 150);
    }

    @Test
    void continuesRemainderThatFillsTheSpool() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -g " + STEP_COUNT + MPEG_TS);
        for (int step = 0; step < 100; step++) {
            addStep(clip, step);
        }
        splitter.suspendInput();
        uploadSpool();
        spoolBytes = SpoolLog.MAX_APPEND_BYTES + clip.length / 4L;
        restartRecorder();
        assertThat(spool.isFullWithoutBacklog()).isTrue();

        // A read of one byte completes no frame, so the input must not stop there.
        int offset = clip.length / 2;
        while (splitter.mayReadInput()) {
            splitter.addBytes(ByteBuffer.wrap(clip, offset++, 1));
        }
        assertThat(offset).isBetween(clip.length / 2 + 2, clip.length * 5 / 8);
        nowMillis += 10_000;
        splitter.runTimers();
        uploadSpool();

        assertThat(Iterables.getLast(filesById.values()).size()).isGreaterThan(clip.length / 4);
        assertThat(filesById).hasSize(2);
    }

    /** Each fragment has half of the capacity, and the stop leaves a remainder that exceeds it. */
    @ParameterizedTest
    @ValueSource(strings = {FRAGMENTED_MP4 + " -frag_duration 2000000", MATROSKA + " -cluster_time_limit 2000"})
    void continuesFullRemainderWithLargeFragments(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -b:v 1M -g " + STEP_COUNT + format);
        spoolBytes = 4L * clip.length;
        restartRecorder();
        splitter.addBytes(ByteBuffer.wrap(clip, 0, clip.length * 3 / 5));
        splitter.suspendInput();
        uploadSpool();
        spoolBytes = clip.length / 2;
        restartRecorder();
        addBytesWhileSpoolAllows(clip, clip.length * 3 / 5);
        finishRecording();

        assertThat(decodeFrames(Iterables.getLast(filesById.values()))).hasSize(STEP_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsInputIfOneEarlierDataFileExceedsTheSpool(boolean isStopped) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -b:v 1M" + MPEG_TS);
        spoolBytes = 1 << 30;
        restartRecorder();
        splitter.addBytes(ByteBuffer.wrap(clip, 0, clip.length * 3 / 5));
        nowMillis += 1000;
        splitter.runTimers();
        if (isStopped) {
            splitter.suspendInput();
        }
        uploadSpool();
        spoolBytes = clip.length / 2;
        restartRecorder();
        addBytesWhileSpoolAllows(clip, clip.length * 3 / 5);
        finishRecording();

        assertThat(filesById).hasSize(2);
        assertThat(Iterables.getLast(filesById.values()).size()).isGreaterThan(clip.length * 2 / 5);
    }

    /** Follows the reader's loop, with a clock that stands still. */
    private void addBytesWhileSpoolAllows(byte[] clip, int startIndex) throws Exception {
        for (int index = startIndex; index < clip.length; index += 4000) {
            for (int attempt = 0; !splitter.mayReadInput(); attempt++) {
                assertThat(splitter.exceedsSpool()).isFalse();
                assertThat(attempt).as("waits at index %d", index).isLessThan(10);
                splitter.runTimers();
                uploadSpool();
            }
            splitter.addBytes(ByteBuffer.wrap(clip, index, Math.min(4000, clip.length - index)));
        }
    }

    private void checkCrashInLongGroupOfPictures(int spoolToClipRatio) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -g " + STEP_COUNT + MPEG_TS);
        spoolBytes = (long) spoolToClipRatio * clip.length;
        flushSettings = new FlushSchedule.Settings(FlushSchedule.DEFAULT_INTERVAL, true);
        restartRecorder();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
            if (step == 170) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).containsAll(decodeFrames(ByteString.copyFrom(clip)));
    }

    @ParameterizedTest
    @ValueSource(strings = {FRAGMENTED_MP4, MATROSKA})
    void storesArchiveOfClipsUnchanged(String format) throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + format));
        ByteString entryHeader = ByteString.copyFromUtf8("clip" + "\0".repeat(508));
        ByteString archive =
                ByteString.copyFrom(List.of(entryHeader, clip.substring(0, clip.size() / 2), entryHeader, clip));
        splitter.addBytes(archive.asReadOnlyByteBuffer());
        finishRecording();

        assertThat(filesById.values()).containsExactly(archive);
    }

    @Test
    @ExpectedFailure("MP4 or Matroska after binary data is taken for an archive, and rolls over at any byte")
    void findsStreamAfterBinaryData() throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
        splitter.addBytes(ByteBuffer.allocate(100));
        splitter.addBytes(ByteBuffer.wrap(clip));
        finishRecording();

        assertThat(filesById.values()).extracting(ByteString::size).containsExactly(100, clip.length);
    }

    @Test
    @ExpectedFailure(
            "MPEG-TS that is cut between two packets counts as complete, so its encoder's death raises no alert")
    void reportsTransportStreamThatEndsBetweenPacketsOfOneFrame() throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + MPEG_TS);
        splitter.addBytes(ByteBuffer.wrap(clip, 0, Clips.findVideoFrames(clip).get(25) + 188));

        assertThat(splitter.endInput(false)).isPositive();
    }

    @Test
    @ExpectedFailure(
            "ffmpeg logs a missing reference at the start of an open group of H.264, although each frame plays")
    void keepsEveryFrameOfOpenGroupsOfPictures() throws Exception {
        byte[] clip = Clips.encodeClip(
                CLIP_SECONDS, " -an -c:v libx264 -x264-params keyint=24:open-gop=1:bframes=3:b-adapt=0" + MPEG_TS);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
        }
        finishRecording();

        assertThat(decodeAllFiles()).containsSubsequence(decodeFrames(ByteString.copyFrom(clip)));
    }

    @Test
    void keepsEveryFrameOfIntraRefresh() throws Exception {
        byte[] clip = Clips.encodeClip(
                CLIP_SECONDS, " -an -c:v libx264 -x264-params keyint=25:intra-refresh=1:bframes=0" + MPEG_TS);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
        }
        finishRecording();

        assertThat(decodeAllFiles()).containsSubsequence(decodeFrames(ByteString.copyFrom(clip)));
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
    @ValueSource(ints = {2, 6})
    void findsOnlyTrueKeyFramesInStreamThatIsJoinedBeforeItsTables(int frameIndex) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + " -pat_period 0.4 -sdt_period 0.4" + MPEG_TS);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        int startOffset = frameOffsets.get(frameIndex) - 100;
        splitter.addBytes(ByteBuffer.wrap(clip, startOffset, frameOffsets.get(25) - startOffset));
        assertThat(splitter.hasNewKeyFrame()).isFalse();

        splitter.addBytes(ByteBuffer.wrap(clip, frameOffsets.get(25), frameOffsets.get(27) - frameOffsets.get(25)));
        assertThat(splitter.hasNewKeyFrame()).isTrue();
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
            spool.syncOldInput(false);
            if (second < 5) {
                uploadSpool();
            }
            assertThat(spool.getLog().getSyncedOffset()).isEqualTo(second < 8 ? 0 : (second + 1) * 1000L);
        }
    }

    @Test
    void syncsNewInputWhileClusterIsLate() throws Exception {
        splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(0, 1000)));

        spool.syncOldInput(true);

        assertThat(spool.getLog().getSyncedOffset()).isEqualTo(1000);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesIfPauseAfterFullPacketFillsSpool(boolean restartsWhenFull) throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(2, H264_AND_AAC + MPEG_TS));
        // The pause follows the full second packet of a key frame.
        int pauseOffset = Clips.findVideoFrames(clip.toByteArray()).get(25) + 2 * 188;
        ByteString nullPacket = ByteString.fromHex("471fff10" + "ff".repeat(184));
        ByteString stream = clip.substring(0, pauseOffset)
                .concat(ByteString.copyFrom(Collections.nCopies(20_000, nullPacket)))
                .concat(clip.substring(pauseOffset));
        for (int offset = 0; offset < stream.size(); offset += 10_000) {
            if (restartsWhenFull && !spool.hasSpace()) {
                restartRecorder();
            }
            for (int second = 0; !spool.hasSpace(); second++) {
                assertThat(splitter.exceedsSpool()).isFalse();
                assertThat(second).isLessThan(10);
                nowMillis += 1000;
                splitter.runTimers();
                uploadSpool();
            }
            splitter.addBytes(stream.substring(offset, Math.min(stream.size(), offset + 10_000))
                    .asReadOnlyByteBuffer());
        }
        finishRecording();

        assertThat(ByteString.copyFrom(filesById.values()).size()).isGreaterThanOrEqualTo(stream.size());
        assertThat(restartsWhenFull || List.copyOf(filesById.values()).equals(List.of(stream)))
                .isTrue();
    }

    @Test
    void waitsForUploadIfBacklogAndLargeFragmentFillSpool() throws Exception {
        byte[] clip = Clips.encodeClip(
                3,
                " -an -vf noise=alls=60:allf=t -c:v libx264 -preset ultrafast -g 25 -b:v 4500k -maxrate 4500k -bufsize 500k"
                        + FRAGMENTED_MP4);
        for (int step = 0; spool.hasSpace(); step++) {
            addStep(clip, step);
        }

        assertThat(splitter.exceedsSpool()).isFalse();
    }
}
