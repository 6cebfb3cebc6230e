package io.leasefs.testkit;

import com.google.errorprone.annotations.FormatMethod;
import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The clock, the random source and the event queue of one simulation. Events run on the calling thread in the order
 * of (time, submission), and take no simulated time. An exception in an event propagates to the caller.
 */
public final class Scheduler {
    /** More events than this within one simulated second are reported as a livelock. */
    private static final long MAX_EVENTS_PER_SECOND = 5_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowNanos;
    private long extensionNanos;
    private long submittedCount;
    private long eventCount;
    private long windowEndNanos;
    private long windowStartEventCount;
    private long traceHash;
    private @Nullable Consumer<String> traceSink;
    private @Nullable SimulatedProcess currentProcess;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public long getNanoTime() {
        return nowNanos;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    /** Returns true with the given {@code probability}. */
    public boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Draws a value between two positive bounds, with every order of magnitude equally likely. */
    public long drawLogUniform(long minimum, long maximum) {
        return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Schedules a task that belongs to no process, so that no crash or pause affects it. */
    public EventLoop.Timer schedule(long delayNanos, Runnable task) {
        return submitEvent(nowNanos + delayNanos, null, task);
    }

    /** Runs all events of the next {@code duration}. */
    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs events until {@code condition} holds, and returns false if {@code timeout} elapses first. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos > deadlineNanos) {
                nowNanos = Math.max(nowNanos, deadlineNanos);
                return false;
            }
            events.remove();
            nowNanos = event.timeNanos;
            runEvent(event);
            nowNanos -= extensionNanos;
            extensionNanos = 0;
        }
        return true;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Returns a digest of the time and process of every event so far, and of the size of every message. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Sends a line for each fault, message and operation to {@code sink}. Tracing does not change the run. */
    public void setTraceSink(Consumer<String> sink) {
        traceSink = sink;
    }

    public boolean isTracing() {
        return traceSink != null;
    }

    /** Writes a trace line with the simulated time and the name of the running process. */
    @FormatMethod
    public void writeTrace(String format, @Nullable Object... arguments) {
        if (traceSink != null) {
            traceSink.accept(String.format(
                    Locale.ROOT,
                    "%11.6f %-10s %s",
                    nowNanos / 1e9,
                    currentProcess == null ? "-" : currentProcess.getHost().getName(),
                    String.format(Locale.ROOT, format, arguments)));
        }
    }

    /** Lets the running event block its own thread: the rest of it sees a later time, while other events keep theirs. */
    void extendEvent(long nanos) {
        nowNanos += nanos;
        extensionNanos += nanos;
    }

    boolean isEventExtended() {
        return extensionNanos > 0;
    }

    void updateTraceHash(long value) {
        traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * 0x9E3779B97F4A7C15L;
    }

    Event submitEvent(long timeNanos, @Nullable SimulatedProcess process, Runnable task) {
        var event = new Event(timeNanos, submittedCount++, process, task);
        events.add(event);
        return event;
    }

    /** Queues an event that a pause deferred. It keeps its submission order, and can still be cancelled. */
    void resubmitEvent(Event event, long timeNanos) {
        event.timeNanos = timeNanos;
        events.add(event);
    }

    /** Runs {@code task} now, and attributes its trace lines and failures to {@code process}. */
    void runInProcess(SimulatedProcess process, Runnable task) {
        SimulatedProcess previousProcess = currentProcess;
        currentProcess = process;
        try {
            task.run();
        } catch (RuntimeException error) {
            throw new InvariantViolation("no-uncaught-exception", process.getHost() + " threw " + error, error);
        } finally {
            currentProcess = previousProcess;
        }
    }

    private void runEvent(Event event) {
        Runnable task = event.task;
        if (task == null) {
            return;
        }
        countEvent();
        SimulatedProcess process = event.process;
        if (process == null) {
            task.run();
        } else if (process.isPaused()) {
            process.deferEvent(event);
        } else if (process.isAlive()) {
            updateTraceHash(nowNanos + process.getHost().getName().hashCode());
            runInProcess(process, task);
        }
    }

    private void countEvent() {
        eventCount++;
        if (nowNanos >= windowEndNanos) {
            windowEndNanos = nowNanos + 1_000_000_000;
            windowStartEventCount = eventCount;
        } else if (eventCount - windowStartEventCount > MAX_EVENTS_PER_SECOND) {
            throw new InvariantViolation(
                    "no-livelock", "more than " + MAX_EVENTS_PER_SECOND + " events ran in one simulated second");
        }
    }

    static final class Event implements Comparable<Event>, EventLoop.Timer {
        private final long sequenceNumber;
        private final @Nullable SimulatedProcess process;
        private long timeNanos;
        private @Nullable Runnable task;

        private Event(long timeNanos, long sequenceNumber, @Nullable SimulatedProcess process, Runnable task) {
            this.timeNanos = timeNanos;
            this.sequenceNumber = sequenceNumber;
            this.process = process;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }
}
