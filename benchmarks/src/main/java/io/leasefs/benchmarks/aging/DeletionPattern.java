package io.leasefs.benchmarks.aging;

/** The order in which a full disk's replicas are deleted. */
public enum DeletionPattern {
    /** All replicas have one retention period. */
    UNIFORM,

    /** Four of five replicas are kept for 7 scaled days, and the fifth for 90. */
    MIXED,

    /** Random replicas are deleted, at a rate that grows with the live bytes until it equals the rate of the writes. */
    RANDOM,

    /** Nothing is deleted until the disk is full. Then each new replica displaces a random one. */
    SUDDEN,

    /** Each new replica displaces the oldest one, and from the fourth fill on a random one. */
    SHIFTING
}
