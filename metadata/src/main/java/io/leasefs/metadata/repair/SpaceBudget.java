package io.leasefs.metadata.repair;

import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.Protocols;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.ToDoubleFunction;

/**
 * Keeps copies out of the <em>headroom</em>, which is the free space that live feeds need until deletions return some.
 *
 * <p>Invariant: a copy leaves what its {@link CopyPriority} demands of its target's share of the headroom, and likewise among the space
 * that new chunks can use. The first rule alone would let repair take whatever a deletion frees above a server's share, while
 * the feeds drain the servers that are below theirs.
 */
public final class SpaceBudget {
    private static final int MIN_HEADROOM_CHUNKS_PER_SERVER = 8;
    private static final double MIN_HEADROOM_FRACTION = 0.01;

    /** Files that roll over together expire together, so space returns in hourly bursts. */
    private static final Duration INGEST_PERIOD = Duration.ofHours(2);

    /** An operator needs this long to make space, so copies of last replicas leave what the feeds write meanwhile. */
    private static final Duration REACTION_PERIOD = Duration.ofMinutes(10);

    /** Bounds the headroom of a cluster whose retention is not much longer than {@link #INGEST_PERIOD}. */
    private static final double MAX_INGEST_FRACTION = 0.05;

    /** Lets repair run on a server that has room for only a few chunks. */
    private static final double MAX_HEADROOM_FRACTION = 0.25;

    /** A peak of the ingest rate decays in this time, so the headroom outlasts a stall of the feeds. */
    private static final double RATE_DECAY_NANOS =
            (double) Duration.ofMinutes(10).toNanos();

    /** After this time from the end of a copy, its target's heartbeat includes it. */
    private static final long REPORT_DELAY_NANOS = 2 * Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos();

    private record Release(long storageId, long byteCount, long dueNanos) {}

    private final LeaderScope scope;
    private final Long2LongOpenHashMap reservedBytesByStorageId = new Long2LongOpenHashMap();
    private final Queue<Release> releases = new ArrayDeque<>();
    private final Map<CopyPriority, Double> headroomBytesByPriority = new EnumMap<>(CopyPriority.class);
    private long measurementNanos;
    private double ingestBytesPerSecond;
    private double ingestFraction;
    private double reactionFraction;
    private double usableBytes;

    SpaceBudget(LeaderScope scope) {
        this.scope = scope;
        measurementNanos = scope.getNanos();
    }

    /** Returns the least headroom, which is also the free space below which the leader purges the trash early. */
    public static double computeMinHeadroomBytes(int serverCount, double capacityBytes, long chunkSizeBytes) {
        return Math.max(
                (double) (chunkSizeBytes * MIN_HEADROOM_CHUNKS_PER_SERVER * serverCount),
                capacityBytes * MIN_HEADROOM_FRACTION);
    }

    /** Returns the raw space that chunks can fill, given that no server takes two replicas of one. */
    public static double computeUsableBytes(double[] availableBytesByServer) {
        double[] sortedBytes = availableBytesByServer.clone();
        Arrays.sort(sortedBytes);
        double remainingBytes = Arrays.stream(sortedBytes).sum();
        double chunkBytes = Double.MAX_VALUE;
        for (int rank = 0; rank < Protocols.REPLICA_COUNT; rank++) {
            chunkBytes = Math.min(chunkBytes, remainingBytes / (Protocols.REPLICA_COUNT - rank));
            remainingBytes -= rank < sortedBytes.length ? sortedBytes[sortedBytes.length - 1 - rank] : 0;
        }
        return Protocols.REPLICA_COUNT * Math.max(0, chunkBytes);
    }

    /** Visits every server. */
    void measureSpace() {
        long nowNanos = scope.getNanos();
        while (!releases.isEmpty() && releases.element().dueNanos() <= nowNanos) {
            Release release = releases.remove();
            reservedBytesByStorageId.addTo(release.storageId(), -release.byteCount());
            reservedBytesByStorageId.remove(release.storageId(), 0);
        }
        List<ServerState> servers = scope.directory().getServers().stream()
                .filter(ServerState::isUsable)
                .toList();
        double capacityBytes = 1;
        double bytesPerSecond = 0;
        double feedBytesPerSecond = 0;
        for (ServerState server : servers) {
            capacityBytes += (double) server.getUsage().getCapacityBytes();
            bytesPerSecond += (double) server.getUsage().getWriteBytesPerSecond() * server.getWorkingDiskCount();
            feedBytesPerSecond += (double) server.getUsage().getFeedLoad().getBytesPerSecond();
        }
        ingestBytesPerSecond = Math.max(
                bytesPerSecond,
                ingestBytesPerSecond * StrictMath.exp((measurementNanos - nowNanos) / RATE_DECAY_NANOS));
        measurementNanos = nowNanos;
        ingestFraction =
                Math.min(MAX_INGEST_FRACTION, ingestBytesPerSecond * INGEST_PERIOD.toSeconds() / capacityBytes);
        reactionFraction = feedBytesPerSecond * REACTION_PERIOD.toSeconds() / capacityBytes;
        usableBytes = computeUsableBytes(servers, this::getAvailableBytes);
        for (CopyPriority priority : CopyPriority.values()) {
            headroomBytesByPriority.put(
                    priority, computeUsableBytes(servers, server -> computeHeadroomBytes(server, priority)));
        }
    }

