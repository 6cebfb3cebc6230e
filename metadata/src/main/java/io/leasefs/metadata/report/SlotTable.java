package io.leasefs.metadata.report;

import io.leasefs.metadata.location.FileLocations;
import io.leasefs.protocol.FailureDomain;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the report streams. The location table stores these slots instead of servers, so retiring one slot
 * invalidates all locations that a stream reported without a list of them. A slot is reused only after a sweep that
 * began after its retirement has cleared it from the table.
 */
public final class SlotTable {
    public static final int NO_SLOT = 0;
    private static final int MAX_SLOT = (1 << FileLocations.SLOT_BITS) - 1;

    private final List<@Nullable ReportStream> streamsBySlot = new ArrayList<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private IntArrayList retiredSlots = new IntArrayList();
    private volatile long[] slotOwners = new long[16];

    SlotTable() {
        streamsBySlot.add(null);
    }

    /** Returns a slot for {@code stream}, or {@link #NO_SLOT} if all are in use. */
    int allocateSlot(ReportStream stream, long storageId) {
        if (freeSlots.isEmpty()) {
            if (streamsBySlot.size() > MAX_SLOT) {
                return NO_SLOT;
            }
            freeSlots.add(streamsBySlot.size());
            streamsBySlot.add(null);
        }
        int slot = freeSlots.popInt();
        streamsBySlot.set(slot, stream);
        long[] owners = slotOwners;
        if (slot >= owners.length) {
            owners = Arrays.copyOf(owners, 2 * slot);
        }
        owners[slot] = storageId;
        slotOwners = owners;
        return slot;
    }

    void retireSlot(int slot) {
        streamsBySlot.set(slot, null);
        retiredSlots.add(slot);
    }

    /** Returns the stream of a slot, or null if the slot is retired. */
    @Nullable
    ReportStream findStream(int slot) {
        return streamsBySlot.get(slot);
    }

    /**
     * Returns the storage id of each slot. Any thread may call it. A caller that holds a shard's monitor sees the
     * owner of every slot in that shard.
     */
    long[] getSlotOwners() {
        return slotOwners;
    }

    /** Returns the slots in use whose server matches {@code filter}. */
    BitSet selectSlots(Predicate<ServerState> filter) {
        var slots = new BitSet();
        for (ReportStream stream : streamsBySlot) {
            if (stream != null && filter.test(stream.getServer())) {
                slots.set(stream.slot);
            }
        }
        return slots;
    }

    /** Returns a number for each slot in use, which is equal for the servers of one part of {@code partition}, and 0 for a server in none. */
    int[] numberDomains(Function<FailureDomain, Optional<?>> partition) {
        var numbersByPart = new HashMap<Object, Integer>();
        var domainNumbers = new int[streamsBySlot.size()];
        for (ReportStream stream : streamsBySlot) {
            if (stream != null) {
                domainNumbers[stream.slot] = partition
                        .apply(stream.getServer().getFailureDomain())
                        .map(part -> numbersByPart.computeIfAbsent(part, _ -> stream.slot))
                        .orElse(0);
            }
        }
        return domainNumbers;
    }

    boolean hasRetiredSlots() {
        return !retiredSlots.isEmpty();
    }

    /** Hands the retired slots to a sweep, which passes them to {@link #releaseSlots} when it ends. */
    IntList takeRetiredSlots() {
        IntList slots = retiredSlots;
        retiredSlots = new IntArrayList();
        return slots;
    }

    void releaseSlots(IntList slots) {
        freeSlots.addAll(slots);
    }
}
