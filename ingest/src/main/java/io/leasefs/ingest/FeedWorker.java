package io.leasefs.ingest;

import static io.leasefs.protocol.FeedDefinitions.isReceiving;

import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.ingest.camera.CameraProfile;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import io.leasefs.protocol.wire.StoredKeyFrame;
import io.leasefs.recorder.split.InputMonitor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link Receiver} running that matches one assigned feed. A receiver is replaced rather than changed, and the two overlap,
 * so that no frame is lost. Confined to the server's loop, with the times of its pause-tolerant clock.
 */
final class FeedWorker {
    private static final Logger LOG = LoggerFactory.getLogger(FeedWorker.class);
    private static final long START_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The time in which a writer that has lost its role closes its file. A claim before that would only cost a recovery. */
    private static final long CLOSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** A new receiver starts at a key frame. */
    private static final long OVERLAP_TIMEOUT_NANOS = InputMonitor.MAX_CAMERA_KEY_FRAME_INTERVAL.toNanos();

    private static final long MIN_RESTART_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A retired receiver that still has its connection after this time cannot read it. */
    private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final IngestContext context;
    private final EventLoop loop;
    private final FeedSpools spools;
    private IngestFeed feed;
    private boolean isWriter;
    private boolean isUploadRequested;
    private boolean isStalled;
    private @Nullable Receiver receiver;
    private @Nullable Receiver replacedReceiver;
    private long startNanos;
    private long retryNanos;
    private long claimNanos;
    private long snapshotNanoTime;
    private long snapshotNanos;

    /** The last status that had an error, of any receiver. */
    private ReceiverStatus errorStatus = ReceiverStatus.getDefaultInstance();

    /** Why the last attempt to start a receiver has failed. */
    private ReceiverStatus startFailure = ReceiverStatus.getDefaultInstance();

    FeedWorker(IngestContext context, EventLoop loop, FeedSpools spools, IngestFeed feed) {
        this.context = context;
        this.loop = loop;
        this.spools = spools;
        this.feed = feed;
    }

    void setFeed(IngestFeed newFeed, long nowNanos) {
        boolean wasWriter = isWriter;
        feed = newFeed;
        isWriter =
                feed.getAssignment().getReceivers(0).equals(context.settings().name());
        if (isWriter && !wasWriter && feed.getAssignment().getIsHandover()) {
            claimNanos = nowNanos + CLOSE_NANOS;
        }
    }

    void setWriterKeyFrame(StoredKeyFrame keyFrame) {
        if (receiver != null) {
            receiver.writerKeyFrame = keyFrame;
        }
    }

    void setUploadRequested(boolean isRequested) {
        isUploadRequested = isRequested;
    }

    void retireReceivers() {
        retireReceiver(receiver);
        retireReceiver(replacedReceiver);
    }

    /** Takes the steps that are due, and returns the status. */
    ReceiverStatus advanceFeed(long nowNanos) {
        if (nowNanos >= retryNanos && (receiver == null || needsNewReceiver(receiver, nowNanos))) {
            startReceiver(nowNanos);
        }
        Receiver current = receiver;
        if (current == null) {
            return startFailure;
        }
        ReceiverStatus status = readStatus(current, nowNanos);
        Receiver replaced = replacedReceiver;
        if (replaced != null
                && (status.getState() != IngestState.STARTING
                        || !deliversFrames(replaced.getSnapshot())
                        || (replaced.isClaimAllowed && !isWriter)
                        || nowNanos - startNanos > OVERLAP_TIMEOUT_NANOS)) {
            retireReceiver(replaced);
            replacedReceiver = null;
            if (replaced.isClaimAllowed
                    && isReceiving(replaced.getSnapshot().status().getState())) {
                claimNanos = nowNanos + CLOSE_NANOS;
            }
        }
        current.hasOtherReceiver = feed.getAssignment().getReceiversCount() > 1;
        current.isUploadRequested = isUploadRequested;
        current.isVideoExpected = feed.getAssignment().getIsVideoExpected()
                && feed.getDefinition().getSource().equals(current.definition.getSource());
        if (isWriter && replacedReceiver == null && nowNanos >= claimNanos) {
            current.isClaimAllowed = true;
        }
        isStalled = status.getState() == IngestState.RECORDER_STALLED;
        if (isStalled && current.hasOtherReceiver) {
            // The camera may accept only one connection.
            current.abortConnection();
        }
        return nowNanos < retryNanos && !isReceiving(status.getState()) ? startFailure : status;
    }

    /** A defect can show before the first flush. */
    private static boolean deliversFrames(Receiver.Snapshot snapshot) {
        IngestState state = snapshot.status().getState();
        return isReceiving(state) || (state == IngestState.STARTING && snapshot.needsReconnection());
    }

