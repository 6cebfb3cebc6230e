package io.leasefs.protocol.disk;

/** The number of files that a file system can hold, and of those that can still be created. */
public record InodeCounts(long totalCount, long availableCount) {
    public static final InodeCounts UNLIMITED = new InodeCounts(Long.MAX_VALUE, Long.MAX_VALUE);
}
