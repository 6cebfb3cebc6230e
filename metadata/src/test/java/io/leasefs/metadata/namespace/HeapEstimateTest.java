package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.ChangeLogRecord;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FeedReport;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.SealChunks;
import io.leasefs.protocol.wire.SetHold;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Grows each part of the state with its most expensive input, and compares the estimate with the measured heap. */
class HeapEstimateTest {
    /** One character beyond Latin-1 doubles the size of its string. */
    private static final String LONG_PATH = "/ā" + ("/" + "d".repeat(249)).repeat(15);

    private static final String DEEP_PATH = "/a".repeat(2030);
    private static final long GROWTH_BYTES = 24 << 20;

    private final StateDriver driver = new StateDriver();

    HeapEstimateTest() throws IOException {}

    enum Growth {
        DEEP_DIRECTORIES,
        CLOSED_FILES,
        FILES_WITH_CAPTURE_RUNS,
        APPENDED_FILES,
        OPEN_FILES,
        HOLDS,
        DELETED_FILES_WITH_LONG_PATHS,
        DELETED_FILES_IN_BINARY_TREE,
        MULTIPART_UPLOADS,
        FEEDS,
        FEED_ALERTS,
        FEED_DEFINITIONS
    }

    @ParameterizedTest
    @EnumSource
    void estimateCoversTheHeap(Growth growth) throws IOException {
        makeDirectory("/bucket");
        // The first edits load classes.
        addItem(growth, 0);
        driver.reloadState();
        long startBytes = measureHeapBytes();
        long startEstimateBytes = driver.getState().getEstimatedHeapBytes();

        for (int index = 1; driver.getState().getEstimatedHeapBytes() < GROWTH_BYTES && index < 50_000; index++) {
            addItem(growth, index);
        }

        // A metadata server has compact object headers, and this JVM does not.
        long estimateBytes = (driver.getState().getEstimatedHeapBytes() - startEstimateBytes) * 115 / 100;
        assertThat(measureHeapBytes() - startBytes).isLessThan(estimateBytes);
        driver.reloadState();
        assertThat(measureHeapBytes() - startBytes)
                .as("after loading the image")
                .isLessThan(estimateBytes);
    }

    @Test
    void alertsStayWithinTheLimitOfTheFeedTable() throws IOException {
        int feedCount = 40_000;
        for (int index = 0; index < feedCount; index++) {
            claimFeed(index);
        }

        for (int index = 0; index < feedCount; index++) {
            raiseAlerts(index);
        }

        assertThat(driver.getState().takeSnapshot().header().getSerializedSize())
                .isLessThan(64 << 20);
    }

    private void addItem(Growth growth, int index) throws IOException {
        switch (growth) {
            case DEEP_DIRECTORIES -> makeDirectory("/" + index + DEEP_PATH);
            case CLOSED_FILES -> driver.closeFile(driver.createFile("/" + index + "映".repeat(80), 0), 0);
            case FILES_WITH_CAPTURE_RUNS -> createFileWithCaptureRuns("/" + index);
            case APPENDED_FILES -> createAppendedFile("/" + index);
            case OPEN_FILES -> driver.createFile("/" + index, 4);
            case HOLDS -> {
                makeDirectory("/" + index + "/a");
                applyRequest(EditRequest.newBuilder()
                        .setSetHold(SetHold.newBuilder()
                                .setPath("/" + index + "/a")
                                .setIsHeld(true)
                                .setReason("ā".repeat(200))));
            }
            case DELETED_FILES_WITH_LONG_PATHS -> deleteNewFile(LONG_PATH + "/" + index + "/file");
            case DELETED_FILES_IN_BINARY_TREE ->
                deleteNewFile(Integer.toBinaryString(index).replace("", "/") + "file");
            case MULTIPART_UPLOADS -> startUpload("/bucket/" + index + DEEP_PATH);
            case FEEDS -> claimFeed(index);
            case FEED_ALERTS -> {
                claimFeed(index);
                raiseAlerts(index);
            }
            case FEED_DEFINITIONS ->
                applyRequest(EditRequest.newBuilder()
                        .setChangeFeeds(ChangeFeeds.newBuilder()
                                .setOperation(ChangeFeeds.Operation.ADD)
                                .addFeeds(FeedDefinition.newBuilder()
                                        .setDirectory("/" + index)
                                        .setSource(ByteString.copyFromUtf8("rtsp://camera/" + "a".repeat(400))))));
        }
    }

