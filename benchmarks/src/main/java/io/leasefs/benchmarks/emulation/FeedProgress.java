package io.leasefs.benchmarks.emulation;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** When each feed took each step after an event. Thread-safe. */
public final class FeedProgress {
    public enum Step {
        /** The feed has flushed into a new chunk. */
        FLUSHED,
        /** Its previous file is closed. */
        CLOSED,
        /** Its seals are logged, it has two reserves or more, and its planner asks for no further chunk now. */
        SETTLED
    }

    /** The times from the event until half of the feeds, 90% and all had taken a step. */
    public record StepTimes(double p50Seconds, double p90Seconds, double maxSeconds) {}

    private final Map<Step, LongArrayList> nanosByStep = new EnumMap<>(Step.class);
    private long startNanos = System.nanoTime();
    private int pendingCount;
    private @Nullable String firstError;

    synchronized void startEvent() {
        startNanos = System.nanoTime();
        nanosByStep.clear();
    }

    synchronized void expectStep() {
        pendingCount++;
    }

    synchronized void recordStep(Step step) {
        nanosByStep.computeIfAbsent(step, _ -> new LongArrayList()).add(System.nanoTime() - startNanos);
        pendingCount--;
    }

    synchronized void recordError(String path, Throwable error) {
        if (firstError == null) {
            firstError = path + ": " + Throwables.getRootCause(error).getMessage();
        }
    }

    /** Returns whether every feed has taken all steps, and throws if a call of any feed has failed. */
    public synchronized boolean isComplete() throws IOException {
        if (firstError != null) {
            throw new IOException("an emulated feed has failed: " + firstError);
        }
        return pendingCount == 0;
    }

    public synchronized String describeProgress() {
        return "steps taken %s, pending %d"
                .formatted(Maps.transformValues(nanosByStep, LongArrayList::size), pendingCount);
    }

    /** Requires {@link #isComplete}. */
    public synchronized Map<Step, StepTimes> summarizeSteps() {
        Map<Step, StepTimes> timesByStep = new EnumMap<>(Step.class);
        nanosByStep.forEach((step, nanos) -> timesByStep.put(
                step, new StepTimes(getSeconds(nanos, 0.5), getSeconds(nanos, 0.9), getSeconds(nanos, 1))));
        return timesByStep;
    }

    private static double getSeconds(LongArrayList ascendingNanos, double quantile) {
        return ascendingNanos.getLong((int) Math.ceil(quantile * ascendingNanos.size()) - 1) / 1e9;
    }
}
