package io.leasefs.simulator;

import com.google.common.base.Throwables;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.simulator.ingest.IngestRun;
import io.leasefs.simulator.object.ObjectRun;
import io.leasefs.simulator.share.ShareRun;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a random cluster runs a random workload under random faults, and must then recover completely. */
public final class RandomizedRun {
    /** The outcome of a seed. {@code failure} is null if every check passed. */
    public record Result(
            long traceHash,
            RunStatistics statistics,
            @Nullable Throwable failure) {
        /** Returns the failure's message, and the first stack frame of its root cause if it has a cause. */
        public String describeFailure() {
            if (failure == null) {
                return "";
            }
            StackTraceElement[] frames = Throwables.getRootCause(failure).getStackTrace();
            boolean isPlainViolation = failure instanceof InvariantViolation && failure.getCause() == null;
            return isPlainViolation || frames.length == 0
                    ? String.valueOf(failure.getMessage())
                    : failure + " at " + List.of(frames).subList(0, Math.min(3, frames.length));
        }
    }

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final RunStatistics statistics = new RunStatistics();

    private RandomizedRun(Scheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.getRandom();
    }

    /** Runs the seed of a {@code scheduler} that has not been used yet. */
    public static Result runSimulation(Scheduler scheduler) {
        return runSimulation(scheduler, RandomizedRun::runPhases);
    }

    /** Runs only the phase with restores, which a quarter of the seeds of {@link #runSimulation} end with. */
    public static Result runRestoreSimulation(Scheduler scheduler) {
        return runSimulation(scheduler, RandomizedRun::runRestores);
    }

    /** Runs only a {@link Scenario}, which about half of the seeds of {@link #runSimulation} end with. */
    public static Result runScenarioSimulation(Scheduler scheduler) {
        return runSimulation(scheduler, RandomizedRun::runScenario);
    }

    /** Runs ingest servers and cameras, which no seed of {@link #runSimulation} has. */
    public static Result runIngestSimulation(Scheduler scheduler) {
        return runSimulation(scheduler, run -> {
            try {
                new IngestRun(scheduler, run.statistics::countEvent).runFaults();
            } catch (LeaseFsException error) {
                throw new InvariantViolation("availability", "a call of the operator failed: " + error.getMessage());
            }
        });
    }

    /** Runs S3's edits, a quota and a watcher, which no seed of {@link #runSimulation} has. */
    public static Result runObjectSimulation(Scheduler scheduler) {
        return runSimulation(scheduler, run -> {
            try {
                new ObjectRun(scheduler, run.statistics::countEvent).runFaults();
            } catch (LeaseFsException error) {
                throw new InvariantViolation("availability", "a call of the operator failed: " + error.getMessage());
            }
        });
    }

    /** Runs feeds beside competing writers, on disks of a limited rate. */
    public static Result runShareSimulation(Scheduler scheduler, ShareRun.Load load) {
        return runSimulation(scheduler, run -> {
            try {
                new ShareRun(scheduler, run.statistics::countEvent).runLoad(load);
            } catch (LeaseFsException error) {
                throw new InvariantViolation("availability", "a call of the operator failed: " + error.getMessage());
            }
        });
    }

    private static Result runSimulation(Scheduler scheduler, Consumer<RandomizedRun> phases) {
        var run = new RandomizedRun(scheduler);
        Throwable failure = null;
        try {
            phases.accept(run);
        } catch (AssertionError | RuntimeException | StackOverflowError error) {
            scheduler.writeTrace("FAILED %s", error);
            failure = error;
        }
        run.statistics.addCount("events", scheduler.getEventCount());
        run.statistics.addCount("simulated seconds", scheduler.getNanoTime() / 1_000_000_000);
        return new Result(scheduler.getTraceHash(), run.statistics, failure);
    }

    private void runPhases() {
        var cluster = new SimulatedCluster(scheduler, drawOptions());
        scheduler.writeTrace("%s", cluster.getOptions());
        drawTiming(cluster);
        countProtocolSteps(cluster);
        var budget = new FaultBudget(cluster);
        var workload = new Workload(cluster, budget, statistics);
        var operator = new InterruptedWriteOperator(cluster);
        var faults = new FaultSchedule(cluster, budget, statistics);
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            new ReplicaDurabilityChecker(server, budget).startChecking(cluster.getNetwork());
        }
        new HeadroomChecker(cluster).startChecking();
        if (!faults.canSilenceClients()) {
            new LiveLeaseChecker(cluster).startChecking();
        }
        if (scheduler.drawChance(0.15)) {
            cluster.startLogWithPreviousRelease();
            scheduler.schedule(
                    random.nextLong(40_000_000_000L), new SimulatedOperator(cluster, "upgrader")::finalizeUpgrade);
        }
        cluster.startServers();

        workload.startClients();
        faults.startFaults();
        cluster.runFor(Duration.ofMillis(random.nextInt(5_000, 30_000)));

