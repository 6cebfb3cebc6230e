package io.leasefs.ingest;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;

/** The end offsets of one spool over the time of the monotonic clock. The spool's own arrival times follow steps of the wall clock. */
final class InputHistory {
    private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** The interval grows with the number of samples, so that a backlog of a day takes about 4,000. */
    private static final long INTERVAL_NANOS_PER_SAMPLE = Duration.ofMillis(10).toNanos();

    private record Sample(long nanoTime, long endOffset) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void addSample(long nanoTime, long endOffset, long acknowledgedOffset) {
        while (!samples.isEmpty() && samples.getFirst().endOffset() < acknowledgedOffset) {
            samples.removeFirst();
        }
        Sample last = samples.peekLast();
        if (last == null
                || (endOffset > last.endOffset()
                        && nanoTime - last.nanoTime()
                                >= MIN_INTERVAL_NANOS + samples.size() * INTERVAL_NANOS_PER_SAMPLE)) {
            samples.add(new Sample(nanoTime, endOffset));
        }
    }

    /** Returns an offset from which on all input has arrived after {@code nanoTime}. */
    OptionalLong findOffsetAfter(long nanoTime) {
        return samples.stream()
                .filter(sample -> sample.nanoTime() - nanoTime >= 0)
                .mapToLong(Sample::endOffset)
                .findFirst();
    }
}