    /** Returns the raw space that new chunks can fill. */
    public double getUsableBytes() {
        return usableBytes;
    }

    /** Returns the raw space that an eviction of the trash can add to {@link #getUsableBytes}. */
    public double getEvictableBytes() {
        return scope.state().getMaintenance().getIsExpirySuspended()
                ? 0
                : (double) scope.state().getNamespace().getTrash().getBytes().getTotalWeight()
                        * Protocols.REPLICA_COUNT;
    }

    /**
     * Returns whether new chunks on {@code servers} alone can fill the part of their headroom that only the feeds may use, and at least
     * one chunk.
     */
    public boolean hasSpaceForFeeds(List<ServerState> servers) {
        double bytes = computeUsableBytes(servers, this::getAvailableBytes);
        return bytes > 0
                && bytes >= computeUsableBytes(servers, server -> computeHeadroomBytes(server, CopyPriority.URGENT));
    }

    private static double computeUsableBytes(List<ServerState> servers, ToDoubleFunction<ServerState> bytesFunction) {
        return computeUsableBytes(servers.stream().mapToDouble(bytesFunction).toArray());
    }

    /** Returns the headroom of all usable servers, as far as new chunks can fill it. */
    public double getHeadroomBytes() {
        return headroomBytesByPriority.getOrDefault(CopyPriority.REPAIR, 0.0);
    }

    /** Returns the free space that a copy with {@code priority} must leave on {@code server}. */
    public double computeHeadroomBytes(ServerState server, CopyPriority priority) {
        double capacityBytes = (double) server.getUsage().getCapacityBytes();
        double minBytes =
                computeMinHeadroomBytes(1, capacityBytes, scope.directory().getChunkSizeBytes());
        double headroomBytes =
                Math.max(Math.min(minBytes, capacityBytes * MAX_HEADROOM_FRACTION), capacityBytes * ingestFraction);
        return switch (priority) {
            case RECOVERY -> 0;
            case URGENT -> Math.clamp(capacityBytes * reactionFraction, headroomBytes / 2, headroomBytes);
            case LAST_REACHABLE, SALVAGE, REPAIR -> headroomBytes;
            case BACKGROUND -> Math.max(2 * minBytes, headroomBytes);
        };
    }

    boolean allowsCopy(ServerState target, CopyPriority priority, long byteCount) {
        if (priority == CopyPriority.RECOVERY) {
            return true;
        }
        double remainingBytes = getAvailableBytes(target) - (double) byteCount;
        // A server with more than a third of the usable space has bytes that no new chunk can reach.
        return remainingBytes >= computeHeadroomBytes(target, priority)
                && (remainingBytes >= usableBytes / Protocols.REPLICA_COUNT
                        || usableBytes - (double) byteCount >= headroomBytesByPriority.getOrDefault(priority, 0.0));
    }

    /** Counts the bytes of a copy until its target's heartbeat includes them. */
    void reserveBytes(ServerState target, long byteCount) {
        reservedBytesByStorageId.addTo(target.getStorageId(), byteCount);
        usableBytes -= (double) byteCount;
    }

    /** Follows the end of a copy. */
    void releaseBytes(ServerState target, long byteCount) {
        releases.add(new Release(
                target.getStorageId(),
                byteCount,
                scope.getNanos() + REPORT_DELAY_NANOS + scope.getAddedHeartbeatNanos()));
    }

    private double getAvailableBytes(ServerState server) {
        return scope.directory().hasSpace(server)
                ? (double) Math.max(
                        0, server.getUsage().getAvailableBytes() - reservedBytesByStorageId.get(server.getStorageId()))
                : 0;
    }
}
