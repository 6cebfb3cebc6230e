package io.leasefs.chunkserver.store.log;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import java.util.Arrays;
import java.util.List;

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

        private Segment(int number) {
            this.number = number;
        }

        /** Returns the share of the payload that is still referenced. */
        double getLiveFraction() {
            return payloadBytes == 0 ? 1 : (double) liveBytes / payloadBytes;
        }
    }

    private final Int2ObjectAVLTreeMap<Segment> segments = new Int2ObjectAVLTreeMap<>();

    Segment addSegment(int number) {
        return segments.computeIfAbsent(number, Segment::new);
    }

    void removeSegment(int number) {
        segments.remove(number);
    }

    /** Returns the segments in ascending order. */
    List<Segment> listSegments() {
        return List.copyOf(segments.values());
    }

    boolean containsFootprint(long[] footprint) {
        for (long usage : footprint) {
            if (!segments.containsKey(Addresses.getSegment(usage))) {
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
        }
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) a reference to every byte of {@code footprint}. */
    void addFootprint(long[] footprint, int sign) {
        for (long usage : footprint) {
            addLiveBytes(Addresses.getSegment(usage), sign * Addresses.getPosition(usage));
        }
    }
}
