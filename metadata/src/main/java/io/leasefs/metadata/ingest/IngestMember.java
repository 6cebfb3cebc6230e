package io.leasefs.metadata.ingest;

import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.wire.IngestServerStatus;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import io.leasefs.protocol.wire.StoredKeyFrame;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What a leader knows about one ingest server. Times are those of the lease clock. */
final class IngestMember {
    /** A feed costs as much as this rate does, for its child process and its flushes. */
    private static final double BYTES_PER_SECOND_PER_FEED = 2_000_000;

    /** For this long a fault counts against a server, unless its process restarts. */
    private static final long FAULT_RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

    /** With one flush interval and the start of a receiver on another server, less than 5 s of input exist only on this one. */
    private static final long MAX_UPLOAD_STALL_MILLIS = 2500;

    /** The stalls of an outage that all servers share start within one flush interval and one heartbeat of each other. */
    private static final long MIN_SHARED_STALL_MILLIS = 1000;

    private static final long NEVER_NANOS = Long.MIN_VALUE / 2;

    final String name;

    /** One per assigned feed. */
    private final Map<String, ReceiverStatus> statusesByDirectory = new LinkedHashMap<>();

    /** When each receiver has last changed its state, or has started or ceased to upload. */
    private final Map<String, Long> changeNanosByDirectory = new HashMap<>();

    /** The feeds whose input this server must upload as a second receiver. */
    final Set<String> uploadDirectories = new LinkedHashSet<>();

    /** The key frames that the next response passes to this server as a second receiver. */
    final Map<String, StoredKeyFrame> pendingKeyFramesByDirectory = new HashMap<>();

    /** Identifies the last change of the assigned feeds. */
    long changeCount;

    /** 0 until the first heartbeat of this term. */
    long storageId;

    FailureDomain failureDomain = FailureDomain.ROOT;
    int maxFeedCount;
    boolean isStopping;
    boolean isLive = true;
    long liveSinceNanos;
    long deadlineNanos;
    long drainBytes;
    long heartbeatNanos = NEVER_NANOS;

    /** It has sent a heartbeat so recently that it is unlikely to be found silent next. */
    boolean isResponsive;

    /** A deadline is extended only once per silence, so that repeated pauses of the leader cannot hide a dead server. */
    boolean hasExtendedDeadline;

    boolean isUploadBlocked;
    long uploadStallMillis;
    boolean hasStalledDrain;
    long spoolFaultNanos = NEVER_NANOS;

    /** The last time that it has failed to receive a camera which another server received. */
    long cameraFaultNanos = NEVER_NANOS;

    /** The last return of the same process from a silence. */
    long returnNanos = NEVER_NANOS;

    /** It has returned twice within a short time, and has not been live for long since. */
    boolean isUnstable;

    /** The feeds that edits in flight add. */
    int proposedFeedCount;

    private long bytesPerSecond;
    private int receivingCount;

    IngestMember(String name) {
        this.name = name;
    }

    Map<String, ReceiverStatus> getStatuses() {
        return statusesByDirectory;
    }

    ReceiverStatus getStatus(String directory) {
        return statusesByDirectory.getOrDefault(directory, ReceiverStatus.getDefaultInstance());
    }

    long getChangeNanos(String directory) {
        return changeNanosByDirectory.getOrDefault(directory, NEVER_NANOS);
    }

    /** Adds the feed if it is new. */
    void putStatus(String directory, ReceiverStatus status, long nowNanos) {
        ReceiverStatus previous = statusesByDirectory.put(directory, status);
        if (previous != null) {
            addToTotals(previous, -1);
        }
        addToTotals(status, 1);
        if (previous == null
                || previous.getStateValue() != status.getStateValue()
                || previous.getIsUploading() != status.getIsUploading()) {
            changeNanosByDirectory.put(directory, nowNanos);
        }
        if (status.getState() == IngestState.RECORDER_STALLED || status.getState() == IngestState.SPOOL_FULL) {
            spoolFaultNanos = nowNanos;
        }
    }

    void removeFeed(String directory) {
        addToTotals(getStatus(directory), -1);
        statusesByDirectory.remove(directory);
        changeNanosByDirectory.remove(directory);
        uploadDirectories.remove(directory);
        pendingKeyFramesByDirectory.remove(directory);
    }

    private void addToTotals(ReceiverStatus status, int sign) {
        bytesPerSecond += sign * status.getBytesPerSecond();
        receivingCount += FeedDefinitions.isReceiving(status.getState()) ? sign : 0;
    }

    void forgetFaults() {
        spoolFaultNanos = NEVER_NANOS;
        cameraFaultNanos = NEVER_NANOS;
    }

    boolean receivesCamera() {
        return receivingCount > 0;
    }

    /** Returns false if its spools or its link to the chunk servers are known to fail. */
    boolean canStoreInput(long nowNanos) {
        return !isUploadBlocked && !hasSpoolFault(nowNanos);
    }

    /** Returns whether its feeds need another receiver, because it may be cut off from the chunk servers. */
    boolean isUploadStalled() {
        return uploadStallMillis >= MAX_UPLOAD_STALL_MILLIS;
    }

    boolean mayShareUploadStall() {
        return isUploadBlocked || uploadStallMillis >= MIN_SHARED_STALL_MILLIS;
    }

    boolean hasSpoolFault(long nowNanos) {
        return nowNanos - spoolFaultNanos < FAULT_RETENTION_NANOS;
    }

    /** Returns whether it should get a feed only if no other server can. */
    boolean isSuspected(long nowNanos) {
        return !canStoreInput(nowNanos) || (!receivesCamera() && nowNanos - cameraFaultNanos < FAULT_RETENTION_NANOS);
    }

    boolean acceptsFeed() {
        return isLive
                && isResponsive
                && !isStopping
                && !isUnstable
                && statusesByDirectory.size() + proposedFeedCount < maxFeedCount;
    }

    /** Returns the load relative to {@link #maxFeedCount}, after {@code addedWeight}. It needs a heartbeat. */
    double computeLoad(double addedWeight) {
        return (statusesByDirectory.size()
                        + proposedFeedCount
                        + bytesPerSecond / BYTES_PER_SECOND_PER_FEED
                        + addedWeight)
                / maxFeedCount;
    }

    static double computeWeight(ReceiverStatus status) {
        return 1 + status.getBytesPerSecond() / BYTES_PER_SECOND_PER_FEED;
    }

    IngestServerStatus describeServer() {
        IngestServerStatus.Builder server = IngestServerStatus.newBuilder()
                .setName(name)
                .setFailureDomain(failureDomain.toString())
                .setIsLive(isLive && storageId != 0)
                .setIsStopping(isStopping)
                .setFeedCount(statusesByDirectory.size())
                .setMaxFeedCount(maxFeedCount)
                .setBytesPerSecond(bytesPerSecond)
                .setBacklogBytes(drainBytes);
        for (ReceiverStatus status : statusesByDirectory.values()) {
            if (status.getState() != IngestState.STANDBY) {
                server.setBacklogBytes(server.getBacklogBytes() + status.getBacklogBytes())
                        .setMaxFlushWaitMillis(Math.max(server.getMaxFlushWaitMillis(), status.getFlushWaitMillis()));
            }
        }
        return server.build();
    }
}
