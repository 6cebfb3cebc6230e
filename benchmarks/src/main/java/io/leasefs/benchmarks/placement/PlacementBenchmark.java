package io.leasefs.benchmarks.placement;

import com.google.common.collect.Maps;
import io.leasefs.benchmarks.placement.PlacementReport.Month;
import io.leasefs.metadata.placement.ReplicaPlacer;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Fills a modelled cluster and then replaces each chunk once, in twelve months. Each month adds servers, and destroys,
 * repairs and replaces others. In one month a zone, or else a rack, is cut off for a while. The production
 * {@link ReplicaPlacer} selects every server. Real retention is shorter than a year, and empties outdated sets sooner.
 */
public final class PlacementBenchmark {
    private static final List<Integer> DESTROYED_COUNTS = List.of(3, 5, 25);
    private static final int MONTH_COUNT = 12;
    private static final Duration MONTH = Duration.ofDays(365).dividedBy(MONTH_COUNT);
    private static final int OUTAGE_MONTH = 6;

    /** The share of the chunks that is written during the outage: 30 minutes of a retention of 26 days. */
    private static final double OUTAGE_FRACTION = 0.5 / (26 * 24);

    private final PlacementSettings settings;
    private final SplittableRandom random;
    private final ModelledCluster cluster;
    private final ModelledFeeds feeds;
    private final ModelledRepair repair;
    private final DoubleSummaryStatistics repairHours = new DoubleSummaryStatistics();

    public PlacementBenchmark(PlacementSettings settings) {
        this.settings = settings;
        random = new SplittableRandom(settings.seed());
        cluster = new ModelledCluster(settings, random);
        addServers(0);
        feeds = new ModelledFeeds(cluster, random);
        repair = new ModelledRepair(cluster, random);
    }

    public PlacementReport runBenchmark() {
        List<Month> months = new ArrayList<>();
        Map<Integer, Double> outageProbabilities = Map.of();
        writeChunks(0);
        months.add(finishMonth(0));
        for (int month = 1; month <= MONTH_COUNT; month++) {
            addServers(month);
            if (month == OUTAGE_MONTH) {
                outageProbabilities = runOutage(month - 1);
            }
            long failureCount = Math.round(settings.serverCount() * settings.failureFraction() * month / MONTH_COUNT)
                    - repairHours.getCount();
            for (int index = 1; index <= failureCount; index++) {
                writeChunks(month - 1 + index / (failureCount + 1.0));
                replaceRandomServer();
            }
            writeChunks(month);
            months.add(finishMonth(month));
        }
        Map<Integer, Double> worstProbabilities = Maps.toMap(
                DESTROYED_COUNTS,
                count -> months.stream()
                        .mapToDouble(month -> month.lossProbability().getOrDefault(count, 0.0))
                        .max()
                        .orElseThrow());
        return new PlacementReport(
                settings,
                worstProbabilities,
                outageProbabilities,
                repairHours.getAverage(),
                Math.max(0, repairHours.getMax()),
                months,
                List.of());
    }

    private void addServers(int month) {
        while (cluster.members.size()
                < Math.round(settings.serverCount() * (1 + settings.growthFraction() * month / MONTH_COUNT))) {
            cluster.addServer();
        }
    }

    private void writeChunks(double endMonth) {
        feeds.writeChunks(cluster.createPlacer(_ -> true), countWrittenChunks(endMonth));
    }

    private long countWrittenChunks(double month) {
        return Math.round(settings.chunkCount() * (1 + month / MONTH_COUNT));
    }

    /** Returns the loss probabilities at the end of the outage, and then moves chunks for a day. */
    private Map<Integer, Double> runOutage(int startMonth) {
        FailureDomain zone = cluster.members.getFirst().getFailureDomain().getAncestor(1);
        ReplicaPlacer<ModelledServer> placer =
                cluster.createPlacer(server -> !zone.contains(server.getFailureDomain()));
        if (placer.canPlacePipeline()) {
            feeds.writeChunks(placer, countWrittenChunks(startMonth + OUTAGE_FRACTION * MONTH_COUNT));
        }
        Map<Integer, Double> probabilities = computeLossProbabilities(LossEstimator.countDistinctSets(cluster.chunks));
        relocateChunks(Duration.ofDays(1));
        return probabilities;
    }

    private long relocateChunks(Duration duration) {
        return repair.relocateChunks(
                cluster.createPlacer(_ -> true), (double) settings.moveBytesPerSecond() * duration.toSeconds());
    }

    private Map<Integer, Double> computeLossProbabilities(long setCount) {
        return Maps.toMap(
                DESTROYED_COUNTS,
                count -> LossEstimator.computeLossProbability(setCount, cluster.members.size(), count));
    }

    private void replaceRandomServer() {
        ModelledServer server = cluster.members.get(random.nextInt(cluster.members.size()));
        cluster.declareDead(server);
        repairHours.accept(repair.repairServer(cluster.createPlacer(_ -> true), server));
        cluster.replaceServer(server);
    }

    private Month finishMonth(int number) {
        int serverCount = cluster.members.size();
        long setCount = LossEstimator.countDistinctSets(cluster.chunks);
        int[] loads = cluster.members.stream()
                .mapToInt(server -> server.openReplicaCount)
                .sorted()
                .toArray();
        double meanLoad = Arrays.stream(loads).average().orElseThrow();
        double maxReplicaCount = cluster.members.stream()
                .mapToInt(server -> server.replicaCount)
                .max()
                .orElseThrow();
        long moveCount = relocateChunks(MONTH);
        return new Month(
                number,
                serverCount,
                setCount,
                computeLossProbabilities(setCount),
                loads[serverCount * 99 / 100] / meanLoad,
                loads[serverCount - 1] / meanLoad,
                maxReplicaCount * settings.serverCount() / Protocols.REPLICA_COUNT / settings.chunkCount(),
                (double) feeds.countLinks() / serverCount,
                (double) moveCount / settings.chunkCount());
    }
}
