package io.leasefs.benchmarks.emulation;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A pseudorandom placement of replicas that is computed in both directions, so that no location is stored.
 *
 * <p>Chunk numbers are divided into stripes of {@code serverCount}. Each stripe has its own permutation of the servers
 * for the first replicas, and its own distances to the second and third, which put the three into distinct racks. A
 * server therefore has three replicas in every stripe.
 */
public final class SyntheticPlacement {
    private static final int MAX_RACK_SIZE = 40;
    private static final int MIN_RACK_COUNT = 10;

    private final int serverCount;
    private final int rackSize;
    private final int minDistance;
    private final int[] permutation;
    private final int[] inversePermutation;

    /** @param hasZones whether no third of the servers may hold all replicas of a chunk */
    SyntheticPlacement(int serverCount, boolean hasZones) {
        this.serverCount = serverCount;
        rackSize = Math.clamp(serverCount / MIN_RACK_COUNT, 1, MAX_RACK_SIZE);
        minDistance = hasZones ? Math.max(rackSize, Math.ceilDiv(serverCount, 6)) : rackSize;
        permutation = IntArrays.shuffle(IntStream.range(0, serverCount).toArray(), new Random(serverCount));
        inversePermutation = new int[serverCount];
        for (int index = 0; index < serverCount; index++) {
            inversePermutation[permutation[index]] = index;
        }
    }

    /** Returns the number of consecutive server indexes that share a failure domain. */
    public int getRackSize() {
        return rackSize;
    }

    /** Returns the index of the server that holds one of a chunk's replicas. */
    public int findServer(long chunkNumber, int replicaIndex) {
        long stripeHash = hashStripe(chunkNumber / serverCount);
        int position = (int) (chunkNumber % serverCount);
        position = permutation[wrapIndex(position + drawNumber(stripeHash, 0, serverCount))];
        position = permutation[wrapIndex(position + drawNumber(stripeHash, 1, serverCount))];
        return wrapIndex(position + getDistance(stripeHash, replicaIndex));
    }

    /** Inverts {@link #findServer} within one stripe. */
    long findChunkNumber(int serverIndex, long stripe, int replicaIndex) {
        long stripeHash = hashStripe(stripe);
        int position = wrapIndex(serverIndex + serverCount - getDistance(stripeHash, replicaIndex));
        position = wrapIndex(inversePermutation[position] + serverCount - drawNumber(stripeHash, 1, serverCount));
        position = wrapIndex(inversePermutation[position] + serverCount - drawNumber(stripeHash, 0, serverCount));
        return stripe * serverCount + position;
    }

    private int getDistance(long stripeHash, int replicaIndex) {
        int range = (serverCount - 3 * minDistance) / 2 + 1;
        return replicaIndex * minDistance
                + (replicaIndex > 0 ? drawNumber(stripeHash, 2, range) : 0)
                + (replicaIndex > 1 ? drawNumber(stripeHash, 3, range) : 0);
    }

    /** Reduces a value below {@code 2 * serverCount} without a division or a branch. */
    private int wrapIndex(int value) {
        int difference = value - serverCount;
        return difference + ((difference >> 31) & serverCount);
    }

    private static long hashStripe(long stripe) {
        return HashCommon.murmurHash3(stripe + 1);
    }

    /** Scales one of the four 16-bit fields of {@code stripeHash} to a number below {@code bound}. */
    private static int drawNumber(long stripeHash, int fieldIndex, int bound) {
        return (int) ((((stripeHash >>> (16 * fieldIndex)) & 0xFFFF) * bound) >>> 16);
    }
}
