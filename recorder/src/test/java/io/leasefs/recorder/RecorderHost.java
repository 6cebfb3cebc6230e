package io.leasefs.recorder;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.recorder.RecorderSettings.Role;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.recorder.spool.InputSource.Identity;
import io.leasefs.recorder.spool.MemoryStorage;
import io.leasefs.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A simulated machine that runs a {@link FeedRecorder}. Changes of its settings apply from the next start on. */
final class RecorderHost implements RecorderListener {
    /** That of the stored samples. Only the spool compares it. */
    static final String CLUSTER_ID = "cluster";

    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    final SimulatedClient node;
    final SimulatedStorage storage = new SimulatedStorage();
    final List<Notice> notices = new ArrayList<>();
    final List<Long> flushedLengths = new ArrayList<>();
    SimulatedPipe pipe = new SimulatedPipe(new Identity("boot-0", "pipe-0", true));
    FeedRecorder recorder;
    FileNames names;
    Role role = Role.RECORD;
    InputFormat format = InputFormat.AUTO;
    boolean isSpooled = true;
    long spoolBytes = 16 << 20;
    Duration flushInterval = Duration.ofSeconds(1);
    Duration taskDelay = Duration.ZERO;
    boolean mayFlushBetweenKeyFrames;

    private final SimulatedCluster cluster;
    private int bootCount;
    private int pipeCount;
    private CompletableFuture<Void> result = CompletableFuture.completedFuture(null);

    RecorderHost(SimulatedCluster cluster, FileNames names) {
        this.cluster = cluster;
        this.names = names;
        node = cluster.createClient(
                config -> config.withOperationTimeout(TIMEOUT).withFlushTimeout(TIMEOUT));
    }

    /** Kills the recorder if it runs, and starts another one on the same pipe and spool. */
    void restartRecorder() throws IOException {
        node.restartProcess();
        SimulatedProcess process = requireNonNull(node.getHost().getProcess());
        pipe.isContinuable = isSpooled;
        recorder = new FeedRecorder(
                taskDelay.isZero() ? process.createLoop() : new BusyLoop(process.createLoop(), taskDelay),
                process.createWorkerPool(1_000_000),
                isSpooled ? storage : new MemoryStorage(),
                pipe,
                createSettings(),
                cluster.getScheduler().getRandom().nextLong() | 1,
                this);
        result = recorder.startRecording(CompletableFuture.completedFuture(node.getAsyncClient()));
    }

    RecorderSettings createSettings() {
        return new RecorderSettings(
                CLUSTER_ID,
                names,
                names.pattern(),
                false,
                role,
                format,
                isSpooled,
                false,
                spoolBytes,
                flushInterval,
                mayFlushBetweenKeyFrames,
                "");
    }

    /** Gives the next recorder another pipe, as a restart of the whole pipeline does. */
    void replacePipe() {
        pipe = new SimulatedPipe(new Identity("boot-" + bootCount, "pipe-" + ++pipeCount, false));
    }

    /** Loses what the spool has not synced. The next pipe has the inode of the last one. */
    void cutPower() {
        node.cutPower();
        storage.cutPower();
        pipe = new SimulatedPipe(new Identity("boot-" + ++bootCount, "pipe-" + pipeCount, true));
    }

    /** Writes to the pipe, and waits until the recorder has read it or has exited. */
    void addBytes(ByteString bytes) {
        pipe.writeBytes(bytes);
        cluster.waitUntil(() -> pipe.isEmpty() || hasExited());
    }

    /** Returns once the recorder has received the request. */
    void requestStop() {
        recorder.requestStop();
        cluster.runFor(Duration.ofMillis(1));
    }

    boolean hasExited() {
        return result.isDone();
    }

    /** Returns the message of the recorder's failure, or an empty one. */
    @CanIgnoreReturnValue
    String waitForExit() {
        cluster.waitUntil(result::isDone);
        String message =
                result.isCompletedExceptionally() ? result.exceptionNow().getMessage() : "";
        if (message.contains("internal error")) {
            throw new AssertionError(result.exceptionNow());
        }
        return message;
    }

    /** Closes the pipe, and returns the result of {@link #waitForExit}. */
    @CanIgnoreReturnValue
    String endInput() {
        pipe.closePipe();
        return waitForExit();
    }

    void runDrain() throws IOException {
        Role previousRole = role;
        role = Role.DRAIN;
        restartRecorder();
        role = previousRole;
        assertThat(waitForExit()).isEmpty();
    }

    List<String> listNotices(Notice.Kind kind) {
        return notices.stream()
                .filter(notice -> notice.kind() == kind)
                .map(Notice::message)
                .toList();
    }

    @Override
    public void onFlush(long fileLength) {
        flushedLengths.add(fileLength);
    }

    @Override
    public void onNotice(Notice notice) {
        notices.add(notice);
    }
}
