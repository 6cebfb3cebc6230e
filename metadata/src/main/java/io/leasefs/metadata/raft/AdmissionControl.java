package io.leasefs.metadata.raft;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a leader's log bounded: throttles and then refuses entries while images lag or the disk is nearly full. */
final class AdmissionControl {
    private static final long THROTTLED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final MemberContext context;
    private final ImageScheduler imageScheduler;
    private volatile long missingDiskBytes;
    private long lastAdmissionNanos;

    AdmissionControl(MemberContext context, ImageScheduler imageScheduler) {
        this.context = context;
        this.imageScheduler = imageScheduler;
        lastAdmissionNanos = context.loop().getNanoTime() - THROTTLED_INTERVAL_NANOS;
    }

    /** Measures the free space, which must hold the next image beside the current one. It blocks. */
    void measureDiskSpace() throws IOException {
        long requiredBytes = context.limits().reserveBytes() + imageScheduler.getImageSizeBytes();
        missingDiskBytes = requiredBytes - context.device().getUsableBytes(context.dataDirectory());
    }

    boolean hasDiskSpace() {
        return missingDiskBytes <= 0;
    }

    /** Returns why the next entry is refused, or null if it is admitted. Runs on the event loop. */
    @Nullable
    Failure admitEntry() {
        if (!hasDiskSpace()) {
            return LeaseFsException.createFailure(ErrorCode.NO_SPACE, "%s", describeFullDisk());
        }
        long backlogBytes = imageScheduler.getBacklogBytes();
        long throttleBytes = context.limits().throttleBytes();
        if (backlogBytes > throttleBytes) {
            long nowNanos = context.loop().getNanoTime();
            if (backlogBytes > 2 * throttleBytes || nowNanos - lastAdmissionNanos < THROTTLED_INTERVAL_NANOS) {
                return LeaseFsException.createFailure(ErrorCode.UNAVAILABLE, "%s", describeBacklog(backlogBytes));
            }
            lastAdmissionNanos = nowNanos;
        }
        return null;
    }

    List<Alert> getAlerts() {
        List<Alert> alerts = new ArrayList<>();
        String remedy = "Check the disk of %s, and free space on it.".formatted(context.dataDirectory());
        if (!hasDiskSpace()) {
            alerts.add(createAlert("metadata_disk_full", describeFullDisk(), remedy));
        }
        long backlogBytes = imageScheduler.getBacklogBytes();
        if (backlogBytes > context.limits().throttleBytes()) {
            alerts.add(createAlert("image_backlog", describeBacklog(backlogBytes), remedy));
        }
        String failure = imageScheduler.getLastFailure();
        if (!failure.isEmpty()) {
            String cause = "metadata server %s cannot write an image: %s".formatted(context.address(), failure);
            alerts.add(createAlert("image_failed", cause, remedy));
        }
        return alerts;
    }

    private String describeFullDisk() {
        return "the disk of metadata server %s is nearly full: edits need %d more free bytes"
                .formatted(context.address(), missingDiskBytes);
    }

    private String describeBacklog(long backlogBytes) {
        return "metadata server %s throttles edits: %d bytes of its log are not in an image yet"
                .formatted(context.address(), backlogBytes);
    }

    private static Alert createAlert(String kind, String cause, String remedy) {
        return Alert.newBuilder()
                .setKind(kind)
                .setCause(cause)
                .setRemedy(remedy)
                .build();
    }
}
