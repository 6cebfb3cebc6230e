package io.leasefs.recorder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A recorder stops with a remainder, returns as a standby, and gets no key frame. {@link SpooledFeed} fences the other
 * recorder if the splitter reports a new key frame, or if input is pending and the spool has no space.
 */
class StandbyAfterStopTest extends SimulatedRecorder {
    private static final int SPOOL_END_FRAME_INDEX = 56;
    private static final int STANDBY_FRAME_COUNT = 15;

    private long usableBytes = 1L << 30;

    @Override
    SpoolDirectory openSpoolDirectory() throws IOException {
        Path path = Files.createDirectories(directory.resolve("spool"));
        return new SpoolDirectory(path, FileChannel.open(path.resolve("lock"), CREATE, WRITE)) {
            @Override
            long getUsableBytes() {
                return usableBytes;
            }
        };
    }

    @Test
    void hasSpaceAndNoKeyFrameAfterLongGapOnLargeDisk() throws Exception {
        runStandbyAfterGap(26);

        assertThat(spool.hasSpace()).isTrue();
        assertThat(splitter.hasNewKeyFrame()).isFalse();
    }

    @Test
    void hasSpaceUntilKeyFrameOnSmallDisk() throws Exception {
        usableBytes = 40 << 20;
        runStandbyAfterGap(26);

        assertThat(spool.hasSpace())
                .as("hasSpace with %d stored bytes", spool.getLog().getStoredBytes())
                .isTrue();
    }

    @Test
    void reportsNoKeyFrameAfterShortGap() throws Exception {
        runStandbyAfterGap(24);

        assertThat(splitter.hasNewKeyFrame()).as("hasNewKeyFrame").isFalse();
    }

    @Test
    void reportsRestoredKeyFrameWithoutGap() throws Exception {
        runStandbyAfterGap(0);

        assertThat(splitter.hasNewKeyFrame()).isTrue();
    }

    @Test
    void reportsKeyFrameAfterShortGapAndDisablesReserve() throws Exception {
        usableBytes = 40 << 20;
        runStandbyAfterGap(10);

        assertThat(splitter.hasNewKeyFrame()).isTrue();
        nowMillis += FlushSchedule.MAX_KEY_FRAME_WAIT_MILLIS;
        splitter.runTimers();
        assertThat(spool.hasSpace()).isFalse();
    }

    @Test
    @ExpectedFailure(
            "a standby cannot read up to a key frame on a disk with less than 4 MiB free, so it fences without one")
    void hasSpaceUntilKeyFrameOnFullDisk() throws Exception {
        usableBytes = 1 << 20;
        runStandbyAfterGap(26);

        assertThat(spool.hasSpace()).isTrue();
    }

    /** The stop ends the file at the key frame with index 50. The next key frames have the indexes 75 and 100. */
    private void runStandbyAfterGap(int gapFrameCount) throws Exception {
        byte[] clip = Clips.encodeClip(5, " -an -c:v libx264 -preset ultrafast -threads 1 -g 25" + Clips.MPEG_TS);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        addRange(clip, 0, frameOffsets.get(47));
        splitter.requestStop();
        addRange(clip, frameOffsets.get(47), frameOffsets.get(SPOOL_END_FRAME_INDEX));
        splitter.endInput(false);
        uploadSpool();

        restartRecorder();
        spool.setReserveEnabled(true);
        int firstIndex = SPOOL_END_FRAME_INDEX + gapFrameCount;
        for (int index = firstIndex; index < firstIndex + STANDBY_FRAME_COUNT && splitter.mayReadInput(); index++) {
            nowMillis += 40;
            addRange(clip, frameOffsets.get(index), frameOffsets.get(index + 1));
        }
    }

    private void addRange(byte[] clip, int startOffset, int endOffset) throws IOException {
        splitter.addBytes(ByteBuffer.wrap(clip, startOffset, endOffset - startOffset));
    }
}
