package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes, failed writes, power losses and damage of the spool, and the spools of earlier releases. */
class SpoolFaultTest extends SimulatedRecorder {
    enum Fault {
        CRASH,
        FAILED_WRITE
    }

    private long changeCountBeforeFault;

    /** What the spool had at a crash. The recorder's current task runs on, but has no effect on the cluster. */
    private final Map<String, ByteString> crashedFiles = new TreeMap<>();

    private int crashedConsumedCount = -1;

    /** Covers each write, sync and deletion, also those of a roll-over, of a stop and of the restart after it. */
    @ParameterizedTest
    @CsvSource({"CRASH, true", "CRASH, false", "FAILED_WRITE, true", "FAILED_WRITE, false"})
    void storesEachByteOnceAfterFaultAtEachChange(Fault fault, boolean isVideo) throws Exception {
        ByteString input =
                isVideo ? ByteString.copyFrom(Clips.encodeClip(6, H264_AND_AAC + MPEG_TS)) : generateBytes(0, 400_000);
        List<String> expectedFrames = isVideo ? decodeFrames(input) : List.of();
        var framesByFile = new HashMap<ByteString, List<String>>();
        for (int faultIndex = 0; changeCountBeforeFault < 0 || faultIndex == 0; faultIndex++) {
            startCluster(faultIndex);
            host.format = isVideo ? InputFormat.AUTO : InputFormat.RAW;
            host.spoolBytes = 1 << 20;
            restartRecorder();
            armFault(fault, faultIndex);

            recordThroughFault(input);

            if (isVideo) {
                var frames = new ArrayList<String>();
                for (ByteString file : readRecordings()) {
                    if (!framesByFile.containsKey(file)) {
                        framesByFile.put(file, decodeFrames(file));
                    }
                    frames.addAll(framesByFile.get(file));
                }
                assertThat(frames).as("fault at change %d", faultIndex).isEqualTo(expectedFrames);
            } else {
                assertThat(ByteString.copyFrom(readRecordings()).equals(input))
                        .as("fault at change %d", faultIndex)
                        .isTrue();
            }
            assertThat(readUnparsedBytes()).as("fault at change %d", faultIndex).isEmpty();
        }
    }

    @Test
    void uploadsBacklogAfterRestartOnFullDisk() throws Exception {
        recordRawInputInOutage();
        addBytes(generateBytes(0, 500_000));
        host.storage.fillDisk();
        host.pipe.writeBytes(generateBytes(500_000, 100));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(host.pipe.isEmpty()).isFalse();

        restartRecorder();
        finishRecording();

        assertRecorded(generateBytes(0, 500_100));
    }

    /** A disk can store the size of a file without its last bytes, with or without a reboot. */
    @Test
    void dropsZerosThatWereNotInput() throws Exception {
        recordRawInputInOutage();
        addBytes(generateBytes(0, 10_000));
        addBytes(generateBytes(10_000, 3456));
        host.storage.overwriteInputWithZeros(10_000, 3456);
        restartRecorder();
        finishRecording();

        assertRecorded(generateBytes(0, 10_000));
        assertThat(host.listNotices(Notice.Kind.SPOOL_DAMAGED)).hasSize(1);
    }

    @Test
    void keepsZerosThatWereInput() throws Exception {
        recordRawInputInOutage();
        addBytes(ByteBuffer.allocate(200_000));
        restartRecorder();
        finishRecording();

        assertRecorded(ByteString.copyFrom(new byte[200_000]));
    }

    @Test
    void refusesToUploadBytesThatChangedOnDisk() throws Exception {
        recordRawInputInOutage();
        addBytes(generateBytes(0, 10_000));
        host.storage.overwriteInputWithZeros(5000, 10);
        endOutage();

        assertThat(host.waitForExit()).contains("does not match its checksums");
        restartRecorder();
        finishRecording();
        assertThat(readRecordings()).containsExactly(generateBytes(0, 4096), generateBytes(8192, 10_000 - 8192));
    }