        scheduler.writeTrace("FAULTS END");
        faults.endFaults();
        new LivenessChecker(cluster, workload).checkRecovery(operator);

        // These draws come last, so that the scenarios change nothing in the run before them.
        cluster.getServers().forEach(SimulatedNode::cutPower);
        if (scheduler.drawChance(0.25)) {
            runRestores();
        } else if (scheduler.drawChance(0.6)) {
            runScenario();
        }
    }

    /** Excess damage has the most cases, so it is drawn most often. */
    private void runScenario() {
        Scenario scenario =
                scheduler.drawChance(0.5) ? Scenario.EXCESS_DAMAGE : scheduler.drawElement(List.of(Scenario.values()));
        scenario.runScenario(scheduler, statistics);
    }

    private void runRestores() {
        var cluster = new SimulatedCluster(scheduler, drawOptions());
        scheduler.writeTrace("%s", cluster.getOptions());
        drawTiming(cluster);
        countProtocolSteps(cluster);
        new RestoreRun(cluster, statistics).runRestores();
    }

    private ClusterOptions drawOptions() {
        int chunkServerCount = random.nextInt(3, 9);
        Duration deadServerTimeout = Duration.ofMillis(random.nextInt(2_000, 10_000));
        // A step of one server gives these clusters the heartbeat interval of the largest, if the leases are long
        // enough.
        boolean hasSlowHeartbeats = scheduler.drawChance(0.3);
        return new ClusterOptions(
                scheduler.drawElement(List.of(1, 3, 3, 3, 3, 5)),
                chunkServerCount,
                scheduler.drawElement(List.of(1, 1, 2)),
                random.nextInt(1, chunkServerCount + 1),
                scheduler.drawElement(List.of(0, 0, 0, 2, 3, 3, 3, 4)),
                new MetadataSettings(
                        scheduler.drawElement(List.of(64L << 10, 64L << 10, 100_000L, 1L << 20)),
                        Duration.ofMillis(random.nextInt(3_000, hasSlowHeartbeats ? 14_000 : 8_000)),
                        deadServerTimeout,
                        deadServerTimeout.multipliedBy(random.nextInt(1, 4)),
                        TrashSettings.DEFAULT.withPeriod(Duration.ofSeconds(scheduler.drawElement(List.of(0, 3, 30)))),
                        scheduler.drawElement(List.of(0, 0, 1, 2, 4)),
                        hasSlowHeartbeats ? 1 : MetadataSettings.DEFAULT_SERVERS_PER_HEARTBEAT_STEP),
                new ChunkServerSettings(
                        Duration.ofSeconds(random.nextInt(5, 20)),
                        16 << 20,
                        scheduler.drawElement(List.of(1L << 20, 64L << 20)),
                        scheduler.drawElement(List.of(256L << 10, 128L << 20)),
                        scheduler.drawElement(List.of(1, 4, 16_384)),
                        ChunkServerSettings.DEFAULT.heapBytes(),
                        scheduler.drawLogUniform(128 << 10, 4 << 20)),
                scheduler.drawChance(0.5));
    }

    private void drawTiming(SimulatedCluster cluster) {
        cluster.getNetwork().setLatency(Duration.ofNanos(20_000), drawDuration(100_000, 20_000_000));
        cluster.getNetwork().setHighWatermarkBytes((int) scheduler.drawLogUniform(1 << 10, 4 << 20));
        cluster.getLogGroup().setMaxCommitDelay(drawDuration(200_000, 50_000_000));
        cluster.getLogGroup().setImageInterval((int) scheduler.drawLogUniform(5, 200));
        Duration maxDiskLatency = drawDuration(200_000, 50_000_000);
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.getDisks().forEach(disk -> disk.setLatency(Duration.ofNanos(20_000), maxDiskLatency));
        }
    }

    private Duration drawDuration(long minNanos, long maxNanos) {
        return Duration.ofNanos(scheduler.drawLogUniform(minNanos, maxNanos));
    }

    private void countProtocolSteps(SimulatedCluster cluster) {
        cluster.getLogGroup().observeElections(_ -> statistics.countEvent("elections"));
        cluster.observeEdits((edit, _) -> statistics.countEvent(
                "edit " + (edit.hasClientEdit() ? edit.getClientEdit().getOperationCase() : edit.getOperationCase())));
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.payloadLength() == Packets.HEADER_BYTES) {
                statistics.countEvent("empty flush messages");
            } else if (envelope.message() instanceof ReportCommand command) {
                statistics.addCount("command fence", command.getFencesCount());
                statistics.addCount("command delete", command.getDeletesCount());
                command.getCopiesList()
                        .forEach(copy -> statistics.countEvent(
                                copy.getPipelineId() == PipelineIds.SEALED_COPY
                                        ? "command copy"
                                        : "command recovery copy"));
            }
        });
    }
}
