package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.collect.TreeRangeSet;
import io.leasefs.metadata.wire.LeaseRange;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** The bytes of lost logs that a salvage has copied or is copying, so that no later leader copies them again. */
public final class SalvagedRanges {
    private final Table<Long, Long, RangeSet<Long>> rangesByFileIdAndEpoch = TreeBasedTable.create();

    SalvagedRanges(List<LeaseRange> ranges) {
        ranges.forEach(this::addRange);
    }

    public boolean isEmpty() {
        return rangesByFileIdAndEpoch.isEmpty();
    }

    public Set<Long> getEpochs(long fileId) {
        return Collections.unmodifiableSet(rangesByFileIdAndEpoch.row(fileId).keySet());
    }

    public RangeSet<Long> getRanges(long fileId, long epoch) {
        RangeSet<Long> ranges = rangesByFileIdAndEpoch.get(fileId, epoch);
        return ranges == null ? ImmutableRangeSet.of() : ImmutableRangeSet.copyOf(ranges);
    }

    boolean intersectsRange(LeaseRange range) {
        return getRanges(range.getFileId(), range.getEpoch()).intersects(toRange(range));
    }

    void addRange(LeaseRange range) {
        if (!toRange(range).isEmpty()) {
            rangesByFileIdAndEpoch
                    .row(range.getFileId())
                    .computeIfAbsent(range.getEpoch(), _ -> TreeRangeSet.create())
                    .add(toRange(range));
        }
    }

    void removeRange(LeaseRange range) {
        rangesByFileIdAndEpoch.row(range.getFileId()).computeIfPresent(range.getEpoch(), (_, ranges) -> {
            ranges.remove(toRange(range));
            return ranges.isEmpty() ? null : ranges;
        });
    }

    void clearRanges() {
        rangesByFileIdAndEpoch.clear();
    }

    List<LeaseRange> encodeRanges() {
        return rangesByFileIdAndEpoch.cellSet().stream()
                .flatMap(cell -> requireNonNull(cell.getValue()).asRanges().stream()
                        .map(range -> LeaseRange.newBuilder()
                                .setFileId(requireNonNull(cell.getRowKey()))
                                .setEpoch(requireNonNull(cell.getColumnKey()))
                                .setStartOffset(range.lowerEndpoint())
                                .setEndOffset(range.upperEndpoint())
                                .build()))
                .toList();
    }

    private static Range<Long> toRange(LeaseRange range) {
        return Range.closedOpen(range.getStartOffset(), range.getEndOffset());
    }
}
