package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes, full disks, damage and races of the spool. */
class SpoolFaultTest extends SimulatedRecorder {
    private static final String ABSOLUTE_MP4 = " -f mp4 -movflags frag_keyframe+empty_moov";

    enum Fault {
        CRASH,
        FAILED_WRITE
    }

    private static final class CrashException extends RuntimeException {}

    private Fault fault = Fault.CRASH;
    private long stepCountBeforeFault = Long.MAX_VALUE;

    /** No file can grow until one is deleted. */
    private boolean isDiskFull;

    private boolean uploadsAtClockRead;

    @Override
    SpoolDirectory openSpoolDirectory() throws IOException {
        Path path = Files.createDirectories(directory.resolve("spool"));
        return new SpoolDirectory(path, FileChannel.open(path.resolve("lock"), CREATE, WRITE)) {
            @Override
            void writeFile(String name, long position, ByteBuffer bytes) throws IOException {
                if (isFaultDue()) {
                    super.writeFile(name, position, bytes.slice(bytes.position(), bytes.remaining() / 2));
                    injectFault();
                }
                if (isDiskFull
                        && position + bytes.remaining()
                                > path.resolve(name).toFile().length()) {
                    throw new IOException("No space left on device");
                }
                super.writeFile(name, position, bytes);
            }

            @Override
            void syncFile(String name) throws IOException {
                if (isFaultDue()) {
                    injectFault();
                }
            }

            @Override
            void syncDirectory() {}

            @Override
            void deleteFile(String name) throws IOException {
                if (isFaultDue()) {
                    injectFault();
                }
                isDiskFull = false;
                super.deleteFile(name);
            }
        };
    }

    /** The splitter reads the clock in the middle of a roll-over. */
    @Override
    Instant readWallClock() {
        if (uploadsAtClockRead) {
            assertThatCode(this::uploadSpool).doesNotThrowAnyException();
            assertThatCode(() -> assertThat(new IndexFiles(spoolDirectory)
                                    .readIndex()
                                    .orElseThrow()
                                    .getSegmentsList())
                            .isNotEmpty())
                    .doesNotThrowAnyException();
        }
        return super.readWallClock();
    }

