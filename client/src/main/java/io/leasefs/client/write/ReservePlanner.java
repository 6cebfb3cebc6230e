package io.leasefs.client.write;

import com.google.common.primitives.Ints;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.ReserveLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Decides whether a writer creates more chunks, and whether its active chunk outgrows the chunk size. A recording leaves a full chunk
 * only while it can replace its reserves, so a few reserves outlast an outage of the leader at any rate. It performs no I/O and reads no clock.
 */
public final class ReservePlanner {
    static final int MIN_RESERVE_COUNT = 2;
    private static final int MAX_RESERVE_COUNT = 32;

    /** Two chunks of this many times 64 MiB take 100 Mbit/s for 171 s. */
    private static final int MAX_GROWTH_FACTOR = 16;

    /** A caller that is not known to be a feed may briefly use its reserves faster than a prompt leader replaces them. */
    private static final long MAX_SHORTAGE_NANOS = Duration.ofSeconds(1).toNanos();

    /** New regular reserves need new standbys behind them, so they come in series of 2 to 4 that last for about this time. */
    private static final long SERIES_NANOS = Duration.ofMinutes(4).toNanos();

    private static final int MAX_SERIES_LENGTH = 4;

    /** The time for which a feed must continue without a leader. */
    private static final long OUTAGE_NANOS = Duration.ofMinutes(2).toNanos();

    /** An outage may last longer than {@code OUTAGE_NANOS}, so hedges never take the reserves for this time. */
    private static final long MIN_REMAINING_OUTAGE_NANOS =
            Duration.ofSeconds(20).toNanos();

    /** The rate is a mean over about this time, so that the backlog after a stall does not count as a higher rate. */
    private static final double RATE_WINDOW_NANOS = Duration.ofSeconds(20).toNanos();

    private static final long MIN_SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

    /** A lost failure domain takes reserves from thousands of clients, which must not all replace them at once. */
    private static final long MAX_POSTPONEMENT_NANOS = Duration.ofSeconds(8).toNanos();

    /** An edit takes this long only while the leader has a backlog, as when all feeds roll over. */
    private static final long BUSY_LEADER_NANOS = Duration.ofMillis(60).toNanos();

    private static final int POSTPONEMENT_PER_LEADER_LATENCY = 30;

    /** A first flush on inherited connections takes this long only while the chunk servers have a backlog. */
    private static final long BUSY_SERVERS_NANOS = Duration.ofMillis(150).toNanos();

    private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(6).toNanos();

    /** A weakness must last for 1 to 3 times this before the writer seeks an alternative, and again after a refusal. */
    private static final long ALTERNATIVE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** Without a suspect, a refused standby means that a zone is down or too small, which lasts. */
    private static final int STANDBY_RETRY_FACTOR = 4;

    /** The factor doubles while the refusals last. 100,000 feeds would otherwise request 25,000 standbys per second from the leader. */
    private static final int MAX_STANDBY_RETRY_FACTOR = 32;

    public enum Action {
        NONE,
        /** Creates chunks on any pipelines. */
        CREATE,
        /** Requests a pipeline, and creates a chunk only if {@link #isImprovement} accepts it. */
        SEEK_ALTERNATIVE,
        /** Requests a pipeline without the decision's zone, and creates a chunk only if {@link #isStandby} accepts it. */
        SEEK_STANDBY
    }

    /**
     * The next step.
     *
     * @param recheckNanos when the decision may change although the state has not, or {@code Long.MAX_VALUE}
     * @param omittedZone empty, except for {@link Action#SEEK_STANDBY}
     * @param regularCount the regular chunks to request at once
     * @param needsStandbys whether the same request asks for the standbys behind them
     */
    public record Decision(
            Action action, long recheckNanos, String omittedZone, int regularCount, boolean needsStandbys) {
        Decision(Action action, long recheckNanos) {
            this(action, recheckNanos, "", 1, false);
        }
    }

