package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import io.leasefs.metadata.wire.FileRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The contiguous extents and the versions of a file's sealed chunks, at 4 bytes per chunk. Immutable.
 *
 * <p>It stores chunks up to the last nonempty one; a higher index reads as empty. Successive versions of one file
 * share {@code endOffsets}: an append writes only beyond {@code count}, which no older version reads, so it takes
 * amortized constant time and never disturbs a snapshot.
 */
public final class SealedExtents {
    static final SealedExtents EMPTY = new SealedExtents(IntArrays.EMPTY_ARRAY, IntArrays.EMPTY_ARRAY, 0, new long[0]);

    /** The {@code versionRuns} of most files from before log version 7, which share this array after a load. */
    private static final long[] FIRST_EPOCH_RUNS = {0, 1};

    /** The low 32 bits of each end offset. */
    private final int[] endOffsets;

    /** The chunks at which the high 32 bits grow by one, in ascending order. An extent is shorter than 2^32 bytes. */
    private final int[] carryIndexes;

    private final int count;

    /**
     * Pairs of a first chunk index and the version that holds from that index on. Of several pairs with one index the last
     * holds, and the others are the versions that {@link #renewLastVersion} has replaced.
     */
    private final long[] versionRuns;

    private SealedExtents(int[] endOffsets, int[] carryIndexes, int count, long[] versionRuns) {
        this.endOffsets = endOffsets;
        this.carryIndexes = carryIndexes;
        this.count = count;
        this.versionRuns = versionRuns;
    }

    /** Returns the index after the last nonempty chunk. */
    public int getCount() {
        return count;
    }

    /** Each append and each recovery can add a run. */
    int getVersionRunCount() {
        return versionRuns.length / 2;
    }

    /** Returns the end of the last extent. */
    public long getLength() {
        return getStartOffset(count);
    }

    public long getStartOffset(int chunkIndex) {
        return getEndOffset(chunkIndex - 1);
    }

    public long getEndOffset(int chunkIndex) {
        int storedIndex = Math.min(chunkIndex, count - 1);
        if (storedIndex < 0) {
            return 0;
        }
        long carryCount = Math.abs(Arrays.binarySearch(carryIndexes, storedIndex) + 1);
        return (carryCount << Integer.SIZE) | Integer.toUnsignedLong(endOffsets[storedIndex]);
    }

    public boolean isEmpty(int chunkIndex) {
        return chunkIndex < 0
                || chunkIndex >= count
                || endOffsets[chunkIndex] == (chunkIndex == 0 ? 0 : endOffsets[chunkIndex - 1]);
    }

    /** Returns the version of a nonempty chunk. For an empty chunk the result has no meaning. */
    public long getVersion(int chunkIndex) {
        int runCount = countRunsUpTo(chunkIndex);
        return runCount == 0 ? 0 : versionRuns[2 * runCount - 1];
    }

    /** Returns the version of a nonempty chunk, and then those that it had while it was longer. */
    public LongStream streamVersions(int chunkIndex) {
        return LongStream.concat(
                LongStream.of(getVersion(chunkIndex)),
                IntStream.iterate(
                                2 * countRunsUpTo(chunkIndex) - 4,
                                run -> run >= 0 && versionRuns[run] == chunkIndex,
                                run -> run - 2)
                        .mapToLong(run -> versionRuns[run + 1]));
    }

    private int countRunsUpTo(int chunkIndex) {
        int lowRun = 0;
        int highRun = versionRuns.length / 2;
        while (lowRun < highRun) {
            int middleRun = (lowRun + highRun) >>> 1;
            if (versionRuns[2 * middleRun] <= chunkIndex) {
                lowRun = middleRun + 1;
            } else {
                highRun = middleRun;
            }
        }
        return lowRun;
    }

    /** Returns the length without the last chunks whose version is above {@code epoch}. */
    public long getLengthAtEpoch(long epoch) {
        int keptCount = count;
        for (int run = versionRuns.length - 2; run >= 0 && versionRuns[run + 1] > epoch; run -= 2) {
            boolean isRenewal = run > 0 && versionRuns[run - 2] == versionRuns[run];
            keptCount = (int) versionRuns[run] + (isRenewal ? 1 : 0);
        }
        return getStartOffset(keptCount);
    }

    /** Returns the version of all nonempty chunks, or 0 if they differ or there is none. */
    public long getUniformVersion() {
        return versionRuns.length == 2 ? versionRuns[1] : 0;
    }

    /** Returns the index of the chunk that contains {@code offset}, or {@link #getCount} if none does. */
    public int findChunk(long offset) {
        int lowIndex = 0;
        int highIndex = count;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (getEndOffset(middleIndex) <= offset) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }

