package io.leasefs.metadata.overview;

import com.google.common.collect.Streams;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.report.FlushTracker;
import io.leasefs.metadata.report.ReportTiming;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FeedReport;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RecordingStatus;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Applies the edits of feeds on a simulated clock, and reads the status as a leader that has loaded the image would. */
final class FeedFixture {
    private static final int FILE_BYTES = 100;

    final StateDriver driver;
    private final Scheduler scheduler = new Scheduler(1);
    private final EventLoop loop =
            new SimulatedNetwork(scheduler).addHost("metadata").startProcess().createLoop();

    private final RecordingMonitor firstMonitor;

    FeedFixture(int formatVersion) throws IOException {
        driver = new StateDriver(formatVersion);
        driver.setClock(loop::getWallClockMillis);
        firstMonitor = new RecordingMonitor(
                loop,
                driver.getState(),
                new FlushTracker(
                        loop, driver.getState(), new ReportTiming(driver.getState(), MetadataSettings.DEFAULT)));
    }

    void advanceSeconds(int seconds) {
        scheduler.runFor(Duration.ofSeconds(seconds));
    }

    /** Creates the file at {@code path}, or appends to it, in the feed or group {@code name}. */
    void startFile(String name, String path) throws IOException {
        if (driver.applyRequest(driver.createFileRequest(path)).hasFailure()) {
            driver.applyRequest(EditRequest.newBuilder().setAppendPath(path));
        }
        driver.addChunk(getLease(path), driver.getFile(path).chunkCount());
        applyEdit(name, FeedEdit.newBuilder().setJoinFileId(driver.getFile(path).id()));
    }

    void closeFile(String path) throws IOException {
        closeFile(path, FILE_BYTES);
    }

    void closeFile(String path, long addedBytes) throws IOException {
        FileInode file = driver.getFile(path);
        AddChunk chunk = file.getOpenChunks().getFirst();
        long length = file.flushPoint() + addedBytes;
        long startOffset = addedBytes == 0 ? 0 : file.flushPoint();
        driver.closeFile(
                getLease(path),
                length,
                StateDriver.createSeal(chunk.getChunkIndex(), startOffset, startOffset + addedBytes));
    }

    void killWriter(String path) throws IOException {
        driver.applyRequest(EditRequest.newBuilder().setAbandon(getLease(path)));
        FileInode file = driver.getFile(path);
        long length = file.flushPoint() + FILE_BYTES;
        driver.applyEdit(Edit.newBuilder()
                .setFinishRecovery(FinishRecovery.newBuilder()
                        .setFileId(file.id())
                        .setEpoch(file.epoch())
                        .setLength(length)
                        .addSeals(StateDriver.createSeal(
                                file.getOpenChunks().getFirst().getChunkIndex(), file.flushPoint(), length))));
    }

    void markSourceEnded(String name, String path) throws IOException {
        applyEdit(
                name,
                FeedEdit.newBuilder()
                        .setReport(FeedReport.newBuilder()
                                .setFileId(driver.getFile(path).id())
                                .setSourceEnded(true)));
    }

    MetadataResponse applyEdit(String name, FeedEdit.Builder edit) throws IOException {
        return driver.applyRequest(EditRequest.newBuilder().setFeed(edit.setName(name)));
    }

    int dismissFeeds(String path) throws IOException {
        return applyEdit(path, FeedEdit.newBuilder().setDismiss(true))
                .getEditResult()
                .getFeed()
                .getDismissedCount();
    }

    /** Returns the state of each listed feed that has no open file, by the listed path. */
    Map<String, RecordingStatus.State> listEndedFeeds() throws IOException {
        return Streams.stream(createMonitor().iterateRecordings())
                .filter(RecordingStatus::hasEndAgeMillis)
                .collect(Collectors.toMap(RecordingStatus::getPath, RecordingStatus::getState));
    }

    /** Only a server that has run since a file's creation knows that the file has never flushed. */
    ClusterStatus summarizeProblemsOfRunningLeader() {
        return firstMonitor.summarizeProblems();
    }

    List<Alert> listRecorderAlerts() throws IOException {
        return createMonitor().summarizeProblems().getAlertsList();
    }

    private RecordingMonitor createMonitor() throws IOException {
        driver.reloadState();
        return new RecordingMonitor(
                loop,
                driver.getState(),
                new FlushTracker(
                        loop, driver.getState(), new ReportTiming(driver.getState(), MetadataSettings.DEFAULT)));
    }

    private FileLease getLease(String path) throws IOException {
        FileInode file = driver.getFile(path);
        return FileLease.newBuilder()
                .setFileId(file.id())
                .setEpoch(file.epoch())
                .build();
    }
}