    @Test
    void keepsNewInputThatReusesOffsetsLostInPowerLoss() throws Exception {
        host.format = InputFormat.RAW;
        restartRecorder();
        addBytes(generateBytes(0, 100_000));
        cluster.waitUntil(() -> host.flushedLengths.contains(100_000L));
        host.cutPower();
        assertThat(host.storage.getUsedBytes("data-")).isZero();
        // This recorder does not learn the recovered length.
        startOutage();
        restartRecorder();
        addBytes(generateBytes(100_000, 100_000));
        restartRecorder();
        finishRecording();

        assertRecorded(generateBytes(0, 200_000));
    }

    @Test
    void syncsNoInputThatIsAcknowledgedPromptly() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + MPEG_TS);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            assertThat(host.storage.getSyncedBytes("data-")).isZero();
        }
    }

    @Test
    void syncsInputThatWaitsForKeyFrameWithinFourSeconds() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + " -g 1000" + MPEG_TS);
        addSteps(clip, 0, 103);

        assertThat(host.flushedLengths).isEmpty();
        assertThat(host.storage.getSyncedBytes("data-")).isGreaterThanOrEqualTo(clip.length / 4);
    }

    @Test
    void powerLossInOutageCostsAtMostOneSecond() throws Exception {
        recordRawInputInOutage();
        for (int step = 0; step < 100; step++) {
            addBytes(generateBytes(step * 1000L, 1000));
            cluster.runFor(Duration.ofMillis(100));
        }
        host.cutPower();
        restartRecorder();
        finishRecording();

        ByteString recorded = ByteString.copyFrom(readRecordings());
        assertThat(recorded.size()).isGreaterThanOrEqualTo(89_000);
        assertRecorded(generateBytes(0, recorded.size()));
    }

    /** Each sample's recorder was killed in an outage, after two roll-overs and three quarters of its input. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.2.0",
                "0.3.0-mp4",
                "0.3.0-mpegts",
                "0.3.0-matroska",
                "0.4.0-mp4",
                "0.4.0-mpegts",
                "0.4.0-matroska"
            })
    void continuesReleasedSpool(String sampleName) throws Exception {
        ByteString clip = loadSample(sampleName);
        startOutage();
        restartRecorder();
        addBytes(clip.substring(clip.size() * 3 / 4));
        restartRecorder();
        finishRecording();

        assertThat(listPaths())
                .containsAll(
                        sampleName.equals("0.2.0")
                                ? List.of("/3251", "/3254", "/3257")
                                : List.of("/0000", "/0003", "/0006"));
        assertThat(decodeAllFiles()).containsExactlyInAnyOrderElementsOf(decodeFrames(clip));
        assertThat(readUnparsedBytes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.2.0",
                "0.3.0-mp4",
                "0.3.0-mpegts",
                "0.3.0-matroska",
                "0.4.0-mp4",
                "0.4.0-mpegts",
                "0.4.0-matroska"
            })
    void takesAnonymousPipeAfterReleasedSpoolForAnotherStream(String sampleName) throws Exception {
        ByteString clip = loadSample(sampleName);
        host.replacePipe();
        restartRecorder();
        addBytes(clip);
        finishRecording();

        List<String> frames = decodeFrames(clip);
        assertThat(decodeAllFiles())
                .hasSizeGreaterThan(frames.size() * 3 / 2)
                .containsSequence(frames)
                .isSubsetOf(frames);
        assertThat(readUnparsedBytes()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"mp4", "mpegts", "matroska"})
    @EnabledIfSystemProperty(named = "leasefs.freeze", matches = ".+")
    void freezesNewRelease(String container) throws Exception {
        ByteString clip = loadSample("0.3.0-" + container);
        startCluster(1);
        startOutage();
        restartRecorder();
        addSteps(clip.toByteArray(), 0, STEP_COUNT * 3 / 4);
        cluster.runFor(Duration.ofMillis(100));

        Path archiveFile = Path.of("src/test/resources/stored-spools/%s-%s.zip"
                .formatted(System.getProperty("leasefs.freeze"), container));
        try (var archive = new ZipOutputStream(Files.newOutputStream(archiveFile, StandardOpenOption.CREATE_NEW))) {
            archive.putNextEntry(new ZipEntry("input"));
            clip.writeTo(archive);
            for (Map.Entry<String, ByteString> file : host.storage.filesByName.entrySet()) {
                archive.putNextEntry(new ZipEntry("spool/" + file.getKey()));
                file.getValue().writeTo(archive);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void refusesIndexOfUnknownVersion(int version) throws Exception {
        addBytes(generateBytes(0, 10));
        host.storage.writeFile("index", 11, ByteBuffer.wrap(new byte[] {(byte) version}));

        assertThatThrownBy(this::restartRecorder)
                .hasMessageContaining("format version %d, expected one of [1, 3, 4]", version);
    }

    @Test
    void needsOneIntactCopyOfIndex() throws Exception {
        recordRawInputInOutage();
        addBytes(generateBytes(0, 10));
        host.storage.writeFile("index", 25, ByteBuffer.allocate(4));
        restartRecorder();
        host.storage.writeFile("index.copy", 25, ByteBuffer.allocate(4));

        assertThatThrownBy(this::restartRecorder).hasMessageContaining("CRC32C");
    }

    private void armFault(Fault fault, int faultIndex) {
        changeCountBeforeFault = faultIndex;
        host.storage.changeHook = partialChange -> {
            if (changeCountBeforeFault-- != 0) {
                return;
            }
            partialChange.run();
            if (fault == Fault.FAILED_WRITE) {
                throw new IOException("injected failure");
            }
            crashedFiles.clear();
            crashedFiles.putAll(host.storage.filesByName);
            crashedConsumedCount = host.pipe.consumedCount;
        };
    }

    private void recordThroughFault(ByteString input) throws IOException {
        int blockBytes = input.size() / 8 + 1;
        for (int offset = 0; offset < input.size(); offset += blockBytes) {
            host.pipe.writeBytes(input.substring(offset, Math.min(input.size(), offset + blockBytes)));
            runAndRestart(Duration.ofMillis(750));
            if (offset == 2 * blockBytes) {
                host.recorder.requestStop();
            }
        }
        host.pipe.closePipe();
        while (!host.storage.listFiles().isEmpty() || !host.pipe.isEmpty()) {
            runAndRestart(Duration.ofSeconds(1));
        }
    }

    private void runAndRestart(Duration duration) throws IOException {
        cluster.getScheduler().runUntil(() -> crashedConsumedCount >= 0, duration);
        if (crashedConsumedCount >= 0) {
            host.storage.filesByName.clear();
            host.storage.filesByName.putAll(crashedFiles);
            host.pipe.consumedCount = crashedConsumedCount;
            crashedConsumedCount = -1;
            restartRecorder();
        } else if (host.hasExited()) {
            assertThat(host.waitForExit()).isIn("", "injected failure");
            if (!host.storage.listFiles().isEmpty() || !host.pipe.isEmpty()) {
                try {
                    restartRecorder();
                } catch (IOException error) {
                    assertThat(error).hasMessage("injected failure");
                    restartRecorder();
                }
            }
        }
    }

    private void recordRawInputInOutage() throws IOException {
        startOutage();
        host.format = InputFormat.RAW;
        restartRecorder();
    }

    private void assertRecorded(ByteString expectedBytes) throws IOException {
        assertThat(ByteString.copyFrom(readRecordings()).toByteArray()).isEqualTo(expectedBytes.toByteArray());
    }

    /** Copies the sample's spool to the recorder's disk, sets the clock to its last period, and returns its whole input. */
    private ByteString loadSample(String sampleName) throws IOException {
        ByteString input = ByteString.EMPTY;
        try (var archive = new ZipInputStream(
                requireNonNull(getClass().getResourceAsStream("/stored-spools/" + sampleName + ".zip")))) {
            for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
                ByteString bytes = ByteString.copyFrom(archive.readAllBytes());
                if (entry.getName().equals("input")) {
                    input = bytes;
                } else if (!entry.getName().equals("spool/lock")) {
                    host.storage.filesByName.put(entry.getName().substring("spool/".length()), bytes);
                }
            }
        }
        host.node.getHost().shiftWallClock(Duration.ofSeconds(6));
        return input;
    }
}
