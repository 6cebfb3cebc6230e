package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.alert.Alerts.createAlert;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.storage.DiskReserve;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a member's log bounded: throttles and then refuses entries while images lag or the disk is full. */
final class AdmissionControl {
    private static final long THROTTLED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * A number of measurements, of which there are ten per second. That time covers two attempts to transfer the
     * leadership.
     */
    private static final int MAX_SHORTAGE_COUNT = 50;

    /** These are multiples of the backlog at which a leader throttles. */
    private static final double LEADER_LIMIT_FACTOR = 2;

    /** It exceeds the leader's limit, so a group whose images all fail still commits what the leader has admitted. */
    private static final double FOLLOWER_LIMIT_FACTOR = 2.125;

    private final MemberContext context;
    private final ImageScheduler imageScheduler;
    private final DiskReserve reserve;
    private volatile long usableBytes;
    private volatile boolean isOutOfSpace;
    private long shortageCount;
    private long lastAdmissionNanos;

    AdmissionControl(MemberContext context, DiskReserve reserve, ImageScheduler imageScheduler) {
        this.reserve = reserve;
        this.context = context;
        this.imageScheduler = imageScheduler;
        lastAdmissionNanos = context.loop().getNanoTime() - THROTTLED_INTERVAL_NANOS;
    }

    /** Measures the free space, which must hold the next image beside the current one. It blocks. */
    void measureDiskSpace() throws IOException {
        usableBytes = reserve.maintainReserve();
        shortageCount = hasDiskSpace() ? 0 : shortageCount + 1;
        isOutOfSpace = shortageCount > MAX_SHORTAGE_COUNT;
    }

    boolean hasDiskSpace() {
        return getMissingBytes() <= 0;
    }

    /** An image that fills the disk would make the next append fail. */
    boolean hasSpaceForImage() {
        return usableBytes > imageScheduler.getImageSizeBytes() + reserve.getReserveBytes() / 2;
    }

    /** Returns whether the disk has been nearly full for so long that no other member seems able to take over. */
    boolean isOutOfSpace() {
        return isOutOfSpace;
    }

    /** Returns whether another member should lead. Images that are only slow throttle a leader, and do not replace it. */
    boolean hasStalledImages() {
        return exceedsBacklog(imageScheduler.getLastFailure().isEmpty() ? LEADER_LIMIT_FACTOR : 1);
    }

    /** Returns whether this member, as a follower, must store an image before it takes further edits. */
    boolean isLogFull() {
        return exceedsBacklog(FOLLOWER_LIMIT_FACTOR);
    }

    private boolean exceedsBacklog(double throttleFactor) {
        return imageScheduler.getBacklogBytes()
                > throttleFactor * imageScheduler.getLimits().throttleBytes();
    }

    private long getMissingBytes() {
        return reserve.getReserveBytes() + imageScheduler.getImageSizeBytes() - usableBytes;
    }

    /** Returns why the next entry is refused, or null if it is admitted. Runs on the event loop. */
    @Nullable
    Failure admitEntry() {
        if (usableBytes < reserve.getMinimumBytes()) {
            return LeaseFsException.createFailure(ErrorCode.NO_SPACE, "%s", describeFullDisk());
        }
        long backlogBytes = imageScheduler.getBacklogBytes();
        long throttleBytes = imageScheduler.getLimits().throttleBytes();
        if (backlogBytes > throttleBytes) {
            long nowNanos = context.loop().getNanoTime();
            if (exceedsBacklog(LEADER_LIMIT_FACTOR) || nowNanos - lastAdmissionNanos < THROTTLED_INTERVAL_NANOS) {
                return LeaseFsException.createFailure(ErrorCode.UNAVAILABLE, "%s", describeBacklog(backlogBytes));
            }
            lastAdmissionNanos = nowNanos;
        }
        return null;
    }

    List<Alert> getAlerts() {
        List<Alert> alerts = new ArrayList<>();
        String remedy = "Check the disk of %s, and free space on it. If chunk servers share it, `leasefs rm` does."
                .formatted(context.dataDirectory());
        if (!hasDiskSpace()) {
            alerts.add(createAlert(AlertKind.METADATA_DISK_FULL, describeFullDisk(), remedy));
        }
        long backlogBytes = imageScheduler.getBacklogBytes();
        if (backlogBytes > imageScheduler.getLimits().throttleBytes()) {
            alerts.add(createAlert(AlertKind.IMAGE_BACKLOG, describeBacklog(backlogBytes), remedy));
        }
        String failure = imageScheduler.getLastFailure();
        if (!failure.isEmpty()) {
            String cause = "metadata server %s cannot write an image: %s".formatted(context.address(), failure);
            alerts.add(createAlert(AlertKind.IMAGE_FAILED, cause, remedy));
        }
        return alerts;
    }

    private String describeFullDisk() {
        return "the disk of metadata server %s is nearly full: new files and chunks need %d more free bytes"
                .formatted(context.address(), getMissingBytes());
    }

    private String describeBacklog(long backlogBytes) {
        return "metadata server %s throttles edits: %d bytes of its log are not in an image yet"
                .formatted(context.address(), backlogBytes);
    }
}
