package io.leasefs.benchmarks.namespace;

import java.util.random.RandomGenerator;

/** Uneven traffic without a table of weights. */
final class SkewedChoice {
    private SkewedChoice() {}

    /** Returns an index below {@code count}. Index k has a probability close to 1/(k+1), up to a constant factor. */
    static int pickIndex(RandomGenerator random, int count) {
        return Math.min(count, (int) Math.pow(count + 1.0, random.nextDouble())) - 1;
    }
}