    private void createFileWithCaptureRuns(String path) throws IOException {
        int runCount = CaptureRuns.MAX_LOGGED_RUN_COUNT;
        SealChunks.Builder close = SealChunks.newBuilder()
                .setLease(driver.createFile(path, 1))
                .setFlushPoint(runCount)
                .addSeals(StateDriver.createSeal(0, 0, runCount));
        for (int offset = 0; offset < runCount; offset++) {
            close.addCaptureRunsBuilder()
                    .setStartOffset(offset)
                    .setEndOffset(offset + 1)
                    .setStartMillis(1L << 42)
                    .setEndMillis(1L << 43);
        }
        applyRequest(EditRequest.newBuilder().setClose(close));
    }

    /** Each chunk has the version of another lease. */
    private void createAppendedFile(String path) throws IOException {
        driver.closeFile(driver.createFile(path, 0), 0);
        for (int index = 0; index < 40; index++) {
            FileLease lease = applyRequest(EditRequest.newBuilder().setAppendPath(path))
                    .getEditResult()
                    .getLease()
                    .getLease();
            driver.addChunk(lease, index);
            assertThat(driver.closeFile(lease, index + 1, StateDriver.createSeal(index, index, index + 1))
                            .hasFailure())
                    .isFalse();
        }
    }

    private void deleteNewFile(String path) throws IOException {
        driver.closeFile(driver.createFile(path, 0), 0);
        applyRequest(EditRequest.newBuilder().setDelete(Delete.newBuilder().setPath(path)));
    }

    private void startUpload(String path) throws IOException {
        long uploadId = applyRequest(EditRequest.newBuilder()
                        .setObject(ObjectEdit.newBuilder()
                                .setPath(path)
                                .setStartUpload(ObjectAttributes.getDefaultInstance())))
                .getEditResult()
                .getUploadId();
        EditRequest.Builder creation = driver.createFileRequest(path);
        creation.getCreateBuilder()
                .setPublishOnClose(true)
                .getObjectBuilder()
                .setUploadId(uploadId)
                .setPartNumber(1);
        FileLease lease = applyRequest(creation).getEditResult().getLease().getLease();
        driver.addChunk(lease, 0);
        assertThat(driver.closeFile(lease, 1, StateDriver.createSeal(0, 0, 1)).hasFailure())
                .isFalse();
    }

    private void claimFeed(int index) throws IOException {
        applyRequest(EditRequest.newBuilder()
                .setFeed(FeedEdit.newBuilder()
                        .setName("/feed-" + index)
                        .setClaim(ClaimFeed.newBuilder()
                                .setMode(ClaimFeed.Mode.START)
                                .setRecorderId(1))));
    }

    /** A full table may have forgotten the feed. */
    private void raiseAlerts(int index) throws IOException {
        for (FeedAlert.Kind kind : List.of(FeedAlert.Kind.UNPLAYABLE, FeedAlert.Kind.UNPARSED_INPUT)) {
            driver.applyRequest(EditRequest.newBuilder()
                    .setFeed(FeedEdit.newBuilder()
                            .setName("/feed-" + index)
                            .setReport(FeedReport.newBuilder()
                                    .setRecorderId(1)
                                    .setRaiseAlert(
                                            FeedAlert.newBuilder().setKind(kind).setMessage("ā" + "a".repeat(999))))));
        }
    }

    private void makeDirectory(String path) throws IOException {
        applyRequest(EditRequest.newBuilder()
                .setMakeDirectory(MakeDirectory.newBuilder().setPath(path).setCreateParents(true)));
    }

    private MetadataResponse applyRequest(EditRequest.Builder request) throws IOException {
        MetadataResponse response = driver.applyRequest(request);
        assertThat(response.getFailure().getMessage()).isEmpty();
        return response;
    }

    /** The change log has a fixed limit, and is not part of the estimate. */
    private long measureHeapBytes() {
        driver.getState().getNamespace().getChangeLog().loadRecord(ChangeLogRecord.getDefaultInstance());
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