    /** A backlog stops the input on a nearly full disk, and a restart needs more input before it opens a file. */
    @Test
    void recoveredInputIsNoBacklog() throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + ABSOLUTE_MP4);
        for (int step = 0; !spool.hasFlushTarget(); step++) {
            addStep(clip, step);
        }
        Segment segment = spool.listSegments().getFirst();
        long recoveredOffset = segment.flushTargets.getLast().offset();

        assertThat(spool.waitForInputAfter(segment, recoveredOffset, Duration.ofMillis(1)))
                .isFalse();

        assertThat(spool.hasFlushTarget()).isFalse();
    }

    @Test
    void continuesDefaultSpoolWithNewestInputAlthoughAnotherWasDrainedLater() throws Exception {
        Path parent = directory.resolve("spools");
        SpoolDirectory drained =
                SpoolDirectory.openDefaultDirectories(parent, "cluster", "/a").getFirst();
        drained.close();
        Path livePath =
                Files.createDirectory(Path.of(drained.getPath().toString().replaceAll("1$", "2")));
        List<Path> files = List.of(
                drained.getPath().resolve("data-0"),
                livePath.resolve("data-0"),
                drained.getPath().resolve("index"));
        for (int index = 0; index < files.size(); index++) {
            Files.setLastModifiedTime(Files.createFile(files.get(index)), FileTime.fromMillis(1000L * (index + 1)));
        }

        List<SpoolDirectory> directories = SpoolDirectory.openDefaultDirectories(parent, "cluster", "/a");

        for (SpoolDirectory openDirectory : directories) {
            openDirectory.close();
        }
        assertThat(directories).extracting(SpoolDirectory::getPath).containsExactly(livePath, drained.getPath());
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, ABSOLUTE_MP4, MATROSKA})
    void keepsInputWhileUploaderRunsDuringRollOverAndStop(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadsAtClockRead = true;
            if (step == 110) {
                splitter.requestStop();
            }
            if (splitter.isStopped()) {
                finishRecording();
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(ByteString.copyFrom(clip)));
    }

    /** As with a pipe, the input continues after the last byte that the spool has. */
    @ParameterizedTest
    @EnumSource
    void storesEachByteOnceAfterFaultAtEachStep(Fault injectedFault) throws Exception {
        fault = injectedFault;
        byte[] input = CONTENT.generateBytes(0, 400_000);
        for (int faultStep = 0; stepCountBeforeFault < 0 || faultStep == 0; faultStep++) {
            stopRecorder();
            MoreFiles.deleteRecursively(directory.resolve("spool"), RecursiveDeleteOption.ALLOW_INSECURE);
            filesById.clear();
            stepCountBeforeFault = faultStep;
            recordUntilComplete(input);

            assertThat(ByteString.copyFrom(filesById.values()).toByteArray())
                    .as("fault at step %d", faultStep)
                    .isEqualTo(input);
        }
    }

    @Test
    void uploadsBacklogAfterRestartOnFullDisk() throws Exception {
        for (int offset = 0; offset < 500_000; offset += 50_000) {
            nowMillis += 1000;
            splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(offset, 50_000)));
        }
        isDiskFull = true;
        assertThatThrownBy(() -> splitter.addBytes(ByteBuffer.allocate(100))).hasMessageContaining("No space");
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
            restartRecorder();
            finishRecording();
        });

        assertThat(ByteString.copyFrom(filesById.values()).toByteArray()).isEqualTo(CONTENT.generateBytes(0, 500_000));
    }

    /** A disk can store the size of a file without its last bytes, with or without a reboot. */
    @Test
    void dropsZerosThatWereNotInput() throws Exception {
        splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(0, 10_000)));
        splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(10_000, 3456)));
        overwriteWithZeros(10_000, 3456);
        restartRecorder();
        finishRecording();

        assertThat(ByteString.copyFrom(filesById.values()).toByteArray()).isEqualTo(CONTENT.generateBytes(0, 10_000));
    }

    @Test
    void keepsZerosThatWereInput() throws Exception {
        for (int count = 0; count < 4; count++) {
            splitter.addBytes(ByteBuffer.allocate(50_000));
        }
        restartRecorder();
        finishRecording();

        assertThat(ByteString.copyFrom(filesById.values()).toByteArray()).isEqualTo(new byte[200_000]);
    }

    @Test
    void refusesToUploadBytesThatChangedOnDisk() throws Exception {
        nowMillis += 1000;
        splitter.addBytes(ByteBuffer.wrap(CONTENT.generateBytes(0, 10_000)));
        overwriteWithZeros(5000, 10);

        assertThatThrownBy(this::uploadSpool).hasMessageContaining("does not match its checksums");
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, ABSOLUTE_MP4, MATROSKA})
    void losesOnlyDamagedGroupOfPictures(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
        }
        overwriteWithZeros(clip.length * 3 / 16, 100);
        restartRecorder();
        finishRecording();

        List<String> frames = decodeFrames(ByteString.copyFrom(clip));
        assertThat(decodeAllFiles())
                .isSubsetOf(frames)
                .startsWith(frames.subList(0, 25).toArray(String[]::new))
                .endsWith(frames.subList(50, STEP_COUNT).toArray(String[]::new));
    }

    /** Each sample's recorder was killed in an outage, after two roll-overs and three quarters of its input. */
    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0-mp4", "0.3.0-mpegts", "0.3.0-matroska"})
    void continuesReleasedSpool(String sampleName) throws Exception {
        stopRecorder();
        MoreFiles.deleteDirectoryContents(directory.resolve("spool"), RecursiveDeleteOption.ALLOW_INSECURE);
        try (var archive = new ZipInputStream(
                requireNonNull(getClass().getResourceAsStream("/stored-spools/" + sampleName + ".zip")))) {
            for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
                Files.copy(archive, directory.resolve(entry.getName()));
            }
        }
        ByteString clip = ByteString.copyFrom(Files.readAllBytes(directory.resolve("input")));
        restartRecorder();
        splitter.addBytes(clip.substring(clip.size() * 3 / 4).asReadOnlyByteBuffer());
        restartRecorder();
        finishRecording();

        assertThat(filesById).hasSizeGreaterThan(2);
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    /** Without leading frames, versions 2 and 3 differ only in the version field, which the checksum does not cover. */
    @Test
    void continuesSpoolOfVersion2() throws Exception {
        byte[] input = CONTENT.generateBytes(0, 2000);
        splitter.addBytes(ByteBuffer.wrap(input, 0, 1000));
        for (String name : new String[] {"spool/index", "spool/index.copy"}) {
            byte[] index = Files.readAllBytes(directory.resolve(name));
            index[11] = 2;
            Files.write(directory.resolve(name), index);
        }
        restartRecorder();
        splitter.addBytes(ByteBuffer.wrap(input, 1000, 1000));
        finishRecording();

        assertThat(filesById.values()).containsExactly(ByteString.copyFrom(input));
    }

    @Test
    void refusesIndexOfAnotherVersionOrWithoutIntactCopy() throws IOException {
        byte[] index = Files.readAllBytes(directory.resolve("spool/index"));
        index[25]++;
        Files.write(directory.resolve("spool/index"), index);
        assertThat(new IndexFiles(spoolDirectory).readIndex()).isPresent();
        Files.write(directory.resolve("spool/index.copy"), index);
        assertThatThrownBy(new IndexFiles(spoolDirectory)::readIndex).hasMessageContaining("CRC32C");
        index[11] = 4;
        Files.write(directory.resolve("spool/index"), index);
        assertThatThrownBy(new IndexFiles(spoolDirectory)::readIndex)
                .hasMessageContaining("format version 4, expected 1 to 3");
    }

    private void recordUntilComplete(byte[] input) throws Exception {
        boolean isRunning = false;
        boolean isUploaded = false;
        while (true) {
            try {
                if (!isRunning) {
                    restartRecorder();
                    isRunning = true;
                }
                for (int offset; !isUploaded && (offset = (int) spool.getLog().getEndOffset()) < input.length; ) {
                    nowMillis += 1000;
                    splitter.addBytes(ByteBuffer.wrap(input, offset, Math.min(50_000, input.length - offset)));
                    uploadSpool();
                }
                isUploaded = true;
                finishRecording();
                spool.deleteIfEmpty();
                return;
            } catch (CrashException _) {
                isRunning = false;
            } catch (IOException error) {
                assertThat(error).hasMessageContaining("injected");
            }
        }
    }

    private boolean isFaultDue() {
        return stepCountBeforeFault-- == 0;
    }

    private void injectFault() throws IOException {
        if (fault == Fault.CRASH) {
            throw new CrashException();
        }
        throw new IOException("injected failure");
    }

    /** The range must lie in the first data file. */
    private void overwriteWithZeros(long offset, int byteCount) throws IOException {
        spoolDirectory.writeFile("data-" + "0".repeat(18), offset, ByteBuffer.allocate(byteCount));
    }
}
