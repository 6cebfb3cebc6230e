package io.leasefs.benchmarks.emulation;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The size of an emulated cluster. It determines the whole namespace and the position of every replica.
 *
 * @param chunkCount the sealed chunks of closed files
 * @param leaseCount the open files, each with its own session
 */
public record ClusterSize(long chunkCount, int chunkServerCount, int leaseCount) {
    private static final long MAX_CHUNK_COUNT = 2_000_000_000;
    private static final int MIN_SERVER_COUNT = 5;
    private static final int MAX_SERVER_COUNT = 20_000;
    private static final int MAX_LEASE_COUNT = 1_000_000;

    public ClusterSize {
        checkArgument(
                chunkCount >= 0 && chunkCount <= MAX_CHUNK_COUNT,
                "--chunks must be between 0 and %s, got %s",
                MAX_CHUNK_COUNT,
                chunkCount);
        checkArgument(
                chunkServerCount >= MIN_SERVER_COUNT && chunkServerCount <= MAX_SERVER_COUNT,
                "--chunk-servers must be between %s and %s, got %s",
                MIN_SERVER_COUNT,
                MAX_SERVER_COUNT,
                chunkServerCount);
        checkArgument(
                leaseCount >= 0 && leaseCount <= MAX_LEASE_COUNT,
                "--leases must be between 0 and %s, got %s",
                MAX_LEASE_COUNT,
                leaseCount);
    }
}
