package io.leasefs.chunkserver.store.log;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How much of each segment file is live. Confined to the store's loop. */
final class SegmentTable {
    /** The counters of one segment. Headers and padding count in {@code sizeBytes} only. */
    static final class Segment {
        final int number;
        long sizeBytes;
        long payloadBytes;
        long liveBytes;

        /** The sync at start-up failed, so the last batch may be readable but not durable. */
        boolean hasFailedSync;

        /** The compaction rounds that could not empty it. */
        int failedRoundCount;

        private Segment(int number) {
            this.number = number;
        }

        /** Returns the share of the payload that is still referenced. */
        double getLiveFraction() {
            return payloadBytes == 0 ? 1 : (double) liveBytes / payloadBytes;
        }

        /** Padding counts in proportion, because copies of the live bytes would have padding too. */
        long getDeadBytes() {
            return (long) (sizeBytes * (1 - getLiveFraction()));
        }
    }

    private final Int2ObjectAVLTreeMap<Segment> segments = new Int2ObjectAVLTreeMap<>();
    private long dedicatedBytes;

    /** Returns the live bytes of all dedicated files. */
    long getDedicatedBytes() {
        return dedicatedBytes;
    }

    Segment addSegment(int number) {
        return segments.computeIfAbsent(number, Segment::new);
    }

    @Nullable
    Segment findSegment(int number) {
        return segments.get(number);
    }

    void removeSegment(int number) {
        segments.remove(number);
    }

    /** Returns the segments in ascending order. */
    List<Segment> listSegments() {
        return List.copyOf(segments.values());
    }

    /** Returns the segments from {@code firstNumber} on, in ascending order. */
    List<Segment> listSegments(int firstNumber) {
        return List.copyOf(segments.tailMap(firstNumber).values());
    }

    boolean containsFootprint(long[] footprint) {
        for (long usage : footprint) {
            int number = Addresses.getSegment(usage);
            if (number != Addresses.DEDICATED_SEGMENT && !segments.containsKey(number)) {
                return false;
            }
        }
        return true;
    }

    boolean hasFailedSync(long[] footprint) {
        return Arrays.stream(footprint)
                .mapToObj(usage -> segments.get(Addresses.getSegment(usage)))
                .anyMatch(segment -> segment != null && segment.hasFailedSync);
    }

    /** Adds {@code byteCount}, which may be negative, to the live bytes. A segment whose file is gone is ignored. */
    void addLiveBytes(int number, long byteCount) {
        Segment segment = segments.get(number);
        if (segment != null) {
            segment.liveBytes += byteCount;
        } else if (number == Addresses.DEDICATED_SEGMENT) {
            dedicatedBytes += byteCount;
        }
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) a reference to every byte of {@code footprint}. */
    void addFootprint(long[] footprint, int sign) {
        for (long usage : footprint) {
            addLiveBytes(Addresses.getSegment(usage), sign * Addresses.getPosition(usage));
        }
    }
}