    /** A chunk that receives packets, is reserved, or is being created and then counts as reserved. */
    public record Chunk(ChunkPlacement placement, boolean isReserved) {
        boolean isRegularReserve() {
            return isReserved && !placement.isStandby();
        }

        boolean isReservedStandby() {
            return isReserved && placement.isStandby();
        }
    }

    /**
     * A writer's state.
     *
     * @param openChunkCount includes the retired chunks that are not sealed yet
     * @param uncoveredBytes the written bytes for which the receiving chunks have no room; negative if they have room
     * @param isRecording whether the stream has flushed or requested reserves, and is not closed
     * @param awaitsReserves whether a caller waits for the reserves themselves
     * @param isUrgent whether packets wait for a chunk
     */
    public record State(
            List<Chunk> chunks,
            int openChunkCount,
            Set<Long> suspectIds,
            long uncoveredBytes,
            boolean isRecording,
            boolean awaitsReserves,
            boolean isUrgent) {}

    private final long chunkSizeBytes;
    private final long maxChunkBytes;
    private final RandomGenerator random;

    /** The zones whose standby was refused. They are requested again from {@link #standbyRetryNanos}. */
    private final List<String> refusedZones = new ArrayList<>(0);

    private long lastFlushPoint = -1;
    private long lastFlushNanos;
    private double sampleBytes;
    private double sampleNanos;
    private long replacementNanos = Long.MIN_VALUE;
    private long alternativeNanos = Long.MAX_VALUE;
    private long standbyRetryNanos = Long.MIN_VALUE;
    private long shortageStartNanos = Long.MAX_VALUE;
    private long resumeNanos = Long.MIN_VALUE;
    private long leaderBusyEndNanos = Long.MIN_VALUE;
    private int standbyRetryFactor = STANDBY_RETRY_FACTOR;

    public ReservePlanner(long chunkSizeBytes, RandomGenerator random) {
        this.chunkSizeBytes = chunkSizeBytes;
        this.maxChunkBytes =
                Math.max(chunkSizeBytes, Math.min(Packets.MAX_CHUNK_BYTES, MAX_GROWTH_FACTOR * chunkSizeBytes));
        this.random = random;
    }

    long getMaxChunkBytes() {
        return maxChunkBytes;
    }

    /** Returns whether a recording continues in its active chunk beyond the chunk size, because it could not replace the next one in time. */
    public boolean allowsGrowth(int regularReserveCount, boolean isLeaderAbsent, boolean isFeed, long nowNanos) {
        boolean lacksReserves = regularReserveCount < MIN_RESERVE_COUNT;
        shortageStartNanos = lacksReserves ? Math.min(shortageStartNanos, nowNanos) : Long.MAX_VALUE;
        return isLeaderAbsent || (lacksReserves && (isFeed || nowNanos - shortageStartNanos >= MAX_SHORTAGE_NANOS));
    }

    /** Records the last acknowledged flush point. The bytes before the first one have no known duration, and do not count. */
    public void recordFlush(long nowNanos, long flushPoint) {
        if (lastFlushPoint >= 0) {
            double retainedShare = StrictMath.exp((lastFlushNanos - nowNanos) / RATE_WINDOW_NANOS);
            sampleBytes = sampleBytes * retainedShare + (flushPoint - lastFlushPoint);
            sampleNanos = sampleNanos * retainedShare + (nowNanos - lastFlushNanos);
        }
        lastFlushPoint = flushPoint;
        lastFlushNanos = nowNanos;
    }

    /** Forgets the rate of a stream that can wait for a leader, and whose reserves would take the feeds' space. */
    void resetRate() {
        sampleBytes = 0;
        sampleNanos = 0;
    }

