package io.leasefs.benchmarks.lease;

import io.leasefs.benchmarks.lease.WriterTable.Column;
import io.leasefs.benchmarks.namespace.EditLoad;
import io.leasefs.benchmarks.namespace.EditRecorder;
import io.leasefs.benchmarks.store.FeedData;
import io.leasefs.benchmarks.stream.LoadDriver;
import io.leasefs.benchmarks.stream.Parallel;
import io.leasefs.cli.common.Deadline;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.protocol.wire.ClusterStatus;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One run of {@code bench leases}: live sessions go through the faults, and then all of them die. */
public final class LeaseBenchmark {
    private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(5);
    private static final int VERIFICATION_THREAD_COUNT = 32;

    private final LeaseWorkload workload;
    private final LeaseFsClient client;
    private final WriterProcesses writers;
    private final WriterTable table;
    private final EditRecorder edits = new EditRecorder();

    public LeaseBenchmark(LeaseWorkload workload, LeaseFsClient client, WriterProcesses writers) {
        this.workload = workload;
        this.client = client;
        this.writers = writers;
        this.table = writers.getTable();
    }

    public LeaseReport runBenchmark(EditLoad load, int editsPerSecond, LoadDriver driver, RecoveryFaults faults)
            throws IOException, InterruptedException {
        load.startLoad(editsPerSecond, edits);
        LeaseReport.LivePhase live = runLivePhase(driver);
        List<String> errors = new ArrayList<>();
        if (live.failedStreamCount() > 0 || live.recoveredLeaseCount() > 0) {
            errors.add("%d streams failed, and %d leases of live sessions were recovered"
                    .formatted(live.failedStreamCount(), live.recoveredLeaseCount()));
        }
        LeaseReport.DeathPhase death = null;
        try {
            death = errors.isEmpty() ? runDeathPhase(faults) : null;
            load.stopLoad();
            load.verifyAndDeleteFiles();
        } catch (IOException e) {
            errors.add(String.valueOf(e.getMessage()));
        }
        return new LeaseReport(errors.isEmpty(), live, death, errors);
    }

    private LeaseReport.LivePhase runLivePhase(LoadDriver driver) throws IOException, InterruptedException {
        Thread.sleep(driver.warmUpTime());
        listIndexes().forEach(index -> table.setValue(index, Column.WORST_WAIT_MICROS, 0));
        edits.takeSummary();
        driver.runBesideFaults(() -> {
            Thread.sleep(driver.duration());
            return true;
        });
        waitForNextFlushes();
        EditRecorder.Summary editSummary = edits.takeSummary();
        ClusterStatus status = client.getClusterStatus();

        return new LeaseReport.LivePhase(
                status.getSessionCount(),
                countRecoveredLeases(),
                table.streamColumn(Column.HAS_FAILED).sum(),
                table.streamColumn(Column.WORST_WAIT_MICROS).max().orElseThrow() / 1e3,
                editSummary);
    }

    /** A stream that neither fails nor progresses would otherwise go unnoticed. */
    private void waitForNextFlushes() throws IOException {
        long[] attemptedLengths = table.streamColumn(Column.ATTEMPTED_LENGTH).toArray();
        var deadline = new Deadline(SETTLE_TIMEOUT);
        for (int index = 0; index < workload.writerCount(); index++) {
            while (table.getValue(index, Column.ACKNOWLEDGED_LENGTH) <= attemptedLengths[index]
                    && table.getValue(index, Column.HAS_FAILED) == 0) {
                writers.checkProcesses();
                deadline.waitForNextPoll("the stream of %s makes no progress".formatted(workload.getPath(index)));
            }
        }
    }

    private long countRecoveredLeases() throws IOException {
        return workload.countSessions()
                - client.listDirectory(workload.directory()).stream()
                        .filter(file -> file.isOpen() && !file.isRecovering())
                        .count();
    }

    private LeaseReport.DeathPhase runDeathPhase(RecoveryFaults faults) throws IOException, InterruptedException {
        System.err.println("Killing the writer processes");
        RecoveryTimeline timeline;
        EditRecorder.Summary editSummary;
        edits.takeSummary();
        try {
            long survivingSessionCount = client.getClusterStatus().getSessionCount() - workload.countSessions();
            long deathNanos = System.nanoTime();
            faults.killWriters(writers);
            timeline = Parallel.runBeside(
                    () -> RecoveryTimeline.observeRecovery(
                            client, deathNanos, workload.countSessions(), survivingSessionCount, faults),
                    List.of(faults),
                    RecoveryFaults::prepareForExpiry);
            editSummary = edits.takeSummary();
        } finally {
            faults.restoreCluster();
        }
        System.err.println("Reading the files back, and waiting for three replicas of every chunk");
        long settledNanos = System.nanoTime();
        Parallel.processItems(VERIFICATION_THREAD_COUNT, listIndexes(), this::verifyFile);
        waitForReplicas();
        long interruptedFlushCount = listIndexes().stream()
                .filter(index -> table.getValue(index, Column.ATTEMPTED_LENGTH)
                        > table.getValue(index, Column.ACKNOWLEDGED_LENGTH))
                .count();
        return new LeaseReport.DeathPhase(
                timeline,
                editSummary,
                interruptedFlushCount,
                client.getClusterStatus().getStorage().getIssuedCopyCount(),
                (System.nanoTime() - settledNanos) / 1e9);
    }

    /** A file must end at its last acknowledged flush, or at the one that was outstanding. */
    private void verifyFile(int index) throws IOException {
        String path = workload.getPath(index);
        long acknowledgedLength = table.getValue(index, Column.ACKNOWLEDGED_LENGTH);
        long attemptedLength = table.getValue(index, Column.ATTEMPTED_LENGTH);
        try (InputStream input = client.openFile(path)) {
            long length = new FeedData(path).verifyStream(input, _ -> {});
            if (length != acknowledgedLength && length != attemptedLength) {
                throw new IOException("%s has length %d, expected %d or %d"
                        .formatted(path, length, acknowledgedLength, attemptedLength));
            }
        }
    }

    private void waitForReplicas() throws IOException {
        var deadline = new Deadline(SETTLE_TIMEOUT);
        String lastName = "";
        while (true) {
            ListingPage page = client.listDirectoryPage(workload.directory(), lastName, 0, true);
            if (page.entries().stream()
                    .anyMatch(file -> file.isOpen()
                            || file.health().getUnderReplicatedChunkCount()
                                            + file.health().getMissingChunkCount()
                                    > 0)) {
                deadline.waitForNextPoll("some recovered files lack replicas");
            } else if (page.hasMore()) {
                lastName = page.entries().getLast().getName();
            } else {
                return;
            }
        }
    }

    private List<Integer> listIndexes() {
        return IntStream.range(0, workload.countSessions()).boxed().toList();
    }
}
