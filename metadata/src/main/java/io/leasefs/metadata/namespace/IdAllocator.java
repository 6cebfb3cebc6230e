package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.IdCounters;
import io.leasefs.protocol.ChunkVersion;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Issues inode ids, session ids and lease epochs. The generation is in the high bits of each, so a value that was
 * issued in a lost part of the log is never issued again after the generation is raised.
 */
public final class IdAllocator {
    public static final int MAX_GENERATION = (1 << 15) - 1;

    private static final int ID_GENERATION_SHIFT = 48;

    /** Leaves room for 2^28 further epochs of a file within its generation. */
    private static final long MAX_EPOCH_SECONDS = 0xF000_0000L;

    /** A step takes one to two of this many parts of the epochs that a file has left below {@link #MAX_EPOCH_SECONDS}. */
    private static final int STEP_DIVISOR = 1024;

    private int generation;
    private long nextInodeId;
    private long nextSessionId;
    private final LongArrayList earlierInodeIdLimits;
    private final LongArrayList reissuedInodeIdRanges;

    IdAllocator(IdCounters counters) {
        generation = counters.getGeneration();
        nextInodeId = counters.getNextInodeId();
        nextSessionId = counters.getNextSessionId();
        earlierInodeIdLimits = new LongArrayList(counters.getEarlierInodeIdLimitsList());
        reissuedInodeIdRanges = new LongArrayList(counters.getReissuedInodeIdRangesList());
    }

    public int getGeneration() {
        return generation;
    }

    public long getNextInodeId() {
        return nextInodeId;
    }

    /** Returns the generation of this log before its last raise, or 0. */
    public int getPreviousGeneration() {
        return earlierInodeIdLimits.isEmpty() ? 0 : (int) (earlierInodeIdLimits.topLong() >>> ID_GENERATION_SHIFT);
    }

    /** Returns whether this log issued {@code inodeId}. An issued id without an inode belongs to a deleted one. */
    public boolean isInodeIdIssued(long inodeId) {
        long idGeneration = inodeId >>> ID_GENERATION_SHIFT;
        if (idGeneration == generation) {
            return inodeId > 0 && inodeId < nextInodeId;
        }
        for (int index = 0; index < earlierInodeIdLimits.size(); index++) {
            long limit = earlierInodeIdLimits.getLong(index);
            if (limit >>> ID_GENERATION_SHIFT == idGeneration) {
                return inodeId > 0 && inodeId < limit;
            }
        }
        return false;
    }

    /** Returns whether a lost part of the log may have issued {@code inodeId} before this log did. */
    boolean isInodeIdReissued(long inodeId) {
        for (int index = 0; index + 1 < reissuedInodeIdRanges.size(); index += 2) {
            if (inodeId >= reissuedInodeIdRanges.getLong(index) && inodeId < reissuedInodeIdRanges.getLong(index + 1)) {
                return true;
            }
        }
        return false;
    }

    void addReissuedInodeIds(long firstId, long idLimit) {
        if (firstId < idLimit) {
            reissuedInodeIdRanges.add(firstId);
            reissuedInodeIdRanges.add(idLimit);
        }
    }

    public static int getIdGeneration(long id) {
        return (int) (id >>> ID_GENERATION_SHIFT);
    }

    long allocateInodeId() {
        return nextInodeId++;
    }

    long allocateSessionId() {
        return nextSessionId++;
    }

    long getEpochAfter(long epoch) {
        return Math.max(epoch + 1, ChunkVersion.getFirst(generation).value());
    }

    /** Returns the epoch of a new file, which is one of 2^30 and never the first of the generation. */
    long getCreationEpoch(int termNonce) {
        return ChunkVersion.getFirst(generation).value() + 1 + (termNonce >>> 2);
    }

    /** Returns the epoch of a file's first grant in a term. The step shrinks with the remaining epochs, so they never run out. */
    long getSteppedEpoch(long epoch, int termNonce) {
        long nextEpoch = getEpochAfter(epoch);
        long limit = ChunkVersion.getFirst(generation).value() + MAX_EPOCH_SECONDS;
        long minStep = Math.max(0, limit - nextEpoch) / STEP_DIVISOR;
        return nextEpoch + minStep + ((minStep * Integer.toUnsignedLong(termNonce)) >>> Integer.SIZE);
    }

    /**
     * The rule for a grant without a term nonce, as in log versions 5 and 6. Returns an epoch that is at least
     * {@code timeMillis} in seconds, or higher by {@code epochStep} if {@code epoch} has reached that time.
     */
    long getEpochAfter(long epoch, long timeMillis, int epochStep) {
        long seconds = Math.clamp(timeMillis / 1000, 0, MAX_EPOCH_SECONDS);
        long firstEpoch = ChunkVersion.getFirst(generation).value();
        if (epoch < firstEpoch + seconds) {
            return firstEpoch + seconds;
        }
        return Math.max(
                epoch + 1, Math.min(epoch + 1 + Integer.toUnsignedLong(epochStep), firstEpoch + MAX_EPOCH_SECONDS));
    }

    /** Returns false, without a change, unless {@code newGeneration} is higher and within the limit. */
    boolean raiseGeneration(int newGeneration) {
        if (newGeneration <= generation || newGeneration > MAX_GENERATION) {
            return false;
        }
        earlierInodeIdLimits.add(nextInodeId);
        generation = newGeneration;
        nextInodeId = (long) generation << ID_GENERATION_SHIFT;
        nextSessionId = nextInodeId;
        return true;
    }

    IdCounters encodeCounters() {
        return IdCounters.newBuilder()
                .setGeneration(generation)
                .setNextInodeId(nextInodeId)
                .setNextSessionId(nextSessionId)
                .addAllEarlierInodeIdLimits(earlierInodeIdLimits)
                .addAllReissuedInodeIdRanges(reissuedInodeIdRanges)
                .build();
    }
}