    private void retireReceiver(@Nullable Receiver retired) {
        if (retired != null) {
            retired.retire();
            loop.schedule(isStalled ? 0 : STOP_TIMEOUT_NANOS, retired::abortConnection);
        }
    }

    private boolean needsNewReceiver(Receiver receiver, long nowNanos) {
        Receiver.Snapshot snapshot = receiver.getSnapshot();
        FeedDefinition definition = feed.getDefinition();
        if (snapshot.hasEnded()) {
            return nowNanos - startNanos >= MIN_RESTART_INTERVAL_NANOS;
        }
        return !definition.getSource().equals(receiver.definition.getSource())
                || definition.getSegmentMillis() != receiver.definition.getSegmentMillis()
                || snapshot.status().getContainer() != receiver.container
                || (snapshot.needsReconnection()
                        && replacedReceiver == null
                        && nowNanos - startNanos >= MIN_RESTART_INTERVAL_NANOS)
                || (!isWriter && receiver.isClaimAllowed);
    }

    private ReceiverStatus readStatus(Receiver receiver, long nowNanos) {
        Receiver.Snapshot snapshot = receiver.getSnapshot();
        ReceiverStatus.Builder status = snapshot.status().toBuilder();
        if (snapshot.nanoTime() != snapshotNanoTime) {
            snapshotNanoTime = snapshot.nanoTime();
            snapshotNanos = nowNanos;
        }
        if (!snapshot.hasEnded() && nowNanos - snapshotNanos > STALL_NANOS) {
            return status.setState(IngestState.RECORDER_STALLED)
                    .setLastError("an operation on the spool's disk has not returned")
                    .clearBytesPerSecond()
                    .clearHasOverlap()
                    .clearIsUploading()
                    .build();
        }
        recordError(snapshot.status());
        // A feed whose receivers fail one after the other would otherwise alternate between two states.
        if (status.getState() == IngestState.STARTING
                && (errorStatus.getState() == IngestState.RECORDER_FAILED
                        || errorStatus.getState() == IngestState.RECORDER_STALLED
                        || errorStatus.getState() == IngestState.BAD_STREAM)) {
            status.setState(errorStatus.getState());
        } else if (isReceiving(status.getState())) {
            errorStatus = errorStatus.toBuilder().clearState().build();
        }
        return status.setLastError(errorStatus.getLastError())
                .setLastErrorMillis(errorStatus.getLastErrorMillis())
                .build();
    }

    private void recordError(ReceiverStatus status) {
        if (!status.getLastError().isEmpty()) {
            errorStatus = status;
        }
    }

    /** If no other spool can be opened, the present receiver continues. */
    private void startReceiver(long nowNanos) {
        FeedDefinition definition = feed.getDefinition();
        if (!spools.hasRoom(definition.getDirectory())) {
            recordStartFailure(IngestState.SPOOL_FULL, "the feed's earlier spools are not uploaded yet", nowNanos);
            return;
        }
        FeedSpool spool;
        try {
            spool = spools.createSpool(definition.getDirectory());
        } catch (OutOfMemoryError error) {
            recordStartFailure(IngestState.RECORDER_FAILED, "cannot start a thread: " + error.getMessage(), nowNanos);
            return;
        }
        IngestContainer container = feed.getAssignment().getContainer();
        CameraProfile profile = null;
        Receiver previous = receiver;
        if (previous != null) {
            recordError(previous.getSnapshot().status());
            container = previous.getSnapshot().status().getContainer();
            profile = definition.getSource().equals(previous.definition.getSource()) ? previous.profile : null;
            if (replacedReceiver == null) {
                replacedReceiver = previous;
            } else {
                retireReceiver(previous);
            }
        }
        receiver = new Receiver(
                context,
                spool,
                definition,
                container,
                new Tracks(feed.getAssignment().getIsVideoExpected(), false));
        startNanos = nowNanos;
        snapshotNanos = nowNanos;
        receiver.profile = profile;
        receiver.start();
    }

    private void recordStartFailure(IngestState state, String message, long nowNanos) {
        String directory = feed.getDefinition().getDirectory();
        if (!message.equals(startFailure.getLastError())) {
            LOG.warn("{}: {}", directory, message);
        }
        retryNanos = nowNanos + START_RETRY_DELAY_NANOS;
        startFailure = ReceiverStatus.newBuilder()
                .setDirectory(directory)
                .setState(state)
                .setLastError(message)
                .setLastErrorMillis(loop.getWallClockMillis())
                .build();
    }
}
