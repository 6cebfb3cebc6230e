package io.leasefs.metadata.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/** The mean net rate at which a cluster consumes space, over a period that spans several bursts of hourly deletions. */
final class ConsumptionHistory {
    private static final long MIN_PERIOD_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long MAX_PERIOD_NANOS = Duration.ofHours(6).toNanos();

    private record Sample(long nanos, double consumedBytes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /** @param byteCount the net consumption since the previous sample, which is negative if space was freed */
    void addSample(long nowNanos, double byteCount) {
        samples.add(
                new Sample(nowNanos, samples.isEmpty() ? 0 : samples.getLast().consumedBytes() + byteCount));
        samples.removeIf(sample -> nowNanos - sample.nanos() > MAX_PERIOD_NANOS);
    }

    /** Returns the time in which {@code freeBytes} are consumed, unless the history is too short or shows no consumption. */
    OptionalLong estimateSeconds(double freeBytes) {
        long periodNanos = samples.isEmpty()
                ? 0
                : samples.getLast().nanos() - samples.getFirst().nanos();
        if (periodNanos < MIN_PERIOD_NANOS) {
            return OptionalLong.empty();
        }
        double consumedBytes =
                samples.getLast().consumedBytes() - samples.getFirst().consumedBytes();
        return consumedBytes <= 0
                ? OptionalLong.empty()
                : OptionalLong.of((long) (freeBytes / consumedBytes * periodNanos / 1e9));
    }
}
