package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Makes defragmentation yield to appends. The pause after a step is as long as the step on an idle log, and grows with
 * the append rate, so that at most about {@link #DELAYED_APPENDS_PER_SECOND} appends per second overlap a step. A disk
 * that is busy with reads lengthens the steps, and so the pauses. journal/defragmentation.md has the measurements.
 */
final class DefragmentationPacer implements GroupMover.StepPacer {
    private static final double DELAYED_APPENDS_PER_SECOND = 8;

    /** Above this rate defragmentation could not keep up, and would only take bandwidth from the appends. */
    private static final double MAX_APPENDS_PER_SECOND = 200;

    /** A step is charged at least a hard disk's time with seeks, because a cache or a burst credit hides its cost. */
    private static final long MIN_NANOS_PER_BYTE = 20;

    /**
     * The free space that defragmentation requires: several times the bytes that one group copies. A large disk has
     * more than this even while retention keeps it nearly full.
     */
    private static final long SUFFICIENT_FREE_BYTES = 8L << 30;

    private static final Duration MAX_PAUSE = Duration.ofSeconds(2);
    private static final Duration MIN_SAMPLE_PERIOD = Duration.ofSeconds(1);

    private final OpenLog log;
    private long sampleStartNanos;
    private long appendCount;
    private double appendsPerSecond;

    DefragmentationPacer(OpenLog log) {
        this.log = log;
    }

    void recordAppend() {
        appendCount++;
    }

    /** Measures the append rate for {@code delay}, and returns whether defragmentation may start. Never fails. */
    CompletableFuture<Boolean> waitForStart(Duration delay) {
        startSample();
        return checkConditionsAfter(delay.toNanos());
    }

    @Override
    public CompletableFuture<Boolean> waitForNextStep(int byteCount, long stepNanos) {
        long chargedNanos = Math.max(stepNanos, byteCount * MIN_NANOS_PER_BYTE);
        double pauseNanos = chargedNanos * (1 + appendsPerSecond / DELAYED_APPENDS_PER_SECOND);
        return checkConditionsAfter(Math.min((long) pauseNanos, MAX_PAUSE.toNanos()));
    }

    private CompletableFuture<Boolean> checkConditionsAfter(long delayNanos) {
        var timer = new CompletableFuture<Boolean>();
        log.loop().schedule(delayNanos, () -> timer.complete(true));
        return timer.thenCompose(_ -> {
            updateAppendRate();
            return appendsPerSecond > MAX_APPENDS_PER_SECOND
                    ? completedFuture(false)
                    : DiskSpace.fetchSpace(log).handle((space, error) -> error == null && hasEnoughSpace(space));
        });
    }

    private static boolean hasEnoughSpace(DiskSpace space) {
        return !space.isLow() || space.availableBytes() >= SUFFICIENT_FREE_BYTES;
    }

    private void updateAppendRate() {
        long elapsedNanos = log.loop().getNanoTime() - sampleStartNanos;
        if (elapsedNanos >= MIN_SAMPLE_PERIOD.toNanos()) {
            appendsPerSecond = appendCount * 1e9 / elapsedNanos;
            startSample();
        }
    }

    private void startSample() {
        sampleStartNanos = log.loop().getNanoTime();
        appendCount = 0;
    }
}
