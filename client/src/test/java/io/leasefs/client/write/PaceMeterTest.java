package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.write.WriteBuffer.Blockage;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.StreamPace.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PaceMeterTest {
    private final FeedHistory history = new FeedHistory();
    private PaceMeter meter = new PaceMeter(history, WriterRole.VISIBLE_FILE, 0);
    private long nowMillis;
    private long offset;

    @ParameterizedTest
    @CsvSource({"37500, 1000, 50", "12500000, 1000, 300", "500000, 40, 20", "5000000, 10000, 100"})
    void measuresRateOfFeed(int flushBytes, int intervalMillis, int latencyMillis) {
        writeBlocks(3 + 3000 / intervalMillis, flushBytes, intervalMillis, latencyMillis);

        assertThat(meter.getPace().getKind()).isEqualTo(Kind.FEED);
        assertThat(meter.getPace().getBytesPerSecond()).isEqualTo(flushBytes * 1000L / intervalMillis);
    }

    @Test
    void takesCallerThatWaitsOnlyForItsFlushesForBulk() {
        writeBlocks(20, 1 << 20, 201, 200);

        assertThat(meter.getPace().getKind()).isEqualTo(Kind.BULK);
        assertThat(describeLoad().getIsBulk()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"500000, true", "1048576, false"})
    void busyCallerMayHaveLiveSourceUpToTheFeedRate(int flushBytes, boolean isExpectedLive) {
        writeBlocks(500, flushBytes, 41, 40);

        assertThat(meter.lacksLiveSource()).isTrue();
        assertThat(meter.mayHaveLiveSource(nowMillis * 1_000_000)).isEqualTo(isExpectedLive);
    }

    @Test
    void givesGreedyNamedFeedNoRateButNeverHasItRefused() {
        meter = new PaceMeter(history, WriterRole.forNamedFeed("/camera"), 0);

        writeBlocks(100, 1 << 20, 41, 40);

        assertThat(meter.getPace().getKind()).isEqualTo(Kind.UNMEASURED);
        assertThat(describeLoad()).isEqualTo(AllocatePipeline.getDefaultInstance());
    }

    @Test
    void keepsRateDuringCatchUp() {
        writeBlocks(5, 100_000, 1000, 20);

        writeBlocks(200, 1 << 20, 21, 20);

        assertThat(meter.getPace().getKind()).isEqualTo(Kind.FEED);
        assertThat(meter.getPace().getBytesPerSecond()).isEqualTo(100_000);
    }

    @Test
    void takesLiveInputThatOnlyBeganSlowlyForBulk() {
        meter = new PaceMeter(history, WriterRole.forLiveInput("/upload"), 0);
        writeBlocks(5, 100_000, 1000, 20);
        writeBlocks(50, 1 << 20, 21, 20);
        assertThat(describeLoad().getIsBulk()).as("a possible catch-up").isFalse();

        writeBlocks(200, 1 << 20, 21, 20);

        assertThat(describeLoad().getIsBulk()).isTrue();
        assertThat(meter.lacksLiveSource()).isTrue();
    }

    @Test
    void takesStreamAboveTheFeedRateForBulkThroughoutEachPeriod() {
        writeBlocks(20, 1 << 20, 40, 1);

        for (int index = 0; index < 100; index++) {
            writeBlocks(1, 1 << 20, 40, 1);
            assertThat(describeLoad().getIsBulk()).isTrue();
        }
    }

    /** Fragmented MP4 arrives as one burst per key frame. */
    @ParameterizedTest
    @CsvSource({"true, 20, 5000", "true, 25, 2000", "true, 60, 10000", "false, 20, 5000"})
    void measuresFeedWhoseBurstsExceedOneSecondOfTheMaximumRate(
            boolean isLiveInput, int burstMebibytes, int intervalMillis) {
        meter = new PaceMeter(history, isLiveInput ? WriterRole.forLiveInput("/camera") : WriterRole.VISIBLE_FILE, 0);
        writeBlocks(1, 1000, intervalMillis, 20);

        for (int index = 0; index < 5; index++) {
            writeBlocks(burstMebibytes, 1 << 20, 5, 1);
            assertThat(describeLoad().getIsBulk()).as("burst %d", index).isFalse();
            nowMillis += intervalMillis - 5L * burstMebibytes;
        }

        assertThat(meter.getPace().getKind()).isEqualTo(Kind.FEED);
    }

    @Test
    void takesStreamAboveTheFeedRateForBulkAfterInitialPause() {
        writeBlocks(1, 1000, 10_000, 20);

        writeBlocks(30, 1 << 20, 40, 1);

        assertThat(describeLoad().getIsBulk()).isTrue();
    }

    @Test
    void takesBurstsAboveTheFeedRateForBulk() {
        for (int index = 0; index < 5; index++) {
            writeBlocks(50, 1 << 20, 5, 1);
            assertThat(describeLoad().getIsBulk()).as("burst %d", index).isTrue();
            nowMillis += 2000;
        }
    }

    /** The link delivers 12.5 MiB/s in segments of 64 KiB, and the gateway is idle between them, as it is for a camera. */
    @Test
    void takesChunkedUploadThatItsLinkLimitsForBulk() {
        meter = new PaceMeter(history, WriterRole.forLiveInput("/exports/archive.tar"), 0);

        writeBlocks(12_000, 64 << 10, 5, 0);

        assertThat(describeLoad().getIsBulk()).isTrue();
    }

    /** An evenly paced container, a sensor, and raw frames at 60 per second. */
    @ParameterizedTest
    @CsvSource({"true, 65536, 5", "false, 1000, 1", "false, 200000, 16"})
    void takesLiveInputWithFramesOrPausesOrLowRateForFeed(boolean hasFrames, int blockBytes, int intervalMillis) {
        meter = new PaceMeter(history, WriterRole.forLiveInput("/camera"), 0);
        if (hasFrames) {
            meter.recordFrame();
        }

        writeBlocks(5000 / intervalMillis, blockBytes, intervalMillis, 0);

        assertThat(meter.getPace().getKind()).isEqualTo(Kind.FEED);
        assertThat(describeLoad().getIsBulk()).isFalse();
        assertThat(describeLoad().getUnnamedInputBytesPerSecond()).isEqualTo(blockBytes * 1000 / intervalMillis);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/camera"})
    void passesAgeToOneNextFile(String feedName) {
        meter = new PaceMeter(history, getRole(feedName), 0);
        writeBlocks(60, 100_000, 1000, 20);

        meter.endStream(nowMillis * 1_000_000);
        startFile(feedName);

        assertThat(meter.getPace().getKind()).isEqualTo(Kind.FEED);
        assertThat(meter.getPace().getAgeMillis()).isEqualTo(60_000);
        assertThat(describeLoad().getIsNewLoad()).isFalse();
        startFile("");
        assertThat(meter.getPace().getKind()).isEqualTo(Kind.UNMEASURED);
        assertThat(describeLoad().getIsNewLoad()).isTrue();
    }

    @Test
    void neverHasFileOfNamedFeedOrLiveUploadRefused() {
        assertThat(isRefusable(CreateFile.newBuilder().setIsInNamedFeed(true))).isFalse();
        assertThat(isRefusable(CreateFile.newBuilder().setJobId(1))).isFalse();
        assertThat(isRefusable(CreateFile.newBuilder().setPublishOnClose(true).setReplaceManifest(true)))
                .isFalse();
        assertThat(isRefusable(CreateFile.newBuilder().setPublishOnClose(true).setJobId(1)))
                .isTrue();
        assertThat(isRefusable(CreateFile.newBuilder())).isTrue();
    }

    private boolean isRefusable(CreateFile.Builder request) {
        meter = new PaceMeter(history, WriterRole.forCreation(request.build()), 0);
        meter.observeStream(new WriteBuffer.State(1000, 1000, false, false, true), Blockage.NONE, false, 0);
        return describeLoad().getIsNewLoad() || describeLoad().getIsBulk();
    }

    private static WriterRole getRole(String feedName) {
        return feedName.isEmpty() ? WriterRole.VISIBLE_FILE : WriterRole.forNamedFeed(feedName);
    }

    private void startFile(String feedName) {
        meter = new PaceMeter(history, getRole(feedName), 0);
        offset = 0;
        writeBlocks(1, 100_000, 1000, 20);
    }

    private AllocatePipeline describeLoad() {
        AllocatePipeline.Builder request = AllocatePipeline.newBuilder();
        meter.describeLoad(request, false, nowMillis * 1_000_000);
        return request.build();
    }

    private void writeBlocks(int count, int blockBytes, int intervalMillis, int latencyMillis) {
        for (int index = 0; index < count; index++) {
            offset += blockBytes;
            var state = new WriteBuffer.State(offset, offset, true, false, false);
            meter.observeStream(state, Blockage.NONE, false, nowMillis * 1_000_000);
            meter.observeStream(state, Blockage.NONE, true, (nowMillis + latencyMillis) * 1_000_000);
            nowMillis += intervalMillis;
        }
    }
}
