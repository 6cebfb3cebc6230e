package io.leasefs.protocol.report;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.CommittedFlushes;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Decides when a chunk server sends a heartbeat on one report connection, and which changes wait for it. Routine traffic
 * then costs the receiver one exchange per interval, whatever the writers do.
 *
 * <p>The server adds a tick every {@link Protocols#REPORT_HEARTBEAT_INTERVAL}. A heartbeat is due once per interval that
 * the receiver has announced, and at any tick that shows a new status. Each heartbeat states the interval, so the receiver
 * knows when the next one is late.
 */
public final class HeartbeatSchedule {
    private static final int TICK_MILLIS = (int) Protocols.REPORT_HEARTBEAT_INTERVAL.toMillis();
    private static final int MAX_INTERVAL_MILLIS = (int) Protocols.MAX_REPORT_HEARTBEAT_INTERVAL.toMillis();

    private record Lease(long fileId, long epoch) {}

    private final RandomGenerator random;

    /** The leases and flushes of the ticks since the last heartbeat. */
    private final Deque<ServerHeartbeat> activities = new ArrayDeque<>();

    private ServerUsage sentUsage = ServerUsage.getDefaultInstance();

    /** 0 unless the receiver has announced an interval. */
    private int announcedTickCount;

    private int intervalTickCount = 1;
    private int remainingTickCount = 1;
    private boolean isDue;

    public HeartbeatSchedule(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the interval that a {@code heartbeat_interval_millis} of either end stands for. */
    public static int clampIntervalMillis(int intervalMillis) {
        return Math.max(TICK_MILLIS, Math.min(intervalMillis, MAX_INTERVAL_MILLIS));
    }

    /** Returns whether {@code replica} has just been created, sealed or deleted, without a fault, a fence or a displacement. */
    public static boolean isRoutine(ReplicaReport replica) {
        boolean isEmpty = replica.getDurable().equals(Progress.getDefaultInstance());
        return !replica.getIsDamaged()
                && replica.getDuplicates().getReplicasCount() == 0
                && switch (replica.getState()) {
                    case UNSEALED -> isEmpty && replica.getHasWriterVersion();
                    case STALE -> isEmpty;
                    case SEALED, REMOVED -> true;
                    case CORRUPT, REPLICA_STATE_UNSPECIFIED, UNRECOGNIZED -> false;
                };
    }

    public void recordCommand(ReportCommand command) {
        if (command.getHeartbeatIntervalMillis() != 0) {
            announcedTickCount = clampIntervalMillis(command.getHeartbeatIntervalMillis()) / TICK_MILLIS;
        }
    }

    /** Returns whether routine changes wait for a heartbeat and share its message. A receiver of release 0.4.0 expects neither. */
    public boolean carriesChanges() {
        return announcedTickCount != 0;
    }

    /** Returns the longest delay before the attempt to reconnect that follows a failed one. */
    public long getMaxReconnectDelayNanos() {
        return Math.max(2, intervalTickCount) * Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos();
    }

    /** Advances the schedule. {@code activity} has the leases and flushes since the previous tick. */
    public void addTick(ServerHeartbeat activity, ServerUsage usage) {
        if (activities.size() >= intervalTickCount) {
            // The connection is congested.
            activities.removeFirst();
        }
        activities.add(activity);
        if (--remainingTickCount == 0) {
            remainingTickCount = intervalTickCount;
            isDue = true;
        }
        isDue |= !hasSameStatus(usage, sentUsage);
    }

    public boolean isDue() {
        return isDue;
    }

    /** Returns a heartbeat, due or not, that lacks only the digest. The caller must send it. */
    public ServerHeartbeat.Builder createHeartbeat(ServerUsage usage) {
        if (carriesChanges() && announcedTickCount != intervalTickCount) {
            // All servers learn of an interval at about the same time.
            intervalTickCount = announcedTickCount;
            remainingTickCount = 1 + random.nextInt(intervalTickCount);
        }
        isDue = false;
        sentUsage = usage;
        ServerHeartbeat.Builder heartbeat =
                activities.size() == 1 ? activities.element().toBuilder() : mergeActivities();
        activities.clear();
        return heartbeat.setUsage(usage).setIntervalMillis(intervalTickCount * TICK_MILLIS);
    }

    private ServerHeartbeat.Builder mergeActivities() {
        Map<Lease, LeaseId> leaseIdsByLease = new LinkedHashMap<>();
        Map<Lease, Long> flushPointsByLease = new LinkedHashMap<>();
        for (ServerHeartbeat activity : activities) {
            for (LeaseId leaseId : activity.getActiveLeasesList()) {
                leaseIdsByLease.merge(
                        new Lease(leaseId.getFileId(), leaseId.getEpoch()),
                        leaseId,
                        (earlier, later) -> earlier.getIsIdle() ? later : earlier);
            }
            CommittedFlushes flushes = activity.getFlushes();
            for (int index = 0; index < flushes.getFileIdsCount(); index++) {
                flushPointsByLease.merge(
                        new Lease(flushes.getFileIds(index), flushes.getEpochs(index)),
                        flushes.getFlushPoints(index),
                        Math::max);
            }
        }
        ServerHeartbeat.Builder heartbeat = ServerHeartbeat.newBuilder().addAllActiveLeases(leaseIdsByLease.values());
        flushPointsByLease.forEach((lease, flushPoint) -> heartbeat
                .getFlushesBuilder()
                .addFileIds(lease.fileId())
                .addEpochs(lease.epoch())
                .addFlushPoints(flushPoint));
        return heartbeat;
    }

    /** Compares the health of the disks, which steers placement and admission, and the settings that a leader repeats until it sees them. */
    private static boolean hasSameStatus(ServerUsage first, ServerUsage second) {
        return first.getWorkingDiskCount() == second.getWorkingDiskCount()
                && first.getDiskFailureCount() == second.getDiskFailureCount()
                && first.getFailedDisksList().equals(second.getFailedDisksList())
                && first.getHungDisksList().equals(second.getHungDisksList())
                && first.getIsSlow() == second.getIsSlow()
                && first.getIsHung() == second.getIsHung()
                && first.getHasFailingDisk() == second.getHasFailingDisk()
                && first.getHasProvisionalInventory() == second.getHasProvisionalInventory()
                && first.getJournal().getFailedDisksCount()
                        == second.getJournal().getFailedDisksCount()
                && first.getJournal().getFullDisksCount() == second.getJournal().getFullDisksCount()
                && first.getFeedLoad().getOverloadedDiskCount()
                        == second.getFeedLoad().getOverloadedDiskCount()
                && first.getDecommissionId() == second.getDecommissionId()
                && first.getCopyBytesPerSecond() == second.getCopyBytesPerSecond();
    }
}
