package io.leasefs.simulator.feed;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.leasefs.metadata.config.MetadataSettings;
import java.util.List;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/simulate-feeds}. */
@Command(
        name = "simulate-feeds",
        description = "Records on modelled hard disks in simulated time, and prints flush waits and costs per fault.",
        showDefaultValues = true)
public final class FeedSimulationCommand implements Runnable {
    @Option(names = "--seeds", paramLabel = "COUNT", description = "The runs per fault.")
    private int seedCount = 5;

    @Option(names = "--servers", paramLabel = "COUNT", description = "The chunk servers, in six failure domains.")
    private int serverCount = 24;

    @Option(names = "--zones", paramLabel = "COUNT", description = "The zones that contain those domains.")
    private int zoneCount;

    @Option(names = "--replica-sets", paramLabel = "COUNT", description = "The setting replica.sets.")
    private int replicaSetsPerServer = MetadataSettings.DEFAULT_REPLICA_SETS_PER_SERVER;

    @Option(names = "--load", paramLabel = "FACTOR", description = "The feeds, as a multiple of 3.6 per server.")
    private double loadFactor = 1;

    @Option(
            names = "--virtual-machines",
            description =
                    "Model syncs of 3 ms with stalls of up to 150 ms, and hops of 1.3 ms with stalls of up to 100 ms.")
    private boolean hasVirtualMachines;

    @Option(names = "--journal", description = "Model a journal device, with syncs of 1 ms.")
    private boolean hasJournal;

    @Option(names = "--burst", description = "Write each second's bytes at once.")
    private boolean isBurst;

    @Option(
            names = "--fastest-feed",
            description =
                    "Run one feed of 100 Mbit/s at full size, on links of 45 MB/s. Each concurrent seed needs 5 GB of heap.")
    private boolean hasOnlyFastestFeed;

    @Parameters(paramLabel = "FAULT", description = "Any of: ${COMPLETION-CANDIDATES}")
    private List<FeedFault> faults = List.of(FeedFault.values());

    @Option(names = "--help", usageHelp = true, description = "Print this help.")
    boolean isHelpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FeedSimulationCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public void run() {
        ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.OFF);
        System.out.printf(
                "%-24s %7s %7s %9s %8s %8s %14s %13s%n",
                "fault", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "copies", "chunks/feed/h", "calls/feed/h");
        var options = new FeedSimulation.Options(
                serverCount,
                zoneCount,
                replicaSetsPerServer,
                loadFactor,
                hasVirtualMachines,
                hasJournal,
                isBurst,
                hasOnlyFastestFeed);
        for (FeedFault fault : faults) {
            var total = new FeedSimulation.Result();
            LongStream.rangeClosed(1, Math.max(1, seedCount))
                    .parallel()
                    .mapToObj(seed -> FeedSimulation.runSimulation(seed, options, fault))
                    .forEachOrdered(total::addResult);
            System.out.printf(
                    "%-24s %7d %7d %9d %8d %8.2f %14.0f %13.0f%n",
                    fault,
                    total.getWait(0.5).toMillis(),
                    total.getWait(0.99).toMillis(),
                    total.getWait(0.999).toMillis(),
                    total.getWait(1).toMillis(),
                    (double) total.storedBytes / total.writtenBytes,
                    total.chunkCount / total.feedHours,
                    total.leaderCallCount / total.feedHours);
        }
    }
}
