package io.leasefs.chunkserver.store.log;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How much of each segment file is live. Confined to the store's loop. */
final class SegmentTable {
    /** The counters of one segment. Tables and padding do not count in {@code payloadBytes}. */
    static final class Segment {
        final int number;
        long sizeBytes;
        long payloadBytes;
        long liveBytes;

        /** The tables and the padding of small appends. */
        long paddingBytes;

        /** The sync at start-up failed, so the last batch may be readable but not durable. */
        boolean hasFailedSync;

        /** The segment of the last failed batch that refers to this one, or 0. */
        int failedBatchSegment;

        /** The compaction rounds that could not empty it. */
        int failedRoundCount;

        private Segment(int number) {
            this.number = number;
        }

        /** Returns the share of the payload, and of {@code paddingBytes} if {@code countsPadding}, that is still referenced. */
        double getLiveFraction(boolean countsPadding) {
            return payloadBytes == 0 ? 1 : (double) liveBytes / (payloadBytes + (countsPadding ? paddingBytes : 0));
        }

        /** Other padding counts in proportion, because copies of the live bytes would have padding too. */
        long getDeadBytes(boolean countsPadding) {
            return (long) (sizeBytes * (1 - getLiveFraction(countsPadding)));
        }
    }

    /** A hash table, because a start looks up every segment of every replica. */
    private final Int2ObjectOpenHashMap<Segment> segments = new Int2ObjectOpenHashMap<>();

    private final Int2ObjectAVLTreeMap<Segment> sortedSegments = new Int2ObjectAVLTreeMap<>();
    private long dedicatedBytes;

    /** Returns the live bytes of all dedicated files. */
    long getDedicatedBytes() {
        return dedicatedBytes;
    }

    /** Returns the live bytes of all segments and dedicated files. */
    long getLiveBytes() {
        return dedicatedBytes
                + segments.values().stream()
                        .mapToLong(segment -> segment.liveBytes)
                        .sum();
    }

    Segment addSegment(int number) {
        return segments.computeIfAbsent(number, _ -> sortedSegments.computeIfAbsent(number, Segment::new));
    }

    @Nullable
    Segment findSegment(int number) {
        return segments.get(number);
    }

    void removeSegment(int number) {
        segments.remove(number);
        sortedSegments.remove(number);
    }

    /** Returns the segments in ascending order. */
    List<Segment> listSegments() {
        return List.copyOf(sortedSegments.values());
    }

    /** Returns the segments from {@code firstNumber} on, in ascending order. */
    List<Segment> listSegments(int firstNumber) {
        return List.copyOf(sortedSegments.tailMap(firstNumber).values());
    }

    boolean containsFootprint(PackedLocation.Cursor location) {
        while (location.hasNextUsage()) {
            int number = Addresses.getSegment(location.readUsage());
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