    /**
     * Records that a failed or silent server has cost a chunk. Its replacement is postponed while half of the reserves
     * remain, and enough for an outage of the leader.
     */
    public void recordLoss(long nowNanos) {
        if (replacementNanos <= nowNanos) {
            replacementNanos = nowNanos + random.nextLong(MAX_POSTPONEMENT_NANOS);
        }
    }

    /**
     * Records that only standbys are left. Every feed then loses all its reserves, and deleting and replacing them would delay the hedges of the
     * feeds whose next flush is still to come. So for 1 to 6 s only packets that wait get a chunk.
     */
    public void recordZoneLoss(long nowNanos) {
        if (!isPaused(nowNanos)) {
            resumeNanos = nowNanos + random.nextLong(MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
        }
    }

    /** Records how long an edit took. Reserves then leave a busy leader to the feeds whose packets wait, for a random time in proportion. */
    public void recordLeaderLatency(long nowNanos, long latencyNanos) {
        if (latencyNanos > BUSY_LEADER_NANOS) {
            leaderBusyEndNanos = nowNanos
                    + random.nextLong(Math.min(POSTPONEMENT_PER_LEADER_LATENCY * latencyNanos, MAX_POSTPONEMENT_NANOS));
        }
    }

    /** Records how long the first flush after a roll-over took. Reserves then leave busy chunk servers to the other feeds' first flushes. */
    public void recordRollOver(long nowNanos, long latencyNanos) {
        if (latencyNanos > BUSY_SERVERS_NANOS) {
            leaderBusyEndNanos =
                    Math.max(leaderBusyEndNanos, nowNanos + random.nextLong(MIN_PAUSE_NANOS, MAX_POSTPONEMENT_NANOS));
        }
    }

    /** Returns whether the writer postpones its seals and creations after {@link #recordZoneLoss}. */
    public boolean isPaused(long nowNanos) {
        return nowNanos < resumeNanos;
    }

    /** Returns the end of that pause, or {@code Long.MAX_VALUE} if there is none. */
    long getResumeNanos(long nowNanos) {
        return isPaused(nowNanos) ? resumeNanos : Long.MAX_VALUE;
    }

    public Decision decideCreation(State state, long nowNanos) {
        if (isPaused(nowNanos)
                && !state.chunks.isEmpty()
                && state.uncoveredBytes
                        <= state.chunks.stream().filter(Chunk::isReserved).count() * chunkSizeBytes
                && !state.isUrgent
                && !state.awaitsReserves) {
            return new Decision(Action.NONE, resumeNanos);
        }
        int reserveCount =
                (int) state.chunks.stream().filter(Chunk::isRegularReserve).count();
        int activeCount = state.chunks.stream().allMatch(Chunk::isReserved) ? 1 : 0;
        int expectedCount = countChunks(estimateBytes(OUTAGE_NANOS), maxChunkBytes);
        if (nowNanos < leaderBusyEndNanos
                && reserveCount + 1 - activeCount >= Math.max(1, expectedCount)
                && reserveCount * chunkSizeBytes >= state.uncoveredBytes
                && state.isRecording
                && !state.isUrgent
                && !state.awaitsReserves) {
            return new Decision(Action.NONE, leaderBusyEndNanos);
        }
        int requiredCount = countChunks(state.uncoveredBytes, chunkSizeBytes);
        // The spare chunks are for hedges, some of which cost reserves just before the leader fails.
        int fullCount = MIN_RESERVE_COUNT + (expectedCount > 1 ? expectedCount : 0);
        long recheckNanos = Long.MAX_VALUE;
        if (state.isRecording) {
            boolean isPostponed = nowNanos < replacementNanos && !state.awaitsReserves;
            int targetCount = isPostponed ? Math.max(expectedCount, fullCount - fullCount / 2) : fullCount;
            requiredCount = Math.max(requiredCount, targetCount + activeCount);
            recheckNanos = isPostponed ? replacementNanos : recheckNanos;
        }
        if (state.openChunkCount >= Protocols.MAX_OPEN_CHUNKS) {
            return new Decision(Action.NONE, Long.MAX_VALUE);
        }
        if (reserveCount < requiredCount || (state.isUrgent && reserveCount == 0)) {
            return decideSeries(state, Math.max(requiredCount, fullCount + activeCount) - reserveCount, recheckNanos);
        }
        boolean lacksTarget = (state.isRecording || state.isUrgent) && !hasReserveWithoutSuspect(state);
        if (state.isUrgent && lacksTarget) {
            return new Decision(Action.SEEK_ALTERNATIVE, recheckNanos);
        }
        if (nowNanos >= standbyRetryNanos && !refusedZones.isEmpty()) {
            refusedZones.clear();
            standbyRetryFactor = Math.min(MAX_STANDBY_RETRY_FACTOR, 2 * standbyRetryFactor);
        }
        List<String> commonZones = state.isRecording ? listCommonZones(state.chunks) : List.of();
        if (!commonZones.isEmpty()) {
            List<String> zones = commonZones.stream()
                    .filter(zone -> !refusedZones.contains(zone))
                    .toList();
            long dueNanos = zones.isEmpty() ? Math.max(standbyRetryNanos, replacementNanos) : replacementNanos;
            if (nowNanos >= dueNanos && !state.isUrgent) {
                return new Decision(
                        Action.SEEK_STANDBY, recheckNanos, zones.get(random.nextInt(zones.size())), 1, false);
            }
            recheckNanos = nowNanos < dueNanos ? Math.min(recheckNanos, dueNanos) : recheckNanos;
        }
        if (!lacksTarget
                && !hasChunkInOneDomain(state)
                && listCommonMembers(state).isEmpty()) {
            alternativeNanos = Long.MAX_VALUE;
        } else if (alternativeNanos == Long.MAX_VALUE) {
            alternativeNanos = nowNanos + drawDelayNanos();
        }
        return nowNanos >= alternativeNanos
                ? new Decision(Action.SEEK_ALTERNATIVE, recheckNanos)
                : new Decision(Action.NONE, Math.min(recheckNanos, alternativeNanos));
    }

    /** Packets that wait get one chunk, so that no other creation delays it. */
    private Decision decideSeries(State state, int missingCount, long recheckNanos) {
        int maxRegularCount = 1 + ReserveLimits.MAX_LATER_PIPELINES;
        if (!state.isRecording
                || state.isUrgent
                || state.openChunkCount + maxRegularCount + Protocols.REPLICA_COUNT > Protocols.MAX_OPEN_CHUNKS) {
            return new Decision(Action.CREATE, recheckNanos);
        }
        int minCount = state.chunks.stream().anyMatch(Chunk::isReservedStandby)
                ? Ints.constrainToRange(countChunks(estimateBytes(SERIES_NANOS), chunkSizeBytes), 2, MAX_SERIES_LENGTH)
                : 1;
        return new Decision(
                Action.CREATE, recheckNanos, "", Ints.constrainToRange(missingCount, minCount, maxRegularCount), true);
    }

    /**
     * Returns whether {@code candidate} removes a weakness of the writer's chunks. A small cluster, or one with a single
     * failure domain, may have no such pipeline, so a refusal delays the next request.
     */
    public boolean isImprovement(State state, ChunkPlacement candidate, long nowNanos) {
        boolean isImprovement = (hasChunkInOneDomain(state) && !candidate.isInOneDomain())
                || !candidate.memberIds().containsAll(listCommonMembers(state))
                || (!hasReserveWithoutSuspect(state) && Collections.disjoint(candidate.memberIds(), state.suspectIds));
        if (!isImprovement) {
            alternativeNanos = nowNanos + drawDelayNanos();
        }
        return isImprovement;
    }

    /** Returns whether {@code candidate} would outlast {@code omittedZone}. A refusal delays the next request for that zone. */
    public boolean isStandby(State state, ChunkPlacement candidate, String omittedZone, long nowNanos) {
        boolean isStandby = outlastsZone(candidate, omittedZone, state.suspectIds);
        if (!isStandby) {
            refusedZones.add(omittedZone);
            standbyRetryNanos = nowNanos
                    + drawDelayNanos() * standbyRetryFactor / (state.suspectIds.isEmpty() ? 1 : STANDBY_RETRY_FACTOR);
        } else {
            standbyRetryFactor = STANDBY_RETRY_FACTOR;
        }
        return isStandby;
    }

    static boolean outlastsZone(ChunkPlacement candidate, String zone, Set<Long> suspectIds) {
        return !candidate.zones().contains(zone)
                && !candidate.isInOneDomain()
                && Collections.disjoint(candidate.memberIds(), suspectIds);
    }

    /**
     * Returns whether a hedge may spend a reserve, so that the others still last for the rest of an outage of the leader. The last
     * one is never spare, because the rate may rise.
     */
    boolean hasSpareReserve(int reserveCount, long elapsedOutageNanos) {
        long remainingNanos = Math.max(MIN_REMAINING_OUTAGE_NANOS, OUTAGE_NANOS - elapsedOutageNanos);
        return reserveCount > Math.max(1, countChunks(estimateBytes(remainingNanos), maxChunkBytes));
    }

    /** Returns the bytes that the feed writes in a time, and a quarter more. */
    private long estimateBytes(long durationNanos) {
        return sampleNanos < MIN_SAMPLE_NANOS ? 0 : (long) (sampleBytes / sampleNanos * (durationNanos * 1.25));
    }

    private long drawDelayNanos() {
        return random.nextLong(ALTERNATIVE_DELAY_NANOS, 3 * ALTERNATIVE_DELAY_NANOS);
    }

    private static boolean hasReserveWithoutSuspect(State state) {
        return state.chunks.stream()
                .anyMatch(chunk ->
                        chunk.isReserved && Collections.disjoint(chunk.placement.memberIds(), state.suspectIds));
    }

    private static boolean hasChunkInOneDomain(State state) {
        return state.chunks.stream().anyMatch(chunk -> chunk.placement.isInOneDomain());
    }

    /** Returns the servers whose failure would leave a recording without any chunk. */
    private static List<Long> listCommonMembers(State state) {
        if (!state.isRecording || state.chunks.isEmpty()) {
            return List.of();
        }
        var memberIds = new ArrayList<>(state.chunks.get(0).placement.memberIds());
        state.chunks.forEach(chunk -> memberIds.retainAll(chunk.placement.memberIds()));
        return memberIds;
    }

    /**
     * Returns the zones whose failure could leave a recording without a reserve. The next regular reserve does not count, because
     * the next chunk switch ends it. Neither do the standbys before the last regular one: the servers of a zone fail one by one,
     * and the writer may have moved on to that reserve before it fails too.
     */
    static List<String> listCommonZones(List<Chunk> chunks) {
        var laterChunks = new ArrayList<Chunk>();
        boolean isAfterNextReserve = false;
        for (Chunk chunk : chunks) {
            if (chunk.isRegularReserve()) {
                laterChunks.removeIf(Chunk::isReservedStandby);
            }
            if (chunk.isReserved && isAfterNextReserve) {
                laterChunks.add(chunk);
            }
            isAfterNextReserve |= chunk.isRegularReserve();
        }
        if (laterChunks.isEmpty()) {
            return List.of();
        }
        var zones = new ArrayList<>(laterChunks.get(0).placement.zones());
        laterChunks.forEach(chunk -> zones.retainAll(chunk.placement.zones()));
        return zones;
    }

    private static int countChunks(long byteCount, long chunkBytes) {
        return byteCount <= 0 ? 0 : (int) Math.min(MAX_RESERVE_COUNT, (byteCount - 1) / chunkBytes + 1);
    }
}
