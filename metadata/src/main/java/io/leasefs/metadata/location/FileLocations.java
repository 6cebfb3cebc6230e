package io.leasefs.metadata.location;

import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.SealedExtents;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The sealed replicas of one file. Callers hold the monitor of its {@link LocationRun}.
 *
 * <p>A chunk is one {@code long} that packs three 21-bit {@link SlotTable slots}. The lowest fields are used, and the
 * others are 0. The sign bit marks a chunk whose further slots are in the overflow map.
 */
public final class FileLocations {
    public static final int SLOT_BITS = 21;
    private static final long SLOT_MASK = (1L << SLOT_BITS) - 1;
    private static final int PACKED_BITS = 3 * SLOT_BITS;
    private static final long OVERFLOW_FLAG = Long.MIN_VALUE;
    private static final int WORDS_PER_CACHE_LINE = 8;

    private long[] words = LongArrays.EMPTY_ARRAY;
    private @Nullable Int2ObjectOpenHashMap<IntArrayList> overflowSlots;
    private int replicaCount;

    /** Null for a deleted file of which a replica was recorded without a match of its version. */
    private @Nullable SealedExtents extents;

    private boolean isDeleted;

    // These fields duplicate values of the extents, which saves two cache misses per reported replica. The version is 0
    // if the chunks differ.
    private int sealedCount;
    private long uniformVersion;

    void setExtents(SealedExtents newExtents, boolean isFileOpen) {
        extents = newExtents;
        isDeleted = false;
        sealedCount = newExtents.getCount();
        uniformVersion = newExtents.getUniformVersion();
        if (!isFileOpen) {
            int length = Math.max(words.length, sealedCount);
            while (length > sealedCount && words[length - 1] == 0) {
                length--;
            }
            words = Arrays.copyOf(words, length);
        }
    }

    void markDeleted() {
        isDeleted = true;
    }

    /** Marks the file as deleted, and the versions of all of its recorded replicas as unknown. */
    void discardExtents() {
        isDeleted = true;
        extents = null;
    }

    public boolean isDeleted() {
        return isDeleted;
    }

    /** Returns whether neither the log nor a report refers to this file any more. */
    boolean isObsolete() {
        return replicaCount == 0 && (isDeleted() || sealedCount == 0);
    }

    /** Returns an index above every chunk that has or needs a replica. */
    public int getChunkLimit() {
        return isDeleted() ? words.length : Math.max(words.length, sealedCount);
    }

    public boolean needsReplicas(int chunkIndex) {
        return !isDeleted && extents != null && !extents.isEmpty(chunkIndex);
    }

    /** Returns the logged version that all recorded replicas of a nonempty chunk have, or 0 if there is none. */
    long getVersion(int chunkIndex) {
        return extents == null || extents.isEmpty(chunkIndex) ? 0 : extents.getVersion(chunkIndex);
    }

    /** Returns whether a chunk needs three replicas and has exactly three, all in {@code slots}. */
    public boolean isFullyReplicated(int chunkIndex, BitSet slots) {
        long word = getWord(chunkIndex);
        return word > 0
                && slots.get(unpackSlot(word, 0))
                && slots.get(unpackSlot(word, SLOT_BITS))
                && slots.get(unpackSlot(word, 2 * SLOT_BITS))
                && needsReplicas(chunkIndex);
    }

