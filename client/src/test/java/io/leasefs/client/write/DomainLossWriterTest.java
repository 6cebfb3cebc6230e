package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Feeds of different rates lose a failure domain, whose servers fail one by one. Rates are divided by 1,024. */
class DomainLossWriterTest {
    private static final int FEED_COUNT = 40;
    private static final int STEP_MILLIS = 1000 / FEED_COUNT;
    private static final List<Integer> MEGABIT_RATES = List.of(1, 4, 8, 8, 16, 40, 100);

    private final List<AsyncWriter> writers = new ArrayList<>();
    private final List<CompletableFuture<Long>> flushes = new ArrayList<>();
    private final Set<AsyncWriter> waitingWriters = new HashSet<>();
    private SimulatedCluster cluster;

    @ParameterizedTest(name = "{1} zones, {2} fails after {3} s, isPaused = {4}")
    @CsvSource({
        "1, 3, zone-1, 2, false",
        "2, 3, zone-2, 30, false",
        "3, 3, zone-3, 75, false",
        "4, 3, zone-1, 2, true",
        "5, 3, zone-2, 45, true",
        "6, 4, zone-1, 2, false",
        "7, 4, zone-2, 45, false",
        "8, 3, zone-1/rack-1, 2, false",
        "9, 3, zone-1/rack-1, 45, true"
    })
    void everyFeedContinuesInItsReserves(long seed, int zoneCount, String domain, int ageSeconds, boolean isPaused)
            throws IOException {
        startFeeds(seed, zoneCount);
        recordFeeds(ageSeconds, _ -> {});
        List<SimulatedChunkServer> servers = cluster.getChunkServers().stream()
                .filter(server -> (server.getFailureDomain() + "/").startsWith(domain + "/"))
                .toList();
        assertThat(servers).isNotEmpty();
        Consumer<SimulatedNode> fault = isPaused ? SimulatedNode::pauseProcess : SimulatedNode::crashProcess;
        waitingWriters.clear();

        recordFeeds(8, step -> {
            if (step % 4 == 0 && step / 4 < servers.size()) {
                fault.accept(servers.get(step / 4));
            }
        });
        cluster.runFor(Duration.ofMillis(500));

        assertThat(flushes).allSatisfy(flush -> assertThat(flush).isCompleted());
        assertThat(waitingWriters.size())
                .as("feeds that have waited for a new chunk")
                .isZero();
    }

    @Test
    void feedsOnSlowStandbysAllocateNothingJustAfterZoneIsKilled() throws IOException {
        startFeeds(1, 3);
        recordFeeds(10, _ -> {});
        var allocations = new ArrayList<Envelope>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request && request.hasAllocate()) {
                allocations.add(envelope);
            }
        });
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            if (server.getZone().equals("zone-1")) {
                server.crashProcess();
            } else {
                server.getDisks().forEach(disk -> disk.stallFor(Duration.ofMillis(600)));
            }
        }

        recordFeeds(1, _ -> {});

        assertThat(allocations.size()).as("allocations").isLessThan(FEED_COUNT / 4);
        cluster.runFor(Duration.ofMillis(100));
        assertThat(flushes).allSatisfy(flush -> assertThat(flush).isCompleted());
    }

    private void startFeeds(long seed, int zoneCount) throws IOException {
        cluster = SimulatedCluster.startCluster(
                seed,
                ClusterOptions.DEFAULT.withServerCounts(3, 48).withLayout(1, 12).withZoneCount(zoneCount));
        for (int index = 0; index < FEED_COUNT; index++) {
            writers.add(cluster.createClient().createFile("/feed-" + index).getAsyncWriter());
            flushes.add(CompletableFuture.completedFuture(0L));
        }
    }

    private void recordFeeds(int durationSeconds, IntConsumer stepListener) {
        for (int step = 0; step < durationSeconds * FEED_COUNT; step++) {
            stepListener.accept(step);
            int index = step % FEED_COUNT;
            AsyncWriter writer = writers.get(index);
            SimulatedClientFixture.writeNext(writer, MEGABIT_RATES.get(index % MEGABIT_RATES.size()) * 125_000 / 1024);
            flushes.set(index, writer.flush().whenComplete((_, _) -> {
                FlushTrace trace = writer.getLastFlushTrace().orElseThrow();
                if (trace.getNanos(FlushPhase.LEADER) + trace.getNanos(FlushPhase.CREATION) > 0) {
                    waitingWriters.add(writer);
                }
            }));
            cluster.runFor(Duration.ofMillis(STEP_MILLIS));
        }
    }
}
