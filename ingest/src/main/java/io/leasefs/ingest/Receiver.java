package io.leasefs.ingest;

import com.google.common.base.Ascii;
import io.leasefs.ingest.camera.CameraConnection;
import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.ingest.camera.CameraInput;
import io.leasefs.ingest.camera.CameraProfile;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import io.leasefs.protocol.wire.StoredKeyFrame;
import io.leasefs.recorder.FeedRecorder;
import io.leasefs.recorder.FeedRecorder.Assignment;
import io.leasefs.recorder.RecorderListener;
import io.leasefs.recorder.RecorderStatus;
import io.leasefs.recorder.runtime.Notice;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives one camera into one spool. It starts as a standby, and may become the feed's writer once. Its work runs on the spool's
 * loop. Its {@link FeedWorker} sets the volatile fields and reads the snapshot, so a spool that hangs cannot block that.
 */
final class Receiver implements RecorderListener {
    private static final Logger LOG = LoggerFactory.getLogger(Receiver.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MIN_BAD_STREAM_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int MAX_ERROR_LENGTH = 500;

    /**
     * @param status its container is the one that the camera needs
     * @param needsReconnection whether the connection delivers frames, but only a new one can copy them correctly
     */
    record Snapshot(ReceiverStatus status, boolean hasEnded, boolean needsReconnection, long nanoTime) {}

    /** The spool's end offset and the longest wait, from a time on. */
    private record Window(long startNanoTime, long startOffset, long maxWaitMillis) {}

    final FeedDefinition definition;
    final IngestContainer container;
    volatile boolean isClaimAllowed;
    volatile boolean hasOtherReceiver;
    volatile boolean isUploadRequested;
    volatile boolean isVideoExpected;
    volatile @Nullable StoredKeyFrame writerKeyFrame;

    /** What is known about the camera, for the receiver that replaces this one. */
    volatile @Nullable CameraProfile profile;

    private final IngestContext context;
    private final FeedSpool spool;
    private final EventLoop loop;
    private final Tracks assignedTracks;
    private final long startNanoTime;
    private final ReceiverStatus.Builder status = ReceiverStatus.newBuilder();
    private volatile boolean isRetired;
    private volatile @Nullable CameraConnection connection;
    private volatile Snapshot snapshot;
    private @Nullable StoredKeyFrame matchedKeyFrame;
    private Window previousWindow;
    private Window window;
    private long lastEndOffset;
    private long lastProgressNanoTime;
    private boolean hasFlushed;
    private boolean hasEnded;
    private boolean needsReconnection;

    /** {@code assignedTracks} are expected unless {@link #profile} is set. */
    Receiver(
            IngestContext context,
            FeedSpool spool,
            FeedDefinition definition,
            IngestContainer container,
            Tracks assignedTracks) {
        this.context = context;
        this.spool = spool;
        this.definition = definition;
        this.container = container;
        this.assignedTracks = assignedTracks;
        loop = spool.getLoop();
        startNanoTime = loop.getNanoTime();
        lastProgressNanoTime = startNanoTime;
        window = new Window(startNanoTime, 0, 0);
        previousWindow = window;
        snapshot = new Snapshot(
                status.setDirectory(definition.getDirectory())
                        .setContainer(container)
                        .build(),
                false,
                false,
                startNanoTime);
    }

    void start() {
        loop.execute(this::connectCamera);
    }

    /** Ends the input. The spool is then uploaded and deleted. */
    void retire() {
        isRetired = true;
        spool.recordInputEnd();
    }

    /** Releases the camera without the spool's loop, which may hang. */
    void abortConnection() {
        CameraConnection current = connection;
        if (current != null) {
            current.abortConnection();
        }
    }

    Snapshot getSnapshot() {
        return snapshot;
    }

    @Override
    public void onFlush(long fileLength) {
        hasFlushed = true;
    }

    @Override
    public void onNotice(Notice notice) {
        switch (notice.kind()) {
            case FILE_STARTED, FILE_RECOVERED, OUTAGE_ENDED ->
                LOG.info("{}: {}", definition.getDirectory(), notice.message());
            case STANDBY_INACTIVE -> {}
            case OUTAGE_STARTED -> {
                if (!spool.isRefused()) {
                    recordError(notice.message());
                }
            }
            default -> recordError(notice.message());
        }
    }

    /** Each frame before the connection is lost, so it does not wait for the syncs of the new spool. */
    private void connectCamera() {
        try {
            FeedSource source = FeedDefinitions.parseSource(definition);
            CameraProfile knownProfile = profile;
            var input = new CameraInput(
                    loop,
                    this::openConnection,
                    source,
                    knownProfile == null
                            ? new CameraProfile(RemuxOptions.createDefault(container, source), assignedTracks)
                            : new CameraProfile(
                                    knownProfile.options().withContainer(container), knownProfile.expectedTracks()),
                    this::recordError);
            input.pollCamera();
            loop.execute(() -> startRecorder(input));
        } catch (IOException error) {
            endReceiver(IngestState.RECORDER_FAILED, error);
            spool.discardSpool();
        }
    }

    private CameraConnection openConnection(FeedSource source, RemuxOptions options, Runnable wakeUp) {
        CameraConnection newConnection = context.host().connectCamera(source, options, wakeUp);
        connection = newConnection;
        return newConnection;
    }

    private void startRecorder(CameraInput input) {
        FeedRecorder recorder;
        try {
            recorder = spool.startRecorder(definition, container, input, this, error -> {
                input.abortInput();
                endReceiver(IngestState.RECORDER_FAILED, error);
            });
        } catch (IOException | RuntimeException error) {
            input.abortInput();
            endReceiver(IngestState.RECORDER_STALLED, error);
            spool.discardSpool();
            return;
        }
        pollReceiver(input, recorder);
    }

    private void endReceiver(IngestState state, @Nullable Throwable error) {
        hasEnded = true;
        if (error != null && !isRetired) {
            recordError(ErrorMessages.describeError(error));
        }
        status.setState(state)
                .clearBytesPerSecond()
                .clearStoredKeyFrame()
                .clearHasOverlap()
                .clearIsUploading();
        publishSnapshot();
    }

    private void pollReceiver(CameraInput input, FeedRecorder recorder) {
        if (hasEnded) {
            return;
        }
        loop.schedule(POLL_INTERVAL_NANOS, () -> pollReceiver(input, recorder));
        if (isRetired) {
            input.requestStop();
        }
        if (isVideoExpected) {
            input.expectVideo();
        }
        input.pollCamera();
        boolean isWriter = isClaimAllowed;
        recorder.setAssignment(new Assignment(isWriter && !isRetired, hasOtherReceiver, isUploadRequested));
        RecorderStatus recorderStatus = recorder.takeStatus();
        spool.recordStatus(recorderStatus);
        IngestState state = judgeState(input, recorderStatus, isWriter);
        CameraProfile newProfile = input.getProfile();
        profile = newProfile;
        String defect = input.findDefect();
        if (defect != null && !needsReconnection) {
            recordError(defect + ", so another connection replaces this one");
            needsReconnection = true;
        }
        needsReconnection |= state == IngestState.BAD_STREAM
                && findInputProblem(input, recorderStatus).isPresent()
                && loop.getNanoTime() - startNanoTime > MIN_BAD_STREAM_NANOS;
        status.clearStoredKeyFrame();
        try {
            if (!isWriter) {
                followWriter(recorder);
            } else if (hasOtherReceiver) {
                recorder.findStoredKeyFrame().ifPresent(status::setStoredKeyFrame);
            }
        } catch (IOException error) {
            recordError("cannot read the spool: " + ErrorMessages.describeError(error));
        }
        measureRates(recorderStatus);
        status.setState(state)
                .setContainer(input.getRequiredContainer())
                .setIsVideoExpected(newProfile.expectedTracks().hasVideo())
                .setBacklogBytes(recorderStatus.backlogBytes())
                .setHasOverlap(state == IngestState.STANDBY && matchedKeyFrame != null)
                .setIsUploading(state == IngestState.STANDBY && spool.hasRecentFlush());
        publishSnapshot();
    }

    /** Discards the input that the writer has stored. */
    private void followWriter(FeedRecorder recorder) throws IOException {
        StoredKeyFrame keyFrame = writerKeyFrame;
        if (keyFrame != null && !keyFrame.equals(matchedKeyFrame) && recorder.discardStoredInput(keyFrame)) {
            matchedKeyFrame = keyFrame;
        }
    }

    private IngestState judgeState(CameraInput input, RecorderStatus recorderStatus, boolean isWriter) {
        if (recorderStatus.endOffset() > lastEndOffset || !input.hasBufferedBytes()) {
            lastEndOffset = recorderStatus.endOffset();
            lastProgressNanoTime = loop.getNanoTime();
        }
        if (loop.getNanoTime() - lastProgressNanoTime > STALL_NANOS) {
            return recorderStatus.isSpoolFull() ? IngestState.SPOOL_FULL : IngestState.RECORDER_STALLED;
        }
        IngestState failure = input.findFailure();
        if (failure != null) {
            return failure;
        }
        Optional<String> problem = findInputProblem(input, recorderStatus);
        if (problem.isPresent()) {
            recordError(problem.get());
            return IngestState.BAD_STREAM;
        }
        if (!recorderStatus.isRecordable()) {
            return IngestState.STARTING;
        }
        if (!isWriter) {
            return IngestState.STANDBY;
        }
        if (spool.isRefused()) {
            return IngestState.RECORDER_FAILED;
        }
        if (spool.isWaitingForCluster()) {
            return IngestState.CLUSTER_SLOW;
        }
        return hasFlushed ? IngestState.RECORDING : IngestState.STARTING;
    }

    private static Optional<String> findInputProblem(CameraInput input, RecorderStatus recorderStatus) {
        return Optional.ofNullable(input.findMissingVideo()).or(recorderStatus::inputProblem);
    }

    private void measureRates(RecorderStatus recorderStatus) {
        long nanoTime = loop.getNanoTime();
        if (nanoTime - window.startNanoTime() >= WINDOW_NANOS) {
            previousWindow = window;
            window = new Window(nanoTime, recorderStatus.endOffset(), 0);
        }
        if (recorderStatus.maxWaitMillis() > window.maxWaitMillis()) {
            window = new Window(window.startNanoTime(), window.startOffset(), recorderStatus.maxWaitMillis());
        }
        long elapsedMillis = Math.max(1000, TimeUnit.NANOSECONDS.toMillis(nanoTime - previousWindow.startNanoTime()));
        status.setBytesPerSecond((recorderStatus.endOffset() - previousWindow.startOffset()) * 1000 / elapsedMillis)
                .setFlushWaitMillis(Math.max(window.maxWaitMillis(), previousWindow.maxWaitMillis()));
    }

    private void recordError(String message) {
        String text = Ascii.truncate(message, MAX_ERROR_LENGTH, "...");
        if (!text.equals(status.getLastError())) {
            LOG.warn("{}: {}", definition.getDirectory(), text);
        }
        status.setLastError(text).setLastErrorMillis(loop.getWallClockMillis());
    }

    private void publishSnapshot() {
        snapshot = new Snapshot(status.build(), hasEnded, needsReconnection, loop.getNanoTime());
    }
}
