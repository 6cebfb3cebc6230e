package io.leasefs.metadata.ingest;

import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.IngestServerStatus;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import io.leasefs.protocol.wire.StoredKeyFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a leader knows about one ingest server. Times are those of the lease clock. */
final class IngestMember {
    /** A feed costs as much as this rate does, for its child process and its flushes. */
    private static final double BYTES_PER_SECOND_PER_FEED = 2_000_000;

    final String name;

    /** One per assigned feed. */
    private final Map<String, ReceiverStatus> statusesByDirectory = new LinkedHashMap<>();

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

    /** The last return of the same process from a silence. */
    long returnNanos = Long.MIN_VALUE / 2;

    /** It has returned twice within a short time, and has not been live for long since. */
    boolean isUnstable;

    /** The feeds that edits in flight add. */
    int proposedFeedCount;

    private long bytesPerSecond;

    IngestMember(String name) {
        this.name = name;
    }

    Map<String, ReceiverStatus> getStatuses() {
        return statusesByDirectory;
    }

    ReceiverStatus getStatus(String directory) {
        return statusesByDirectory.getOrDefault(directory, ReceiverStatus.getDefaultInstance());
    }

    /** Adds the feed if it is new. */
    void putStatus(String directory, ReceiverStatus status) {
        bytesPerSecond += status.getBytesPerSecond() - getStatus(directory).getBytesPerSecond();
        statusesByDirectory.put(directory, status);
    }

    void removeFeed(String directory) {
        bytesPerSecond -= getStatus(directory).getBytesPerSecond();
        statusesByDirectory.remove(directory);
        pendingKeyFramesByDirectory.remove(directory);
    }

    boolean acceptsFeed() {
        return isLive && !isStopping && !isUnstable && statusesByDirectory.size() + proposedFeedCount < maxFeedCount;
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
