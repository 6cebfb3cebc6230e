package io.leasefs.verification.blackbox.fault;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Injects faults in seeded rounds. Each round has every fault once, in random order. The first round always completes,
 * so a slow machine takes longer but skips no fault.
 */
public final class FaultSchedule {
    private static final Duration MIN_GAP = Duration.ofMillis(500);
    private static final Duration MAX_GAP = Duration.ofSeconds(3);

    private record Injection(Fault fault, Random random) {}

    private final List<Fault> faults;
    private final Random random;
    private final long endNanos;
    private final Queue<Fault> round = new ArrayDeque<>();
    private int roundCount;
    private boolean failed;

    /** Starts the clock of {@code duration}. */
    public FaultSchedule(List<Fault> faults, long seed, Duration duration) {
        this.faults = faults;
        random = new Random(seed);
        endNanos = System.nanoTime() + duration.toNanos();
    }

    /** Returns once the duration has passed and every fault has been undone. */
    public void injectFaults(int concurrency, Consumer<String> log) throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(concurrency)) {
            Callable<Integer> injector = () -> runInjector(log);
            for (Future<Integer> result : executor.invokeAll(Collections.nCopies(concurrency, injector))) {
                result.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("fault injection failed: " + Throwables.getRootCause(e), e);
        }
        Thread.sleep(Duration.ofNanos(Math.max(endNanos - System.nanoTime(), MAX_GAP.toNanos())));
    }

    private int runInjector(Consumer<String> log) throws IOException, InterruptedException {
        int injectionCount = 0;
        try {
            for (Optional<Injection> next = takeNext(); next.isPresent(); next = takeNext()) {
                Thread.sleep(next.get().random().nextLong(MIN_GAP.toMillis(), MAX_GAP.toMillis()));
                next.get().fault().injectFault(next.get().random(), log);
                injectionCount++;
            }
        } catch (IOException | RuntimeException e) {
            markFailed();
            throw e;
        }
        return injectionCount;
    }

    private synchronized void markFailed() {
        failed = true;
    }

    private synchronized Optional<Injection> takeNext() {
        if (round.isEmpty()) {
            List<Fault> shuffled = new ArrayList<>(faults);
            Collections.shuffle(shuffled, random);
            round.addAll(shuffled);
            roundCount++;
        }
        if (failed || round.isEmpty() || (roundCount > 1 && System.nanoTime() - endNanos >= 0)) {
            return Optional.empty();
        }
        return Optional.of(new Injection(round.remove(), new Random(random.nextLong())));
    }
}
