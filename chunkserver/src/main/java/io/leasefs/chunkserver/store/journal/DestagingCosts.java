package io.leasefs.chunkserver.store.journal;

import java.time.Duration;
import java.util.Arrays;

/** The measured time of destaging on one disk, per byte and per sync. It performs no I/O and reads no clock. */
final class DestagingCosts {
    /** The samples of the rate omit the syncs of short files and of the directory, and bulk must not starve. */
    private static final double USABLE_FRACTION = 0.8;

    /** A burst of reads, copies or seals slows the steps only for a while, which a journal absorbs. */
    private static final double PEAK_HALF_LIFE_NANOS = Duration.ofMinutes(2).toNanos();

    private static final int MIN_RATE_SAMPLE_COUNT = 4;

    /** At least this share of a step's time counts as that of its bytes. */
    private static final int MIN_WRITE_TIME_DIVISOR = 8;

    /** Half of the time after which the leader expects a seal to have ended. */
    private static final long MIN_BUSY_NANOS = Duration.ofSeconds(5).toNanos();

    /** Outlasts the sync of the directory and the report that follow the last step. */
    private static final long BUSY_MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

    /** The last values of one measurement. */
    private static final class Samples {
        private final double[] values = new double[32];
        private int nextIndex;
        private int count;
        private double mean;
        private double lowerQuartile;

        Samples(double initialMean) {
            mean = initialMean;
        }

        /** The mean omits the highest eighth, so that one pause of the disk or of the process does not decide it. */
        void addSample(double value) {
            values[nextIndex] = value;
            nextIndex = (nextIndex + 1) % values.length;
            count = Math.min(count + 1, values.length);
            double[] sorted = Arrays.copyOf(values, count);
            Arrays.sort(sorted);
            mean = Arrays.stream(sorted, 0, count - count / 8).average().orElseThrow();
            lowerQuartile = sorted[(count - 1) / 4];
        }
    }

    // The initial values are those of a hard disk.
    private final Samples nanosPerByte = new Samples(7);
    private final Samples syncNanos = new Samples(Duration.ofMillis(27).toNanos());

    private final Samples stepNanos = new Samples(Duration.ofMillis(27).toNanos());
    private double peakBytesPerSecond;
    private long peakNanos;
    private long lastStepEndNanos;
    private long busyStartNanos;
    private long behindEndNanos;

    DestagingCosts(long nowNanos) {
        lastStepEndNanos = nowNanos;
        busyStartNanos = nowNanos;
        behindEndNanos = nowNanos;
    }

    /**
     * Only a long step counts for the rate. The time of short ones, which are all of a similar size, cannot be divided between their bytes
     * and their syncs.
     */
    void recordStep(Journal.DestagingStep step, long nowNanos) {
        double durationNanos =
                (double) Math.max(1, Math.min(nowNanos - step.submitNanos(), nowNanos - lastStepEndNanos));
        if (step.submitNanos() - lastStepEndNanos > durationNanos) {
            busyStartNanos = step.submitNanos();
        }
        if (nowNanos - busyStartNanos >= MIN_BUSY_NANOS) {
            behindEndNanos = nowNanos + BUSY_MEMORY_NANOS;
        }
        lastStepEndNanos = nowNanos;
        stepNanos.addSample(durationNanos);
        // A step with a sync first corrects the estimate of its larger part.
        if (step.byteCount() >= step.sampleBytes()) {
            recordRate(subtractSyncNanos(step, durationNanos) / step.byteCount(), nowNanos);
        }
        if (step.hasSync()) {
            syncNanos.addSample(Math.max(0, durationNanos - step.byteCount() * nanosPerByte.mean));
        }
    }

    /** Returns whether steps have recently followed each other for so long that a seal may still wait for its turn. */
    boolean isBehind(long nowNanos) {
        return behindEndNanos - nowNanos > 0;
    }

    /** Returns the rate of the steps while nothing else uses the disk, or infinity before the first long one. */
    double getPeakBytesPerSecond() {
        return peakBytesPerSecond == 0 ? Double.POSITIVE_INFINITY : peakBytesPerSecond;
    }

    double estimateFeedBytesPerSecond() {
        return nanosPerByte.count < MIN_RATE_SAMPLE_COUNT
                ? Double.POSITIVE_INFINITY
                : USABLE_FRACTION * peakBytesPerSecond;
    }

    /** Returns the usual time of a step, whatever its size. */
    double estimateStepSeconds() {
        return stepNanos.mean / 1e9;
    }

    double estimateWriteSeconds(long byteCount) {
        return byteCount * nanosPerByte.mean / 1e9;
    }

    /** Returns the time to write and sync a replica. */
    double estimateSyncSeconds(long unwrittenBytes) {
        return syncNanos.mean / 1e9 + estimateWriteSeconds(unwrittenBytes);
    }

    /** The peak follows the faster quartile, because a step may also have waited for a read or a flush. */
    private void recordRate(double sampleNanosPerByte, long nowNanos) {
        nanosPerByte.addSample(sampleNanosPerByte);
        double decay = nanosPerByte.count <= MIN_RATE_SAMPLE_COUNT
                ? 0
                : StrictMath.pow(0.5, Math.max(0, nowNanos - peakNanos) / PEAK_HALF_LIFE_NANOS);
        peakBytesPerSecond = Math.max(1e9 / nanosPerByte.lowerQuartile, peakBytesPerSecond * decay);
        peakNanos = nowNanos;
    }

    private double subtractSyncNanos(Journal.DestagingStep step, double durationNanos) {
        return Math.max(durationNanos - (step.hasSync() ? syncNanos.mean : 0), durationNanos / MIN_WRITE_TIME_DIVISOR);
    }
}
