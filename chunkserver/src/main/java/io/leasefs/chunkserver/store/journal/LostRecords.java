package io.leasefs.chunkserver.store.journal;

import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.wire.JournalBatch;
import io.leasefs.chunkserver.wire.JournalRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a replay has missed records, and which replicas that may have shortened. */
final class LostRecords {
    private static final int FILTER_BIT_COUNT = 256;

    /** @param filter has the serial numbers of the lost records, or is null if they are unknown */
    private record Gap(long endAddress, @Nullable BitSet filter) {
        boolean mayHoldRecordOf(long serialNumber) {
            return filter == null
                    || (filter.get(getBitIndex(serialNumber, 0)) && filter.get(getBitIndex(serialNumber, 1)));
        }
    }

    private final List<Gap> gaps = new ArrayList<>();

    /** Returns the {@code previous_filter} of the batch that follows {@code batch}. It is empty only if that has no record. */
    static ByteString encodeFilter(JournalBatch batch) {
        var filter = new BitSet(FILTER_BIT_COUNT);
        for (JournalRecord record : batch.getRecordsList()) {
            filter.set(getBitIndex(record.getSerialNumber(), 0));
            filter.set(getBitIndex(record.getSerialNumber(), 1));
        }
        return ByteString.copyFrom(filter.toByteArray());
    }

    boolean isEmpty() {
        return gaps.isEmpty();
    }

    /** Adds the range between two valid batches. Its records are known if it is one batch, which release 0.4.0 has not written. */
    void addGap(long address, long endAddress, JournalBatch nextBatch) {
        boolean isKnown = !nextBatch.getPreviousFilter().isEmpty() && nextBatch.getPreviousAddress() == address;
        gaps.add(new Gap(
                endAddress,
                isKnown ? BitSet.valueOf(nextBatch.getPreviousFilter().toByteArray()) : null));
    }

    /** Records that any replica may lack its last records. */
    void addLostEnd() {
        if (gaps.isEmpty() || gaps.getLast().endAddress() != Long.MAX_VALUE) {
            gaps.add(new Gap(Long.MAX_VALUE, null));
        }
    }

    /** An append after a gap proves that the gap held neither a later append nor a fence of its replica. */
    boolean mayHideEnd(long serialNumber, List<JournalExtent> extents) {
        long appendAddress = extents.isEmpty() ? -1 : extents.getLast().batchAddress();
        return gaps.stream().anyMatch(gap -> gap.endAddress() > appendAddress && gap.mayHoldRecordOf(serialNumber));
    }

    private static int getBitIndex(long serialNumber, int byteIndex) {
        return (int) (serialNumber >>> (Byte.SIZE * byteIndex)) & (FILTER_BIT_COUNT - 1);
    }
}