    /** Adds a nonempty chunk at or after {@link #getCount}. The chunks before it that are not stored are empty. */
    SealedExtents appendChunk(int chunkIndex, long endOffset, long version) {
        int[] offsets = chunkIndex < endOffsets.length
                ? endOffsets
                : Arrays.copyOf(endOffsets, chunkIndex + 1 + chunkIndex / 2);
        Arrays.fill(offsets, count, chunkIndex, (int) getLength());
        offsets[chunkIndex] = (int) endOffset;
        int[] carries = endOffset >>> Integer.SIZE == carryIndexes.length
                ? carryIndexes
                : Ints.concat(carryIndexes, new int[] {chunkIndex});
        long[] runs = versionRuns;
        if (getVersion(chunkIndex) != version) {
            runs = Arrays.copyOf(runs, runs.length + 2);
            runs[runs.length - 2] = chunkIndex;
            runs[runs.length - 1] = version;
        }
        return new SealedExtents(offsets, carries, chunkIndex + 1, runs);
    }

    /** Returns the first {@code length} bytes of the extents, without spare capacity. */
    SealedExtents truncateTo(long length) {
        if (length == 0) {
            return EMPTY;
        }
        int keptCount = findChunk(length - 1) + 1;
        int[] offsets = Arrays.copyOf(endOffsets, keptCount);
        offsets[keptCount - 1] = (int) length;
        int keptRunLength = versionRuns.length;
        while (keptRunLength > 0 && versionRuns[keptRunLength - 2] >= keptCount) {
            keptRunLength -= 2;
        }
        return new SealedExtents(
                offsets, trimCarries(carryIndexes, length), keptCount, Arrays.copyOf(versionRuns, keptRunLength));
    }

    /** Gives the last chunk a new version, and keeps the previous one for {@link #streamVersions}. */
    SealedExtents renewLastVersion(long version) {
        int chunkIndex = count - 1;
        long[] previousRun = versionRuns[versionRuns.length - 2] == chunkIndex
                ? LongArrays.EMPTY_ARRAY
                : new long[] {chunkIndex, getVersion(chunkIndex)};
        return new SealedExtents(
                endOffsets, carryIndexes, count, Longs.concat(versionRuns, previousRun, new long[] {chunkIndex, version
                }));
    }

    void encodeInto(FileRecord.Builder record) {
        ByteBuffer lengths = ByteBuffer.allocate(count * Integer.BYTES);
        int startOffset = 0;
        for (int chunkIndex = 0; chunkIndex < count; chunkIndex++) {
            lengths.putInt(endOffsets[chunkIndex] - startOffset);
            startOffset = endOffsets[chunkIndex];
        }
        record.setExtentLengths(UnsafeByteOperations.unsafeWrap(lengths.array()));
        for (long value : versionRuns) {
            record.addVersionRuns(value);
        }
    }

    static SealedExtents decodeFrom(FileRecord record) {
        checkArgument(record.getVersionRunsCount() % 2 == 0, "version_runs has an odd length");
        ByteBuffer lengths = record.getExtentLengths().asReadOnlyByteBuffer();
        checkArgument(
                lengths.remaining() % Integer.BYTES == 0,
                "extent_lengths has %s bytes, expected a multiple of 4",
                lengths.remaining());
        if (!lengths.hasRemaining()) {
            return EMPTY;
        }
        int[] offsets = new int[lengths.remaining() / Integer.BYTES];
        lengths.asIntBuffer().get(offsets);
        var carries = new IntArrayList();
        long endOffset = 0;
        for (int chunkIndex = 0; chunkIndex < offsets.length; chunkIndex++) {
            endOffset += Integer.toUnsignedLong(offsets[chunkIndex]);
            offsets[chunkIndex] = (int) endOffset;
            if (endOffset >>> Integer.SIZE > carries.size()) {
                carries.add(chunkIndex);
            }
        }
        long[] runs = new long[record.getVersionRunsCount()];
        Arrays.setAll(runs, record::getVersionRuns);
        return new SealedExtents(
                offsets,
                trimCarries(carries.elements(), endOffset),
                offsets.length,
                Arrays.equals(runs, FIRST_EPOCH_RUNS) ? FIRST_EPOCH_RUNS : runs);
    }

    private static int[] trimCarries(int[] carries, long length) {
        int carryCount = (int) (length >>> Integer.SIZE);
        return carryCount == 0 ? IntArrays.EMPTY_ARRAY : Arrays.copyOf(carries, carryCount);
    }
}
