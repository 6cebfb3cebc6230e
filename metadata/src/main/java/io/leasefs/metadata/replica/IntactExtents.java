package io.leasefs.metadata.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.leasefs.protocol.wire.Progress;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** The union of the intact packets that scans have found in replicas of one lease. */
public final class IntactExtents {
    private final RangeSet<Long> ranges = TreeRangeSet.create();
    private final NavigableSet<Long> flushPoints = new TreeSet<>();

    public IntactExtents(List<ChunkScan.Source> sources) {
        for (ChunkScan.Source source : sources) {
            for (Progress extent : source.replica().getIntactExtentsList()) {
                ranges.add(toRange(extent));
                flushPoints.add(extent.getFlushPoint());
            }
        }
    }

    public static Range<Long> toRange(Progress extent) {
        return Range.closedOpen(extent.getStartOffset(), Math.max(extent.getStartOffset(), extent.getEndOffset()));
    }

    public RangeSet<Long> getRanges() {
        return ImmutableRangeSet.copyOf(ranges);
    }

    public boolean containsExtent(Progress extent) {
        return toRange(extent).isEmpty() || ranges.encloses(toRange(extent));
    }

    /** Returns the end of the gapless bytes from {@code startOffset} on. */
    public long findContiguousEnd(long startOffset) {
        Range<Long> range = ranges.rangeContaining(startOffset);
        return range == null ? startOffset : range.upperEndpoint();
    }

    /** Returns the greatest flush point that ends an extent's flushes and is at most {@code maxOffset}, or 0. */
    public long findLastFlushPoint(long maxOffset) {
        return Objects.requireNonNullElse(flushPoints.floor(maxOffset), 0L);
    }
}