    /** Returns whether the packed replicas of a chunk have at most one domain number other than 0. Slots beyond the array have 0. */
    public boolean isInOneDomain(int chunkIndex, int[] domainNumbersBySlot) {
        long word = getWord(chunkIndex);
        int firstNumber = 0;
        for (int shift = 0; shift < PACKED_BITS; shift += SLOT_BITS) {
            int slot = unpackSlot(word, shift);
            int number = slot < domainNumbersBySlot.length ? domainNumbersBySlot[slot] : 0;
            if (firstNumber == 0) {
                firstNumber = number;
            } else if (number != 0 && number != firstNumber) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether a sealed replica matches the log. Any version matches after {@link #discardExtents}. */
    boolean matchesReplica(int chunkIndex, long version) {
        if (extents == null) {
            return chunkIndex < words.length;
        }
        return chunkIndex < sealedCount
                && version == (uniformVersion != 0 ? uniformVersion : extents.getVersion(chunkIndex));
    }

    /**
     * Records {@code slot} if the chunk has a free field and lacks it, and returns whether it did. The caller knows that
     * the server has no other slot, which saves the lookups of {@link #addReplica}.
     */
    boolean tryAppendSlot(int chunkIndex, int slot) {
        long word = chunkIndex < words.length ? words[chunkIndex] : OVERFLOW_FLAG;
        if (word >>> (2 * SLOT_BITS) != 0 || unpackSlot(word, 0) == slot || unpackSlot(word, SLOT_BITS) == slot) {
            return false;
        }
        words[chunkIndex] = (word << SLOT_BITS) | slot;
        replicaCount++;
        return true;
    }

    /**
     * Records a replica, in place of an earlier slot of the same server.
     *
     * @param slotOwners the storage id of each slot, and 0 for {@link SlotTable#NO_SLOT}
     * @return false if {@code slot} was recorded already
     */
    boolean addReplica(int chunkIndex, int slot, long[] slotOwners) {
        if (chunkIndex >= words.length) {
            words = Arrays.copyOf(words, Math.max(Math.max(chunkIndex + 1, sealedCount), words.length * 5 / 4));
        }
        long word = words[chunkIndex];
        long storageId = slotOwners[slot];
        // The usual case, with no branch on the number of replicas: the highest field is free and the server is new.
        if (word >>> (2 * SLOT_BITS) == 0
                && slotOwners[unpackSlot(word, 0)] != storageId
                && slotOwners[unpackSlot(word, SLOT_BITS)] != storageId) {
            words[chunkIndex] = (word << SLOT_BITS) | slot;
            replicaCount++;
            return true;
        }
        return replaceOrOverflow(chunkIndex, slot, slotOwners);
    }

    private boolean replaceOrOverflow(int chunkIndex, int slot, long[] slotOwners) {
        long word = words[chunkIndex];
        long storageId = slotOwners[slot];
        for (int shift = 0; shift < PACKED_BITS; shift += SLOT_BITS) {
            int otherSlot = unpackSlot(word, shift);
            if (slotOwners[otherSlot] == storageId) {
                words[chunkIndex] = packSlot(word, shift, slot);
                return otherSlot != slot;
            }
        }
        if (word < 0) {
            IntArrayList slots = getOverflowSlots(chunkIndex);
            for (int index = 0; index < slots.size(); index++) {
                if (slotOwners[slots.getInt(index)] == storageId) {
                    return slots.set(index, slot) != slot;
                }
            }
        }
        getOverflowSlots(chunkIndex).add(slot);
        words[chunkIndex] = word | OVERFLOW_FLAG;
        replicaCount++;
        return true;
    }

    /** Loads the words below {@code chunkLimit} into the processor's cache. The result has no meaning. */
    long prefetchWords(int chunkLimit) {
        int length = Math.min(words.length, chunkLimit);
        long sum = length == 0 ? 0 : words[length - 1];
        for (int chunkIndex = 0; chunkIndex < length; chunkIndex += WORDS_PER_CACHE_LINE) {
            sum += words[chunkIndex];
        }
        return sum;
    }

    private long getWord(int chunkIndex) {
        return chunkIndex < words.length ? words[chunkIndex] : 0;
    }

    /** Replaces the content of {@code slots} with the slots of one chunk. */
    public void readSlots(int chunkIndex, IntList slots) {
        slots.clear();
        long word = getWord(chunkIndex);
        for (int shift = 0; shift < PACKED_BITS; shift += SLOT_BITS) {
            int slot = unpackSlot(word, shift);
            if (slot != 0) {
                slots.add(slot);
            }
        }
        if (word < 0) {
            slots.addAll(getOverflowSlots(chunkIndex));
        }
    }

    /** Removes the slots of one chunk that match {@code filter}, and leaves the others in {@code remainingSlots}. */
    public void removeReplicas(int chunkIndex, IntPredicate filter, IntArrayList remainingSlots) {
        readSlots(chunkIndex, remainingSlots);
        int previousCount = remainingSlots.size();
        if (!remainingSlots.removeIf(filter)) {
            return;
        }
        replicaCount -= previousCount - remainingSlots.size();
        if (words[chunkIndex] < 0) {
            requireNonNull(overflowSlots).remove(chunkIndex);
            if (overflowSlots.isEmpty()) {
                overflowSlots = null;
            }
        }
        long word = 0;
        for (int index = 0; index < remainingSlots.size(); index++) {
            if (index * SLOT_BITS < PACKED_BITS) {
                word = packSlot(word, index * SLOT_BITS, remainingSlots.getInt(index));
            } else {
                getOverflowSlots(chunkIndex).add(remainingSlots.getInt(index));
                word |= OVERFLOW_FLAG;
            }
        }
        words[chunkIndex] = word;
    }

    private IntArrayList getOverflowSlots(int chunkIndex) {
        if (overflowSlots == null) {
            overflowSlots = new Int2ObjectOpenHashMap<>(2);
        }
        return overflowSlots.computeIfAbsent(chunkIndex, _ -> new IntArrayList(1));
    }

    private static int unpackSlot(long word, int shift) {
        return (int) ((word >>> shift) & SLOT_MASK);
    }

    private static long packSlot(long word, int shift, int slot) {
        return (word & ~(SLOT_MASK << shift)) | ((long) slot << shift);
    }
}
