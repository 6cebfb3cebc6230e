package io.leasefs.simulator;

import ch.qos.logback.classic.Level;
import io.leasefs.simulator.share.ShareRun;
import io.leasefs.testkit.Scheduler;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/simulate}. */
@Command(
        name = "simulate",
        description = "Runs LeaseFS under random faults in simulated time, and checks its guarantees.",
        sortOptions = false,
        showDefaultValues = true)
public final class SimulatorCommand implements Callable<Integer> {
    @Option(names = "--first-seed", paramLabel = "SEED", description = "The first seed of the range.")
    private long firstSeed = 1;

    @Option(names = "--seeds", paramLabel = "COUNT", description = "The number of seeds.")
    private long seedCount = 1000;

    @Option(names = "--threads", paramLabel = "COUNT", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "COUNT", description = "Stop after this many failed seeds.")
    private int maxFailureCount = 20;

    @Option(names = "--restores", description = "Run only the phase that restores backups, in every seed.")
    private boolean runsRestoresOnly;

    @Option(names = "--scenarios", description = "Run only a short scripted scenario, in every seed.")
    private boolean runsScenariosOnly;

    @Option(names = "--ingest", description = "Run ingest servers and cameras instead.")
    private boolean runsIngest;

    @Option(names = "--objects", description = "Run S3's edits, a quota and a watcher instead.")
    private boolean runsObjects;

    @Option(names = "--shares", description = "Run feeds beside competing writers instead.")
    private boolean runsShares;

    @Option(names = "--statistics", description = "Print the counts of faults, operations and protocol steps.")
    private boolean printsStatistics;

    @Option(names = "--replay", paramLabel = "SEED", description = "Run one seed, with its trace and logs.")
    private @Nullable Long replaySeed;

    @Option(names = "--heartbeats", description = "Include heartbeats, pings and empty commands in the trace.")
    private boolean tracesHeartbeats;

    @Option(names = "--help", usageHelp = true, description = "Print this help.")
    boolean isHelpRequested;

    @Spec
    private @Nullable CommandSpec spec;

    private final RunStatistics statistics = new RunStatistics();
    private long finishedCount;
    private long combinedHash;
    private volatile int failureCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (spec != null && (seedCount < 1 || threadCount < 1 || maxFailureCount < 1)) {
            throw new ParameterException(
                    spec.commandLine(), "--seeds, --threads and --max-failures must be at least 1");
        }
        return (replaySeed != null ? replaySeed(replaySeed) : runSeeds()) ? 0 : 1;
    }

    private RandomizedRun.Result runSeed(Scheduler scheduler) {
        if (runsObjects) {
            return RandomizedRun.runObjectSimulation(scheduler);
        }
        if (runsIngest) {
            return RandomizedRun.runIngestSimulation(scheduler);
        }
        if (runsShares) {
            return RandomizedRun.runShareSimulation(scheduler, scheduler.drawElement(List.of(ShareRun.Load.values())));
        }
        if (runsScenariosOnly) {
            return RandomizedRun.runScenarioSimulation(scheduler);
        }
        return runsRestoresOnly
                ? RandomizedRun.runRestoreSimulation(scheduler)
                : RandomizedRun.runSimulation(scheduler);
    }

    private boolean replaySeed(long seed) {
        var output = new PrintStream(new BufferedOutputStream(System.out), false, StandardCharsets.UTF_8);
        var scheduler = new Scheduler(seed);
        scheduler.setTraceSink(line -> {
            if (tracesHeartbeats || !line.contains(" HEARTBEAT ")) {
                output.println(line);
            }
        });
        TraceAppender.routeLogs(scheduler, Level.DEBUG);
        RandomizedRun.Result result = runSeed(scheduler);
        if (result.failure() != null) {
            result.failure().printStackTrace(output);
        }
        output.printf(
                "seed %d %s, trace hash %016x%n",
                seed, result.failure() == null ? "passed" : "failed", result.traceHash());
        output.flush();
        return result.failure() == null;
    }

    private boolean runSeeds() {
        TraceAppender.routeLogs(new Scheduler(0), Level.OFF);
        long startNanos = System.nanoTime();
        var nextIndex = new AtomicLong();
        try (var pool = Executors.newFixedThreadPool(threadCount)) {
            for (int thread = 0; thread < threadCount; thread++) {
                pool.execute(() -> {
                    for (long index = nextIndex.getAndIncrement();
                            index < seedCount && failureCount < maxFailureCount;
                            index = nextIndex.getAndIncrement()) {
                        long seed = firstSeed + index;
                        recordResult(seed, runSeed(new Scheduler(seed)));
                    }
                });
            }
        }
        if (printsStatistics) {
            statistics.getCounts().forEach((name, count) -> System.out.printf("%14d  %s%n", count, name));
        }
        System.out.printf(
                Locale.ROOT,
                "%d seeds, %d failed, %.1f s, trace hash %016x%n",
                finishedCount,
                failureCount,
                (System.nanoTime() - startNanos) / 1e9,
                combinedHash);
        return failureCount == 0 && finishedCount == seedCount;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the lock; only the loop condition reads without it.
    private synchronized void recordResult(long seed, RandomizedRun.Result result) {
        finishedCount++;
        combinedHash ^= result.traceHash();
        statistics.addStatistics(result.statistics());
        if (result.failure() != null) {
            failureCount++;
            System.out.printf("seed %d failed: %s%n", seed, result.describeFailure());
        }
        if (finishedCount % 10_000 == 0) {
            System.err.printf("%d of %d seeds, %d failed%n", finishedCount, seedCount, failureCount);
        }
    }
}
