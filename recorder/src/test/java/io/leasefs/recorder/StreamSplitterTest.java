package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.time.Duration;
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
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(listPaths()).containsExactly("/0000", "/0003", "/0006");
        for (ByteString file : readRecordings()) {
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
            if (step == 60) {
                host.requestStop();
            }
            restartIfStopped();
            if ((step < 60 || step > 110) && random.nextInt(20) == 0) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(readRecordings()).hasSizeGreaterThan(3);
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
        assertThat(readUnparsedBytes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void keepsEachFrameOnceAndNamesOfTheirTimeThroughExpiredLease(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        addSteps(clip, 0, 60);
        startOutage();
        addSteps(clip, 60, STEP_COUNT);
        cluster.waitUntil(() -> cluster.isFileClosed("/0000"));
        cluster.runFor(Duration.ofMinutes(1));
        finishRecording();

        assertThat(listPaths()).containsExactly("/0000", "/0000_001", "/0003", "/0006");
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
        assertThat(host.listNotices(Notice.Kind.OUTAGE_STARTED)).hasSize(1);
    }

    @Test
    void rollsOverTextAtTimeOfArrivalAlsoAfterOutageAndCrash() throws Exception {
        startOutage();
        for (int second = 0; second < 7; second++) {
            addBytes(ByteString.copyFromUtf8(second + "\n"));
            cluster.runFor(Duration.ofSeconds(1));
        }
        cluster.runFor(Duration.ofMinutes(1));
        restartRecorder();
        finishRecording();

        assertThat(listPaths()).containsExactly("/0000", "/0003", "/0006");
        assertThat(readRecordings()).map(ByteString::toStringUtf8).containsExactly("0\n1\n2\n", "3\n4\n5\n", "6\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4 + " -frag_duration 200000", " -cluster_size_limit 5000" + MATROSKA})
    void stopBeforeFirstReadAfterCrashWaitsForKeyFrame(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (step == 65) {
                restartRecorder();
                host.requestStop();
            }
            restartIfStopped();
        }
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @Test
    void stopAfterCrashEndsOnceInputIsIdle() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + MPEG_TS);
        addSteps(clip, 0, 65);
        restartRecorder();
        host.requestStop();
        cluster.runFor(Duration.ofSeconds(4));

        assertThat(host.hasExited()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"25,100,false,0", "175,1000,false,0", "175,1000,true,100"})
    void repeatsFramesAfterCrashOnlyIfFlushesMayFallBetweenKeyFrames(
            int keyFrameInterval, int flushMillis, boolean mayFlushBetweenKeyFrames, int minRepeatedCount)
            throws Exception {
        byte[] clip =
                Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -b:v 50k -b:a 32k -g " + keyFrameInterval + MPEG_TS);
        host.flushInterval = Duration.ofMillis(flushMillis);
        host.mayFlushBetweenKeyFrames = mayFlushBetweenKeyFrames;
        restartRecorder();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (step == 160) {
                restartRecorder();
            }
        }
        finishRecording();

        List<String> frames = decodeAllFiles();
        assertThat(frames).containsSubsequence(decodeFrames(clip));
        assertThat(frames.size() - STEP_COUNT).isBetween(minRepeatedCount, mayFlushBetweenKeyFrames ? 175 : 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void startsNewFileIfEncoderRestartedToo(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        addSteps(clip, 0, 60);
        host.replacePipe();
        restartRecorder();
        addBytes(ByteBuffer.wrap(clip));
        finishRecording();

        List<String> clipFrames = decodeFrames(clip);
        assertThat(decodeAllFiles())
                .hasSizeGreaterThanOrEqualTo(STEP_COUNT + 50)
                .endsWith(clipFrames.toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollsOverAtKeyFramesInsideFragments(boolean isClusterDown) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + UNALIGNED_MP4);
        if (isClusterDown) {
            startOutage();
        }
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (isClusterDown && step % 10 == 0) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(readRecordings()).hasSize(3);
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    /** The limit that the manual states: the later frames need the repeated ones. */
    @Test
    void repeatsLessThanOneFragmentPerCrashIfKeyFramesAreInsideFragments() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + UNALIGNED_MP4);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (step == 70 || step == 130) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles())
                .containsSubsequence(decodeFrames(clip))
                .hasSizeBetween(STEP_COUNT + 1, STEP_COUNT + 2 * 18 - 1);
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
            cluster.runFor(Duration.ofSeconds(1));
            addBytes(ByteBuffer.wrap(clip, offset, endOffset - offset));
            offset = endOffset;
        }
        restartRecorder();
        addBytes(ByteBuffer.wrap(clip, offset, clip.length - offset));
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @Test
    void removesIndexOfWholeStreamFromLastFile() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + FRAGMENTED_MP4);
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(ByteString.copyFrom(clip).toStringUtf8().contains("mfra")).isTrue();
        assertThat(readRecordings()).noneMatch(file -> file.toStringUtf8().contains("mfra"));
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
            cluster.runFor(Duration.ofSeconds(1));
            addBytes(clip.substring(offset, endOffset));
            offset = endOffset;
            if (fragmentIndex == 4) {
                host.requestStop();
            }
        }
        restartAfterExit();
        addBytes(clip.substring(offset));
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @ParameterizedTest
    @ValueSource(strings = {FRAGMENTED_MP4, MATROSKA})
    void startsNewFileIfEncoderRestartsInsideWrite(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        for (int step = 0; step < 60 + STEP_COUNT; step++) {
            addStep(clip, step < 60 ? step : step - 60);
        }
        finishRecording();

        assertThat(decodeAllFiles())
                .hasSizeGreaterThanOrEqualTo(50 + STEP_COUNT)
                .endsWith(decodeFrames(clip).toArray(String[]::new));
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
            if (step == firstStepCount + 90) {
                restartRecorder();
            }
        }
        finishRecording();

        List<String> frames = decodeAllFiles();
        List<String> secondFrames = decodeFrames(secondClip);
        assertThat(frames).endsWith(secondFrames.toArray(String[]::new));
        assertThat(frames.subList(0, frames.size() - secondFrames.size()))
                .hasSizeGreaterThanOrEqualTo(firstStepCount == STEP_COUNT ? STEP_COUNT : 50)
                .isSubsetOf(decodeFrames(firstClip));
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 930, 1580, 1690, 2200})
    void separatesTornPacketOfVeryShortTransportStream(int byteCount) throws Exception {
        byte[] clip = Clips.encodeClip(1, H264_AND_AAC + MATROSKA);
        addBytes(ByteBuffer.wrap(Clips.encodeClip(1, H264_AND_AAC + MPEG_TS), 0, byteCount));
        addBytes(ByteBuffer.wrap(clip));
        finishRecording();

        assertThat(readRecordings()).extracting(ByteString::size).containsExactly(clip.length);
        assertThat(readUnparsedBytes()).hasSize(byteCount);
    }

    @ParameterizedTest
    @CsvSource({"655, true", "655, false", "400, true", "930, true", "1690, true"})
    void separatesTornPacketOfVeryShortStreamWithTimestampPrefixes(int byteCount, boolean isOtherStreamNext)
            throws Exception {
        byte[] transportStream = Clips.encodeClip(1, H264_AND_AAC + " -mpegts_m2ts_mode 1" + MPEG_TS);
        byte[] clip = Clips.encodeClip(1, H264_AND_AAC + MATROSKA);
        addBytes(ByteBuffer.wrap(transportStream, 0, byteCount));
        if (isOtherStreamNext) {
            addBytes(ByteBuffer.wrap(clip));
        }

        assertThat(host.endInput().isEmpty()).isEqualTo(isOtherStreamNext);
        assertThat(readUnparsedBytes()).isEqualTo(ByteString.copyFrom(transportStream, 0, byteCount));
        assertThat(readRecordings())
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
                host.runDrain();
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).containsSubsequence(decodeFrames(clip));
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
        addBytes(stream);
        finishRecording();

        assertThat(readRecordings()).containsExactly(stream);
    }

    @Test
    void keepsEveryFrameOfIntraRefresh() throws Exception {
        byte[] clip = Clips.encodeClip(
                CLIP_SECONDS, " -an -c:v libx264 -x264-params keyint=25:intra-refresh=1:bframes=0" + MPEG_TS);
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(decodeAllFiles()).containsSubsequence(decodeFrames(clip));
    }

    @ParameterizedTest
    @ValueSource(ints = {23, 31, 40})
    void repeatsNoFrameOfMatroskaWhoseClustersEndBySize(int crashStep) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -cluster_size_limit 25000" + MATROSKA);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (step == crashStep) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void stopAfterFirstFragmentRepeatsNoFrame(int idleMillis) throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4));
        int secondFragmentIndex = Clips.findFragment(clip.toByteArray(), 1);
        addBytes(clip.substring(0, secondFragmentIndex));
        cluster.runFor(Duration.ofMillis(idleMillis));
        host.requestStop();
        host.pipe.writeBytes(clip.substring(secondFragmentIndex, clip.size() / 2));
        restartAfterExit();
        addBytes(clip.substring(clip.size() / 2));
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }
}
