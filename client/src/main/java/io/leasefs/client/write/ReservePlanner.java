package io.leasefs.client.write;

import io.leasefs.protocol.Protocols;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Decides whether a writer creates another chunk. It performs no I/O and reads no clock. */
public final class ReservePlanner {
    static final int MIN_RESERVE_COUNT = 2;
    private static final int MAX_RESERVE_COUNT = 32;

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

    /** A weakness must last for 1 to 3 times this before the writer seeks an alternative, and again after a refusal. */
    private static final long ALTERNATIVE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** Without a suspect, a refused standby means that a zone is down or too small, which lasts. */
    private static final int STANDBY_RETRY_FACTOR = 4;

    /** The factor doubles while the refusals last. 100,000 feeds would otherwise request 25,000 standbys per second from the leader. */
    private static final int MAX_STANDBY_RETRY_FACTOR = 32;

    public enum Action {
        NONE,
        /** Creates a chunk on any pipeline. */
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
     */
    public record Decision(Action action, long recheckNanos, String omittedZone) {
        Decision(Action action, long recheckNanos) {
            this(action, recheckNanos, "");
        }
    }

    /** A chunk that receives packets, is reserved, or is being created and then counts as reserved. */
    public record Chunk(ChunkPlacement placement, boolean isReserved) {
        boolean isRegularReserve() {
            return isReserved && !placement.isStandby();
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
    private long resumeNanos = Long.MIN_VALUE;
    private long leaderBusyEndNanos = Long.MIN_VALUE;
    private int standbyRetryFactor = STANDBY_RETRY_FACTOR;

    public ReservePlanner(long chunkSizeBytes, RandomGenerator random) {
        this.chunkSizeBytes = chunkSizeBytes;
        this.random = random;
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
     * Records a hedge to a standby. Every feed then loses all its reserves, and deleting and replacing them would delay the hedges of the
     * feeds whose next flush is still to come. So for 1 to 3 s only packets that wait get a chunk.
     */
    public void recordZoneLoss(long nowNanos) {
        resumeNanos = nowNanos + drawDelayNanos();
    }

    /** Records how long an edit took. Reserves then leave a busy leader to the feeds whose packets wait, for a random time in proportion. */
    public void recordLeaderLatency(long nowNanos, long latencyNanos) {
        if (latencyNanos > BUSY_LEADER_NANOS) {
            leaderBusyEndNanos = nowNanos
                    + random.nextLong(Math.min(POSTPONEMENT_PER_LEADER_LATENCY * latencyNanos, MAX_POSTPONEMENT_NANOS));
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
        if (isPaused(nowNanos) && state.uncoveredBytes < 0 && !state.isUrgent && !state.awaitsReserves) {
            return new Decision(Action.NONE, resumeNanos);
        }
        int reserveCount =
                (int) state.chunks.stream().filter(Chunk::isRegularReserve).count();
        long roomBytes = reserveCount * chunkSizeBytes - state.uncoveredBytes;
        if (nowNanos < leaderBusyEndNanos
                && roomBytes > Math.max(chunkSizeBytes / 2, estimateCapacityBytes(MIN_REMAINING_OUTAGE_NANOS))
                && state.isRecording
                && !state.isUrgent
                && !state.awaitsReserves) {
            return new Decision(Action.NONE, leaderBusyEndNanos);
        }
        int requiredCount = countChunks(state.uncoveredBytes);
        long recheckNanos = Long.MAX_VALUE;
        if (state.isRecording) {
            // The spare chunks are for hedges, some of which cost reserves just before the leader fails.
            int expectedCount = countChunks(estimateCapacityBytes(OUTAGE_NANOS) + Math.min(0, state.uncoveredBytes));
            int fullCount = MIN_RESERVE_COUNT + (expectedCount > 1 ? expectedCount * 5 / 4 : 0);
            boolean isPostponed = nowNanos < replacementNanos && !state.awaitsReserves;

            int activeCount = state.chunks.stream().allMatch(Chunk::isReserved) ? 1 : 0;
            int targetCount = isPostponed ? Math.max(expectedCount, fullCount - fullCount / 2) : fullCount;
            requiredCount = Math.max(requiredCount, targetCount + activeCount);
            recheckNanos = isPostponed ? replacementNanos : recheckNanos;
        }
        if (state.openChunkCount >= Protocols.MAX_OPEN_CHUNKS) {
            return new Decision(Action.NONE, Long.MAX_VALUE);
        }
        if (reserveCount < requiredCount || (state.isUrgent && reserveCount == 0)) {
            return new Decision(Action.CREATE, recheckNanos);
        }
        boolean lacksTarget = (state.isRecording || state.isUrgent) && !hasReserveWithoutSuspect(state);
        if (state.isUrgent && lacksTarget) {
            return new Decision(Action.SEEK_ALTERNATIVE, recheckNanos);
        }
        if (nowNanos >= standbyRetryNanos && !refusedZones.isEmpty()) {
            refusedZones.clear();
            standbyRetryFactor = Math.min(MAX_STANDBY_RETRY_FACTOR, 2 * standbyRetryFactor);
        }
        List<String> commonZones = listCommonZones(state);
        if (!commonZones.isEmpty()) {
            List<String> zones = commonZones.stream()
                    .filter(zone -> !refusedZones.contains(zone))
                    .toList();
            long dueNanos = zones.isEmpty() ? Math.max(standbyRetryNanos, replacementNanos) : replacementNanos;
            if (nowNanos >= dueNanos && !state.isUrgent) {
                return new Decision(Action.SEEK_STANDBY, recheckNanos, zones.get(random.nextInt(zones.size())));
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
        boolean isStandby = !candidate.zones().contains(omittedZone)
                && !candidate.isInOneDomain()
                && Collections.disjoint(candidate.memberIds(), state.suspectIds);
        if (!isStandby) {
            refusedZones.add(omittedZone);
            standbyRetryNanos = nowNanos
                    + drawDelayNanos() * standbyRetryFactor / (state.suspectIds.isEmpty() ? 1 : STANDBY_RETRY_FACTOR);
        } else {
            standbyRetryFactor = STANDBY_RETRY_FACTOR;
        }
        return isStandby;
    }

    /** Returns whether a hedge may spend a reserve, so that the others still last for the rest of an outage of the leader. */
    boolean hasSpareReserve(int reserveCount, long uncoveredBytes, long elapsedOutageNanos) {
        long remainingNanos = Math.max(MIN_REMAINING_OUTAGE_NANOS, OUTAGE_NANOS - elapsedOutageNanos);
        return reserveCount > countChunks(estimateCapacityBytes(remainingNanos) + uncoveredBytes);
    }

    /** Returns the chunk capacity that the feed uses in a time. A fifth of it may stay empty, so that no flush is split. */
    private long estimateCapacityBytes(long durationNanos) {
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
     * Returns the zones whose failure would leave a recording without a reserve. The next regular reserve and the standbys
     * before it do not count, because the next chunk switch ends them.
     */
    private static List<String> listCommonZones(State state) {
        List<Chunk> laterChunks = state.chunks.stream()
                .dropWhile(chunk -> !chunk.isRegularReserve())
                .skip(1)
                .filter(Chunk::isReserved)
                .toList();
        if (!state.isRecording || laterChunks.isEmpty()) {
            return List.of();
        }
        var zones = new ArrayList<>(laterChunks.get(0).placement.zones());
        laterChunks.forEach(chunk -> zones.retainAll(chunk.placement.zones()));
        return zones;
    }

    private int countChunks(long byteCount) {
        return byteCount <= 0 ? 0 : (int) Math.min(MAX_RESERVE_COUNT, (byteCount - 1) / chunkSizeBytes + 1);
    }
}
