package io.leasefs.protocol;

/** Identifies a chunk. Neither a file id nor a logged chunk index is ever reused. */
public record ChunkId(long fileId, int chunkIndex) implements Comparable<ChunkId> {

    /** Returns this chunk's term in the XOR digest of a replica set. */
    public long computeDigest() {
        return computeDigest(fileId, chunkIndex);
    }

    /** Computes {@link #computeDigest()} without an allocation. */
    public static long computeDigest(long fileId, int chunkIndex) {
        long hash = fileId * 0x9E3779B97F4A7C15L + chunkIndex;
        hash = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
        return hash ^ (hash >>> 32);
    }

    @Override
    public int compareTo(ChunkId other) {
        int fileOrder = Long.compare(fileId, other.fileId);
        return fileOrder != 0 ? fileOrder : Integer.compare(chunkIndex, other.chunkIndex);
    }

    @Override
    public String toString() {
        return fileId + "/" + chunkIndex;
    }
}
