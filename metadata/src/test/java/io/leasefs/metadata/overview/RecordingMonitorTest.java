package io.leasefs.metadata.overview;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.report.FlushTracker;
import io.leasefs.metadata.report.ReportTiming;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.CommittedFlushes;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.RecordingStatus;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecordingMonitorTest {
    @Test
    void ageOfRecoveredRecordingCountsFromItsLastFlush() throws IOException {
        var scheduler = new Scheduler(1);
        EventLoop loop = new SimulatedNetwork(scheduler)
                .addHost("metadata")
                .startProcess()
                .createLoop();
        var driver = new StateDriver();
        MetadataState state = driver.getState();
        var flushes = new FlushTracker(loop, state, new ReportTiming(state, MetadataSettings.DEFAULT));
        FileLease lease = driver.createFile("/door.ts", 1);
        driver.applyRequest(EditRequest.newBuilder()
                .setFeed(FeedEdit.newBuilder().setName("/door.ts").setJoinFileId(lease.getFileId())));
        flushes.recordFlushes(CommittedFlushes.newBuilder()
                .addFileIds(lease.getFileId())
                .addFlushPoints(10)
                .build());

        scheduler.runFor(Duration.ofSeconds(30));
        state.applyEntry(
                state.getAppliedIndex() + 1,
                LogEntry.newBuilder()
                        .setFormatVersion(LogFormat.CURRENT_VERSION)
                        .setTimeMillis(loop.getWallClockMillis())
                        .addEdits(Edit.newBuilder().setEndSessionId(driver.getSessionId()))
                        .addEdits(Edit.newBuilder()
                                .setFinishRecovery(FinishRecovery.newBuilder()
                                        .setFileId(lease.getFileId())
                                        .setEpoch(lease.getEpoch() + 1)
                                        .setLength(10)
                                        .addSeals(StateDriver.createSeal(0, 0, 10))))
                        .build());

        RecordingStatus recording =
                new RecordingMonitor(loop, state, flushes).iterateRecordings().next();
        assertThat(recording.getState()).isEqualTo(RecordingStatus.State.ENDED_ABNORMALLY);
        assertThat(recording.getEndAgeMillis()).isBetween(29_000L, 31_000L);
    }

    @Test
    void summaryOfManyRecordingsFollowsThePassesInTheBackground() throws IOException {
        var scheduler = new Scheduler(1);
        EventLoop loop = new SimulatedNetwork(scheduler)
                .addHost("metadata")
                .startProcess()
                .createLoop();
        var driver = new StateDriver();
        for (int index = 0; index < 5000; index++) {
            driver.createFile("/camera-" + index, 0);
        }
        var monitor = new RecordingMonitor(
                loop,
                driver.getState(),
                new FlushTracker(
                        loop, driver.getState(), new ReportTiming(driver.getState(), MetadataSettings.DEFAULT)));
        assertThat(monitor.summarizeProblems().getRecordingProblemsList()).isEmpty();

        scheduler.runFor(Duration.ofSeconds(30));
        monitor.runPeriodicWork();
        driver.applyRequest(EditRequest.newBuilder().setRecoverPath("/camera-4999"));
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(monitor.summarizeProblems().getRecordingProblemsList())
                .singleElement()
                .satisfies(problem -> {
                    assertThat(problem.getState()).isEqualTo(RecordingStatus.State.STALLED);
                    assertThat(problem.getCount()).isEqualTo(4999);
                });
    }
}
