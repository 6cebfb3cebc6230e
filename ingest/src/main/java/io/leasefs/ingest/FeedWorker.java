package io.leasefs.ingest;

import static io.leasefs.protocol.FeedDefinitions.isReceiving;

import io.leasefs.ingest.camera.CameraProfile;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import io.leasefs.protocol.wire.StoredKeyFrame;
import io.leasefs.recorder.split.InputMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Receiver} running that matches one assigned feed. A receiver is replaced rather than changed, and the two overlap,
 * so that no frame is lost. Confined to the server's loop, with the times of its pause-tolerant clock.
 */
final class FeedWorker {
    /** The time in which a writer that has lost its role closes its file. A claim before that would only cost a recovery. */
    private static final long CLOSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** A new receiver starts at a key frame. */
    private static final long OVERLAP_TIMEOUT_NANOS = InputMonitor.MAX_CAMERA_KEY_FRAME_INTERVAL.toNanos();

    private static final long MIN_RESTART_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Bounds the threads and the disk space of a feed whose recorders keep failing while their spools cannot be drained. */
    private static final int MAX_FAILED_SPOOL_COUNT = 8;

    private final IngestContext context;
    private final Supplier<FeedSpool> spoolFactory;
    private final List<Receiver> failedReceivers = new ArrayList<>();
    private IngestFeed feed;
    private boolean isWriter;
    private Receiver receiver;
    private @Nullable Receiver replacedReceiver;
    private long startNanos;
    private long claimNanos;
    private long snapshotNanoTime;
    private long snapshotNanos;

    /** The last status that had an error, of any receiver. */
    private ReceiverStatus errorStatus = ReceiverStatus.getDefaultInstance();

    FeedWorker(IngestContext context, Supplier<FeedSpool> spoolFactory, IngestFeed feed, long nowNanos) {
        this.context = context;
        this.spoolFactory = spoolFactory;
        this.feed = feed;
        receiver = startReceiver(feed.getAssignment().getContainer(), null, nowNanos);
        setFeed(feed, nowNanos);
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
        receiver.writerKeyFrame = keyFrame;
    }

    void retireReceivers() {
        receiver.retire();
        if (replacedReceiver != null) {
            replacedReceiver.retire();
        }
    }

    /** Takes the steps that are due, and returns the status. */
    ReceiverStatus advanceFeed(long nowNanos) {
        if (needsNewReceiver(nowNanos)) {
            recordError(receiver.getSnapshot().status());
            IngestContainer container = receiver.getSnapshot().status().getContainer();
            if (receiver.getSnapshot().hasEnded()) {
                failedReceivers.add(receiver);
            }
            if (replacedReceiver == null) {
                replacedReceiver = receiver;
            } else {
                receiver.retire();
            }
            boolean isSameSource = feed.getDefinition().getSource().equals(receiver.definition.getSource());
            receiver = startReceiver(container, isSameSource ? receiver.profile : null, nowNanos);
        }
        ReceiverStatus status = readStatus(nowNanos);
        Receiver replaced = replacedReceiver;
        if (replaced != null
                && (status.getState() != IngestState.STARTING
                        || !isReceiving(replaced.getSnapshot().status().getState())
                        || (replaced.isClaimAllowed && !isWriter)
                        || nowNanos - startNanos > OVERLAP_TIMEOUT_NANOS)) {
            replaced.retire();
            replacedReceiver = null;
            if (replaced.isClaimAllowed
                    && isReceiving(replaced.getSnapshot().status().getState())) {
                claimNanos = nowNanos + CLOSE_NANOS;
            }
        }
        receiver.hasOtherReceiver = feed.getAssignment().getReceiversCount() > 1;
        if (isWriter && replacedReceiver == null && nowNanos >= claimNanos) {
            receiver.isClaimAllowed = true;
        }
        return status;
    }

    private boolean needsNewReceiver(long nowNanos) {
        Receiver.Snapshot snapshot = receiver.getSnapshot();
        FeedDefinition definition = feed.getDefinition();
        if (snapshot.hasEnded()) {
            failedReceivers.removeIf(Receiver::isSpoolClosed);
            return nowNanos - startNanos >= MIN_RESTART_INTERVAL_NANOS
                    && failedReceivers.size() < MAX_FAILED_SPOOL_COUNT;
        }
        return !definition.getSource().equals(receiver.definition.getSource())
                || definition.getSegmentMillis() != receiver.definition.getSegmentMillis()
                || snapshot.status().getContainer() != receiver.container
                || (snapshot.needsReconnection()
                        && replacedReceiver == null
                        && nowNanos - startNanos >= MIN_RESTART_INTERVAL_NANOS)
                || (!isWriter && (receiver.isClaimAllowed || snapshot.isOutdated()));
    }

    private ReceiverStatus readStatus(long nowNanos) {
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
                    .build();
        }
        recordError(snapshot.status());
        // A feed whose receivers fail one after the other would otherwise alternate between two states.
        if (status.getState() == IngestState.STARTING
                && (errorStatus.getState() == IngestState.RECORDER_FAILED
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

    private Receiver startReceiver(IngestContainer container, @Nullable CameraProfile profile, long nowNanos) {
        var newReceiver = new Receiver(context, spoolFactory.get(), feed.getDefinition(), container);
        startNanos = nowNanos;
        snapshotNanos = nowNanos;
        newReceiver.profile = profile;
        newReceiver.start();
        return newReceiver;
    }
}
