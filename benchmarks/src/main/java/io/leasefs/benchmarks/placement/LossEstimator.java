package io.leasefs.benchmarks.placement;

import com.google.common.math.LongMath;
import io.leasefs.protocol.Protocols;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** Derives the probability of a loss from the number of distinct sets of holders. */
final class LossEstimator {
    private static final int MAX_SAMPLE_SIZE = 1 << 20;

    private LossEstimator() {}

    /** Counts the distinct values: exactly up to a million, and beyond that within about 0.1%, by adaptive sampling. */
    static long countDistinctSets(long[] chunks) {
        var sample = new LongOpenHashSet();
        int sampleBits = 0;
        for (long chunk : chunks) {
            if (isSampled(chunk, sampleBits) && sample.add(chunk) && sample.size() > MAX_SAMPLE_SIZE) {
                int nextBits = ++sampleBits;
                sample.removeIf((long value) -> !isSampled(value, nextBits));
            }
        }
        return (long) sample.size() << sampleBits;
    }

    private static boolean isSampled(long chunk, int sampleBits) {
        return Long.numberOfLeadingZeros(HashCommon.murmurHash3(chunk)) >= sampleBits;
    }

    /**
     * Returns the probability that {@code destroyedCount} random servers include all holders of a chunk. It is exact for three.
     * For more it treats their triples as independent.
     */
    static double computeLossProbability(long setCount, int serverCount, int destroyedCount) {
        double usedShare = (double) setCount / LongMath.binomial(serverCount, Protocols.REPLICA_COUNT);
        return destroyedCount >= serverCount
                ? 1
                : 1 - Math.pow(1 - usedShare, (double) LongMath.binomial(destroyedCount, Protocols.REPLICA_COUNT));
    }
}
